//! A Byzantine node's claims of data that it does not deliver.

use bytes::Bytes;
use cassowary_protocol::sync::limits::MAX_STATUS_LEAF_COUNT;
use cassowary_protocol::sync::messages::{ChainRequest, Leaf, Status, VoteSummary};
use cassowary_types::p2p::{NetworkCommand, Refusal, Service};
use cassowary_types::{Checkpoint, Decode, Encode, Root, Slot};
use rand::RngExt;

use super::network::Random;
use super::report::Counters;

pub struct FalseStatus {
    status: Status,
    /// The answer to every fetch. `None` lets it time out.
    answer: Option<Result<Bytes, Refusal>>,
}

impl FalseStatus {
    pub fn new(finalized: Checkpoint, slot: Slot, random: &mut Random) -> Self {
        let mut status = Status { finalized, is_current: true, ..Status::default() };
        match random.random_range(0..12) {
            0 => status.finalized.root = Root::new(random.random()),
            1..4 => {
                status.finalized = Checkpoint {
                    epoch: finalized.epoch + random.random_range(1..1000),
                    root: Root::new(random.random()),
                }
            }
            _ => {}
        }
        for _ in 0..random.random_range(0..=MAX_STATUS_LEAF_COUNT) {
            status.leaves.push(Leaf {
                slot: slot + random.random_range(0..3),
                root: Root::new(random.random()),
            });
        }
        for slot in (0..=slot).rev().take(64) {
            status.votes.push(VoteSummary {
                slot,
                signer_count: u32::MAX,
                digest: random.random(),
            });
        }
        let answer = match random.random_range(0..4) {
            0 => None,
            1 => Some(Ok(Bytes::new())),
            2 => Some(Err(Refusal::Busy)),
            _ => Some(Err(Refusal::Unavailable)),
        };
        Self { status, answer }
    }

    /// Returns the answer to a request of `Service::Chain`, or `None` to let it time out.
    pub fn answer_request(
        &self,
        body: &[u8],
        counters: &mut Counters,
    ) -> Option<Result<Bytes, Refusal>> {
        if !is_status(body) {
            return self.answer.clone();
        }
        counters.increment("false_statuses");
        Some(Ok(self.status.as_ssz_bytes().into()))
    }

    pub fn rewrite_command(&self, command: &mut NetworkCommand) {
        if let NetworkCommand::Request(request) = command
            && request.service == Service::Chain
            && is_status(&request.body)
        {
            request.body = ChainRequest::Status(self.status.clone()).as_ssz_bytes().into();
        }
    }
}

fn is_status(body: &[u8]) -> bool {
    matches!(ChainRequest::from_ssz_bytes(body), Ok(ChainRequest::Status(_)))
}
