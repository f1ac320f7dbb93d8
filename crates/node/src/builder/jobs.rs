//! The work of a builder that reads or hashes a whole payload, and so runs outside the machine.

use std::io;

use bytes::Bytes;
use cassowary_types::{ExecutionPayloadBid, Gwei, Root, SignedExecutionPayloadBid};

use super::signer::SealedPayload;
use super::{Content, ContentRequest, PayloadSigner, PayloadSource};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    SignBid {
        request: ContentRequest,
        builder_index: u64,
        value: Gwei,
    },
    SignEnvelope {
        request: ContentRequest,
        block_root: Root,
        bid: ExecutionPayloadBid,
        /// Whether `request` is the one that yielded `bid`.
        is_recorded: bool,
        /// `None` creates no seal.
        parity_stripe_count: Option<u64>,
    },
}

/// The input items that a payload covers.
#[derive(Clone, Copy)]
pub struct ContentSummary {
    pub end: u64,
    pub digest: Root,
    pub byte_count: usize,
}

/// The bodies of the requests that reveal one payload.
pub struct RevealBodies {
    pub envelope: Bytes,
    pub sealed: Option<SealedPayload>,
}

pub enum JobOutput {
    Bid(SignedExecutionPayloadBid, ContentSummary),
    Envelope(RevealBodies, ContentSummary),
    /// The smallest content has this many bytes, which exceeds the request's `max_bytes`.
    Oversized(usize),
    /// The source has no content, or none that the bid commits to.
    NoContent,
}

fn summarize_content(content: &Content) -> ContentSummary {
    ContentSummary { end: content.end, digest: content.digest, byte_count: content.bytes.len() }
}

impl Job {
    pub fn run(self, signer: &PayloadSigner, source: &dyn PayloadSource) -> io::Result<JobOutput> {
        let output = match self {
            Self::SignBid { request, builder_index, value } => {
                source.build_content(&request)?.and_then(|content| {
                    let summary = summarize_content(&content);
                    if summary.byte_count > request.max_bytes {
                        return Some(JobOutput::Oversized(summary.byte_count));
                    }
                    let ContentRequest { slot, parent, .. } = request;
                    let bid = signer.sign_bid(slot, parent, builder_index, value, content.bytes)?;
                    Some(JobOutput::Bid(bid, summary))
                })
            }
            Self::SignEnvelope { request, block_root, bid, is_recorded, parity_stripe_count } => {
                let content = match is_recorded {
                    true => source.build_content(&request)?,
                    false => source.recover_content(&request, &bid)?,
                };
                content.and_then(|content| {
                    let summary = summarize_content(&content);
                    let envelope = signer.sign_envelope(block_root, &bid, content.bytes)?;
                    let sealed =
                        parity_stripe_count.and_then(|it| signer.seal_envelope(&envelope, it));
                    let bodies = RevealBodies { envelope: envelope.encode().into(), sealed };
                    Some(JobOutput::Envelope(bodies, summary))
                })
            }
        };
        Ok(output.unwrap_or(JobOutput::NoContent))
    }
}
