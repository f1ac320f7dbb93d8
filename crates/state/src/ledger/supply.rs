//! The supply identity.

use cassowary_types::Gwei;
use serde::{Deserialize, Serialize};

use crate::BeaconState;

/// Where the money of a state is, and where it came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supply {
    #[serde(with = "serde_utils::quoted_u64")]
    pub accounts: Gwei,
    #[serde(with = "serde_utils::quoted_u64")]
    pub validators: Gwei,
    #[serde(with = "serde_utils::quoted_u64")]
    pub builders: Gwei,
    /// Deposits that have no index yet.
    #[serde(with = "serde_utils::quoted_u64")]
    pub deposits: Gwei,
    /// Bids and fees that are not paid yet.
    #[serde(with = "serde_utils::quoted_u64")]
    pub escrow: Gwei,
    /// All balances at the start of version 2.
    #[serde(with = "serde_utils::quoted_u64")]
    pub genesis: Gwei,
    /// Balances that upgrades have added.
    #[serde(with = "serde_utils::quoted_u64")]
    pub allocations: Gwei,
    #[serde(with = "serde_utils::quoted_u64")]
    pub rewards: Gwei,
    /// Includes the registration fees of builders.
    #[serde(with = "serde_utils::quoted_u64")]
    pub penalties: Gwei,
}

impl Supply {
    /// Returns the sum of all balances, queues and escrow, or `Gwei::MAX` if that is less.
    pub fn get_total(&self) -> Gwei {
        self.list_balances().into_iter().fold(0, Gwei::saturating_add)
    }

    pub fn is_conserved(&self) -> bool {
        let spent = self.list_balances().into_iter().chain([self.penalties]);
        let issued = [self.genesis, self.allocations, self.rewards];
        spent.map(u128::from).sum::<u128>() == issued.map(u128::from).iter().sum()
    }

    fn list_balances(&self) -> [Gwei; 5] {
        [self.accounts, self.validators, self.builders, self.deposits, self.escrow]
    }
}

impl BeaconState {
    /// Sums every balance. Returns `None` in version 1.
    pub fn compute_supply(&self) -> Option<Supply> {
        let ledger = self.ledger.as_ref()?;
        let (counters, escrow) = (&ledger.fields.counters, &ledger.fields.escrow);
        let bid_values = escrow.payments.iter().map(|payment| payment.value);
        Some(Supply {
            accounts: ledger.columns.accounts.iter().map(|row| row.balance).sum(),
            validators: self.columns.balances.iter().sum(),
            builders: ledger.columns.builder_balances.iter().sum(),
            deposits: ledger.iter_deposit_rows().map(|row| row.amount).sum(),
            escrow: bid_values.chain(escrow.fees.iter().copied()).sum(),
            genesis: counters.genesis_supply,
            allocations: counters.allocations,
            rewards: counters.rewards,
            penalties: counters.penalties,
        })
    }

    /// Counts money that was created and destroyed. Version 1 keeps no such counts.
    pub(crate) fn record_issuance(&mut self, rewards: Gwei, penalties: Gwei) {
        if self.ledger.is_some() && rewards | penalties != 0 {
            let counters = self.get_counters_mut();
            counters.rewards = counters.rewards.strict_add(rewards);
            counters.penalties = counters.penalties.strict_add(penalties);
        }
    }
}
