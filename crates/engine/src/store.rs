//! The durable map from block roots to execution heads.
//!
//! Both files are arrays of checksummed frames. Each frame follows from the chain and the client's
//! verdicts, so one that is torn or lost is derived again.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use cassowary_storage::frame::{FrameHeader, decode_frame, encode_frame, read_zero_filled};
use cassowary_storage::{Disk, DiskFile};
use cassowary_types::{Decode, Encode, Root, Slot};

use crate::rules::ExecutionHead;

const FINALIZED_FILE: &str = "finalized";
const OUTCOMES_FILE: &str = "outcomes-2";
/// Release 0.6.0 has stored a rejection as any other skip, so its unfinalized outcomes are derived again.
const OLD_OUTCOMES_FILE: &str = "outcomes";
/// The key of every frame.
const FORMAT_VERSION: u32 = 1;
const FRAMES_PER_READ: u64 = 4096;

/// The derivation's state at a block, before that block's own payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Position {
    pub slot: Slot,
    pub root: Root,
    /// The RANDAO mix of the block's parent.
    pub parent_mix: Root,
    pub head: ExecutionHead,
}

/// What became of a block's payload.
#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Outcome {
    pub slot: Slot,
    pub root: Root,
    /// The execution head before the payload. The outcome is void if a revised verdict changes that.
    pub parent_hash: Root,
    /// The execution head after the payload, which is the one before it if that was skipped.
    pub head: ExecutionHead,
    /// `slot` if the client has rejected the execution block, the slot of a rejected ancestor, or else 0.
    pub rejected_slot: Slot,
    /// The execution block, if `rejected_slot` is not 0.
    pub block_hash: Root,
    /// The client has rejected the block again, after it has executed a sibling.
    pub is_repeated: bool,
    /// This connector's client has built the block.
    pub is_own: bool,
}

impl Outcome {
    pub fn create_skip(slot: Slot, root: Root, head: ExecutionHead) -> Self {
        Self {
            slot,
            root,
            parent_hash: head.hash,
            head,
            rejected_slot: 0,
            block_hash: Root::ZERO,
            is_repeated: false,
            is_own: false,
        }
    }

    pub fn with_executed(self, head: ExecutionHead) -> Self {
        Self { head, rejected_slot: 0, block_hash: Root::ZERO, is_repeated: false, ..self }
    }

    pub fn is_executed(&self) -> bool {
        self.head.hash != self.parent_hash
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it belongs to another network or execution chain; remove it, or give another one")]
    OtherChain,
    #[error("its format version is {0}, expected {FORMAT_VERSION}")]
    Version(u32),
    #[error("entry {0} of the file {FINALIZED_FILE} is damaged; a restart derives it again")]
    Damaged(u64),
}

fn get_frame_bytes<T: Decode>() -> u64 {
    (FrameHeader::<u32>::get_length() + T::ssz_fixed_len()) as u64
}

/// Returns `None` for each frame that is torn or damaged.
fn read_frames<T: Decode>(
    file: &dyn DiskFile,
    indices: std::ops::Range<u64>,
) -> Result<Vec<Option<T>>, StoreError> {
    let frame_bytes = get_frame_bytes::<T>();
    let length = (indices.end - indices.start) * frame_bytes;
    let bytes = read_zero_filled(file, indices.start * frame_bytes, length as usize)?;
    let decode_value = |frame| match decode_frame::<u32>(frame) {
        Some((FORMAT_VERSION, body)) => Ok(T::from_ssz_bytes(body).ok()),
        Some((version, _)) => Err(StoreError::Version(version)),
        None => Ok(None),
    };
    bytes.chunks(frame_bytes as usize).map(decode_value).collect()
}

fn write_frame<T: Encode + Decode>(file: &dyn DiskFile, index: u64, value: &T) -> io::Result<()> {
    let frame = encode_frame(FORMAT_VERSION, &value.as_ssz_bytes());
    file.write_at(index * get_frame_bytes::<T>(), &frame)
}

/// Makes the writes before its creation durable.
pub struct SyncJob([Arc<dyn DiskFile>; 2]);

impl SyncJob {
    /// It blocks.
    pub fn run(self) -> io::Result<()> {
        self.0.iter().try_for_each(|file| file.sync())
    }
}

pub struct Store {
    /// Has the position of each finalized block, in order.
    finalized_file: Arc<dyn DiskFile>,
    finalized_count: u64,
    anchor: Position,
    /// Has the outcomes of recent payloads, in any order. A new one replaces one that finality has passed.
    outcomes_file: Arc<dyn DiskFile>,
    outcome_frame_count: u64,
    /// With the index of each one's frame.
    outcomes: HashMap<Root, (u64, Outcome)>,
    free_indices: Vec<u64>,
    has_unsynced_write: bool,
}

impl Store {
    /// `genesis` is the position of the genesis block, which identifies both chains. It blocks.
    pub fn open(disk: &dyn Disk, genesis: Position) -> Result<Self, StoreError> {
        let mut store = Self {
            finalized_file: disk.open_file(FINALIZED_FILE)?,
            finalized_count: 0,
            anchor: genesis,
            outcomes_file: disk.open_file(OUTCOMES_FILE)?,
            outcome_frame_count: 0,
            outcomes: HashMap::new(),
            free_indices: Vec::new(),
            has_unsynced_write: false,
        };
        store.load_positions()?;
        store.finalized_file.set_length(store.finalized_count * get_frame_bytes::<Position>())?;
        if store.finalized_count == 0 {
            // Nothing shows of which chain the outcomes are.
            store.outcomes_file.set_length(0)?;
            store.outcomes_file.sync()?;
            store.append_position(genesis)?;
        } else if store.read_position(0)? != genesis {
            return Err(StoreError::OtherChain);
        }
        disk.remove_file(OLD_OUTCOMES_FILE)?;
        store.outcome_frame_count =
            store.outcomes_file.get_length()? / get_frame_bytes::<Outcome>();
        let frames = read_frames::<Outcome>(&*store.outcomes_file, 0..store.outcome_frame_count)?;
        for (index, outcome) in (0..).zip(frames) {
            match outcome.filter(|outcome| !store.outcomes.contains_key(&outcome.root)) {
                Some(outcome) => _ = store.outcomes.insert(outcome.root, (index, outcome)),
                None => store.free_indices.push(index),
            }
        }
        store.create_sync_job().run()?;
        store.release_outcomes(store.anchor.slot);
        Ok(store)
    }

    /// Stops at the first frame that is not intact, since a power loss can keep any part of the last writes.
    fn load_positions(&mut self) -> Result<(), StoreError> {
        let frame_count = self.finalized_file.get_length()? / get_frame_bytes::<Position>();
        while self.finalized_count < frame_count {
            let end = frame_count.min(self.finalized_count + FRAMES_PER_READ);
            for position in read_frames(&*self.finalized_file, self.finalized_count..end)? {
                let Some(position) = position else { return Ok(()) };
                (self.anchor, self.finalized_count) = (position, self.finalized_count + 1);
            }
        }
        Ok(())
    }

    fn read_position(&self, index: u64) -> Result<Position, StoreError> {
        let position = read_frames(&*self.finalized_file, index..index + 1)?.pop().flatten();
        position.ok_or(StoreError::Damaged(index))
    }

    /// Returns the position of the newest finalized block.
    pub fn get_anchor(&self) -> Position {
        self.anchor
    }

    pub fn append_position(&mut self, position: Position) -> io::Result<()> {
        write_frame(&*self.finalized_file, self.finalized_count, &position)?;
        (self.anchor, self.has_unsynced_write) = (position, true);
        self.finalized_count += 1;
        Ok(())
    }

    /// Returns the finalized execution block with `number`, which is at most the anchor's.
    pub fn find_finalized_head(&self, number: u64) -> Result<ExecutionHead, StoreError> {
        let (mut start, mut end, mut head) = (0, self.finalized_count, self.anchor.head);
        while head.number != number && start < end {
            let middle = start.midpoint(end);
            head = self.read_position(middle)?.head;
            (start, end) = if head.number < number { (middle + 1, end) } else { (start, middle) };
        }
        if head.number == number { Ok(head) } else { Err(StoreError::Damaged(start)) }
    }

    /// Returns the outcome of the payload of the block `root` after the execution head `parent`.
    pub fn find_outcome(&self, root: Root, parent: ExecutionHead) -> Option<Outcome> {
        let (_, outcome) = self.outcomes.get(&root)?;
        (outcome.parent_hash == parent.hash).then_some(*outcome)
    }

    /// Also returns true for a void outcome.
    pub fn has_outcome(&self, root: Root) -> bool {
        self.outcomes.contains_key(&root)
    }

    /// Replaces an earlier outcome of the block.
    pub fn insert_outcome(&mut self, outcome: Outcome) -> io::Result<()> {
        let index = self.outcomes.get(&outcome.root).map(|(index, _)| *index);
        let index = index.or_else(|| self.free_indices.pop()).unwrap_or(self.outcome_frame_count);
        write_frame(&*self.outcomes_file, index, &outcome)?;
        self.outcome_frame_count = self.outcome_frame_count.max(index + 1);
        self.outcomes.insert(outcome.root, (index, outcome));
        self.has_unsynced_write = true;
        Ok(())
    }

    /// Forgets the outcomes before `slot`, whose position is durable.
    pub fn release_outcomes(&mut self, slot: Slot) {
        let released = self.outcomes.extract_if(|_, (_, outcome)| outcome.slot < slot);
        self.free_indices.extend(released.map(|(_, (index, _))| index));
    }

    pub fn has_unsynced_write(&self) -> bool {
        self.has_unsynced_write
    }

    pub fn create_sync_job(&mut self) -> SyncJob {
        self.has_unsynced_write = false;
        SyncJob([self.finalized_file.clone(), self.outcomes_file.clone()])
    }
}
