//! When a node asks for presence, and when it requests that of its own validators.

use cassowary_storage::{SlashingProtection, get_max_source_epoch};
use cassowary_types::p2p::{NetworkCommand, Topic};
use cassowary_types::{Slot, ValidatorIndex};

use super::fence::{get_head_justified_epoch, get_source_epoch};
use super::limits::{ISOLATION_SLOTS, get_first_recent_slot};
use super::{Answered, Phase, ReadinessMachine};
use crate::chain::Chain;
use crate::import::{Context, Importer};
use crate::signer::{NominationRequest, PresenceRequest, SignRequest};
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
    /// Asks for presence while the node awaits an answer, a quorum or a majority, and returns what `validators` have to
    /// sign for the request of this slot.
    pub fn exchange_presence(
        &mut self,
        importer: &mut Importer,
        keys: &SlashingProtection,
        validators: &[ValidatorIndex],
        context: &mut Context,
    ) -> Vec<SignRequest> {
        let own_digest = self.exchange_digests(context.commands);
        let (chain, pool) = (&mut importer.chain, &mut importer.pools.presence);
        let (slot, mut requests) = (chain.get_config().get_slot_at(context.now), Vec::new());
        let needs_presence = match &self.phase {
            Phase::Waiting(_) => true,
            Phase::Answered(phase) => {
                !validators.is_empty() && phase.count_isolated_slots(slot) >= ISOLATION_SLOTS / 2
            }
        };
        let is_waiting = needs_presence || self.awaits_quorum(keys) || self.awaits_majority(chain);
        if is_waiting && pool.add_request(slot) {
            let body = PresenceMessage::Request(slot).to_gossip_bytes().into();
            context.commands.push(NetworkCommand::Publish { topic: Topic::Aggregate, body });
        }
        if let Some(subnet_starts) = pool.take_due_subnets(chain, validators) {
            let (head, floor) = (chain.get_head(), self.record.get_finality_floor());
            let finalized = chain.get_finalized().max(floor.unwrap_or_default());
            let challenge_root =
                pool.nominations.find_winner(chain.get_config(), slot).unwrap_or_default();
            let (head_slot, head_root) = (head.slot, head.root);
            requests.push(SignRequest::Presence(PresenceRequest {
                data: PresenceData { slot, head_slot, head_root, finalized, challenge_root },
                challenge_root,
                justified_epoch: get_head_justified_epoch(chain),
                subnet_starts,
            }));
        }
        pool.own_digest = own_digest;
        if !own_digest.is_zero()
            && pool.is_requested()
            && context.now >= chain.get_config().get_slot_time(slot, NOMINATION_TWELFTHS)
            && let Some(validator_index) =
                pool.nominations.select_nominator(chain, validators, slot)
        {
            let request = NominationRequest { slot, digest: own_digest, validator_index };
            requests.push(SignRequest::Nomination(request));
        }
        requests
    }
}
