//! The gossip topics that a node receives. They follow its validators' subnets and the chain version.

use std::collections::BTreeSet;

use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::p2p::{NetworkCommand, Topic};
use cassowary_types::{Epoch, ValidatorIndex};

use crate::chain::Chain;

const GLOBAL_TOPICS: [Topic; 8] = [
    Topic::Block,
    Topic::Payload,
    Topic::Bid,
    Topic::Aggregate,
    Topic::PtcVote,
    Topic::SyncVote,
    Topic::ProposerSlashing,
    Topic::AttesterSlashing,
];

#[derive(Debug, Default)]
pub(super) struct Subscriptions {
    topics: BTreeSet<Topic>,
}

/// Returns the subnets of `validators` in the head's epoch and its neighbours: votes are aggregated
/// for an epoch, and finding a subnet's peers takes some slots.
pub(crate) fn compute_subnet_mask(chain: &mut Chain, validators: &[ValidatorIndex]) -> u64 {
    if validators.is_empty() {
        return 0;
    }
    let state = chain.get_head_state().clone();
    let epochs = state.get_epoch().saturating_sub(1)..=state.get_epoch() + 1;
    let shufflings = epochs.filter_map(|epoch: Epoch| state.get_shuffling(epoch).ok());
    shufflings.fold(0, |mask, it| mask | chain.get_subnets(&it).compute_mask(validators))
}

impl Subscriptions {
    /// Pushes the commands that change the subscriptions to those of `validators` at the head.
    pub fn update_topics(
        &mut self,
        chain: &mut Chain,
        validators: &[ValidatorIndex],
        commands: &mut Vec<NetworkCommand>,
    ) {
        let mask = compute_subnet_mask(chain, validators);
        let subnets = (0..MAX_SUBNET_COUNT as u8).filter(|subnet| mask >> subnet & 1 == 1);
        let mut topics = BTreeSet::from(GLOBAL_TOPICS);
        topics.extend(subnets.map(Topic::SubnetVote));
        // Peers of release 0.5.3 do not know the topic, and leave at the upgrade.
        topics.extend(chain.get_head_state().get_rules().has_ledger().then_some(Topic::Operation));
        commands.extend(topics.difference(&self.topics).copied().map(NetworkCommand::Subscribe));
        commands.extend(self.topics.difference(&topics).copied().map(NetworkCommand::Unsubscribe));
        self.topics = topics;
    }
}
