//! Money is conserved, and moves only as a block says. The model reads single rows of the states, and
//! shares no code with their transition or their sums.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use cassowary_state::{BeaconState, ValidatorStatus, process_slots};
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::*;

use crate::simulator::ledger::{KnownBlock, Ledger};
use crate::simulator::report::Counters;

/// Everything but the validators' balances.
#[derive(Debug, PartialEq, Eq)]
struct Balances {
    accounts: HashMap<PublicKey, Account>,
    builders: Vec<Gwei>,
    deposits: Gwei,
    escrow: Gwei,
}

impl Balances {
    fn read(state: &BeaconState) -> Result<Self> {
        Ok(Self {
            accounts: state.iter_accounts().collect(),
            builders: state.iter_builders().map(|builder| builder.balance).collect(),
            deposits: state.iter_pending_deposits().map(|deposit| deposit.amount).sum(),
            escrow: state.compute_supply().context("the state has no supply")?.escrow,
        })
    }

    /// Returns the Gwei that `block` burns.
    fn apply_block(&mut self, block: &BeaconBlock, parameters: &Parameters) -> Result<Gwei> {
        let (bid, mut burned) = (block.get_bid(), 0);
        if bid.builder_index != SELF_BUILD_INDEX {
            let balance = &mut self.builders[bid.builder_index as usize];
            *balance =
                balance.checked_sub(bid.value).context("a bid exceeds its builder's balance")?;
        }
        self.escrow += bid.value;
        for SignedOperation { message: operation, .. } in &block.body.operations {
            let deposited: Gwei =
                operation.action.get_deposits().1.iter().map(|it| it.amount).sum();
            let sent = match &operation.action {
                Action::Transfer(Transfer { recipient, amount }) => {
                    self.accounts.entry(*recipient).or_default().balance += amount;
                    *amount
                }
                Action::TopUpBuilder(TopUp { builder_index, amount }) => {
                    self.builders[*builder_index as usize] += amount;
                    *amount
                }
                Action::RegisterBuilder(_) => {
                    burned += parameters.builder_registration_fee;
                    parameters.builder_registration_fee
                }
                Action::SetOwner(change) => {
                    self.accounts.entry(change.owner).or_default();
                    0
                }
                Action::Deposit(_) | Action::Exit(_) => 0,
            };
            self.deposits += deposited;
            self.escrow += operation.fee;
            if let Some(sender) = self.accounts.get_mut(&operation.sender) {
                ensure!(
                    sender.nonce == operation.nonce,
                    "{operation:?} is replayed or out of order"
                );
                let balance = sender.balance.checked_sub(sent + deposited + operation.fee);
                *sender = Account {
                    balance: balance.context("a sender overspends")?,
                    nonce: sender.nonce + 1,
                };
            }
        }
        Ok(burned)
    }

    fn compute_total(&self, state: &BeaconState) -> Gwei {
        let validators = state.iter_validators().map(|validator| validator.balance);
        let accounts = self.accounts.values().map(|account| account.balance);
        validators.chain(accounts).chain(self.builders.iter().copied()).sum::<Gwei>()
            + self.deposits
            + self.escrow
    }
}

#[derive(Default)]
pub struct LedgerChecker {
    /// By role and index, on any branch.
    keys: HashMap<(Role, usize), PublicKey>,
}

impl LedgerChecker {
    /// Adds the block's events to `counters`.
    pub fn check_block(
        &mut self,
        known: &KnownBlock,
        ledger: &Ledger,
        counters: Option<&mut Counters>,
    ) -> Result<()> {
        let (block, state) = (&known.block.message, &known.state);
        let Some(parameters) = state.get_parameters() else { return Ok(()) };
        let parent = &ledger.get_block(block.parent_root)?.state;
        let (mut pre_state, config) = (BeaconState::clone(parent), ledger.get_config(state));
        process_slots(&mut pre_state, block.slot, config)?;
        let (mut expected, actual) = (Balances::read(&pre_state)?, Balances::read(state)?);
        for (key, old) in parent.iter_accounts() {
            let new = expected.accounts.get(&key).copied().unwrap_or_default();
            ensure!(
                new.nonce == old.nonce && new.balance >= old.balance,
                "supply: the slots before block {} turn {old:?} into {new:?}",
                known.root
            );
        }
        let context = || format!("supply: block {} of slot {}", known.root, block.slot);
        let burned = expected.apply_block(block, parameters).with_context(context)?;
        ensure!(actual == expected, "{} leaves {actual:?}, expected {expected:?}", context());

        let [old, new] = [&pre_state, state].map(|it| it.compute_supply().unwrap_or_default());
        let has_slashing =
            block.body.proposer_slashings.len() + block.body.attester_slashings.len() > 0;
        ensure!(
            new.rewards == old.rewards && (has_slashing || new.penalties == old.penalties + burned),
            "{} changes {old:?} to {new:?}",
            context()
        );
        let upgrades =
            config.schedule.get_upgrades().iter().filter(|it| it.epoch <= state.get_epoch());
        let scheduled: Gwei = upgrades
            .flat_map(|it| it.allocations.iter().map(|it| it.amount).chain([it.builder_funds]))
            .sum();
        // Equal shares for the builders leave a remainder.
        ensure!(
            (new.allocations..new.allocations + actual.builders.len() as u64).contains(&scheduled),
            "{} has allocated {} of {scheduled} Gwei",
            context(),
            new.allocations
        );
        let (total, issued) = (
            actual.compute_total(state),
            new.genesis + new.allocations + new.rewards - new.penalties,
        );
        ensure!(total == issued, "{} holds {total} Gwei, but {issued} were issued", context());

        for role in [Role::Validator, Role::Builder] {
            for (index, key) in state.get_registry().get_keys(role).iter().enumerate() {
                ensure!(
                    self.keys.entry((role, index)).or_insert(*key) == key,
                    "{role} {index} has two keys"
                );
            }
        }
        counters.into_iter().for_each(|counters| count_events(block, parent, state, counters));
        Ok(())
    }
}

fn count_events(
    block: &BeaconBlock,
    parent: &BeaconState,
    state: &BeaconState,
    counters: &mut Counters,
) {
    let count_status = |state: &BeaconState, status| {
        state.iter_validators().filter(|it| it.status >= status).count()
    };
    let mut add_change = |name, count: &dyn Fn(&BeaconState) -> usize| {
        counters.add(name, (count(state) - count(parent)) as u64)
    };
    add_change("registered_validators", &BeaconState::get_validator_count);
    add_change("registered_builders", &|state| state.iter_builders().count());
    add_change("activations", &BeaconState::get_activated_count);
    add_change("exits", &|state| count_status(state, ValidatorStatus::ExitedUnslashed));
    add_change("withdrawals", &|state| count_status(state, ValidatorStatus::WithdrawalPossible));
    let is_upgrade = state.get_rules() != parent.get_rules();
    counters.add("upgrades", is_upgrade.into());
    counters.add(
        "upgrades_in_skipped_slots",
        (is_upgrade && !block.slot.is_multiple_of(constants::SLOTS_PER_PERIOD)).into(),
    );
    counters.add("operations", block.body.operations.len() as u64);
    counters.add("paid_bids", (block.get_bid().value > 0).into());
}
