//! Signs with the test keys of any validator, builder or sync committee.

use std::collections::HashMap;
use std::sync::Arc;

use cassowary_state::{Registry, derive_builder_secret_key, derive_secret_key};
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::{
    BeaconBlock, Domain, NetworkConfig, PublicKey, Root, SecretKey, Signature, SignedBeaconBlock,
    SyncAggregate, SyncCommittee, TreeHash, iter_set_bits,
};

pub(super) struct Keys {
    pub config: NetworkConfig,
    pub registry: Arc<Registry>,
    pub seed: u64,
}

impl Keys {
    /// Signs a bid or an envelope of `block` with its builder's key.
    pub fn sign_as_builder(&self, block: &BeaconBlock, object_root: Root) -> Signature {
        let secret_key = match block.get_bid().builder_index {
            SELF_BUILD_INDEX => derive_secret_key(self.seed, block.proposer_index),
            builder_index => derive_builder_secret_key(self.seed, builder_index),
        };
        let message = self.config.get_signing_root(Domain::Builder, object_root);
        self.config.signature_scheme.sign(&secret_key, message)
    }

    /// Returns the secret key of each seat.
    pub fn find_seat_keys(&self, committee: &SyncCommittee) -> Vec<SecretKey> {
        let mut indices: HashMap<&PublicKey, u64> =
            committee.pubkeys.iter().map(|key| (key, 0)).collect();
        for (index, key) in (0..).zip(self.registry.get_validator_keys().iter()) {
            indices.entry(key).and_modify(|entry| *entry = index);
        }
        committee.pubkeys.iter().map(|key| derive_secret_key(self.seed, indices[key])).collect()
    }

    /// Makes `aggregate` the signature of `block_root` by the seats that it lists.
    pub fn sign_sync_aggregate(
        &self,
        aggregate: &mut SyncAggregate,
        seat_keys: &[SecretKey],
        block_root: Root,
    ) {
        let seats = iter_set_bits(aggregate.sync_committee_bits.as_slice());
        let message = self.config.get_signing_root(Domain::SyncCommittee, block_root);
        aggregate.sync_committee_signature = (self.config.signature_scheme)
            .sign_aggregate(seats.filter_map(|seat| seat_keys.get(seat)), message);
    }

    /// Makes `block` a child of `parent_root` with a valid bid, sync aggregate and proposer
    /// signature. Its `parent_signature`, if it has one, becomes that of the argument. Returns its new root.
    pub fn move_block(
        &self,
        block: &mut SignedBeaconBlock,
        (parent_root, parent_signature): (Root, Option<Signature>),
        seat_keys: &[SecretKey],
    ) -> Root {
        let message = &mut block.message;
        message.body.parent_signature = message.body.parent_signature.and(parent_signature);
        message.parent_root = parent_root;
        message.body.signed_execution_payload_bid.message.parent_block_root = parent_root;
        message.body.signed_execution_payload_bid.signature =
            self.sign_as_builder(message, message.get_bid().tree_hash_root());
        self.sign_sync_aggregate(&mut message.body.sync_aggregate, seat_keys, parent_root);
        let root = message.tree_hash_root();
        let secret_key = derive_secret_key(self.seed, message.proposer_index);
        let signing_root = self.config.get_block_signing_root(message.slot, root);
        block.signature = self.config.signature_scheme.sign(&secret_key, signing_root);
        root
    }
}
