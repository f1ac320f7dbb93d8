//! The client of a node that keeps no payload. It reads random finalized blocks and payloads during the faults, and
//! every one after them. Each answer is compared with the ledger (P4), and must come within its timeout (P7).

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cassowary_protocol::history::read_limits::READ_TIMEOUT;
use cassowary_protocol::history::{ReadData, ReadId, ReadItem, ReadKind, ReadOutcome};
use cassowary_storage::HistoryError;
use cassowary_types::{Decode, PayloadStatus, SignedExecutionPayloadEnvelope, Slot, Timestamp};
use rand::RngExt;

use super::host::{Host, World};
use super::network::Input;
use super::scenario::HostIndex;

const READS_PER_TICK: usize = 4;
/// An outcome is noticed at the next tick.
const MAX_READ_DURATION: Duration = READ_TIMEOUT.saturating_add(Duration::from_secs(1));

pub struct Reader {
    host: HostIndex,
    /// The process whose reads `reads` has.
    process_id: u64,
    reads: BTreeMap<ReadId, (ReadItem, Timestamp)>,
    /// What the sweep after the faults has yet to request. `None` before it.
    unread_items: Option<VecDeque<ReadItem>>,
}

/// Returns the items of the finalized chain, in order.
fn list_items(world: &World) -> Result<Vec<ReadItem>> {
    let (ledger, mut items) = (&world.checker.ledger, Vec::new());
    let blocks = Vec::from_iter(ledger.iter_ancestors(world.checker.finality.get_highest().root));
    for [child, block] in blocks.array_windows().rev() {
        let is_included = ledger.get_parent_status(child)? == PayloadStatus::Full && block.slot > 0;
        let kinds = [ReadKind::Block].into_iter().chain(is_included.then_some(ReadKind::Payload));
        items.extend(kinds.map(|kind| ReadItem { kind, slot: block.slot }));
    }
    Ok(items)
}

fn check_data(ReadItem { kind, slot }: ReadItem, data: &ReadData, world: &World) -> Result<()> {
    let root = world.checker.finality.get_root(slot).context("the slot is not finalized")?;
    let known = world.checker.ledger.get_block(root)?;
    let is_equal = match (kind, data) {
        (ReadKind::Block, ReadData::Block(block)) => *block == known.block,
        (ReadKind::Payload, ReadData::Payload(bytes)) => {
            let bid = known.block.message.get_bid();
            let signer = (known.state.get_registry())
                .get_bid_signer(bid.builder_index, known.block.message.proposer_index);
            let envelope = SignedExecutionPayloadEnvelope::from_ssz_bytes(bytes).ok();
            envelope.zip(signer).is_some_and(|(envelope, signer)| {
                envelope.message.payload.compute_hash() == bid.payload_hash
                    && envelope.verify(root, bid, signer, &world.fixture.config).is_ok()
            })
        }
        _ => false,
    };
    ensure!(is_equal, "it is not that of block {root}");
    Ok(())
}

impl Reader {
    pub fn new(host: HostIndex) -> Self {
        Self { host, process_id: 0, reads: BTreeMap::new(), unread_items: None }
    }

    fn repeat_item(&mut self, item: ReadItem) {
        self.unread_items.iter_mut().for_each(|items| items.push_back(item));
    }

    pub fn handle_tick(
        &mut self,
        (slot, recovery_slot): (Slot, Slot),
        hosts: &mut [Host],
        world: &mut World,
    ) -> Result<()> {
        let (host, now) = (&mut hosts[self.host], world.network.now);
        let Some(process_id) = host.process.as_ref().map(|it| it.driver.process_id) else {
            return Ok(());
        };
        if std::mem::replace(&mut self.process_id, process_id) != process_id {
            std::mem::take(&mut self.reads).into_values().for_each(|it| self.repeat_item(it.0));
        }
        let Some(process) = host.get_node_process() else { return Ok(()) };
        for (id, outcome) in process.take_read_outcomes() {
            let (item, _) = self.reads.remove(&id).context("a read has ended twice")?;
            let (counters, reader) = (&mut world.network.counters, &process.history_reader);
            match outcome {
                ReadOutcome::Fetched(data) => {
                    let is_block = item.kind == ReadKind::Block;
                    counters.increment(if is_block {
                        "fetched_blocks"
                    } else {
                        "fetched_payloads"
                    });
                    check_data(item, &data, world)
                        .with_context(|| format!("P4: the read of {item:?} is wrong"))?;
                }
                // `HistoryChecker` compares what the store has.
                ReadOutcome::Local => {
                    let error = match item.kind {
                        ReadKind::Block => reader.get_block(item.slot).err(),
                        ReadKind::Payload => reader.get_payload(item.slot).err(),
                    };
                    // The store can have pruned the item since.
                    let is_expected = matches!(error, None | Some(HistoryError::NotHeld));
                    ensure!(
                        is_expected,
                        "P4: the store answers the read of {item:?} with {error:?}"
                    );
                    error.inspect(|_| self.repeat_item(item));
                }
                ReadOutcome::Busy | ReadOutcome::Unavailable => {
                    counters.increment("unanswered_reads");
                    self.repeat_item(item);
                }
            }
        }
        let overdue = self.reads.values().find(|(_, time)| now > *time + MAX_READ_DURATION);
        ensure!(overdue.is_none(), "P7: the read {overdue:?} has outlasted its timeout");

        let items = list_items(world)?;
        if slot >= recovery_slot && self.unread_items.is_none() {
            self.unread_items = Some(items.iter().copied().collect());
        }
        for _ in 0..READS_PER_TICK {
            let item = match &mut self.unread_items {
                Some(unread_items) => unread_items.pop_front(),
                None => Some(items[world.network.random.random_range(0..items.len())]),
            };
            let Some(item) = item else { break };
            self.reads
                .insert(process.start_read(item, Ipv4Addr::LOCALHOST.into(), now), (item, now));
        }
        host.handle_input(Input::Wake, world)
    }

    pub fn check_recovery(&self) -> Result<()> {
        let unread_items = self.unread_items.as_ref().context("the sweep has not begun")?;
        let item = unread_items.front().or(self.reads.values().map(|(item, _)| item).next());
        ensure!(item.is_none(), "host {} does not answer for {item:?}", self.host);
        Ok(())
    }
}
