//! Builds the chain, and tracks the states of the checkpoints that it may finalize.

use std::collections::BTreeMap;
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::{Context, anyhow};
use cassowary_state::{Anchor, BlockError, BuiltBlock, ChainBuilder, Shuffling};
use cassowary_storage::SNAPSHOT_INTERVAL_EPOCHS;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, Epoch, Slot, get_epoch};

use super::GeneratorOptions;
use super::ledger::LedgerWorkload;
use super::workload::Workload;
use super::writer::{Event, GeneratedBlock};

/// The anchors of the finalized checkpoint and of those that can still become finalized.
struct Candidates {
    anchors: BTreeMap<Epoch, Anchor>,
    /// The head, which is the checkpoint of each epoch that starts before its child.
    head: Anchor,
    finalized: Anchor,
}

impl Candidates {
    fn add_block(&mut self, built: &BuiltBlock) -> anyhow::Result<()> {
        let parent = std::mem::replace(&mut self.head, built.to_anchor());
        for epoch in parent.checkpoint.epoch..built.header.slot.div_ceil(SLOTS_PER_EPOCH) {
            let checkpoint = Checkpoint { epoch, root: parent.checkpoint.root };
            self.anchors.insert(epoch, Anchor { checkpoint, ..parent.clone() });
        }
        let state = &built.state;
        let finalized = state.get_finalized_checkpoint();
        if finalized != self.finalized.checkpoint {
            let anchor = self.anchors.get(&finalized.epoch);
            self.finalized = anchor.with_context(|| format!("no state for {finalized}"))?.clone();
        }
        let justified =
            [state.get_previous_justified_checkpoint(), state.get_justified_checkpoint()];
        self.anchors.retain(|epoch, anchor| {
            epoch + 1 >= state.get_epoch() || justified.contains(&anchor.checkpoint)
        });
        Ok(())
    }
}

/// Sends the new blocks to `events` every `SNAPSHOT_INTERVAL_EPOCHS` of finality, and at the end.
pub fn produce_chain(
    mut builder: ChainBuilder,
    options: &GeneratorOptions,
    events: SyncSender<Event>,
    mut report_progress: impl FnMut(Slot),
) -> anyhow::Result<()> {
    let send_event = |event| events.send(event).map_err(|_| anyhow!("the writer has stopped"));
    let genesis = builder.get_anchor().clone();
    let mut candidates =
        Candidates { anchors: BTreeMap::new(), head: genesis.clone(), finalized: genesis };
    let mut workload = Workload::new(options);
    let mut ledger_workload = LedgerWorkload::new(options);
    // A block includes votes that were signed up to two epochs before it.
    let first_signed_slot = options.get_first_block_slot().saturating_sub(2 * SLOTS_PER_EPOCH);
    let mut sent_epoch = 0;
    let mut blocks = Vec::new();

    std::thread::scope(|scope| {
        // Each clone of the builder has the keys of the validators that were registered by then.
        let (shuffling_sender, shufflings) = sync_channel::<(ChainBuilder, Shuffling)>(1);
        scope.spawn(move || {
            shufflings.iter().for_each(|(builder, shuffling)| builder.prepare_epoch(&shuffling));
        });
        for slot in 1..=options.slot_count {
            if slot % SLOTS_PER_EPOCH == 0 {
                report_progress(slot);
            }
            let Some(mut block_options) = workload.draw_block(slot, &builder) else { continue };
            ledger_workload.complete_block(slot, &builder, &mut block_options);
            let parent_epoch = builder.get_state().get_epoch();
            let result = match slot < first_signed_slot {
                true => builder.build_unsigned_block(&block_options),
                false => builder.build_block(&block_options),
            };
            let built = match result {
                Err(BlockError::SlashedProposer(_)) => continue,
                result => result?,
            };
            if get_epoch(slot) > parent_epoch && slot >= first_signed_slot {
                // If the queue is full, the builder prepares that epoch itself.
                let shuffling = built.state.get_shuffling(get_epoch(slot) + 1)?;
                let _ = shuffling_sender.try_send((builder.clone(), shuffling));
            }
            candidates.add_block(&built)?;
            blocks.push(GeneratedBlock::new(&built));
            if candidates.finalized.checkpoint.epoch >= sent_epoch + SNAPSHOT_INTERVAL_EPOCHS {
                sent_epoch = candidates.finalized.checkpoint.epoch;
                send_event(Event::Finalized(
                    std::mem::take(&mut blocks),
                    candidates.finalized.clone(),
                ))?;
            }
        }
        report_progress(options.slot_count);
        send_event(Event::Finished(blocks, candidates.finalized))
    })
}
