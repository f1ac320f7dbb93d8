//! Publishes one input, and continues it after a restart.
//!
//! An input has a progress file, which its first item names. The file outlives the input, since a
//! process cannot know whether its exit code has reached the caller.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cassowary_api::client::ApiClient;
use cassowary_storage::OsDisk;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Gwei, NetworkConfig, Root, Slot};
use tokio::sync::{mpsc, watch};

use super::directory::{PROGRESS_FORMAT_VERSION, get_nonce_path, read_progress_file};
use super::driver::{Driver, InputLink, run_blocking};
use super::earlier_runs::{InputStart, Search, SearchResult};
use super::machine::{InputStatus, PublishedInput, StopReason};
use super::spool::{Fingerprint, compute_next_digest};
use super::trusted_root::TrustedRoots;
use super::{
    BuilderKey, BuilderPolicy, DirectoryState, Layout, MIN_PUBLISHER_BID_VALUE, PayloadSigner,
    Progress, Spool,
};
use crate::state_file::write_state_file;

/// The items that one worker thread adds to the spool at a time stop at this size.
const MAX_BATCH_BYTES: usize = 1024 * 1024;

pub struct PublishOptions {
    /// Keeps the progress of inputs, and their unfinalized payloads. It is locked, and belongs to one
    /// builder key.
    pub state_directory: PathBuf,
    /// The finalized checkpoint from which finality is proven. `None` is the newest one that the
    /// directory has, or else the genesis block.
    pub trusted_root: Option<Root>,
    /// A new input is refused if the chain has its first payload from another directory, in this slot or
    /// a later one. 0 searches the whole chain.
    pub first_slot: Slot,
}

#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("a payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
    OversizedPayload(usize),
    #[error(
        "the bid value is {0}, expected at least {MIN_PUBLISHER_BID_VALUE}, since the last six \
         digits of a publisher's bid are a nonce"
    )]
    BidValue(Gwei),
    #[error(transparent)]
    Input(io::Error),
    #[error("cannot use the state directory {0}")]
    StateDirectory(io::Error),
    #[error("cannot keep unfinalized payloads in the state directory: {0}")]
    Spool(io::Error),
    #[error("cannot use the progress file {path}: {cause}")]
    ProgressFile { path: PathBuf, cause: io::Error },
    #[error(
        "the input has the first payload of the unfinished run in {path}, but not all of its first \
         {offered_count}; give the input of that run, or publish this one with another --state-dir, \
         and the current slot as --first-slot"
    )]
    ChangedInput { path: PathBuf, offered_count: u64 },
    #[error(
        "{0} records an equal input as wholly finalized, so nothing was published; to publish it \
         again, pass another --state-dir, and the current slot as --first-slot"
    )]
    RepeatedInput(PathBuf),
    #[error(
        "the chain includes a payload of this state directory in slot {slot}, of which the directory \
         has no record, so it is an older backup or a copy; restore the newest one, or remove \
         {nonce_path} to publish new inputs; to continue this input after that, pass the current slot \
         as --first-slot, but only if no payload from slot {slot} on is of it"
    )]
    RestoredDirectory { slot: Slot, nonce_path: PathBuf },
    #[error(
        "slot {0} includes a payload of this key, of which this state directory of an earlier \
         release has no record, so it can be an older backup; restore the newest one, or, only if no \
         payload from slot {0} on is of this input, as when another directory shares the key, pass a \
         --first-slot after the current slot"
    )]
    UnrecordedPayloadAtUpgrade(Slot),
    #[error(
        "slot {0} includes this key's payload with the start of the input, from a run that the state \
         directory does not know; give that run's --state-dir, or pass a --first-slot after that run \
         to publish the whole input again"
    )]
    EarlierRun(Slot),
    #[error(
        "no node supplies this key's payload of slot {0}, so it can be the start of the input, from a \
         run that the state directory does not know; if the input is new, pass a --first-slot after \
         that run, such as the current slot, or else give that run's --state-dir"
    )]
    UnavailablePayload(Slot),
    #[error("cannot use {path}: {cause}")]
    NonceFile { path: PathBuf, cause: io::Error },
    #[error("cannot prove finality: {0}")]
    TrustedRoot(String),
    #[error(transparent)]
    Stopped(#[from] StopReason),
}

struct Input {
    contents: mpsc::Receiver<io::Result<Bytes>>,
    /// It has been received, and not yet returned.
    next_item: Option<io::Result<Bytes>>,
}

impl Input {
    /// Waits for one item, and returns it with the following ones that are ready, up to `max_count`.
    /// The batch is empty at the end of the input.
    async fn read_batch(&mut self, max_count: u64) -> Result<Vec<Bytes>, PublishError> {
        if self.next_item.is_none() {
            self.next_item = self.contents.recv().await;
        }
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        let is_valid =
            |it: &io::Result<Bytes>| it.as_ref().is_ok_and(|it| it.len() <= MAX_PAYLOAD_BYTES);
        while let Some(item) = self.next_item.take_if(|it| batch.is_empty() || is_valid(it)) {
            let item = item.map_err(PublishError::Input)?;
            if item.len() > MAX_PAYLOAD_BYTES {
                return Err(PublishError::OversizedPayload(item.len()));
            }
            byte_count += size_of::<Bytes>() + item.len();
            batch.push(item);
            if (batch.len() as u64) < max_count && byte_count < MAX_BATCH_BYTES {
                self.next_item = self.contents.try_recv().ok();
            }
        }
        Ok(batch)
    }
}

async fn push_items(
    spool: &Arc<Spool>,
    items: Vec<Bytes>,
    finalized_count: u64,
) -> Result<(), PublishError> {
    let spool = spool.clone();
    let push_items = move || items.iter().try_for_each(|it| spool.push_item(it, finalized_count));
    run_blocking(push_items).await.map_err(PublishError::Spool)
}

#[derive(Clone)]
struct ProgressFile {
    path: PathBuf,
    /// Holds the lock of the directory until the last write has ended.
    _directory: Arc<OsDisk>,
}

impl ProgressFile {
    fn describe_error(&self, cause: io::Error) -> PublishError {
        PublishError::ProgressFile { path: self.path.clone(), cause }
    }
}

/// Returns the progress in `path`, or a new one.
fn read_progress(path: &Path, genesis_time: u64) -> io::Result<Progress> {
    let is_of_earlier_launch =
        |it: &Progress| it.genesis_time != genesis_time && it.offered_count == 0;
    let progress = read_progress_file(path)?.filter(|it| !is_of_earlier_launch(it));
    match progress.unwrap_or_else(|| Progress::new(genesis_time, rand::random())) {
        progress if !progress.is_consistent() => {
            Err(io::Error::other("finalized_count or a bid's range exceeds offered_count"))
        }
        Progress { genesis_time: actual, .. } if actual != genesis_time => {
            Err(io::Error::other(format!(
                "its genesis_time is {actual}, expected {genesis_time}; remove it if the network \
                 has been launched again"
            )))
        }
        progress => Ok(progress),
    }
}

/// An input that is wholly finalized. Until one of its methods is called, an input that starts with it
/// is continued after it.
#[must_use]
pub struct Publication(Option<(ProgressFile, Fingerprint)>);

impl Publication {
    /// Makes later calls refuse an equal input, and publish any other from its start.
    pub fn record_completion(self) -> Result<(), PublishError> {
        self.reset_progress(true, write_progress_file)
    }

    /// Lets the same input be published again, also by a rerun after a crash that follows this call.
    pub fn remove_progress(self) -> Result<(), PublishError> {
        self.reset_progress(false, write_progress_file)
    }

    fn reset_progress(
        self,
        is_recorded: bool,
        write_file: fn(&Path, &Progress) -> io::Result<()>,
    ) -> Result<(), PublishError> {
        let Some((file, fingerprint)) = self.0 else { return Ok(()) };
        let result = read_progress_file(&file.path).and_then(|progress| {
            let progress = progress.ok_or(io::ErrorKind::NotFound)?;
            let mut progress = progress.start_next_input(rand::random());
            progress.completed_inputs.extend(is_recorded.then_some(fingerprint));
            ignore_failed_sync(&file.path, &progress, write_file(&file.path, &progress))
        });
        result.map_err(|cause| file.describe_error(cause))
    }
}

fn write_progress_file(path: &Path, progress: &Progress) -> io::Result<()> {
    write_state_file(path, PROGRESS_FORMAT_VERSION, progress)
}

/// Returns the `result` of writing `progress` to `path`, or `Ok` if the file has been replaced all the same.
/// An error would make the caller repeat an input that can no longer be continued.
fn ignore_failed_sync(path: &Path, progress: &Progress, result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if read_progress_file(path).is_ok_and(|it| it.as_ref() == Some(progress)) => {
            tracing::warn!(path = %path.display(), %error, "cannot sync a progress file");
            Ok(())
        }
        result => result,
    }
}

/// Has the chain include each of `contents` once, in order, and ignores the sizes that `policy`
/// plans. Returns `Ok` once the channel is closed and all are provably finalized. An error in the
/// channel or an oversized content ends the input, and is reported once those before it are
/// finalized.
///
/// Until a method of the [`Publication`] is called, a call with the same `options` and the same
/// leading contents continues where this one stopped.
pub async fn publish_payloads(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
    contents: mpsc::Receiver<io::Result<Bytes>>,
    options: PublishOptions,
) -> Result<Publication, PublishError> {
    publish_input(PayloadSigner { config, key }, nodes, Arc::new(policy), contents, options, false)
        .await
}

/// Is [`publish_payloads`] for a byte stream, in [packed payloads](cassowary_light_client::PackedHeader).
/// A payload has as many of `pieces` as fit, and cuts none. An empty piece marks the end of the stream,
/// and must be the last.
pub async fn publish_packed(
    config: NetworkConfig,
    key: BuilderKey,
    nodes: Vec<ApiClient>,
    policy: impl BuilderPolicy,
    pieces: mpsc::Receiver<io::Result<Bytes>>,
    options: PublishOptions,
) -> Result<Publication, PublishError> {
    publish_input(PayloadSigner { config, key }, nodes, Arc::new(policy), pieces, options, true)
        .await
}

/// Returns the path of the progress file, and the start of the hash of the input. They derive from the
/// public key, which a key has before its index. A file of format version 1 derives them from the index.
fn locate_progress(
    signer: &PayloadSigner,
    directory: &Path,
    first_item: &[u8],
    is_packed: bool,
) -> (PathBuf, Root) {
    let PayloadSigner { config, key } = signer;
    let locate = |identity: &[u8]| {
        let seed = hash_parts(&[config.genesis_block_root.as_slice(), identity]);
        (directory.join(format!("{:x}.json", compute_next_digest(seed, first_item))), seed)
    };
    let public_key = config.signature_scheme.derive_public_key(&key.secret_key);
    Some(locate(&key.builder_index.to_le_bytes()))
        .filter(|(path, _)| !is_packed && path.exists())
        .unwrap_or_else(|| locate(&[&public_key.0[..], &[is_packed.into()]].concat()))
}

async fn publish_input(
    signer: PayloadSigner,
    nodes: Vec<ApiClient>,
    policy: Arc<dyn BuilderPolicy>,
    contents: mpsc::Receiver<io::Result<Bytes>>,
    options: PublishOptions,
    is_packed: bool,
) -> Result<Publication, PublishError> {
    let (config, bid_value) = (&signer.config, policy.plan_payload(0).bid_value);
    if bid_value < MIN_PUBLISHER_BID_VALUE {
        return Err(PublishError::BidValue(bid_value));
    }
    let PublishOptions { state_directory, trusted_root, first_slot } = options;
    let disk = Arc::new(OsDisk::open(&state_directory).map_err(PublishError::StateDirectory)?);
    let mut input = Input { contents, next_item: None };
    let Some(first_item) = input.read_batch(1).await?.pop() else { return Ok(Publication(None)) };
    let (path, seed) = locate_progress(&signer, &state_directory, &first_item, is_packed);
    input.next_item = Some(Ok(first_item.clone()));
    let file = ProgressFile { path, _directory: disk.clone() };
    let nonce_path = get_nonce_path(&state_directory, &signer);
    let trusted_roots =
        TrustedRoots::load(&state_directory, trusted_root, policy.accepts_old_checkpoint(), config);
    let directory =
        DirectoryState::load(&state_directory, &signer, &file.path, &trusted_roots, first_slot)
            .map_err(|cause| PublishError::NonceFile { path: nonce_path.clone(), cause })?;
    // Loading the directory can have rewritten the file.
    let progress =
        read_progress(&file.path, config.genesis_time).map_err(|it| file.describe_error(it))?;
    let stream_id = progress.stream_id;
    let layout = if is_packed { Layout::Packed { stream_id } } else { Layout::Single };
    let spool = Arc::new(Spool::new(disk, layout, seed).map_err(PublishError::Spool)?);
    restore_spool(&spool, &mut input, &progress, &file.path).await?;
    refuse_repeated_input(&spool, &mut input, &progress.completed_inputs, is_packed, &file.path)
        .await?;
    if is_packed {
        tracing::info!(stream_id = format!("{stream_id:016x}"), "publishing a packed stream");
    }

    let (status_sender, status) = watch::channel(InputStatus::default());
    let (offered_sender, offered_count) = watch::channel(progress.offered_count);
    let (saved_file, saved_spool) = (file.clone(), spool.clone());
    let upgrade_check = progress.upgrade_check.clone();
    let has_passed_check = Arc::new(AtomicBool::new(false));
    let removes_check = has_passed_check.clone();
    let save_progress = Arc::new(move |progress: &Progress| {
        let mut progress = progress.clone();
        progress.upgrade_check.take_if(|_| removes_check.load(Ordering::Acquire));
        write_state_file(&saved_file.path, PROGRESS_FORMAT_VERSION, &progress)
            .map_err(|cause| saved_file.describe_error(cause))?;
        saved_spool
            .remove_finalized_items(progress.finalized_count)
            .map_err(PublishError::Spool)?;
        offered_sender.send_replace(progress.offered_count);
        Ok(())
    });
    let trusted_roots = Some(trusted_roots);
    let driver =
        Driver { signer: signer.into(), policy, source: spool.clone(), nodes, trusted_roots };
    // A completed input with the same first item says nothing about the runs of other directories.
    let is_new_input = progress.offered_count == 0;
    let ((headers, proven_headers), searched_directory) =
        (watch::channel(Default::default()), directory.clone());
    let published_input = PublishedInput { progress, directory };
    let link = InputLink { input: published_input, status, headers, save_progress };
    let read_input = async {
        if is_new_input {
            let slots = searched_directory.earlier_slots.clone().unwrap_or(0..Slot::MAX);
            let narrows_slots = slots.end == Slot::MAX
                && first_slot <= slots.start
                && !searched_directory.is_nonce_removed;
            let (input_start, slots) =
                (InputStart::new(first_item, is_packed), slots.start.max(first_slot)..slots.end);
            let search = Search::new(
                driver.signer.clone(),
                searched_directory.clone(),
                &driver.nodes,
                input_start,
                slots,
            );
            match search.find_input(proven_headers).await {
                SearchResult::Found(slot) => return Err(PublishError::EarlierRun(slot)),
                SearchResult::Unavailable(slot) => {
                    return Err(PublishError::UnavailablePayload(slot));
                }
                SearchResult::Absent(earlier_slots) if narrows_slots => {
                    let (mut state, path) = (searched_directory, nonce_path.clone());
                    state.earlier_slots = Some(earlier_slots);
                    run_blocking(move || {
                        state.save(&path).map_err(|cause| PublishError::NonceFile { path, cause })
                    })
                    .await?;
                }
                SearchResult::Absent(_) => {}
            }
        } else if let Some(check) = upgrade_check {
            let (mut directory, slots) =
                (searched_directory, check.first_slot.max(first_slot)..Slot::MAX);
            directory.other_bids.extend(check.recorded_bids);
            let search = Search::new(
                driver.signer.clone(),
                directory,
                &driver.nodes,
                InputStart::Any,
                slots,
            );
            if let SearchResult::Found(slot) | SearchResult::Unavailable(slot) =
                search.find_input(proven_headers).await
            {
                return Err(PublishError::UnrecordedPayloadAtUpgrade(slot));
            }
            has_passed_check.store(true, Ordering::Release);
        }
        let result = fill_spool(&spool, &mut input, &status_sender, offered_count).await;
        status_sender.send_modify(|status| status.has_ended = true);
        Ok(result)
    };
    match tokio::try_join!(read_input, driver.run_machine(Some(link))) {
        Err(PublishError::Stopped(StopReason::UnrecordedPayload { slot })) => {
            Err(PublishError::RestoredDirectory { slot, nonce_path })
        }
        result => result?.0.map(|()| Publication(Some((file, spool.get_fingerprint())))),
    }
}

/// Reads `input` until it differs from each of `completed_inputs`. One that fills the spool before
/// that counts as equal.
async fn refuse_repeated_input(
    spool: &Arc<Spool>,
    input: &mut Input,
    completed_inputs: &[Fingerprint],
    is_packed: bool,
    path: &Path,
) -> Result<(), PublishError> {
    if !completed_inputs.is_empty() {
        tracing::info!("reading the input until it differs from those that were published earlier");
    }
    loop {
        let fingerprint = spool.get_fingerprint();
        if !completed_inputs.iter().any(|it| it.may_start_with(&fingerprint)) {
            return Ok(());
        }
        let items = input.read_batch(u64::MAX).await?;
        // A stream that may grow lacks the item that ends it.
        let is_equal = |it: &Fingerprint| {
            *it == fingerprint || (is_packed && it.is_ended_stream_of(&fingerprint))
        };
        match items.is_empty() {
            true if !completed_inputs.iter().any(is_equal) => return Ok(()),
            false if spool.has_capacity(u64::MAX) => push_items(spool, items, 0).await?,
            _ => return Err(PublishError::RepeatedInput(path.into())),
        }
    }
}

/// Reads `input` as far as earlier processes have offered it, and skips what they have finalized.
async fn restore_spool(
    spool: &Arc<Spool>,
    input: &mut Input,
    progress: &Progress,
    path: &Path,
) -> Result<(), PublishError> {
    let Progress { finalized_count, offered_count, offered_digest, .. } = *progress;
    if offered_count == 0 {
        return Ok(());
    }
    tracing::info!(finalized_count, offered_count, path = %path.display(), "resuming an unfinished input");
    while let count @ 1.. = offered_count - spool.get_status().item_count
        && let items = input.read_batch(count).await?
        && !items.is_empty()
    {
        push_items(spool, items, finalized_count).await?;
    }
    let error = PublishError::ChangedInput { path: path.into(), offered_count };
    (spool.get_digest() == offered_digest).then_some(()).ok_or(error)
}

async fn fill_spool(
    spool: &Arc<Spool>,
    input: &mut Input,
    status: &watch::Sender<InputStatus>,
    mut offered_count: watch::Receiver<u64>,
) -> Result<(), PublishError> {
    loop {
        status.send_replace(spool.get_status());
        // The sender is dropped only after this future.
        _ = offered_count.wait_for(|count| spool.has_capacity(*count)).await;
        match input.read_batch(u64::MAX).await? {
            items if items.is_empty() => return Ok(()),
            items => push_items(spool, items, 0).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_of_an_earlier_launch_of_the_network_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.json");
        let mut progress = Progress::new(1, 0);
        write_state_file(&path, PROGRESS_FORMAT_VERSION, &progress).unwrap();
        assert_eq!(read_progress(&path, 2).unwrap().genesis_time, 2);
        progress.offered_count = 1;
        write_state_file(&path, PROGRESS_FORMAT_VERSION, &progress).unwrap();
        let error = read_progress(&path, 2).unwrap_err();
        assert!(error.to_string().contains("genesis_time is 1, expected 2"), "{error}");
    }

    #[test]
    fn reset_succeeds_although_its_sync_fails_but_not_with_the_old_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, progress) = (directory.path().join("a.json"), Progress::new(1, 0));
        write_progress_file(&path, &progress).unwrap();
        let lock = Arc::new(OsDisk::open(directory.path()).unwrap());
        let file = ProgressFile { path: path.clone(), _directory: lock };
        let disk = Arc::<cassowary_storage::MemoryDisk>::default();
        let spool = Spool::new(disk, Layout::Packed { stream_id: 0 }, Root::ZERO).unwrap();
        let create_publication = || Publication(Some((file.clone(), spool.get_fingerprint())));
        let count_completed = || read_progress_file(&path).unwrap().unwrap().completed_inputs.len();

        let fail_write = |_: &Path, _: &Progress| Err(io::ErrorKind::StorageFull.into());
        create_publication().reset_progress(true, fail_write).unwrap_err();
        assert_eq!(count_completed(), 0);
        let fail_sync = |path: &Path, progress: &Progress| {
            write_progress_file(path, progress).and(Err(io::ErrorKind::StorageFull.into()))
        };
        create_publication().reset_progress(true, fail_sync).unwrap();
        assert_eq!(count_completed(), 1);
    }

    #[tokio::test]
    async fn completed_stream_is_refused_also_without_its_end() {
        let create_spool = || {
            let disk = Arc::<cassowary_storage::MemoryDisk>::default();
            Arc::new(Spool::new(disk, Layout::Packed { stream_id: 0 }, Root::ZERO).unwrap())
        };
        let (first, second) = (create_spool(), create_spool());
        push_items(&first, vec!["a".into(), Bytes::new()], 0).await.unwrap();
        second.push_item(b"a", 0).unwrap();
        let mut input = Input { contents: mpsc::channel(1).1, next_item: None };
        let completed_inputs = [first.get_fingerprint()];
        let result =
            refuse_repeated_input(&second, &mut input, &completed_inputs, true, Path::new(""));
        assert!(matches!(result.await, Err(PublishError::RepeatedInput(_))));
    }
}
