//! Publishes one input, and continues it after a restart.
//!
//! An unfinished input has a progress file, which its first payload names. The caller removes it
//! once the whole input is finalized, so that the same input can be published again.

use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cassowary_api::client::ApiClient;
use cassowary_storage::{OsDisk, sync_parent_directory};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::hash::hash_parts;
use cassowary_types::{NetworkConfig, Root};
use futures::future::join_all;
use tokio::sync::{mpsc, watch};

use super::finality::FinalityTracker;
use super::queue::{PayloadQueue, Progress, QueueState, QueuedPayload};
use super::{Builder, BuilderKey, BuilderPolicy, PayloadSigner};
use crate::state_file::{read_state_file, write_state_file};

const PROGRESS_FORMAT_VERSION: u32 = 1;

pub struct PublishOptions {
    /// Keeps the progress of unfinished inputs. It is locked, and belongs to one builder key.
    pub state_directory: PathBuf,
    /// The finalized checkpoint from which finality is proven. `None` is the genesis block.
    pub trusted_root: Option<Root>,
}

#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("a payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
    OversizedPayload(usize),
    #[error(transparent)]
    Input(io::Error),
    #[error("cannot use the state directory {0}")]
    StateDirectory(io::Error),
    #[error("cannot use the progress file {path}: {cause}")]
    ProgressFile { path: PathBuf, cause: io::Error },
    #[error(
        "the input has the first payload of an unfinished run, but not all of its first \
         {offered_count}; give the input of that run, or remove {path} to publish this one from \
         its start"
    )]
    ChangedInput { path: PathBuf, offered_count: usize },
}

struct Input {
    contents: mpsc::Receiver<io::Result<Bytes>>,
    prefix_digest: Root,
}

impl Input {
    async fn read_payload(&mut self) -> Result<Option<QueuedPayload>, PublishError> {
        let content = self.contents.recv().await.transpose().map_err(PublishError::Input)?;
        let Some(content) = content else { return Ok(None) };
        if content.len() > MAX_PAYLOAD_BYTES {
            return Err(PublishError::OversizedPayload(content.len()));
        }
        let previous_digest = self.prefix_digest;
        let payload = run_blocking(move || {
            let prefix_digest = hash_parts(&[previous_digest.as_slice(), &content]);
            QueuedPayload { content, prefix_digest }
        });
        let payload = payload.await;
        self.prefix_digest = payload.prefix_digest;
        Ok(Some(payload))
    }
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    let result = tokio::task::spawn_blocking(task).await;
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

#[derive(Clone)]
struct ProgressFile {
    path: PathBuf,
    /// Holds the lock of the directory until the last write has ended.
    _directory: Arc<OsDisk>,
}

impl ProgressFile {
    async fn access<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, PublishError> {
        let file = self.clone();
        let result = run_blocking(move || {
            let file = file;
            operation(&file.path)
        });
        result.await.map_err(|cause| PublishError::ProgressFile { path: self.path.clone(), cause })
    }

    /// Writes each change of `queue`, and returns after the write that follows `is_finished`.
    async fn save_changes(
        &self,
        queue: &PayloadQueue,
        mut is_finished: watch::Receiver<bool>,
    ) -> Result<(), PublishError> {
        let mut saved_version = 0;
        loop {
            tokio::select! {
                biased;
                () = queue.wait_until(|state| state.version > saved_version) => {}
                _ = is_finished.wait_for(|is_finished| *is_finished) => return Ok(()),
            }
            let (progress, version) = queue.copy_progress();
            self.access(move |path| write_state_file(path, PROGRESS_FORMAT_VERSION, &progress))
                .await?;
            queue.confirm_save(version);
            saved_version = version;
        }
    }
}

/// An input that is wholly finalized. While its progress exists, it is continued and not repeated.
#[must_use]
pub struct Publication(Option<ProgressFile>);

impl Publication {
    /// Lets the same input be published again. Call it only once success is certain to be reported.
    pub fn remove_progress(self) -> Result<(), PublishError> {
        let Some(ProgressFile { path, _directory }) = self.0 else { return Ok(()) };
        if let Err(cause) = std::fs::remove_file(&path) {
            return Err(PublishError::ProgressFile { path, cause });
        }
        // An error would make the caller repeat an input that can no longer be continued.
        if let Err(error) = sync_parent_directory(&path) {
            tracing::warn!(path = %path.display(), %error, "cannot sync the removal of a progress file");
        }
        Ok(())
    }
}

/// Returns the roots of the bids in the other progress files beside `own_path`.
fn read_reserved_bids(own_path: &Path) -> io::Result<HashSet<Root>> {
    let mut roots = HashSet::new();
    for entry in own_path.with_file_name(".").read_dir()? {
        let path = entry?.path();
        if path != own_path && path.extension() == own_path.extension() {
            match read_state_file(&path, PROGRESS_FORMAT_VERSION) {
                Ok(progress) => {
                    roots.extend(progress.into_iter().flat_map(Progress::into_bid_roots))
                }
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "cannot read a progress file")
                }
            }
        }
    }
    Ok(roots)
}

/// Reads `input` as far as earlier processes have offered it, and skips what they have finalized.
async fn restore_queue(
    file: &ProgressFile,
    first_payload: QueuedPayload,
    input: &mut Input,
    genesis_time: u64,
) -> Result<PayloadQueue, PublishError> {
    let read_progress = move |path: &Path| match read_state_file(path, PROGRESS_FORMAT_VERSION)? {
        Some(progress) if !Progress::is_consistent(&progress) => {
            Err(io::Error::other("finalized_count or a bid's index exceeds offered_count"))
        }
        Some(Progress { genesis_time: actual, .. }) if actual != genesis_time => {
            Err(io::Error::other(format!(
                "its genesis_time is {actual}, expected {genesis_time}; remove it if the network \
                 has been launched again"
            )))
        }
        // The last process may have died before its rename was durable.
        progress => sync_parent_directory(path).map(|()| progress),
    };
    let progress = file.access(read_progress).await?;
    let reserved_bids = file.access(read_reserved_bids).await?;
    let mut payloads = VecDeque::from([first_payload]);
    let Some(progress @ Progress { finalized_count, offered_count, .. }) = progress else {
        return Ok(PayloadQueue::new(Progress::new(genesis_time), payloads, reserved_bids));
    };
    let path = file.path.display();
    tracing::info!(finalized_count, offered_count, %path, "resuming an unfinished input");
    let report_change = || PublishError::ChangedInput { path: file.path.clone(), offered_count };
    for index in 0..offered_count {
        if index > 0 {
            payloads.push_back(input.read_payload().await?.ok_or_else(report_change)?);
        }
        if index < finalized_count {
            payloads.clear();
        }
    }
    if input.prefix_digest != progress.offered_digest {
        return Err(report_change());
    }
    Ok(PayloadQueue::new(progress, payloads, reserved_bids))
}

/// Has the chain include each of `contents` once, in order, and ignores the sizes that `policy`
/// plans. Returns `Ok` once the channel is closed and all are provably finalized. An error in the
/// channel or an oversized content ends the input, and is reported once those before it are
/// finalized.
///
/// Until [`Publication::remove_progress`], a call with the same `options` and the same leading
/// contents continues where this one stopped. Calls with one `key` and different state directories
/// need policies with different bid values, or both can count the same bid.
pub async fn publish_payloads(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
    contents: mpsc::Receiver<io::Result<Bytes>>,
    options: PublishOptions,
) -> Result<Publication, PublishError> {
    let directory = OsDisk::open(&options.state_directory).map_err(PublishError::StateDirectory)?;
    let prefix_digest =
        hash_parts(&[config.genesis_block_root.as_slice(), &key.builder_index.to_le_bytes()]);
    let mut input = Input { contents, prefix_digest };
    let Some(first_payload) = input.read_payload().await? else { return Ok(Publication(None)) };
    let path = options.state_directory.join(format!("{:x}.json", first_payload.prefix_digest));
    let file = ProgressFile { path, _directory: Arc::new(directory) };
    let queue =
        Arc::new(restore_queue(&file, first_payload, &mut input, config.genesis_time).await?);

    let trusted_root = options.trusted_root.unwrap_or(config.genesis_block_root);
    let builder = Builder::new(PayloadSigner { config, key }, nodes, policy, Some(queue.clone()));
    let tracker =
        FinalityTracker::new(builder.get_config(), &queue, trusted_root, builder.nodes.len());
    let use_nodes = async {
        let trackers = join_all(
            builder
                .nodes
                .iter()
                .enumerate()
                .map(|(index, node)| tracker.track_node(index, &node.client, &node.cache)),
        );
        let never: Infallible = tokio::join!(builder.run(), trackers).0;
        never
    };
    let is_finished = watch::Sender::new(false);
    let publish_input = async {
        let input_result = fill_queue(&queue, &mut input).await;
        queue.wait_until(QueueState::is_empty).await;
        is_finished.send_replace(true);
        Ok(input_result)
    };
    let save_changes = file.save_changes(&queue, is_finished.subscribe());
    let (input_result, ()) = tokio::select! {
        result = async { tokio::try_join!(publish_input, save_changes) } => result?,
        never = use_nodes => match never {},
    };
    input_result.map(|()| Publication(Some(file)))
}

async fn fill_queue(queue: &PayloadQueue, input: &mut Input) -> Result<(), PublishError> {
    while let Some(payload) = input.read_payload().await? {
        queue.push_payload(payload).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cassowary_types::ExecutionPayloadBid;

    use super::*;

    /// Returns the queue of an input that has one payload, and the progress file `name`.
    async fn open_queue(
        directory: &Path,
        name: &str,
        genesis_time: u64,
    ) -> Result<PayloadQueue, PublishError> {
        let lock = Arc::new(OsDisk::open(directory).unwrap());
        let file = ProgressFile { path: directory.join(name), _directory: lock };
        let mut input = Input { contents: mpsc::channel(1).1, prefix_digest: Root::ZERO };
        let payload = QueuedPayload { content: Bytes::new(), prefix_digest: Root::ZERO };
        restore_queue(&file, payload, &mut input, genesis_time).await
    }

    #[tokio::test]
    async fn bid_of_another_input_or_of_a_settled_slot_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [bid, later_bid] =
            [7, 8].map(|slot| ExecutionPayloadBid { slot, ..Default::default() });
        let queue = open_queue(directory.path(), "a.json", 1).await.unwrap();
        assert!(queue.record_bid(&bid, 0));
        let path = directory.path().join("a.json");
        write_state_file(&path, PROGRESS_FORMAT_VERSION, &queue.copy_progress().0).unwrap();

        let queue = open_queue(directory.path(), "b.json", 1).await.unwrap();
        assert!(!queue.record_bid(&bid, 0) && queue.record_bid(&later_bid, 0));
        let queue = open_queue(directory.path(), "a.json", 1).await.unwrap();
        assert!(queue.record_bid(&bid, 0));
        queue.settle_slots(8, 0);
        assert!(!queue.record_bid(&bid, 0) && queue.record_bid(&later_bid, 0));
    }

    #[tokio::test]
    async fn later_bid_for_a_finalized_payload_is_dropped_also_from_an_older_file() {
        let directory = tempfile::tempdir().unwrap();
        let queue = open_queue(directory.path(), "a.json", 1).await.unwrap();
        for slot in [63, 64] {
            assert!(queue.record_bid(&ExecutionPayloadBid { slot, ..Default::default() }, 0));
        }
        queue.settle_slots(64, 0);
        assert_eq!(queue.get_bid_slots(u64::MAX, 1), Some(64..=64));
        let mut older_progress = queue.copy_progress().0;
        older_progress.finalized_count = 1;
        queue.settle_slots(64, 1);
        for queue in [queue, PayloadQueue::new(older_progress, VecDeque::new(), HashSet::new())] {
            assert_eq!(queue.get_bid_slots(u64::MAX, 1), None);
        }
    }

    #[tokio::test]
    async fn progress_of_an_earlier_launch_of_the_network_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.json");
        write_state_file(&path, PROGRESS_FORMAT_VERSION, &Progress::new(1)).unwrap();
        let error = open_queue(directory.path(), "a.json", 2).await.err().unwrap();
        assert!(error.to_string().contains("genesis_time is 1, expected 2"), "{error}");
    }

    #[test]
    fn removal_succeeds_although_its_sync_fails() {
        let directory = tempfile::tempdir().unwrap();
        // The removal of this link makes the parent of `path` impossible to open.
        std::os::unix::fs::symlink(".", directory.path().join("link")).unwrap();
        let path = directory.path().join("link/link");
        let lock = Arc::new(OsDisk::open(directory.path()).unwrap());
        Publication(Some(ProgressFile { path, _directory: lock })).remove_progress().unwrap();
        assert!(!directory.path().join("link").exists());
    }
}
