//! Where the contents of payloads come from.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_api::schema::BidParent;
use cassowary_types::{ExecutionPayloadBid, Root, Slot};

use super::{BuilderPolicy, PayloadSigner};

/// Selects the content of the payload for one slot and branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ContentRequest {
    pub slot: Slot,
    pub parent: BidParent,
    /// The index of the first input item that the branch does not include.
    pub start: u64,
    /// The content has no item from this index on.
    pub max_end: u64,
    /// The payload limit of `slot`.
    pub max_bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Content {
    pub bytes: Bytes,
    /// The index after its last input item. A source without an input leaves it at 0.
    pub end: u64,
    /// A hash of the input items before `end`.
    pub digest: Root,
}

/// Its methods may block. They run on worker threads.
pub trait PayloadSource: Send + Sync + 'static {
    /// Returns the content for `request`, or `None` if there is none. It exceeds `max_bytes` only if
    /// no smaller content exists. The reveal repeats the request, also after a restart, so a source
    /// that cannot build a content again has to store it.
    fn build_content(&self, request: &ContentRequest) -> io::Result<Option<Content>>;

    /// Returns the content of a `bid` whose `max_end` was not recorded, and is at most that of
    /// `request`. The caller checks its hash.
    fn recover_content(
        &self,
        request: &ContentRequest,
        _bid: &ExecutionPayloadBid,
    ) -> io::Result<Option<Content>> {
        self.build_content(request)
    }
}

/// Random bytes. They are a function of the key, the slot and the policy's plan, and need no storage.
pub struct GeneratedSource {
    pub signer: Arc<PayloadSigner>,
    pub policy: Arc<dyn BuilderPolicy>,
}

impl PayloadSource for GeneratedSource {
    fn build_content(&self, request: &ContentRequest) -> io::Result<Option<Content>> {
        let plan = self.policy.plan_payload(request.slot);
        let mut bytes = self.signer.generate_content(request.slot, &plan);
        bytes.truncate(request.max_bytes);
        Ok(Some(Content { bytes, ..Content::default() }))
    }
}
