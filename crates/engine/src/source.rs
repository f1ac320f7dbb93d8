//! Supplies the builder with the client's blocks, and keeps each one for its reveal.

use std::io;
use std::path::{Path, PathBuf};

use cassowary_api::schema::BidParent;
use cassowary_node::builder::{Content, ContentRequest, PayloadSource};
use cassowary_node::write_file_atomically;
use cassowary_types::{Root, Slot};
use tokio::sync::{mpsc, oneshot};

use crate::rules::DerivationRules;

/// Longer than the builder retries a reveal.
const RETAINED_SLOT_COUNT: u64 = 8;

pub struct BuildRequest {
    pub slot: Slot,
    pub parent: BidParent,
    pub reply: oneshot::Sender<Option<Vec<u8>>>,
}

pub struct EngineSource {
    /// Has a file `SLOT-BLOCK_ROOT-PAYLOAD_HASH` for each content.
    pub directory: PathBuf,
    pub requests: mpsc::Sender<BuildRequest>,
}

/// Returns the hashes of the execution blocks in `directory`, which may be absent.
pub fn list_built_hashes(directory: &Path, rules: &DerivationRules) -> io::Result<Vec<Root>> {
    let mut hashes = Vec::new();
    if directory.try_exists()? {
        for entry in std::fs::read_dir(directory)? {
            let block = rules.decode_block(&std::fs::read(entry?.path())?);
            hashes.extend(block.map(|block| block.get_fields().block_hash));
        }
    }
    Ok(hashes)
}

impl EngineSource {
    fn remove_old_files(&self, slot: Slot) -> io::Result<()> {
        for entry in std::fs::read_dir(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name();
            let file_slot = name.to_str().and_then(|it| it.split_once('-')?.0.parse::<Slot>().ok());
            if file_slot.is_some_and(|it| it < slot.saturating_sub(RETAINED_SLOT_COUNT)) {
                // The build of another branch can have removed it.
                _ = std::fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    /// A content is durable before its bid exists, since that is paid also if a restart loses it.
    fn load_or_build(&self, slot: Slot, parent: BidParent) -> io::Result<Option<Vec<u8>>> {
        let name = format!("{slot}-{}-{}", parent.parent_block_root, parent.parent_payload_hash);
        let path = self.directory.join(name);
        match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => return result.map(Some),
        }
        let (reply, receiver) = oneshot::channel();
        // Both fail only while the process stops.
        _ = self.requests.blocking_send(BuildRequest { slot, parent, reply });
        let Ok(Some(content)) = receiver.blocking_recv() else { return Ok(None) };
        self.remove_old_files(slot)?;
        write_file_atomically(&path, &content).map(|()| Some(content))
    }
}

impl PayloadSource for EngineSource {
    fn build_content(&self, request: &ContentRequest) -> io::Result<Option<Content>> {
        let ContentRequest { slot, parent, max_bytes, .. } = *request;
        let content = self.load_or_build(slot, parent)?;
        if let Some(byte_count) = content.as_ref().map(Vec::len).filter(|it| *it > max_bytes) {
            tracing::warn!(
                slot,
                byte_count,
                max_bytes,
                "the client's block exceeds max_payload_bytes"
            );
        }
        Ok(content.map(|bytes| Content { bytes: bytes.into(), ..Content::default() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarted_source_reveals_the_content_of_its_bid_and_removes_old_ones() {
        let directory = tempfile::tempdir().unwrap();
        let start_source = |content: &'static [u8]| {
            let (requests, mut receiver) = mpsc::channel::<BuildRequest>(1);
            std::thread::spawn(move || {
                while let Some(request) = receiver.blocking_recv() {
                    request.reply.send(Some(content.into())).unwrap();
                }
            });
            EngineSource { directory: directory.path().into(), requests }
        };
        let build_content = |source: &EngineSource, slot, hash_byte| {
            let parent_payload_hash = Root::repeat_byte(hash_byte);
            let parent = BidParent { parent_block_root: Root::ZERO, parent_payload_hash };
            let request = ContentRequest { slot, parent, start: 0, max_end: 0, max_bytes: 9 };
            source.build_content(&request).unwrap().unwrap().bytes
        };
        assert_eq!(build_content(&start_source(b"first"), 5, 1), "first");
        let restarted = start_source(b"second");
        assert_eq!(build_content(&restarted, 5, 2), "second");
        assert_eq!(build_content(&restarted, 5 + RETAINED_SLOT_COUNT, 1), "second");
        assert_eq!(build_content(&restarted, 5, 1), "first");
        build_content(&restarted, 6 + RETAINED_SLOT_COUNT, 1);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 2);
    }
}
