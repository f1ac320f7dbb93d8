//! Gives a `NetworkCore` its sockets, its clock and its channels.

mod clock;
mod inbox;
mod sockets;

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::PollSender;

use self::clock::Clock;
use self::inbox::{Arrival, Inbox};
pub(crate) use self::sockets::Sockets;
#[cfg(feature = "testing")]
use crate::hooks::HookedLink;
use crate::limits::{COMMAND_CHANNEL_CAPACITY, EVENT_CHANNEL_CAPACITY};
use crate::peer_io::PeerIo;
use crate::{
    Channel, ChannelId, CoreConfig, DeadlineTimer, DeferrableWaker, NetworkChannels, NetworkCore,
    NetworkOptions, Transmit, defer_wakeups,
};

/// After a long wait for the CPU, the driver reads this many before it acknowledges or times out anything.
const MAX_DATAGRAMS_PER_ROUND: usize = 512;
/// Batches of packets after which the driver looks for new input, which may be more urgent.
const MAX_TRANSMITS_PER_ROUND: usize = 32;
/// The resolution of the timers while a socket's send buffer is full.
const BLOCKED_TIMER_INTERVAL: Duration = Duration::from_millis(5);

struct ChannelEnd {
    commands: mpsc::Receiver<NetworkCommand>,
    events: PollSender<NetworkEvent>,
}

pub(crate) struct Driver {
    /// Only the driver changes it; `Network` reads its peer table.
    core: Arc<Mutex<NetworkCore>>,
    sockets: Sockets,
    send_buffer: Vec<u8>,
    /// The transmission in `send_buffer`, and the bytes of it that the socket has taken.
    unsent: Option<(Transmit, usize)>,
    /// Indexed by `ChannelId`.
    channels: [ChannelEnd; 2],
    command_waker: DeferrableWaker,
    peer_io: PeerIo,
    timer: DeadlineTimer,
    clock: Clock,
    inbox: Inbox,
    round_count: Counter,
    #[cfg(feature = "testing")]
    link: Option<HookedLink>,
}

impl Driver {
    /// Must be called inside the runtime that runs the driver.
    pub fn new(
        config: CoreConfig,
        options: &NetworkOptions,
        sockets: Sockets,
    ) -> io::Result<(Self, NetworkChannels)> {
        let [(live_end, live), (history_end, history)] = ChannelId::ALL.map(|_| {
            let (command_sender, commands) = mpsc::channel(COMMAND_CHANNEL_CAPACITY);
            let (event_sender, events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
            let end = ChannelEnd { commands, events: PollSender::new(event_sender) };
            (end, Channel { commands: command_sender, events })
        });
        let clock = Clock::new();
        let core = Arc::new(Mutex::new(NetworkCore::new(config, clock.read_time())));
        let driver = Self {
            core,
            sockets,
            send_buffer: Vec::new(),
            unsent: None,
            channels: [live_end, history_end],
            command_waker: DeferrableWaker::default(),
            peer_io: PeerIo::new(options.peer_file.clone()),
            timer: DeadlineTimer::new()?,
            clock,
            inbox: Inbox::new(),
            round_count: counter!("cassowary_network_polls_total"),
            #[cfg(feature = "testing")]
            link: options.hooks.datagram_hook.clone().map(HookedLink::new),
        };
        Ok((driver, NetworkChannels { live, history }))
    }

    pub fn get_core(&self) -> Arc<Mutex<NetworkCore>> {
        self.core.clone()
    }

    /// Runs until `shutdown` changes, and then tells the peers.
    pub async fn run(mut self, mut shutdown: watch::Receiver<()>) {
        let core = self.core.clone();
        let run = std::future::poll_fn(|context| self.poll_core(&mut core.lock(), context));
        // A round limits its own work. Commands would use up tokio's budget, and without one no
        // packet is sent and no event is delivered.
        let run = tokio::task::unconstrained(run);
        tokio::select! {
            _ = shutdown.changed() => {}
            cause = run => tracing::error!(%cause, "the network's timer failed"),
        }
        let core = &mut *core.lock();
        core.close_connections();
        _ = self.poll_transmits(
            core,
            &mut Context::from_waker(std::task::Waker::noop()),
            usize::MAX,
        );
    }

    /// Handles one round of input, so that the runtime's other tasks and its sockets get their turn.
    fn poll_core(&mut self, core: &mut NetworkCore, context: &mut Context<'_>) -> Poll<io::Error> {
        self.round_count.increment(1);
        let mut has_more =
            self.receive_datagrams(core, context) | self.receive_commands(core, context);
        let now = self.clock.read_time();
        core.run_timers(now);
        defer_wakeups(|| self.deliver_events(core, context));
        has_more |= self.run_peer_io(core, context);
        let mut deadline = now;
        match self.poll_transmits(core, context, MAX_TRANSMITS_PER_ROUND) {
            Poll::Ready(has_transmits) => has_more |= has_transmits,
            Poll::Pending => deadline += BLOCKED_TIMER_INTERVAL,
        }
        if !has_more {
            deadline = deadline.max(self.get_next_deadline(core));
            let deadline = self.clock.get_instant(deadline);
            if let Err(cause) = ready!(self.timer.poll_deadline(context, deadline)) {
                return Poll::Ready(cause);
            }
        }
        // Unlike a wake-up, this makes the runtime poll the sockets first.
        _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
        Poll::Pending
    }

    fn get_next_deadline(&self, core: &NetworkCore) -> Timestamp {
        #[cfg(feature = "testing")]
        if let Some(deadline) = self.link.as_ref().and_then(HookedLink::get_next_deadline) {
            return deadline.min(core.get_next_deadline());
        }
        core.get_next_deadline()
    }

    /// Returns whether more datagrams may be waiting.
    fn receive_datagrams(&mut self, core: &mut NetworkCore, context: &mut Context<'_>) -> bool {
        let (mut has_more, mut count) = (true, 0);
        while has_more && count < MAX_DATAGRAMS_PER_ROUND {
            has_more = self.inbox.read_sockets(&self.sockets, &mut self.clock, context);
            while let Some(Arrival { source, local_ip, bytes, time, .. }) = self.inbox.pop_arrival()
            {
                count += 1;
                #[cfg(feature = "testing")]
                if let Some(link) = &self.link {
                    link.push_inbound(source, local_ip, bytes, time);
                    continue;
                }
                core.handle_datagram(source, local_ip, bytes, time);
            }
        }
        #[cfg(feature = "testing")]
        self.link.iter_mut().for_each(|link| link.deliver_inbound(core, self.clock.read_time()));
        has_more
    }

    /// Returns whether more commands may be waiting.
    fn receive_commands(&mut self, core: &mut NetworkCore, context: &Context<'_>) -> bool {
        let (now, context) =
            (self.clock.read_time(), &mut self.command_waker.wrap_context(context));
        let mut has_more = false;
        for (channel, end) in ChannelId::ALL.into_iter().zip(&mut self.channels) {
            let mut remaining_count = EVENT_CHANNEL_CAPACITY;
            while remaining_count > 0
                && let Poll::Ready(Some(command)) = end.commands.poll_recv(context)
            {
                core.handle_command(channel, command, now);
                remaining_count -= 1;
            }
            has_more |= remaining_count == 0;
        }
        has_more
    }

    /// Moves events into the channels while they have capacity, and discards those of a closed one.
    fn deliver_events(&mut self, core: &mut NetworkCore, context: &mut Context<'_>) {
        for (channel, end) in ChannelId::ALL.into_iter().zip(&mut self.channels) {
            while core.count_events(channel) > 0
                && let Poll::Ready(result) = end.events.poll_reserve(context)
            {
                if let (Some(event), Ok(())) = (core.poll_event(channel), result) {
                    end.events.send_item(event).ok();
                }
            }
        }
    }

    /// Returns whether the core got a result.
    fn run_peer_io(&mut self, core: &mut NetworkCore, context: &mut Context<'_>) -> bool {
        while let Some(name) = core.poll_name_query() {
            self.peer_io.resolve_name(name);
        }
        if let Some(peers) = core.poll_stored_peers() {
            self.peer_io.store_peers(peers);
        }
        let Poll::Ready((name, result)) = self.peer_io.poll_resolved_name(context) else {
            return false;
        };
        core.handle_resolved_name(&name, result, self.clock.read_time());
        true
    }

    /// Is pending while a socket is full. Otherwise returns whether `limit` batches were not enough.
    fn poll_transmits(
        &mut self,
        core: &mut NetworkCore,
        context: &mut Context<'_>,
        limit: usize,
    ) -> Poll<bool> {
        for _ in 0..limit {
            self.unsent = self.unsent.or_else(|| Some((self.take_transmit(core)?, 0)));
            let Some((transmit, offset)) = self.unsent else { return Poll::Ready(false) };
            let offset = offset
                + ready!(self.sockets.poll_send(context, transmit, &self.send_buffer[offset..]));
            self.unsent = (offset < self.send_buffer.len()).then_some((transmit, offset));
        }
        Poll::Ready(true)
    }

    fn take_transmit(&mut self, core: &mut NetworkCore) -> Option<Transmit> {
        let now = self.clock.read_time();
        #[cfg(feature = "testing")]
        if let Some(link) = &mut self.link {
            return link.poll_transmit(core, now, &mut self.send_buffer);
        }
        core.poll_transmit(now, &mut self.send_buffer)
    }
}
