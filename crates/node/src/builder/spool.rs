//! Holds the unfinalized items of an input on disk, and builds payloads from them.
//!
//! Nothing here is durable: a later process reads the input again.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use cassowary_light_client::{PACKED_HEADER_BYTES, PackedHeader};
use cassowary_storage::Disk;
use cassowary_types::hash::hash_parts;
use cassowary_types::{ExecutionPayloadBid, PayloadHasher, Root};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::machine::InputStatus;
use super::{Content, ContentRequest, PayloadSource};

/// A segment goes to a file once it reaches either limit. A read starts at the start of a segment.
const SEGMENT_BYTES: usize = 1024 * 1024;
const SEGMENT_ITEM_COUNT: u64 = 4096;
/// The directory can have files of the user, such as `spool-2024`.
const FILE_PREFIX: &str = ".cassowary-spool-";
/// Enough for the payloads of the next slots.
const MAX_READ_AHEAD_BYTES: u64 = 32 * 1024 * 1024;
/// Finality takes 1 GB at the payload limit. Without finality, the input waits beyond this.
const MAX_SPOOLED_BYTES: u64 = 4 * 1024 * 1024 * 1024;

/// How items become payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// A payload is one item.
    Single,
    /// A payload is a `PackedHeader` and as many items as fit. An empty item ends the stream.
    Packed { stream_id: u64 },
}

/// A position between two items.
#[derive(Clone, Copy, Default)]
struct Cursor {
    index: u64,
    /// The bytes of the earlier items.
    offset: u64,
    /// A hash of the earlier items.
    digest: Root,
}

impl Cursor {
    fn advance(self, item: &[u8]) -> Self {
        let digest = compute_next_digest(self.digest, item);
        Self { index: self.index + 1, offset: self.offset + item.len() as u64, digest }
    }

    /// Includes the length of each item.
    fn count_stored_bytes(self) -> u64 {
        self.offset + 4 * self.index
    }
}

pub(super) fn compute_next_digest(digest: Root, item: &[u8]) -> Root {
    hash_parts(&[digest.as_slice(), item])
}

/// Identifies a sequence of items. Another one shows a difference by twice their common length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    item_count: u64,
    digest: Root,
    /// The start of the digest after 1, 2, 4, ... items.
    prefix_digests: Vec<u64>,
}

impl Fingerprint {
    /// Returns whether the sequence is that of `prefix`, and the empty item that ends a stream.
    pub fn is_ended_stream_of(&self, prefix: &Self) -> bool {
        self.digest == compute_next_digest(prefix.digest, &[])
    }

    /// Returns `false` if the sequence provably does not start with that of `prefix`.
    pub fn may_start_with(&self, prefix: &Self) -> bool {
        self == prefix
            || (prefix.item_count < self.item_count
                && self.prefix_digests.starts_with(&prefix.prefix_digests))
    }
}

/// A file of items, each after its 32-bit length.
#[derive(Clone, Copy)]
struct Segment {
    start: Cursor,
    end: Cursor,
}

impl Segment {
    fn get_file_name(&self) -> String {
        format!("{FILE_PREFIX}{}", self.start.index)
    }
}

struct State {
    segments: VecDeque<Segment>,
    /// The items after the last segment.
    tail: (Segment, Vec<u8>),
    prefix_digests: Vec<u64>,
}

pub struct Spool {
    disk: Arc<dyn Disk>,
    layout: Layout,
    state: Mutex<State>,
}

fn remove_files(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list_files()?;
    let is_segment =
        |name: &&String| name.strip_prefix(FILE_PREFIX).is_some_and(|it| it.parse::<u64>().is_ok());
    names.iter().filter(is_segment).try_for_each(|it| disk.remove_file(it))
}

impl Spool {
    /// Removes the files of an earlier process. The hash of the items starts from `seed`.
    pub fn new(disk: Arc<dyn Disk>, layout: Layout, seed: Root) -> io::Result<Self> {
        remove_files(&*disk)?;
        let start = Cursor { digest: seed, ..Cursor::default() };
        let tail = (Segment { start, end: start }, Vec::new());
        let state = State { segments: VecDeque::new(), tail, prefix_digests: Vec::new() };
        Ok(Self { disk, layout, state: state.into() })
    }

    pub fn get_status(&self) -> InputStatus {
        let end = self.state.lock().tail.0.end;
        InputStatus { item_count: end.index, byte_count: end.offset, has_ended: false }
    }

    /// Returns the hash of all items.
    pub fn get_digest(&self) -> Root {
        self.state.lock().tail.0.end.digest
    }

    pub(super) fn get_fingerprint(&self) -> Fingerprint {
        let state = self.state.lock();
        let Cursor { index: item_count, digest, .. } = state.tail.0.end;
        Fingerprint { item_count, digest, prefix_digests: state.prefix_digests.clone() }
    }

    /// Adds the next item of the input. It stores none of the first `finalized_count`. One thread
    /// at a time may call it.
    pub fn push_item(&self, item: &[u8], finalized_count: u64) -> io::Result<()> {
        let end = self.state.lock().tail.0.end;
        let end = end.advance(item);
        let mut state = self.state.lock();
        if end.index.is_power_of_two() {
            state.prefix_digests.extend(end.digest.first_chunk().copied().map(u64::from_le_bytes));
        }
        let (tail, bytes) = &mut state.tail;
        tail.end = end;
        if end.index <= finalized_count {
            tail.start = end;
            bytes.clear();
            return Ok(());
        }
        bytes.extend((item.len() as u32).to_le_bytes());
        bytes.extend_from_slice(item);
        if bytes.len() >= SEGMENT_BYTES || end.index - tail.start.index >= SEGMENT_ITEM_COUNT {
            // Readers do not wait for the disk.
            let (segment, bytes) = state.tail.clone();
            drop(state);
            self.disk.open_file(&segment.get_file_name())?.write_at(0, &bytes)?;
            let mut state = self.state.lock();
            state.segments.push_back(segment);
            state.tail = (Segment { start: end, end }, Vec::new());
        }
        Ok(())
    }

    /// Returns whether the input is to be read further, if bids cover its first `offered_count` items.
    pub fn has_capacity(&self, offered_count: u64) -> bool {
        let state = self.state.lock();
        let count_bytes_from = |index: usize| {
            let start = state.segments.get(index).unwrap_or(&state.tail.0).start;
            state.tail.0.end.count_stored_bytes() - start.count_stored_bytes()
        };
        let index = state.segments.partition_point(|it| it.start.index < offered_count);
        count_bytes_from(index) < MAX_READ_AHEAD_BYTES && count_bytes_from(0) < MAX_SPOOLED_BYTES
    }

    pub fn remove_finalized_items(&self, finalized_count: u64) -> io::Result<()> {
        let is_finalized = |segment: &mut Segment| segment.end.index <= finalized_count;
        let pop_segment = || self.state.lock().segments.pop_front_if(is_finalized);
        std::iter::from_fn(pop_segment)
            .try_for_each(|it| self.disk.remove_file(&it.get_file_name()))
    }

    /// Returns the segment with the item `index` and its bytes, unless that is finalized or unread.
    fn read_segment(&self, index: u64) -> io::Result<Option<(Segment, Vec<u8>)>> {
        let state = self.state.lock();
        let has_item = |it: &Segment| (it.start.index..it.end.index).contains(&index);
        let position = state.segments.partition_point(|it| it.end.index <= index);
        let Some(segment) = state.segments.get(position).copied() else {
            return Ok(has_item(&state.tail.0).then(|| state.tail.clone()));
        };
        drop(state);
        let length = segment.end.count_stored_bytes() - segment.start.count_stored_bytes();
        let mut bytes = vec![0; length as usize];
        let result = self.disk.open_file(&segment.get_file_name())?.read_at(0, &mut bytes);
        // Finality can have removed the file meanwhile.
        let is_kept = self.state.lock().segments.front().is_some_and(|it| it.start.index <= index);
        is_kept.then(|| result.map(|()| (segment, bytes))).transpose()
    }

    /// Calls `visit` with each item from `start` on and the cursor after it. Each segment is checked
    /// against its hash before any of its items is used.
    fn visit_items(
        &self,
        mut start: u64,
        mut visit: impl FnMut(&[u8], Cursor) -> ControlFlow<()>,
    ) -> io::Result<()> {
        while let Some((segment, bytes)) = self.read_segment(start)? {
            let (mut cursor, mut rest, mut items) = (segment.start, &bytes[..], Vec::new());
            while let Some((length, tail)) = rest.split_first_chunk()
                && let Some((item, tail)) = tail.split_at_checked(u32::from_le_bytes(*length) as _)
            {
                (cursor, rest) = (cursor.advance(item), tail);
                items.extend((cursor.index > start).then_some((item, cursor)));
            }
            if cursor.digest != segment.end.digest {
                let message = format!("{} is damaged", segment.get_file_name());
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            if items.into_iter().try_for_each(|(item, cursor)| visit(item, cursor)).is_break() {
                break;
            }
            start = cursor.index;
        }
        Ok(())
    }

    /// Returns the longest content for `request`. `observe_end` sees each shorter one on the way, with
    /// the index after its last item, unless the stream ends there.
    fn build_longest_content(
        &self,
        request: &ContentRequest,
        mut observe_end: impl FnMut(&[u8], u64),
    ) -> io::Result<Option<Content>> {
        let (mut bytes, mut end) = (Vec::new(), None);
        self.visit_items(request.start, |item, cursor| {
            let is_first = end.is_none();
            if cursor.index > request.max_end
                || (!is_first && bytes.len() + item.len() > request.max_bytes)
            {
                return ControlFlow::Break(());
            }
            end = Some(cursor);
            let Layout::Packed { stream_id } = self.layout else {
                bytes.extend_from_slice(item);
                return ControlFlow::Break(());
            };
            if is_first {
                let offset = cursor.offset - item.len() as u64;
                bytes = PackedHeader { stream_id, offset, is_last: false }.encode();
            }
            if item.is_empty() {
                let offset = cursor.offset - (bytes.len() - PACKED_HEADER_BYTES) as u64;
                let header = PackedHeader { stream_id, offset, is_last: true };
                bytes[..PACKED_HEADER_BYTES].copy_from_slice(&header.encode());
                return ControlFlow::Break(());
            }
            bytes.extend_from_slice(item);
            observe_end(&bytes, cursor.index);
            ControlFlow::Continue(())
        })?;
        Ok(end.map(|end| Content { bytes: bytes.into(), end: end.index, digest: end.digest }))
    }
}

impl PayloadSource for Spool {
    fn build_content(&self, request: &ContentRequest) -> io::Result<Option<Content>> {
        self.build_longest_content(request, |_, _| {})
    }

    /// An earlier process can have had fewer items when it signed `bid`, so each end is tried.
    fn recover_content(
        &self,
        request: &ContentRequest,
        bid: &ExecutionPayloadBid,
    ) -> io::Result<Option<Content>> {
        let (mut hasher, mut max_end) =
            (PayloadHasher::new(bid.parent_payload_hash, bid.slot), None);
        let longest = self.build_longest_content(request, |bytes, end| {
            if max_end.is_none() && hasher.compute_hash(bytes) == bid.payload_hash {
                max_end = Some(end);
            }
        })?;
        match max_end {
            Some(max_end) => self.build_content(&ContentRequest { max_end, ..*request }),
            None => Ok(longest),
        }
    }
}

impl Drop for Spool {
    /// The next process removes what is left.
    fn drop(&mut self) {
        _ = remove_files(&*self.disk);
    }
}

#[cfg(test)]
mod tests {
    use cassowary_api::schema::BidParent;
    use cassowary_storage::MemoryDisk;
    use cassowary_types::{ExecutionPayload, VariableList};

    use super::*;

    const PACKED: Layout = Layout::Packed { stream_id: 7 };

    fn create_request(start: u64, max_end: u64, max_bytes: usize) -> ContentRequest {
        let parent = BidParent { parent_block_root: Root::ZERO, parent_payload_hash: Root::ZERO };
        ContentRequest { slot: 0, parent, start, max_end, max_bytes }
    }

    /// Returns a spool of 10,000 numbered lines and the end of the stream, and their bytes.
    fn fill_spool(layout: Layout, finalized_count: u64) -> (Spool, Vec<u8>) {
        let spool = Spool::new(Arc::<MemoryDisk>::default(), layout, Root::ZERO).unwrap();
        let mut items = Vec::from_iter((0..10_000).map(|index| format!("{index}\n")));
        items.push(String::new());
        items.iter().for_each(|it| spool.push_item(it.as_bytes(), finalized_count).unwrap());
        (spool, items.concat().into())
    }

    #[test]
    fn packed_payloads_are_full_and_cover_the_stream_once() {
        let ((spool, expected), mut stream, mut start) =
            (fill_spool(PACKED, 0), Vec::<u8>::new(), 0);
        while let Some(content) = spool.build_content(&create_request(start, 10_001, 9000)).unwrap()
        {
            let (header, bytes) = PackedHeader::split_payload(&content.bytes).unwrap();
            assert_eq!(
                (header.offset, header.is_last),
                (stream.len() as u64, content.end > 10_000)
            );
            assert!(header.is_last || (8996..=9000).contains(&content.bytes.len()));
            stream.extend(bytes);
            start = content.end;
            spool.remove_finalized_items(start).unwrap();
        }
        assert!(stream == expected && start == 10_001);
        assert!(spool.disk.list_files().unwrap().is_empty());
    }

    #[test]
    fn restart_builds_the_same_payloads_without_storing_finalized_items() {
        for layout in [Layout::Single, PACKED] {
            let [first, second] = [0, 5000].map(|count| fill_spool(layout, count).0);
            let build = |spool: &Spool, start| {
                let content = spool.build_content(&create_request(start, 9500, 30_000)).unwrap();
                content.map(|it| (it.bytes, it.end, it.digest))
            };
            assert_eq!(build(&first, 5000).unwrap(), build(&second, 5000).unwrap());
            assert_eq!(build(&second, 4999), None);
        }
    }

    #[test]
    fn content_of_an_unrecorded_bid_is_found_among_more_items() {
        let spool = fill_spool(PACKED, 0).0;
        for end in [4001, 4002, 4100, 10_000, 10_001] {
            let content =
                spool.build_content(&create_request(4000, end, 1 << 20)).unwrap().unwrap();
            let transactions = VariableList::new(content.bytes.to_vec()).unwrap();
            let payload_hash =
                ExecutionPayload { transactions, ..Default::default() }.compute_hash();
            let bid = ExecutionPayloadBid { payload_hash, ..Default::default() };
            let found = spool.recover_content(&create_request(4000, 10_001, 1 << 20), &bid);
            assert_eq!(found.unwrap().unwrap().end, end);
        }
    }

    #[test]
    fn start_and_end_remove_only_segments() {
        let disk = Arc::<MemoryDisk>::default();
        let user_names = [".cassowary-spool-0.bak", "spool-2024", "spool-january.log"];
        for name in user_names.into_iter().chain([".cassowary-spool-7"]) {
            disk.open_file(name).unwrap();
        }
        drop(Spool::new(disk.clone(), Layout::Single, Root::ZERO).unwrap());
        assert_eq!(disk.list_files().unwrap(), user_names);
    }

    #[test]
    fn fingerprints_show_a_difference_by_twice_the_common_length() {
        let compute_fingerprint = |text: &str| {
            let spool = Spool::new(Arc::<MemoryDisk>::default(), PACKED, Root::ZERO).unwrap();
            text.bytes().for_each(|byte| spool.push_item(&[byte], 0).unwrap());
            spool.get_fingerprint()
        };
        let fingerprint = compute_fingerprint("abcdef");
        for text in ["", "a", "abc", "abcde", "abcdef", "abx"] {
            assert!(fingerprint.may_start_with(&compute_fingerprint(text)), "{text}");
        }
        for text in ["ax", "abxd", "abcdex", "abcdefg"] {
            assert!(!fingerprint.may_start_with(&compute_fingerprint(text)), "{text}");
        }
    }

    #[test]
    fn damaged_segment_is_an_error() {
        let spool = fill_spool(Layout::Single, 0).0;
        spool.disk.open_file(".cassowary-spool-0").unwrap().write_at(4, b"x").unwrap();
        let error = spool.build_content(&create_request(0, 1, 100)).unwrap_err();
        assert_eq!(error.to_string(), ".cassowary-spool-0 is damaged");
    }

    #[test]
    fn input_is_read_a_bounded_distance_ahead_of_the_bids() {
        let spool = Spool::new(Arc::<MemoryDisk>::default(), Layout::Single, Root::ZERO).unwrap();
        while spool.has_capacity(0) {
            spool.push_item(&vec![0; 10 << 20], 0).unwrap();
        }
        assert_eq!(spool.get_status().item_count, 4);
        assert!(spool.has_capacity(1));
    }
}
