//! Signing domains, as in Altair.

use crate::hash::hash_pair;
use crate::{NetworkConfig, Root};

/// The only fork version.
pub const FORK_VERSION: [u8; 4] = [1, 0, 0, 0];

/// The first byte of a domain type. The other three bytes are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    /// Signs a block root.
    Proposer = 0x00,
    /// Signs an `AttestationData`.
    Attester = 0x01,
    /// Signs an epoch.
    Randao = 0x02,
    /// Signs a block root.
    SyncCommittee = 0x07,
    /// Signs a bid or an envelope.
    Builder = 0x0b,
    /// Signs a `PayloadAttestationData`.
    PtcAttester = 0x0c,
    /// Signs a slot, a head and a finalized checkpoint. It is not slashable and has no weight.
    Presence = 0x20,
    /// Signs a `PayloadSeal`.
    Seal = 0x21,
}

impl NetworkConfig {
    /// Returns the 32-byte signature domain of `domain` on this network.
    pub fn get_domain(&self, domain: Domain) -> Root {
        let fork_data_root =
            hash_pair(Root::right_padding_from(&FORK_VERSION), self.genesis_validators_root);
        let mut bytes = Root::ZERO;
        bytes[0] = domain as u8;
        bytes[4..].copy_from_slice(&fork_data_root[..28]);
        bytes
    }

    /// Returns the message that is signed for the object with `object_root`.
    pub fn get_signing_root(&self, domain: Domain, object_root: Root) -> Root {
        hash_pair(object_root, self.get_domain(domain))
    }
}
