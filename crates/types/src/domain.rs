//! Signing domains, as in Altair. Those with an epoch change in each upgrade.

use tree_hash::TreeHash;

use crate::hash::hash_pair;
use crate::{
    AttestationData, Epoch, NetworkConfig, PayloadAttestationData, Root, Schedule, Slot, get_epoch,
};

/// The fork version before the first upgrade, and of the domains without an epoch.
pub const FORK_VERSION: [u8; 4] = [1, 0, 0, 0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    /// Signs the root of a block of this epoch.
    Proposer(Epoch),
    /// Signs an `AttestationData` with this target epoch.
    Attester(Epoch),
    /// Signs this epoch.
    Randao(Epoch),
    /// Signs a `PayloadAttestationData` of this epoch.
    PtcAttester(Epoch),
    /// Signs a ledger operation.
    Operation(Epoch),
    /// Signs a proof of possession.
    Deposit,
    /// Signs a block root.
    SyncCommittee,
    /// Signs a bid or an envelope.
    Builder,
    /// Signs a slot, a head and a finalized checkpoint. It is not slashable and has no weight.
    Presence,
    /// Signs a `PayloadSeal`.
    Seal,
}

impl Domain {
    /// Returns the domain of a block at `slot`.
    pub fn for_block(slot: Slot) -> Self {
        Self::Proposer(get_epoch(slot))
    }

    pub fn for_vote(data: &AttestationData) -> Self {
        Self::Attester(data.target.epoch)
    }

    pub fn for_ptc_vote(data: &PayloadAttestationData) -> Self {
        Self::PtcAttester(get_epoch(data.slot))
    }

    /// Returns the first byte of the domain type, and the epoch whose fork version applies.
    fn get_type_and_epoch(self) -> (u8, Epoch) {
        match self {
            Self::Proposer(epoch) => (0x00, epoch),
            Self::Attester(epoch) => (0x01, epoch),
            Self::Randao(epoch) => (0x02, epoch),
            Self::PtcAttester(epoch) => (0x0c, epoch),
            Self::Operation(epoch) => (0x22, epoch),
            Self::Deposit => (0x03, 0),
            Self::SyncCommittee => (0x07, 0),
            Self::Builder => (0x0b, 0),
            Self::Presence => (0x20, 0),
            Self::Seal => (0x21, 0),
        }
    }
}

impl Schedule {
    /// Returns the fork version of `epoch`. An upgrade's is the start of its digest with the top
    /// bit set, which no other fork version has.
    pub fn get_fork_version(&self, epoch: Epoch) -> [u8; 4] {
        match self.get_digest(epoch) {
            Root::ZERO => FORK_VERSION,
            digest => [digest[0] | 0x80, digest[1], digest[2], digest[3]],
        }
    }
}

impl NetworkConfig {
    /// Returns the 32-byte signature domain of `domain` on this network.
    pub fn get_domain(&self, domain: Domain) -> Root {
        let (domain_type, epoch) = domain.get_type_and_epoch();
        let fork_version = Root::right_padding_from(&self.schedule.get_fork_version(epoch));
        let fork_data_root = hash_pair(fork_version, self.genesis_validators_root);
        let mut bytes = Root::ZERO;
        bytes[0] = domain_type;
        bytes[4..].copy_from_slice(&fork_data_root[..28]);
        bytes
    }

    /// Returns the message that is signed for the object with `object_root`.
    pub fn get_signing_root(&self, domain: Domain, object_root: Root) -> Root {
        hash_pair(object_root, self.get_domain(domain))
    }

    /// Returns the message that the proposer of `slot` signs for the block `root`.
    pub fn get_block_signing_root(&self, slot: Slot, root: Root) -> Root {
        self.get_signing_root(Domain::for_block(slot), root)
    }

    pub fn get_vote_signing_root(&self, data: &AttestationData) -> Root {
        self.get_signing_root(Domain::for_vote(data), data.tree_hash_root())
    }
}
