//! When a node asks for presence, and when it signs its own.

use cassowary_storage::{SlashingProtection, get_max_source_epoch};
use cassowary_types::Slot;
use cassowary_types::p2p::{NetworkCommand, Topic};

use super::fence::{awaits_quorum, get_source_epoch, partition_keys};
use super::limits::get_first_recent_slot;
use super::{Answered, ReadinessMachine};
use crate::chain::Chain;
use crate::import::{Context, Importer};
use crate::votes::{Pools, PresenceData, PresenceMessage};

/// A nomination leaves half a slot each for the nonces to arrive, and for itself to spread.
const NOMINATION_TWELFTHS: u32 = 6;

impl Answered {
    /// Ignores presence beside majority votes on a chain that passes every fence, where no node needs it.
    pub(super) fn set_presence_window(&self, chain: &Chain, pools: &mut Pools, clock_slot: Slot) {
        let majority_slot = self.recent_votes.find_majority_slot();
        let is_needed = majority_slot.is_none_or(|slot| slot + 1 < clock_slot)
            || get_source_epoch(chain, clock_slot) < get_max_source_epoch(clock_slot);
        let first_slot = get_first_recent_slot(chain.get_config(), clock_slot);
        pools.presence.set_window(is_needed.then_some(first_slot), clock_slot);
    }
}

impl ReadinessMachine {
    /// Asks for presence while the node awaits an answer or a quorum, and answers the request of this slot.
    pub fn exchange_presence(
        &mut self,
        importer: &mut Importer,
        keys: &SlashingProtection,
        context: &mut Context,
    ) {
        let own_digest = self.exchange_digests(context.commands);
        let (chain, pool) = (&mut importer.chain, &mut importer.pools.presence);
        let (slot, mut messages) = (chain.get_config().get_slot_at(context.now), Vec::new());
        if (!self.has_answer() || awaits_quorum(keys)) && pool.add_request(slot) {
            messages.push((Topic::Aggregate, PresenceMessage::Request(slot).to_gossip_bytes()));
        }
        if pool.is_signature_due() {
            let (head, floor) = (chain.get_head(), self.record.get_finality_floor());
            let finalized = chain.get_finalized().max(floor.unwrap_or_default());
            let challenge_root = pool.nominations.find_winner(chain.get_config(), slot);
            let mut data = PresenceData {
                slot,
                head_slot: head.slot,
                head_root: head.root,
                finalized,
                challenge_root: challenge_root.unwrap_or_default(),
            };
            let (counted_keys, suspect_keys) = partition_keys(chain, keys);
            messages.extend(pool.sign_presence(chain, &counted_keys, data, context.now));
            data.mark_suspect();
            messages.extend(pool.sign_presence(chain, &suspect_keys, data, context.now));
        }
        pool.own_digest = own_digest;
        if !own_digest.is_zero()
            && pool.is_requested()
            && context.now >= chain.get_config().get_slot_time(slot, NOMINATION_TWELFTHS)
            && let Some(nomination) =
                pool.nominations.sign_nomination(chain, keys.get_keys(), (slot, own_digest))
        {
            let bytes = PresenceMessage::Nomination(nomination).to_gossip_bytes();
            messages.push((Topic::Aggregate, bytes));
        }
        for (topic, bytes) in messages {
            context.commands.push(NetworkCommand::Publish { topic, body: bytes.into() });
        }
    }
}
