//! The gossip topics that a node receives. They follow its validators' subnets and the chain version.

use std::collections::BTreeSet;

use cassowary_types::ValidatorIndex;
use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::p2p::{NetworkCommand, Topic};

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
    let shufflings = epochs.filter_map(|epoch| state.get_shuffling(epoch).ok());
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
    use cassowary_storage::{ChainStore, MemoryDisk};
    use cassowary_types::{Parameters, get_epoch};

    use super::*;

    fn open_chain(builder: &ChainBuilder) -> Chain {
        let store =
            ChainStore::open(Arc::new(MemoryDisk::default()), builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        Chain::open(builder.get_config().clone(), store).unwrap()
    }

    #[test]
    fn version_1_has_no_operation_topic() {
        let mut subscriptions = Subscriptions::default();
        subscriptions.update_topics(
            &mut open_chain(&ChainBuilder::create_version_1(1, 64)),
            &[3],
            &mut Vec::new(),
        );
        assert!(subscriptions.topics.iter().all(|topic| *topic != Topic::Operation));
    }

    #[test]
    fn new_subnet_is_subscribed_an_epoch_early_and_the_old_one_an_epoch_longer() {
        let mut builder = ChainBuilder::with_options(&GenesisOptions {
            validator_count: 4096,
            parameters: Some(Parameters::DEFAULT),
            account_count: 1,
            ..GenesisOptions::default()
        });
        let (mut chain, mut subscriptions) = (open_chain(&builder), Subscriptions::default());
        subscriptions.update_topics(&mut chain, &[4000], &mut Vec::new());
        assert!(subscriptions.topics.is_superset(&[Topic::Operation, Topic::SubnetVote(0)].into()));
        // The 4,097th validator splits the only subnet.
        let mut operations = vec![builder.sign_operation(0, builder.build_deposits(0, 1, 32))];
        let mut changes = Vec::new();
        for slot in 1..13 * 32 {
            let options =
                BlockOptions { operations: std::mem::take(&mut operations), ..Default::default() };
            let (built, mut commands) = (builder.build_block(&options).unwrap(), Vec::new());
            chain.import_block(built.block, slot, true).unwrap();
            chain.import_payload(&built.envelope).unwrap();
            chain.update_head().unwrap();
            subscriptions.update_topics(&mut chain, &[4000], &mut commands);
            changes
                .extend(commands.iter().map(|command| format!("{} {command:?}", get_epoch(slot))));
        }
        let epoch = builder.get_state().get_validator(4096).unwrap().activation_epoch.unwrap();
        let expected = [
            format!("{} Subscribe(SubnetVote(1))", epoch - 1),
            format!("{} Unsubscribe(SubnetVote(0))", epoch + 1),
        ];
        assert_eq!(changes, expected);
    }
}
