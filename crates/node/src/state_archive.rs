//! Extends the state archive on a low-priority thread, as blocks are backfilled and finalized.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use cassowary_api::ChainStatus;
use cassowary_state::{Anchor, BeaconState};
use cassowary_storage::{
    ARCHIVED_STATE_INTERVAL_SLOTS, HistoryError, HistoryReader, STATE_ARCHIVE_DIRECTORY,
    StateArchive,
};
use cassowary_types::{Checkpoint, NetworkConfig};

use crate::priority::{BACKGROUND_NICENESS, create_priority_hook};
use crate::{Environment, NodeError, NodeOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(30);

fn load_genesis(path: &Path, config: &NetworkConfig) -> std::io::Result<BeaconState> {
    let checkpoint = Checkpoint { epoch: 0, root: config.genesis_block_root };
    let genesis = Anchor::load(path).and_then(|it| it.verify(checkpoint, config).map(|()| it));
    genesis.map(|genesis| Arc::unwrap_or_clone(genesis.state)).map_err(|error| {
        let path = path.display();
        std::io::Error::other(format!("--state-archive needs the genesis file {path}: {error}"))
    })
}

/// Refuses to create an archive without its genesis file.
pub(crate) fn check_state_archive(options: &NodeOptions) -> std::io::Result<()> {
    if options.has_state_archive && !options.data_directory.join(STATE_ARCHIVE_DIRECTORY).exists() {
        load_genesis(&options.genesis_file, &options.config)?;
    }
    Ok(())
}

/// Returns `None` unless `options` ask for the archive.
pub(crate) fn open_state_archive(
    options: &NodeOptions,
    environment: &Environment,
    history: HistoryReader,
) -> Result<Option<Arc<StateArchive>>, NodeError> {
    if !options.has_state_archive {
        return Ok(None);
    }
    let disk = environment.open_disk(&options.data_directory.join(STATE_ARCHIVE_DIRECTORY))?;
    let archive = StateArchive::open(disk, options.config.clone(), history)?;
    if archive.get_first_missing_slot() == 0 {
        load_genesis(&options.genesis_file, &options.config)?;
    }
    Ok(Some(Arc::new(archive)))
}

/// The thread runs until the process ends.
pub(crate) fn start_extending_archive(
    archive: Arc<StateArchive>,
    options: &NodeOptions,
    chain_status: Arc<ArcSwap<ChainStatus>>,
) -> std::io::Result<()> {
    let (path, config) = (options.genesis_file.clone(), options.config.clone());
    let set_priority = create_priority_hook(BACKGROUND_NICENESS);
    let run_thread = move || {
        set_priority();
        extend_archive(&archive, &chain_status, || load_genesis(&path, &config))
    };
    std::thread::Builder::new().name("state-archive".into()).spawn(run_thread).map(drop)
}

/// The archive can be recomputed, so a failed write is repeated and does not stop the node.
fn extend_archive(
    archive: &StateArchive,
    chain_status: &ArcSwap<ChainStatus>,
    load_genesis: impl Fn() -> std::io::Result<BeaconState>,
) -> ! {
    let (mut recent, mut log_time) = (None, Instant::now());
    loop {
        let slot = archive.get_first_missing_slot();
        metrics::gauge!("cassowary_state_archive_first_missing_slot").set(slot as f64);
        let finalized = chain_status.load().snapshot.as_ref().map(|it| it.finalized.state.clone());
        let Some(finalized) = finalized.filter(|state| state.get_slot() >= slot) else {
            std::thread::sleep(POLL_INTERVAL);
            continue;
        };
        let finalized_slot = finalized.get_slot();
        let result =
            archive.store_next_state(&finalized, recent.take().as_ref(), || Ok(load_genesis()?));
        let is_behind = slot + ARCHIVED_STATE_INTERVAL_SLOTS <= finalized_slot;
        if is_behind && log_time.elapsed() >= LOG_INTERVAL {
            log_time = Instant::now();
            let is_awaiting_blocks = result.is_err();
            tracing::info!(slot, finalized_slot, is_awaiting_blocks, "building the state archive");
        }
        match result {
            // Once it has caught up, loading the state again costs less than its memory.
            Ok(state) => recent = is_behind.then_some(state),
            Err(HistoryError::Storage(error)) => {
                tracing::warn!(%error, slot, "cannot extend the state archive");
                std::thread::sleep(LOG_INTERVAL);
            }
            Err(_) => std::thread::sleep(POLL_INTERVAL),
        }
    }
}
