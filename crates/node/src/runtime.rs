//! Opens the stores, starts the network, history and API threads, and runs the head loop.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use cassowary_api::limits::{MAX_PENDING_EVENT_COUNT, MAX_PENDING_QUERY_COUNT};
use cassowary_api::{
    ApiContext, ChainStatus, EventSender, Query, StatusReader, create_event_queue,
};
use cassowary_network::limits::MAX_PEER_COUNT_FACTOR;
use cassowary_network::{Channel, Network, NetworkOptions, PeerAddress, derive_peer_id};
use cassowary_protocol::chain::recover_finality;
use cassowary_protocol::{Node, StartOptions};
use cassowary_storage::{ChainStore, HistoryReader, KeyStore};
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId, Refusal};
use cassowary_types::{NetworkConfig, SignatureScheme, get_epoch};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::sync::mpsc;

use crate::data_directory::CheckedDataDirectory;
use crate::head_loop::{HeadChannels, HeadLoop};
use crate::history::{HistoryDriverOptions, HistoryHandle};
use crate::join::Join;
use crate::key_hints::start_key_hints;
use crate::keymanager::start_keymanager;
use crate::keys_directory::{check_keys_directory, open_keys_directory};
use crate::memory::start_memory_budget;
use crate::priority::{API_NICENESS, create_priority_hook, prioritize_head_threads};
use crate::rules::{adopt_schedule, read_trusted_epoch, record_trust};
use crate::signer::SignerLink;
use crate::state_archive::{check_state_archive, open_state_archive, start_extending_archive};
use crate::status_line::log_status_lines;
use crate::{Environment, NodeError, NodeOptions};

const MAX_API_THREAD_COUNT: usize = 4;
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(10);

/// The result lacks the node's `identity_seed`.
fn build_network_options(options: &NodeOptions) -> Result<NetworkOptions, NodeError> {
    let config = &options.config;
    let boot_nodes = config.boot_nodes.iter().map(|address| address.parse::<PeerAddress>());
    Ok(NetworkOptions {
        listen_address: options.listen_address.clone(),
        advertised_address: options.advertised_address.clone(),
        boot_nodes: options
            .peers
            .iter()
            .cloned()
            .map(Ok)
            .chain(boot_nodes)
            .collect::<Result<_, _>>()?,
        peer_file: Some(options.data_directory.join("peers.json")),
        target_peer_count: options.target_peer_count,
        max_peer_count: MAX_PEER_COUNT_FACTOR * options.target_peer_count,
        upload_mbit_s: options.upload_mbit_s,
        download_mbit_s: options.download_mbit_s,
        ..NetworkOptions::from_config(Default::default(), config)
    })
}

fn log_start(config: &NetworkConfig, network: &Network, api_address: SocketAddr, keys: &KeyStore) {
    tracing::info!(
        listen = network.get_identity().listen_address.as_ref().map(tracing::field::display),
        api = %api_address,
        validator_count = keys.validators.iter_keys().count(),
        signatures = %config.signature_scheme,
        "started the node"
    );
    if config.signature_scheme == SignatureScheme::StandIn {
        tracing::warn!("this network uses stand-in signatures, which anyone can forge");
    }
}

/// The node's ends of the channels in an `ApiContext`.
struct ApiChannels {
    chain_status: Arc<ArcSwap<ChainStatus>>,
    event_sender: EventSender,
    query_receiver: mpsc::Receiver<Query>,
}

fn create_api_context(
    options: &NodeOptions,
    chain_store: &ChainStore,
    history_reader: &HistoryReader,
    history: &HistoryHandle,
    network: &Network,
    keys: &KeyStore,
    metrics: PrometheusHandle,
) -> (ApiContext, ApiChannels) {
    let status = ChainStatus::create_waiting(
        chain_store.get_finalized(),
        keys.validators.iter_keys().count(),
    );
    let chain_status = Arc::new(ArcSwap::from_pointee(status));
    let (event_sender, events) = create_event_queue(MAX_PENDING_EVENT_COUNT);
    let (queries, query_receiver) = mpsc::channel(MAX_PENDING_QUERY_COUNT);
    let start_finalized = chain_store.get_finalized().max(keys.get_finality_floor());
    let context = ApiContext {
        start_finalized_epoch: start_finalized.map_or(0, |checkpoint| checkpoint.epoch),
        config: options.config.clone(),
        allowed_origins: options.api_allowed_origins.clone(),
        chain_status: chain_status.clone(),
        events,
        queries,
        requested_slots: history.get_priority_sender(),
        requested_roots: history.get_root_priority_sender(),
        reads: history.get_read_sender(),
        chain_store: chain_store.clone(),
        history: history_reader.clone(),
        state_archive: None,
        history_progress: history.watch_progress(),
        network: network.clone(),
        metrics,
    };
    (context, ApiChannels { chain_status, event_sender, query_receiver })
}

/// Serves the API, the status line and the metrics on their own threads until the process ends.
fn start_api(listener: std::net::TcpListener, context: ApiContext) -> std::io::Result<()> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_API_THREAD_COUNT))
        .max_blocking_threads(cassowary_api::limits::MAX_BLOCKING_THREAD_COUNT)
        .thread_name("api")
        .on_thread_start(create_priority_hook(API_NICENESS))
        .enable_all()
        .build()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _guard = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let metrics = context.metrics.clone();
    runtime.spawn(async move {
        loop {
            tokio::time::sleep(METRICS_UPKEEP_INTERVAL).await;
            metrics.run_upkeep();
        }
    });
    runtime.spawn(log_status_lines(context.config.clone(), StatusReader::new(&context)));
    runtime.spawn(cassowary_api::serve(listener, context));
    // A runtime cannot be dropped inside another one.
    std::mem::forget(runtime);
    Ok(())
}

/// Tracks `peers` and refuses requests while the node has no anchor. Returns if the network stops.
async fn idle_channel(channel: &mut Channel, peers: &mut BTreeSet<PeerId>) {
    while let Some(event) = channel.events.recv().await {
        match event {
            NetworkEvent::PeerConnected(peer) => drop(peers.insert(peer)),
            NetworkEvent::PeerDisconnected(peer) => drop(peers.remove(&peer)),
            NetworkEvent::Request { id, .. } => {
                let result = Err(Refusal::Unavailable);
                _ = channel.commands.send(NetworkCommand::Respond { id, result }).await;
            }
            _ => {}
        }
    }
}

/// Initializes the chain store, and returns the peers that are connected by then.
async fn wait_for_anchor(
    join: Join<'_>,
    channel: &mut Channel,
) -> Result<BTreeSet<PeerId>, NodeError> {
    let mut peers = BTreeSet::new();
    tokio::select! {
        result = join.initialize_store() => result?,
        () = idle_channel(channel, &mut peers) => return Err(NodeError::NetworkStopped),
    }
    Ok(peers)
}

/// Runs a node, one per process, until an error or until the future is dropped. Every write that
/// matters is durable before it is reported, so dropping the future is a clean shutdown. The head
/// loop blocks its thread during imports: give it a runtime of its own.
pub async fn run_node(options: NodeOptions, environment: Environment) -> Result<(), NodeError> {
    let config = options.config.clone();
    options.check_directories()?;
    prioritize_head_threads();
    let metrics = PrometheusBuilder::new().install_recorder()?;
    let data_directory = CheckedDataDirectory::open(&options, &environment)?;
    let keys = check_keys_directory(&options, &environment)?;
    data_directory.check_schedule(&options, keys.get_finality_floor())?;
    check_state_archive(&options)?;
    // No earlier process has the addresses once the directories are locked.
    let address = options.api_address;
    let listener = std::net::TcpListener::bind(address)
        .map_err(|cause| NodeError::ApiAddress { address, cause })?;
    let network_options = build_network_options(&options)?;
    Network::check_options(&network_options)?;
    let key_file = keys.get_key_file().clone();
    let signer_tasks = start_keymanager(options.keymanager.as_ref(), &config, key_file)?;

    // What can refuse the start without the stores precedes this, since it migrates and deletes.
    let mut stores = data_directory.into_stores(&options, &listener).await?;
    adopt_schedule(&options, &stores.chain, keys.get_finality_floor())?;
    let keys = open_keys_directory(&options, keys)?;
    let history_reader = stores.history.get_reader();
    stores.chain =
        recover_finality(&config, stores.chain, keys.get_finality_floor(), &history_reader)?;
    let chain_store = stores.chain.clone();
    let state_archive = open_state_archive(&options, &environment, history_reader.clone())?;
    // No earlier process is running once the directories are locked.
    let start_time = Instant::now();

    let network_options = NetworkOptions { identity_seed: keys.get_node_key(), ..network_options };
    #[cfg(feature = "testing")]
    let network_options = NetworkOptions { hooks: environment.network_hooks, ..network_options };
    let (network, channels) = Network::start(network_options)?;
    let mut channel = channels.live;
    #[cfg(feature = "testing")]
    {
        channel = network.call_in_runtime(|| (environment.wrap_live_channel)(channel));
    }
    let history = HistoryHandle::start(
        config.clone(),
        HistoryDriverOptions {
            order: options.download_order,
            download_mbit_s: options.download_mbit_s,
            ..HistoryDriverOptions::default()
        },
        stores,
        channels.history,
    )?;
    history.set_local_node(derive_peer_id(keys.get_node_key()));
    log_start(&config, &network, listener.local_addr()?, &keys);
    let (context, api) = create_api_context(
        &options,
        &chain_store,
        &history_reader,
        &history,
        &network,
        &keys,
        metrics,
    );
    if let Some(archive) = &state_archive {
        start_extending_archive(archive.clone(), &options, api.chain_status.clone())?;
    }
    start_api(listener, ApiContext { state_archive, ..context })?;
    let ApiChannels { chain_status, event_sender, query_receiver } = api;

    let read_epoch = || get_epoch(config.get_slot_at((environment.clock)()));
    _ = channel.commands.send(NetworkCommand::SetEpoch(read_epoch())).await;
    let trust_recorder = record_trust(&options, chain_status.clone());
    let follow_chain = async {
        let join = Join {
            options: &options,
            store: &chain_store,
            history: &history,
            history_reader: &history_reader,
            finality_floor: keys.get_finality_floor(),
        };
        let peers = wait_for_anchor(join, &mut channel).await?;
        let clock = environment.clock.clone();
        let start_options = StartOptions {
            uptime: start_time.elapsed(),
            nonce_seed: cassowary_types::Root::new(rand::random()),
            is_evidence_waived: options.is_evidence_waived,
            has_signer: options.signer.is_some(),
            skips_lookahead: config.signature_scheme == SignatureScheme::StandIn,
            trusted_epoch: read_trusted_epoch(&options, read_epoch()),
        };
        let mut node =
            Node::open(config.clone(), chain_store.clone(), keys, start_options, clock())?;
        #[cfg(feature = "testing")]
        node.set_paused_slots(environment.paused_slots);
        #[cfg(feature = "testing")]
        if environment.allows_duplicate_keys {
            node.allow_duplicate_keys();
        }
        // A reference would keep this snapshot's states in memory for as long as the node runs.
        let head_state = node.get_chain().get_snapshot().head_state.clone();
        start_memory_budget(head_state.get_validator_count(), node.get_key_list());
        start_key_hints(&options, head_state, chain_status.clone())?;
        for peer in peers {
            node.handle_event(NetworkEvent::PeerConnected(peer), clock())?;
        }
        history.set_validators(node.get_staking_indices());
        history.set_finalized(node.get_chain().get_finalized_anchor().clone());
        let mut channels = HeadChannels::new(channel, history.clone(), chain_status, event_sender)?;
        let signer = options.signer.clone().map(|signer| SignerLink::start(signer, config.clone()));
        channels.signer = signer.transpose()?;
        HeadLoop { node, clock, channels, query_receiver, signer_tasks }.run().await
    };
    tokio::select! {
        result = follow_chain => result,
        never = trust_recorder => match never {},
        error = history.wait_for_failure() => Err(NodeError::History(error)),
    }
}
