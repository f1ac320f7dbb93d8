//! The event loop that connects the lanes, the peer manager, gossip, requests and the swarm.

mod connections;
mod dissemination;
mod requests;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use cassowary_types::p2p::*;
use cassowary_types::{Timestamp, read_system_time};
use futures::StreamExt;
use libp2p::core::upgrade::Version;
use libp2p::swarm::behaviour::toggle::Toggle;
use libp2p::swarm::{NetworkBehaviour, SwarmEvent};
use libp2p::{Swarm, Transport, swarm};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use self::connections::Connection;
use self::dissemination::Disseminator;
use crate::gossip::GossipBehaviour;
use crate::identity::{convert_from_libp2p, derive_keypair};
use crate::lane::{EventQueue, LaneId};
use crate::limits::*;
use crate::peers::{DialTarget, Hello, HelloReply, Observation, PeerManager};
use crate::requests::{
    Client, HistoryPause, Protocol, RateLimiter, Server, ServerEvent, Streams, format_protocol_name,
};
use crate::transport::{Connector, Handoff, ReceivedFrame, SecureConnection};
use crate::wakeups::FlaggedWaker;
use crate::{
    DeadlineTimer, DeferrableWaker, FrameFilter, Lane, Lanes, NetworkOptions, PeerAddress,
    PeerTable, defer_wakeups,
};

/// Rounds of inputs that the driver handles before it lets the connection tasks run.
const MAX_INPUTS_PER_POLL: usize = 16;

/// What the tasks of handshakes and requests report to the driver.
pub(crate) enum TaskEvent {
    /// The driver drops `sender` if the connection is not needed.
    DialAuthenticated {
        target: DialTarget,
        handshake: crate::peers::Handshake,
        sender: oneshot::Sender<Hello>,
    },
    DialReply {
        target: DialTarget,
        connection: SecureConnection,
        reply: HelloReply,
    },
    DialFailure {
        target: DialTarget,
        address: PeerAddress,
        cause: io::Error,
    },
    InboundHello {
        connection: SecureConnection,
        hello: Hello,
        refusal: oneshot::Sender<SecureConnection>,
    },
    ExchangeReply {
        peer: PeerId,
        reply: HelloReply,
    },
    Response {
        lane: LaneId,
        id: RequestId,
        peer: PeerId,
        result: Result<Bytes, RequestError>,
    },
    Server {
        id: InboundId,
        peer: PeerId,
        protocol: Protocol,
        event: ServerEvent,
    },
}

#[derive(NetworkBehaviour)]
struct Behaviour {
    gossip: Toggle<GossipBehaviour>,
    streams: Streams,
}

struct LaneState {
    commands: mpsc::Receiver<NetworkCommand>,
    events: EventQueue,
    client: Client,
    request_tasks: HashMap<RequestId, tokio::task::AbortHandle>,
    server: Server,
}

pub(crate) struct Driver {
    swarm: Swarm<Behaviour>,
    swarm_waker: FlaggedWaker,
    handoff: Handoff,
    connector: Arc<Connector>,
    disseminator: Disseminator,
    frame_filter: Option<FrameFilter>,
    timer: DeadlineTimer,
    command_waker: DeferrableWaker,
    frame_sender: mpsc::Sender<ReceivedFrame>,
    frames: mpsc::Receiver<ReceivedFrame>,
    /// The bytes in all send queues.
    queued_bytes: Arc<AtomicUsize>,
    /// Only the driver changes it; `PeerTableReader` reads it.
    manager: Arc<Mutex<PeerManager>>,
    peer_io: crate::peer_io::PeerIo,
    idle_timeout: std::time::Duration,
    /// The admitted peers.
    connections: HashMap<PeerId, Connection>,
    /// The peers that have a connection in the swarm, which may be one that is closing.
    swarm_peers: std::collections::HashSet<PeerId>,
    lanes: [LaneState; 2],
    exchange_client: Client,
    exchange_server: Server,
    task_events: mpsc::Receiver<TaskEvent>,
    next_inbound_id: u64,
    upload_mbit_s: Option<f64>,
    next_tick_at: Timestamp,
    rate_interval_started_at: Instant,
    /// The manager's clock starts at the system time and is monotonic from there.
    clock_origin: (Instant, Timestamp),
}

#[derive(Clone)]
pub(crate) struct PeerTableReader(Arc<Mutex<PeerManager>>);

impl PeerTableReader {
    pub fn get_peer_table(&self) -> PeerTable {
        self.0.lock().get_peer_table()
    }
}

impl Driver {
    /// Must be called inside the runtime that runs the driver.
    pub fn new(
        options: NetworkOptions,
        manager: PeerManager,
        timer: DeadlineTimer,
    ) -> (Self, Lanes, PeerTableReader) {
        let keypair = libp2p::identity::Keypair::from(derive_keypair(options.identity_seed));
        let (task_sender, task_events) = mpsc::channel(TASK_CHANNEL_CAPACITY);
        let (frame_sender, frames) = mpsc::channel(FRAME_CHANNEL_CAPACITY);
        let clock_origin = (Instant::now(), read_system_time());
        let (disseminator, gossip) = Disseminator::new(&options, clock_origin.1);
        let prologue = format_protocol_name(options.genesis_root, "noise").into_bytes();
        let noise = libp2p::noise::Config::new(&keypair).expect("Ed25519 signing cannot fail");
        let connector = Arc::new(Connector {
            noise: noise.with_prologue(prologue),
            link_conditions: options.link_conditions,
            handshake_timeout: (options.slot_duration * 2)
                .clamp(HANDSHAKE_TIMEOUT, MAX_HANDSHAKE_TIMEOUT),
            acknowledgement_timeout: Some(options.slot_duration.max(MIN_ACKNOWLEDGEMENT_TIMEOUT)),
            events: task_sender.clone(),
        });

        let behaviour =
            Behaviour { gossip: gossip.into(), streams: Streams::new(options.genesis_root) };
        let config = swarm::Config::with_tokio_executor()
            // A request is sent with its protocol name, without waiting for the confirmation.
            .with_substream_upgrade_protocol_override(Version::V1Lazy)
            .with_max_negotiating_inbound_streams(MAX_NEGOTIATING_STREAMS);
        let handoff = Handoff::default();
        let swarm =
            Swarm::new(handoff.clone().boxed(), behaviour, keypair.public().to_peer_id(), config);

        let create_lane = |[upload_limiter, download_limiter]: [RateLimiter; 2]| {
            let (command_sender, commands) = mpsc::channel(COMMAND_CHANNEL_CAPACITY);
            let (event_sender, events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
            let state = LaneState {
                request_tasks: HashMap::new(),
                commands,
                events: EventQueue::new(event_sender),
                client: Client::new(download_limiter),
                server: Server::new(upload_limiter, task_sender.clone()),
            };
            (state, Lane { commands: command_sender, events })
        };
        let (live_state, live) = create_lane(Default::default());
        let pause = options.genesis_time.map(|time| HistoryPause::new(time, options.slot_duration));
        let rates = [options.upload_mbit_s, options.download_mbit_s];
        let (history_state, history) = create_lane(RateLimiter::create_pair(rates, pause));

        let manager = Arc::new(Mutex::new(manager));
        let driver = Self {
            swarm,
            swarm_waker: FlaggedWaker::default(),
            handoff,
            connector,
            disseminator,
            frame_filter: options.frame_filter,
            timer,
            command_waker: DeferrableWaker::default(),
            frame_sender,
            frames,
            queued_bytes: Arc::default(),
            manager: manager.clone(),
            peer_io: crate::peer_io::PeerIo::new(options.peer_file),
            idle_timeout: (options.slot_duration * 5 / 2).max(MIN_IDLE_TIMEOUT),
            connections: HashMap::new(),
            swarm_peers: Default::default(),
            lanes: [live_state, history_state],
            exchange_client: Client::new(RateLimiter::default()),
            exchange_server: Server::new(RateLimiter::default(), task_sender),
            task_events,
            next_inbound_id: 0,
            upload_mbit_s: options.upload_mbit_s,
            next_tick_at: clock_origin.1,
            rate_interval_started_at: Instant::now(),
            clock_origin,
        };
        (driver, Lanes { live, history }, PeerTableReader(manager))
    }

    /// Runs until the sender of `shutdown` is dropped.
    pub async fn run(mut self, listener: Option<TcpListener>, mut shutdown: watch::Receiver<()>) {
        if let Some(listener) = listener {
            tokio::spawn(self.connector.clone().accept_peers(listener));
        }
        self.handle_tick();
        // In phase with the relay's heartbeat, a tick needs no wake-up of its own.
        if let Some(relay) = self.disseminator.get_relay() {
            self.next_tick_at = self.next_tick_at.min(relay.get_next_deadline());
        }
        // As a task, the driver takes its turn with the connections. The future of `block_on`
        // would be polled only once in each scheduler round.
        let task = tokio::spawn(tokio::task::unconstrained(std::future::poll_fn(move |context| {
            self.poll_inputs(context)
        })));
        tokio::select! {
            _ = shutdown.changed() => {}
            result = task => tracing::error!(?result, "the network driver stopped"),
        }
    }

    fn poll_inputs(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        for _ in 0..MAX_INPUTS_PER_POLL {
            let mut has_progress = false;
            // Frames come first, so that a message is not forwarded to a peer that has sent it.
            for _ in 0..FRAME_CHANNEL_CAPACITY {
                let Poll::Ready(Some(frame)) = self.frames.poll_recv(context) else { break };
                self.handle_frame(frame);
                has_progress = true;
            }
            for lane in LaneId::ALL {
                let mut commands = Vec::new();
                let receiver = &mut self.lanes[lane as usize].commands;
                let context = &mut self.command_waker.wrap_context(context);
                _ = receiver.poll_recv_many(context, &mut commands, EVENT_CHANNEL_CAPACITY);
                has_progress |= !commands.is_empty();
                commands.into_iter().for_each(|command| self.handle_command(lane, command));
            }
            if let Poll::Ready(Some(event)) = self.task_events.poll_recv(context) {
                self.handle_task_event(event);
                has_progress = true;
            }
            if self.read_clock() >= self.next_tick_at {
                self.handle_tick();
                has_progress = true;
            }
            if let Poll::Ready(Some(event)) = self.poll_swarm(context) {
                self.handle_swarm_event(event);
                has_progress = true;
            }
            self.run_peer_actions();
            if let Poll::Ready((host, result)) = self.peer_io.poll_resolved_name(context) {
                self.manager.lock().handle_resolved_name(&host, result, self.read_clock());
                has_progress = true;
            }
            self.run_relay();
            for lane in &mut self.lanes {
                defer_wakeups(|| lane.events.poll_deliver(context));
            }
            if !has_progress && let Err(cause) = ready!(self.poll_timer(context)) {
                return Poll::Ready(cause);
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Gossipsub's commands queue work without a wake-up, so its swarm is always polled.
    fn poll_swarm(&mut self, context: &Context<'_>) -> Poll<Option<SwarmEvent<BehaviourEvent>>> {
        if !self.swarm_waker.take_wakeup(context) && self.disseminator.get_relay().is_some() {
            return Poll::Pending;
        }
        let event = ready!(self.swarm.poll_next_unpin(&mut self.swarm_waker.get_context()));
        self.swarm_waker.wake();
        Poll::Ready(event)
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let relay_time = self.disseminator.get_relay().map(|relay| relay.get_next_deadline());
        let time = relay_time.map_or(self.next_tick_at, |time| time.min(self.next_tick_at));
        let (origin_instant, origin_time) = self.clock_origin;
        let deadline = origin_instant + time.saturating_sub(origin_time);
        self.timer.poll_deadline(context, deadline.into_std())
    }

    fn get_lane(&mut self, lane: LaneId) -> &mut LaneState {
        &mut self.lanes[lane as usize]
    }

    fn read_clock(&self) -> Timestamp {
        self.clock_origin.1 + self.clock_origin.0.elapsed()
    }

    fn record_observation(&self, peer: PeerId, observation: Observation) {
        self.manager.lock().record_observation(peer, observation, self.read_clock());
    }

    fn handle_command(&mut self, lane: LaneId, command: NetworkCommand) {
        match command {
            NetworkCommand::Subscribe(topic) => self.subscribe_topic(topic),
            NetworkCommand::Publish { topic, body } => self.publish_message(topic, &body),
            NetworkCommand::ReportVerdict { id, verdict } => self.apply_verdict(id, verdict),
            NetworkCommand::Request(request) => self.send_request(lane, request),
            NetworkCommand::CancelRequest(id) => self.cancel_request(lane, id),
            NetworkCommand::Respond { id, result } => self.send_response(lane, id, result),
            NetworkCommand::ReportPeer { peer, offense, reason } => {
                self.manager.lock().report_peer(peer, offense, &reason, self.read_clock());
            }
            NetworkCommand::FindHistoryPeers => {
                self.manager.lock().find_history_peers(self.read_clock())
            }
            NetworkCommand::AdvertiseHistory(coverage) => {
                self.manager.lock().advertise_history(coverage)
            }
            NetworkCommand::ReportHistorySource(peer) => {
                self.manager.lock().record_history_source(peer)
            }
            NetworkCommand::ProtectPeer { peer, is_protected } => {
                self.manager.lock().protect_peer(peer, is_protected);
            }
        }
    }

    fn handle_task_event(&mut self, event: TaskEvent) {
        let now = self.read_clock();
        match event {
            TaskEvent::DialAuthenticated { target, handshake, sender } => {
                if let Some(hello) = self.manager.lock().create_dial_hello(target, handshake, now) {
                    sender.send(hello).ok();
                }
            }
            TaskEvent::DialReply { target, connection, reply } => {
                self.handle_dial_reply(target, connection, &reply)
            }
            TaskEvent::DialFailure { target, address, cause } => {
                self.handle_dial_failure(target, &address, &cause)
            }
            TaskEvent::InboundHello { connection, hello, refusal } => {
                self.handle_inbound_hello(connection, &hello, refusal);
            }
            TaskEvent::ExchangeReply { peer, reply } => {
                self.manager.lock().handle_exchange_reply(peer, &reply, now);
            }
            TaskEvent::Response { lane, id, peer, result } => {
                self.deliver_response(lane, id, peer, result)
            }
            TaskEvent::Server { id, peer, protocol, event } => {
                self.handle_server_event(id, peer, protocol, event)
            }
        }
    }

    fn handle_swarm_event(&mut self, event: SwarmEvent<BehaviourEvent>) {
        match event {
            SwarmEvent::Behaviour(BehaviourEvent::Gossip(event)) => {
                self.handle_gossipsub_event(event)
            }
            SwarmEvent::Behaviour(BehaviourEvent::Streams(stream)) => self.accept_stream(stream),
            SwarmEvent::ConnectionClosed { peer_id, cause, .. } => {
                if let Some(peer) = convert_from_libp2p(&peer_id) {
                    tracing::debug!(%peer, ?cause, "connection closed");
                    self.handle_connection_closed(peer);
                }
            }
            _ => {}
        }
    }

    fn handle_tick(&mut self) {
        self.next_tick_at = self.read_clock() + self.manager.lock().get_tick_interval();
        self.update_connections();
        self.manager.lock().handle_tick(self.read_clock());
        self.update_dissemination();
        self.record_lane_metrics();
    }
}
