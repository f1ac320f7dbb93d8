//! Opens a node's data directory in two steps, so that a refused start neither migrates nor deletes anything.

use std::net::TcpListener;
use std::sync::Arc;

use cassowary_protocol::ProtocolError;
use cassowary_storage::{
    CHAIN_DIRECTORY, ChainStore, Disk, HISTORY_DIRECTORY, HistoryOptions, HistoryStore,
    PayloadStore, SnapshotStore, StorageError,
};
use cassowary_types::{Checkpoint, NetworkConfig, get_start_slot};

use crate::history::HistoryStores;
use crate::rules::check_schedule;
use crate::{Environment, NodeError, NodeOptions};

/// The locked directories of the stores, which belong to the node's network.
pub(crate) struct CheckedDataDirectory {
    chain_disk: Arc<dyn Disk>,
    history_disk: Arc<dyn Disk>,
    history_slots: Option<u64>,
    needs_migration: bool,
}

impl CheckedDataDirectory {
    pub fn open(options: &NodeOptions, environment: &Environment) -> Result<Self, NodeError> {
        let genesis_root = options.config.genesis_block_root;
        let open_disk = |name| environment.open_disk(&options.data_directory.join(name));
        let (chain_disk, history_disk) =
            (open_disk(CHAIN_DIRECTORY)?, open_disk(HISTORY_DIRECTORY)?);
        let needs_migration = HistoryStore::check_directory(&*history_disk, genesis_root)?
            | ChainStore::check_directory(chain_disk.clone(), genesis_root)?;
        // Any other conflict shows only in the open stores, or in what peers deliver.
        if let Some(checkpoint) = options.checkpoint
            && let slot = get_start_slot(checkpoint.epoch)
            && let Some(root) = HistoryStore::read_recent_root(&*history_disk, genesis_root, slot)?
            && root != checkpoint.root
        {
            let stored = Checkpoint { root, ..checkpoint };
            return Err(ProtocolError::ConflictingCheckpoints(stored, checkpoint).into());
        }
        #[cfg(feature = "testing")]
        let history_slots = environment.history_slots;
        #[cfg(not(feature = "testing"))]
        let history_slots = None;
        Ok(Self { chain_disk, history_disk, history_slots, needs_migration })
    }

    /// Opens the chain store only if nothing else can confirm the schedule. No release whose files need a migration has
    /// followed an upgrade.
    pub fn check_schedule(
        &self,
        options: &NodeOptions,
        floor: Option<Checkpoint>,
    ) -> Result<(), NodeError> {
        match check_schedule(options, None, floor) {
            Err(NodeError::ScheduleChange { .. }) if !self.needs_migration => {
                let config = &options.config;
                let payloads =
                    PayloadStore::new(self.history_disk.clone(), config.genesis_block_root);
                let store =
                    ChainStore::open_with_payloads(self.chain_disk.clone(), config, payloads)?;
                check_schedule(options, Some(&store), floor).map(drop)
            }
            result => result.map(drop),
        }
    }

    /// Applies the retention options, and opens the stores. `listener` serves the status during a migration.
    pub async fn into_stores(
        self,
        options: &NodeOptions,
        listener: &TcpListener,
    ) -> Result<HistoryStores, NodeError> {
        if !self.needs_migration {
            return Ok(self.open_stores(options)?);
        }
        let (config, options) = (options.config.clone(), options.clone());
        Ok(run_migration(move || self.open_stores(&options), listener, config).await??)
    }

    fn open_stores(self, options: &NodeOptions) -> Result<HistoryStores, StorageError> {
        let Self { chain_disk, history_disk, history_slots, .. } = self;
        let genesis_root = options.config.genesis_block_root;
        // On a full disk, the stores need the space that a lower retention frees.
        options.retention.apply(history_disk.clone(), genesis_root, rand::random())?;
        let mut history =
            HistoryStore::open(history_disk.clone(), genesis_root, HistoryOptions::default())?;
        history_slots.into_iter().for_each(|slot_count| history.limit_backfill(slot_count));
        let payloads = history.get_payload_store().clone();
        let chain = ChainStore::open_with_payloads(chain_disk, &options.config, payloads)?;
        if let Some(checkpoint) = options.checkpoint {
            history.expect_checkpoint(checkpoint);
        }
        let snapshots = SnapshotStore::open(history_disk, genesis_root)?
            .with_genesis_file(options.genesis_file.clone());
        Ok(HistoryStores { history, snapshots, chain })
    }
}

/// `migrate` can take hours, and survives a kill. It therefore has a thread of its own, which a stop does not wait for.
async fn run_migration<T: Send + 'static>(
    migrate: impl FnOnce() -> T + Send + 'static,
    listener: &TcpListener,
    config: NetworkConfig,
) -> std::io::Result<T> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("migration".into()).spawn(|| _ = sender.send(migrate()))?;
    tokio::select! {
        result = receiver => result.map_err(std::io::Error::other),
        () = cassowary_api::serve_migration_status(listener, config) => {
            Err(std::io::Error::other("the API stopped during the migration"))
        }
    }
}

#[cfg(test)]
mod tests {
    use cassowary_api::client::ApiClient;
    use cassowary_state::ChainBuilder;

    use super::*;

    #[tokio::test]
    async fn migration_serves_the_status_and_delays_no_stop() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = ApiClient::new(&listener.local_addr().unwrap().to_string()).unwrap();
        let config = ChainBuilder::new(1, 64).get_config().clone();
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        let send_requests =
            async { (client.get_status().await, client.get_bytes("/eth/v1/node/health").await) };
        let (status, health) = tokio::select! {
            result = run_migration(move || receiver.recv(), &listener, config) => panic!("{result:?}"),
            responses = send_requests => responses,
        };
        assert!(status.unwrap().readiness.description.contains("migrates"));
        assert!(health.unwrap_err().to_string().contains("503"));
    }
}
