//! Forwarding before import. A hop costs a block its header checks and a payload its hash; the state
//! transition and the fsync run while the message travels on. See `journal/small-node.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::decode_block_message;
use cassowary_storage::StorageError;
use cassowary_types::p2p::{NetworkCommand, Offense, PeerId, Topic};
use cassowary_types::{Root, SignedBeaconBlock, Slot, Timestamp};

use super::{Admission, Context, Importer, Source};
use crate::chain::VerifiedPayload;

/// Remembered invalid blocks that a peer may have forwarded before their import.
const MAX_TOLERATED_BLOCKS: usize = 256;

enum Message {
    Block(Arc<SignedBeaconBlock>, Source),
    Payload(Box<VerifiedPayload>),
}

#[derive(Default)]
pub(super) struct Forwarding {
    /// The message that is accepted but not imported, and its arrival time.
    staged: Option<(Message, Timestamp)>,
    /// The slot of the last staged block.
    last_block_slot: Slot,
    tolerated_blocks: VecDeque<(PeerId, Slot, Root)>,
}

impl Forwarding {
    /// Returns whether an honest `peer` can have forwarded the block `root`, which has a valid
    /// proposer and fails the state transition. It does that for one block per slot at most.
    pub fn tolerate_block(&mut self, peer: PeerId, slot: Slot, root: Root) -> bool {
        let blocks = &mut self.tolerated_blocks;
        if let Some(known) = blocks.iter().find(|known| (known.0, known.1) == (peer, slot)) {
            return known.2 == root;
        }
        blocks.truncate(MAX_TOLERATED_BLOCKS - 1);
        blocks.push_front((peer, slot, root));
        true
    }
}

impl Importer {
    /// Like `import`, but an accepted block or payload may be left for `import_staged`, which must
    /// be the next call.
    pub fn admit(
        &mut self,
        topic: Topic,
        body: Bytes,
        source: Source,
        context: &Context,
    ) -> Result<Admission, StorageError> {
        let message = match topic {
            Topic::Block => {
                self.check_block(&body, context.now).map(|block| Message::Block(block, source))
            }
            Topic::Payload => {
                self.chain.set_read_deferral(source != Source::Local);
                let payload = self.chain.verify_payload(body.clone()).ok();
                self.chain.set_read_deferral(false);
                payload.map(|payload| Message::Payload(payload.into()))
            }
            _ => None,
        };
        let Some(message) = message else { return self.import(topic, body, source, context) };
        self.forwarding.staged = Some((message, context.now));
        Ok(Admission::Accepted)
    }

    /// Returns the block if it may be forwarded before its import. A proposer can thus make the
    /// network carry one invalid block per slot, as it can one valid block.
    fn check_block(&mut self, body: &[u8], now: Timestamp) -> Option<Arc<SignedBeaconBlock>> {
        let block = decode_block_message(body).ok()?;
        let is_forwarded = block.message.slot > self.forwarding.last_block_slot
            && self.chain.has_expected_proposer(&block, self.get_latest_block_slot(now));
        is_forwarded.then(|| {
            self.forwarding.last_block_slot = block.message.slot;
            block.into()
        })
    }

    pub fn has_staged_message(&self) -> bool {
        self.forwarding.staged.is_some() || self.seals.has_decryptable()
    }

    /// Imports the message that `admit` has left, and returns whether there was one.
    pub fn import_staged(
        &mut self,
        commands: &mut Vec<NetworkCommand>,
    ) -> Result<bool, StorageError> {
        let Some((message, now)) = self.forwarding.staged.take() else {
            let has_decryptable = self.seals.has_decryptable();
            return self.decrypt_payloads().map(|()| has_decryptable);
        };
        let context = &mut Context { now, commands };
        match message {
            Message::Payload(payload) => self.chain.store_payload(&payload)?,
            Message::Block(block, source) => {
                match (self.import_block(block, source, false, context)?.admission, source) {
                    (Admission::Accepted, _) => {
                        self.record_block_arrival(source, self.chain.get_config().get_slot_at(now));
                    }
                    (Admission::Invalid(reason), Source::Gossip(peer)) => {
                        context.report_peer(peer, Offense::InvalidData, reason);
                    }
                    (admission, _) => {
                        tracing::warn!(?admission, ?source, "a forwarded block was not imported");
                    }
                }
            }
        }
        Ok(true)
    }
}
