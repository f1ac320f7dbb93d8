//! Follows the head for the rewards routes, and for the figures of the node's own validators. A node without
//! validators starts to follow at the first request for rewards, and stops when they cease.

mod duty_counter;
mod reward_history;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::fmt::Write;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cassowary_protocol::ChainSnapshot;
use cassowary_protocol::signer::KeyList;
use cassowary_state::BeaconState;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Gwei, NetworkConfig, SignedBeaconBlock, Slot, ValidatorIndex, get_epoch, get_start_slot,
    read_system_time,
};
use parking_lot::Mutex;

use self::duty_counter::DutyCounter;
pub(crate) use self::duty_counter::DutyCounts;
use self::reward_history::{HeadChain, RewardHistory};
use crate::limits::{MAX_LABELLED_VALIDATOR_COUNT, MAX_REWARD_EPOCH_COUNT};
use crate::server::Server;

/// The twelfth of each slot at which the monitor runs. The slot's block and payload have passed by then.
const UPDATE_TWELFTHS: u32 = 9;
/// A ranking visits every local validator, so a node with more of them renews it less often, and at least in each epoch.
const RANKED_VALIDATORS_PER_SLOT: usize = 1024;

struct ServedChain<'a> {
    server: &'a Server,
    snapshot: &'a ChainSnapshot,
}

impl HeadChain for ServedChain<'_> {
    fn get_config(&self) -> &NetworkConfig {
        &self.server.config
    }

    fn get_head_state(&self) -> &Arc<BeaconState> {
        &self.snapshot.head_state
    }

    fn get_finalized_state(&self) -> &Arc<BeaconState> {
        &self.snapshot.finalized.state
    }

    fn read_block(&self, slot: Slot) -> Option<Arc<SignedBeaconBlock>> {
        let Self { server, snapshot } = self;
        let stored = snapshot.get_canonical_root(slot).map(|it| server.chain_store.read_block(it));
        (stored.and_then(Result::ok).flatten())
            .or_else(|| Some(server.history.get_block(slot).ok()?.into()))
            .filter(|block| block.message.slot == slot)
    }
}

#[derive(Default)]
struct Follower {
    rewards: RewardHistory,
    /// The head's slot at the last request for rewards.
    request_slot: Option<Slot>,
    counter: DutyCounter,
    /// The keys that `counter` has.
    key_list: Arc<KeyList>,
}

/// The node's validators as of the last update.
#[derive(Clone, Default)]
pub(crate) struct LocalValidators {
    pub totals: DutyCounts,
    /// The head's slot for the other fields.
    slot: Slot,
    pub total_balance: Gwei,
    /// First the duplicates, and then in decreasing order of missed duties.
    pub ranking: Arc<Vec<(ValidatorIndex, DutyCounts)>>,
    pub key_list: Arc<KeyList>,
    /// The balances of the first `MAX_LABELLED_VALIDATOR_COUNT` of `ranking`.
    first_balances: Vec<Gwei>,
}

#[derive(Default)]
pub(crate) struct Monitor {
    /// It is held during a replay, so only blocking threads take it.
    follower: Mutex<Follower>,
    pub validators: ArcSwap<LocalValidators>,
}

impl Monitor {
    /// Calls `read` with the recent rewards of the chain of `snapshot`. It can replay blocks.
    pub fn read_rewards<T>(
        server: &Server,
        snapshot: &ChainSnapshot,
        read: impl FnOnce(&RewardHistory) -> T,
    ) -> T {
        let mut follower = server.monitor.follower.lock();
        follower.request_slot = Some(snapshot.head.slot);
        follower.rewards.advance(&ServedChain { server, snapshot });
        read(&follower.rewards)
    }

    /// Updates the monitor of `server` once in each slot.
    pub async fn run(server: Arc<Server>) {
        let config = &server.config;
        loop {
            let (update_server, slot) =
                (Arc::clone(&server), config.get_slot_at(read_system_time()));
            _ = tokio::task::spawn_blocking(move || Self::update(&update_server, slot)).await;
            let delay =
                config.get_slot_time(slot + 1, UPDATE_TWELFTHS).saturating_sub(read_system_time());
            tokio::time::sleep(delay.min(2 * config.get_slot_duration())).await;
        }
    }

    fn update(server: &Server, clock_slot: Slot) {
        let (status, follower) =
            (server.chain_status.load_full(), &mut *server.monitor.follower.lock());
        if !Arc::ptr_eq(&follower.key_list, &status.key_list) {
            // The chain has yet to charge for the last two epochs of an outage before the start.
            let first_slot = match follower.key_list.indices.is_empty() {
                true => get_start_slot(get_epoch(clock_slot).saturating_sub(1)).max(1),
                false => clock_slot + 1,
            };
            follower.counter.set_validators(&status.key_list.indices, first_slot);
            follower.key_list = status.key_list.clone();
        }
        let Some(snapshot) = status.get_current_snapshot() else { return };
        let idle_slot = snapshot.head.slot.saturating_sub(MAX_REWARD_EPOCH_COUNT * SLOTS_PER_EPOCH);
        let chain = ServedChain { server, snapshot };
        if follower.key_list.indices.is_empty()
            && follower.request_slot.is_none_or(|it| it < idle_slot)
        {
            follower.rewards = RewardHistory::default();
        } else {
            follower.rewards.advance(&chain);
        }
        if !follower.key_list.indices.is_empty() {
            follower.counter.count_duties(&chain, &follower.rewards);
        }
        let previous = server.monitor.validators.load_full();
        let interval = (follower.key_list.indices.len() / RANKED_VALIDATORS_PER_SLOT) as Slot;
        let is_current = Arc::ptr_eq(&previous.key_list, &follower.key_list)
            && snapshot.head.slot.abs_diff(previous.slot) < interval.min(SLOTS_PER_EPOCH);
        let validators = match is_current {
            true => LocalValidators {
                totals: follower.counter.totals,
                ..LocalValidators::clone(&previous)
            },
            false => follower.summarize_validators(&snapshot.head_state),
        };
        server.monitor.validators.store(Arc::new(validators));
    }
}

impl Follower {
    fn summarize_validators(&self, state: &BeaconState) -> LocalValidators {
        let Self { counter, key_list, .. } = self;
        let get_balance = |index: &ValidatorIndex| state.get_balance((*index).into()).unwrap_or(0);
        let mut ranking =
            Vec::from_iter(counter.iter_counts().map(|(index, counts)| (index, *counts)));
        ranking.sort_by_cached_key(|(index, counts)| {
            Reverse((
                key_list.duplicate_indices.binary_search(index).is_ok(),
                counts.count_missed_duties(),
            ))
        });
        let first_entries = ranking.iter().take(MAX_LABELLED_VALIDATOR_COUNT);
        LocalValidators {
            totals: counter.totals,
            total_balance: key_list.indices.iter().map(get_balance).sum(),
            first_balances: first_entries.map(|(index, _)| get_balance(index)).collect(),
            key_list: key_list.clone(),
            slot: state.get_slot(),
            ranking: ranking.into(),
        }
    }
}

/// Renders a series for each of the first duplicates of `key_list`, so that an alert can name them.
pub fn render_duplicate_metrics(key_list: &KeyList) -> String {
    let indices = key_list.duplicate_indices.iter().take(MAX_LABELLED_VALIDATOR_COUNT);
    let series = indices.map(|index| (index.to_string(), 1)).chain([("none".into(), 0)]);
    let lines = series.map(|(index, value)| {
        format!("cassowary_duplicate_validator{{index=\"{index}\"}} {value}\n")
    });
    format!("# TYPE cassowary_duplicate_validator gauge\n{}\n", String::from_iter(lines))
}

impl LocalValidators {
    /// The recorder cannot render these: it would keep the series of every validator that has ever ranked first.
    pub fn render_metrics(&self) -> String {
        let mut text = String::new();
        let mut write_family = |name: &str, kind: &str, series: &[(String, u64)]| {
            _ = writeln!(text, "# TYPE cassowary_{name} {kind}");
            for (labels, value) in series {
                _ = writeln!(text, "cassowary_{name}{labels} {value}");
            }
            text.push('\n');
        };
        let DutyCounts { votes, blocks, sync_votes, rewards, penalties } = self.totals;
        for (name, outcomes) in [("votes", votes), ("blocks", blocks), ("sync_votes", sync_votes)] {
            let series = [("included", outcomes.included), ("missed", outcomes.missed)]
                .map(|(result, count)| (format!("{{result=\"{result}\"}}"), count));
            write_family(&format!("local_{name}_total"), "counter", &series);
        }
        write_family("local_rewards_gwei_total", "counter", &[(String::new(), rewards)]);
        write_family("local_penalties_gwei_total", "counter", &[(String::new(), penalties)]);
        write_family("local_balance_gwei", "gauge", &[(String::new(), self.total_balance)]);
        let list_series = |get_value: fn(&DutyCounts, Gwei) -> u64| {
            Vec::from_iter((self.ranking.iter().zip(&self.first_balances)).map(
                |((index, counts), balance)| {
                    (format!("{{index=\"{index}\"}}"), get_value(counts, *balance))
                },
            ))
        };
        write_family("validator_balance_gwei", "gauge", &list_series(|_, balance| balance));
        write_family("validator_rewards_gwei_total", "counter", &list_series(|it, _| it.rewards));
        write_family(
            "validator_penalties_gwei_total",
            "counter",
            &list_series(|it, _| it.penalties),
        );
        write_family(
            "validator_missed_duties_total",
            "counter",
            &list_series(|it, _| it.count_missed_duties()),
        );
        text
    }
}
