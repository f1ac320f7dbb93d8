//! Test networks whose keys and balances derive from a seed.

use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Allocation, Epoch, Gwei, LATEST_CHAIN_VERSION, NetworkConfig, Parameters, Root, Schedule,
    SecretKey, SignatureScheme, Upgrade,
};
use rayon::prelude::*;

use crate::fields::GWEI_PER_INCREMENT;
use crate::{Anchor, GenesisError, GenesisLedger, GenesisParameters, create_genesis};

fn derive_bytes(label: &str, seed: u64, index: u64) -> Root {
    hash_parts(&[label.as_bytes(), &seed.to_le_bytes(), &index.to_le_bytes()])
}

/// Returns the test key of validator `index`. Anyone who knows `seed` knows the key.
pub fn derive_secret_key(seed: u64, index: u64) -> SecretKey {
    SecretKey(derive_bytes("validator", seed, index))
}

/// Returns the test key of builder `index`.
pub fn derive_builder_secret_key(seed: u64, index: u64) -> SecretKey {
    SecretKey(derive_bytes("builder", seed, index))
}

/// Returns the test key of account `index`.
pub fn derive_account_secret_key(seed: u64, index: u64) -> SecretKey {
    SecretKey(derive_bytes("account", seed, index))
}

#[derive(Clone, Debug)]
pub struct GenesisOptions {
    pub seed: u64,
    pub validator_count: usize,
    pub builder_count: usize,
    pub signature_scheme: SignatureScheme,
    /// Gives 1 in 256 validators 64 times the usual balance, and 8 in 256 from 2 to 9 times.
    pub has_uneven_balances: bool,
    pub genesis_time: u64,
    pub slot_duration_ms: u64,
    /// `Some` starts at `ledger_version`, where account 0 owns all validators and builders, and the
    /// builders share 1% of the stake. `None` starts at version 1.
    pub parameters: Option<Parameters>,
    /// The chain version of a genesis with `parameters`, and of `derive_upgrade`.
    pub ledger_version: u64,
    /// The accounts of a genesis with `parameters`. Each has a quarter of the stake.
    pub account_count: usize,
    pub schedule: Schedule,
}

impl Default for GenesisOptions {
    fn default() -> Self {
        Self {
            seed: 1,
            validator_count: 64,
            builder_count: 4,
            signature_scheme: SignatureScheme::StandIn,
            has_uneven_balances: false,
            genesis_time: 0,
            slot_duration_ms: 12_000,
            parameters: Some(Parameters::DEFAULT),
            ledger_version: LATEST_CHAIN_VERSION,
            account_count: 2,
            schedule: Schedule::default(),
        }
    }
}

impl GenesisOptions {
    /// Returns the default options at chain version 1.
    pub fn create_version_1() -> Self {
        Self { parameters: None, ..Self::default() }
    }

    fn derive_balance(&self, index: u64) -> Gwei {
        let multiplier = match derive_bytes("balance", self.seed, index)[0] {
            _ if !self.has_uneven_balances => 1,
            0 => 64,
            byte @ 1..=8 => u64::from(byte) + 1,
            _ => 1,
        };
        multiplier * 32 * GWEI_PER_INCREMENT
    }

    /// Returns the funds that a genesis with `parameters` has. An `Upgrade` can allocate the same.
    pub fn derive_ledger(&self) -> GenesisLedger {
        let stake: Gwei = (0..self.validator_count as u64).map(|it| self.derive_balance(it)).sum();
        let create_allocation = |index| {
            let secret_key = derive_account_secret_key(self.seed, index);
            Allocation {
                public_key: self.signature_scheme.derive_public_key(&secret_key),
                amount: stake / 4,
            }
        };
        let allocations = Vec::from_iter((0..self.account_count as u64).map(create_allocation));
        GenesisLedger {
            version: self.ledger_version,
            parameters: self.parameters.unwrap_or_default(),
            builder_funds: stake / 100,
            owners: Vec::from_iter(allocations.first().map(|allocation| {
                let all_keys = crate::KeyCounts { validators: usize::MAX, builders: usize::MAX };
                (allocation.public_key, all_keys)
            })),
            allocations,
        }
    }

    /// Returns an upgrade at `epoch` that allocates the funds of `derive_ledger`.
    pub fn derive_upgrade(&self, epoch: Epoch) -> Upgrade {
        let GenesisLedger { version, builder_funds, allocations, .. } = self.derive_ledger();
        Upgrade { version, builder_funds, allocations, ..Upgrade::new(epoch) }
    }

    /// Returns the network's configuration and genesis anchor.
    pub fn create_genesis(&self) -> Result<(NetworkConfig, Anchor), GenesisError> {
        GenesisParameters::check_counts(self.validator_count, self.builder_count)?;
        let derive_keys = |count: usize, derive_secret: fn(u64, u64) -> SecretKey| {
            (0..count as u64)
                .into_par_iter()
                .map(|index| derive_secret(self.seed, index))
                .map(|secret_key| self.signature_scheme.derive_public_key(&secret_key))
                .collect()
        };
        let (config, anchor) = create_genesis(GenesisParameters {
            signature_scheme: self.signature_scheme,
            genesis_time: self.genesis_time,
            slot_duration_ms: self.slot_duration_ms,
            entropy: derive_bytes("entropy", self.seed, 0),
            validator_keys: derive_keys(self.validator_count, derive_secret_key),
            balances: (0..self.validator_count as u64).map(|i| self.derive_balance(i)).collect(),
            builder_keys: derive_keys(self.builder_count, derive_builder_secret_key),
            ledger: self.parameters.map(|_| self.derive_ledger()),
        })?;
        Ok((NetworkConfig { schedule: self.schedule.clone(), ..config }, anchor))
    }
}
