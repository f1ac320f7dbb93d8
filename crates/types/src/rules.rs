//! The rules that a state commits to.

use tree_hash::{PackedEncoding, TreeHash, TreeHashType};

use crate::merkle::{merkleize, pack_u64};
use crate::{Epoch, Parameters, Root};

/// The newest chain version that this release implements.
pub const LATEST_CHAIN_VERSION: u64 = 3;

/// The chain version and parameters in force.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    ssz_derive::Encode,
    ssz_derive::Decode,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Rules {
    #[serde(with = "serde_utils::quoted_u64")]
    pub version: u64,
    /// The epoch of the latest upgrade, or 0.
    #[serde(with = "serde_utils::quoted_u64")]
    pub upgrade_epoch: Epoch,
    /// The first epoch of version 2, from which stake can leave.
    #[serde(with = "serde_utils::quoted_u64")]
    pub ledger_epoch: Epoch,
    /// `Schedule::get_digest` of `upgrade_epoch`.
    pub schedule_digest: Root,
    pub parameters: Parameters,
}

impl Rules {
    /// The rules of every version 1 state, which does not commit to them.
    pub const VERSION_1: Self = Self { version: 1, ..Self::create_genesis(Parameters::DEFAULT) };

    /// Returns the rules of a new network of the latest version.
    pub const fn create_genesis(parameters: Parameters) -> Self {
        Self {
            version: LATEST_CHAIN_VERSION,
            upgrade_epoch: 0,
            ledger_epoch: 0,
            schedule_digest: Root::ZERO,
            parameters,
        }
    }

    /// Returns whether the chain has accounts and an open registry.
    pub fn has_ledger(&self) -> bool {
        self.version >= 2
    }

    /// Returns whether the state records the weights for the majority rule, as it does from version 3 on.
    pub fn has_recorded_weights(&self) -> bool {
        self.version >= 3
    }

    /// Returns whether a block may have a `parent_signature`.
    pub fn allows_parent_signature(&self) -> bool {
        self.version >= 3
    }

    /// Returns whether every peer decodes the compact form of an attester slashing.
    pub fn has_compact_evidence(&self) -> bool {
        self.version >= 3
    }

    /// Returns whether the deposit queue has a maximum length.
    pub fn has_deposit_limit(&self) -> bool {
        self.version >= 3
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self::VERSION_1
    }
}

impl TreeHash for Rules {
    fn tree_hash_type() -> TreeHashType {
        TreeHashType::Container
    }

    fn tree_hash_packed_encoding(&self) -> PackedEncoding {
        unreachable!("a container is not packed")
    }

    fn tree_hash_packing_factor() -> usize {
        unreachable!("a container is not packed")
    }

    fn tree_hash_root(&self) -> Root {
        let [version, upgrade_epoch, ledger_epoch] =
            [self.version, self.upgrade_epoch, self.ledger_epoch].map(pack_u64);
        let parameters_root = self.parameters.compute_root();
        merkleize(&[version, upgrade_epoch, ledger_epoch, self.schedule_digest, parameters_root], 3)
    }
}
