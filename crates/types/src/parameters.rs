//! The values that a network selects at genesis and can change in an upgrade.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use ssz::Encode;

use crate::constants::{MAX_PAYLOAD_BYTES, MAX_VALIDATOR_COUNT};
use crate::merkle::merkleize_bytes;
use crate::{Epoch, Root};

/// Parameters hash as a vector of 64 integers, so a later version appends some without moving any.
pub const PARAMETERS_DEPTH: usize = 4;
/// The percentage by which the stake that a safety violation slashes may fall within the trust period.
const SAFETY_DECAY_PERCENT: u64 = 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    #[error("{0:?} is not a parameter, expected one of {names}", names = Parameters::NAMES.join(", "))]
    UnknownName(String),
    #[error("{name} is {value}, expected a value in {range:?}")]
    OutOfRange { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error("expected NAME=VALUE, with a decimal integer as the value")]
    Syntax,
}

macro_rules! define_parameters {
    ($($(#[$doc:meta])+ $name:ident = $default:expr, in $range:expr;)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[derive(ssz_derive::Encode, ssz_derive::Decode)]
        pub struct Parameters {
            $($(#[$doc])+ #[serde(with = "serde_utils::quoted_u64")] pub $name: u64,)+
        }

        impl Parameters {
            pub const DEFAULT: Self = Self { $($name: $default,)+ };
            pub const NAMES: &[&str] = &[$(stringify!($name),)+];

            /// Returns the values in the order of `NAMES`.
            pub fn get_values(&self) -> Vec<u64> {
                vec![$(self.$name,)+]
            }

            pub fn set(&mut self, name: &str, value: u64) -> Result<(), ParameterError> {
                let (name, field, range) = match name {
                    $(stringify!($name) => (stringify!($name), &mut self.$name, $range),)+
                    _ => return Err(ParameterError::UnknownName(name.into())),
                };
                if !range.contains(&value) {
                    return Err(ParameterError::OutOfRange { name, value, range });
                }
                *field = value;
                Ok(())
            }
        }
    };
}

// The order is part of the state root: append only.
define_parameters! {
    /// Equal to the network file's value, or 0 if the chain does not commit to its clock.
    genesis_time = 0, in 0..=u64::MAX;
    /// Equal to the network file's value, or 0 if the chain does not commit to its clock.
    slot_duration_ms = 0, in 0..=u32::MAX.into();
    /// The limit of a payload's transactions. It applies by the payload's slot.
    max_payload_bytes = MAX_PAYLOAD_BYTES as u64, in 1024..=MAX_PAYLOAD_BYTES as u64;
    /// The finalized epochs between an exit and its withdrawal, in which the stake is slashable.
    withdrawal_delay_epochs = 2048, in 8..=1 << 20;
    /// Activations and exits are each limited to the active stake divided by this, per epoch.
    churn_limit_quotient = 32_768, in 32..=1 << 24;
    /// The lower bound of that limit.
    min_churn_increments = 32, in 32..=1 << 20;
    /// Further validators wait for their activation.
    max_active_validators = MAX_VALIDATOR_COUNT as u64, in 1..=MAX_VALIDATOR_COUNT as u64;
    /// The Gwei that stay locked in an account, which bounds the number of accounts.
    min_account_balance = 1_000_000_000, in 1..=1 << 50;
    /// The lowest fee of an operation in Gwei, paid to the proposer.
    min_operation_fee = 100_000, in 0..=1 << 50;
    /// The Gwei that a builder's registration burns.
    builder_registration_fee = 1_000_000_000, in 0..=1 << 50;
    /// The share of a committee's weight whose votes for a block make its bid payable.
    payment_quorum_percent = 60, in 1..=100;
    /// The share of the stake whose votes make a branch the majority's while finality stalls.
    majority_percent = 50, in 0..=66;
}

const _: () = assert!(size_of::<Parameters>() <= 32 << PARAMETERS_DEPTH);

impl Default for Parameters {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Parameters {
    /// Yields each name with its value.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        Self::NAMES.iter().copied().zip(self.get_values())
    }

    pub fn compute_root(&self) -> Root {
        merkleize_bytes(&self.as_ssz_bytes(), PARAMETERS_DEPTH)
    }

    /// Returns the weight that can activate in one epoch, and the weight that can exit.
    pub fn get_churn_limit(&self, active_increments: u64) -> u64 {
        (active_increments / self.churn_limit_quotient.max(1)).max(self.min_churn_increments)
    }

    /// Returns the age up to which a checkpoint can be extended: the withdrawal delay plus the churn
    /// term of Gloas's weak subjectivity period.
    pub fn get_trust_period_epochs(&self, active_increments: u64) -> Epoch {
        let churn_epochs = active_increments / self.get_churn_limit(active_increments).max(1);
        let churn_term = churn_epochs.saturating_mul(SAFETY_DECAY_PERCENT) / 200;
        self.withdrawal_delay_epochs.saturating_add(churn_term)
    }
}

/// A valid `NAME=VALUE` argument.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParameterChange {
    pub name: String,
    pub value: u64,
}

impl std::str::FromStr for ParameterChange {
    type Err = ParameterError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, value) = text.split_once('=').ok_or(ParameterError::Syntax)?;
        let (name, value) = (name.trim(), value.trim().parse().or(Err(ParameterError::Syntax))?);
        Parameters::default().set(name, value)?;
        Ok(Self { name: name.into(), value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_period_is_9_days_for_a_small_network_and_16_for_a_million_validators() {
        let get_days = |validator_count: u64| {
            Parameters::DEFAULT.get_trust_period_epochs(validator_count * 32) * 32 * 12 / 86_400
        };
        assert_eq!([get_days(64), get_days(1_000_000)], [9, 16]);
    }

    #[test]
    fn defaults_are_within_their_ranges() {
        for (name, value) in Parameters::DEFAULT.iter() {
            Parameters::default().set(name, value).unwrap();
        }
    }

    #[test]
    fn invalid_change_names_its_cause() {
        for (text, expected) in [
            ("max_payload_bytes", "expected NAME=VALUE"),
            ("max_payload_bytes=1MiB", "expected NAME=VALUE"),
            ("max_payload_bytes=10485761", "expected a value in 1024..=10485760"),
            ("max_payload=1", "withdrawal_delay_epochs"),
        ] {
            let message = text.parse::<ParameterChange>().unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
