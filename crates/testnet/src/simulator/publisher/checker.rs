//! Checks that the chain includes a publisher's input once and in order, within its maximum spend.
//!
//! It takes the contents from the envelopes that the publisher signs, and the chain from the ledger.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cassowary_light_client::PackedHeader;
use cassowary_node::builder::machine::Request;
use cassowary_node::builder::{Job, JobOutput, Progress};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::{ENVELOPE_PREFIX_BYTES, PayloadStatus, Root, TreeHash};

use super::Publisher;
use crate::simulator::host::World;
use crate::simulator::report::Counters;

#[derive(Default)]
pub(super) struct PublicationChecker {
    /// By the root of each bid that a process of this publisher has signed, its content once that is
    /// in an envelope.
    contents: HashMap<Root, Option<Bytes>>,
}

impl PublicationChecker {
    pub fn record_job(
        &mut self,
        job: Job,
        output: &JobOutput,
        counters: &mut Counters,
    ) -> Result<()> {
        ensure!(
            !matches!(job, Job::SignBid { request, .. } if request.max_bytes != MAX_PAYLOAD_BYTES),
            "Publishing: a publisher believes a false payload limit"
        );
        match (job, output) {
            (_, JobOutput::Bid(bid, _)) => {
                self.contents.entry(bid.message.tree_hash_root()).or_default();
            }
            (Job::SignEnvelope { bid, is_recorded, .. }, JobOutput::Envelope(bodies, _)) => {
                let content = self.contents.get_mut(&bid.tree_hash_root());
                *content.context("Publishing: a publisher reveals the bid of another")? =
                    Some(bodies.envelope.slice(ENVELOPE_PREFIX_BYTES..));
                counters.add("recovered_bids", (!is_recorded).into());
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails if the key of a payload leaves before the record of its bid is durable.
    pub fn check_request(&self, request: &Request, stored: &Progress, world: &World) -> Result<()> {
        let Request::SubmitKey(key) = request else { return Ok(()) };
        let Ok(known) = world.checker.ledger.get_block(key.seal.message.beacon_block_root) else {
            return Ok(());
        };
        let bid_root = known.block.message.get_bid().tree_hash_root();
        ensure!(
            known.slot < world.checker.finality.get_end_slot()
                || serde_json::to_string(stored)?.contains(&bid_root.to_string()),
            "Publishing: the payload of slot {} leaves before its record is durable",
            known.slot
        );
        Ok(())
    }
}

impl Publisher {
    /// Checks the chain that ends with the block `root`. Returns how many items it includes.
    fn check_chain(&self, root: Root, world: &World) -> Result<usize> {
        let ledger = &world.checker.ledger;
        let mut blocks = Vec::from_iter(ledger.iter_ancestors(root));
        blocks.reverse();
        let (mut item_count, mut offset, mut spent) = (0, 0, 0);
        for [known, child] in blocks.array_windows() {
            let (bid, slot) = (known.block.message.get_bid(), known.slot);
            let Some(content) = self.checker.contents.get(&bid.tree_hash_root()) else { continue };
            spent += bid.value;
            ensure!(
                self.options.max_spend.is_none_or(|max_spend| spent <= max_spend),
                "Publishing: the bids up to slot {slot} exceed the maximum spend"
            );
            if ledger.get_parent_status(child)? == PayloadStatus::Empty {
                continue;
            }
            let content = content.as_ref().context("Publishing: two publishers signed one bid")?;
            let (mut bytes, mut is_next) = (&content[..], true);
            if self.options.is_packed {
                let (header, stream_bytes) =
                    PackedHeader::split_payload(bytes).context("no header")?;
                is_next = header.offset == offset && (header.is_last || !stream_bytes.is_empty());
                (bytes, offset) = (stream_bytes, offset + stream_bytes.len() as u64);
                while let Some(item) = self.items.get(item_count).filter(|it| !it.is_empty())
                    && let Some(rest) = bytes.strip_prefix(&item[..])
                {
                    (bytes, item_count) = (rest, item_count + 1);
                }
                is_next &=
                    bytes.is_empty() && (!header.is_last || item_count + 1 == self.items.len());
                item_count += usize::from(header.is_last);
            } else {
                is_next &= self.items.get(item_count).is_some_and(|item| item == bytes);
                item_count += 1;
            }
            ensure!(
                is_next,
                "Publishing: the payload of slot {slot} does not continue the input of publisher {}",
                self.index
            );
        }
        Ok(item_count)
    }

    /// Checks the finalized chain against what the publisher claims. `is_complete` claims all items.
    pub fn check_publication(&self, is_complete: bool, world: &World) -> Result<()> {
        let count = self.check_chain(world.checker.finality.get_highest().root, world)? as u64;
        let claimed_count = self.stored_progress.finalized_count;
        ensure!(
            claimed_count <= count && (!is_complete || count == self.items.len() as u64),
            "Publishing: publisher {} counts {claimed_count} finalized items, and the chain has {count}",
            self.index
        );
        Ok(())
    }
}
