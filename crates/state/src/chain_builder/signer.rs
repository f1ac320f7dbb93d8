//! Signing with the keys of all validators.

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::*;

use super::ChainBuilder;
use crate::Shuffling;
use crate::gather::gather_keys;

/// The sum of each committee's secret keys, by slot of the epoch.
pub type CommitteeKeySums = Vec<StandInKeySum>;

impl ChainBuilder {
    /// Returns the aggregate signature of the object with `object_root` by `validator_indices`.
    pub fn sign(
        &self,
        validator_indices: impl IntoIterator<Item = ValidatorIndex>,
        domain: Domain,
        object_root: Root,
    ) -> Signature {
        self.sign_with_keys(
            self.iter_secret_keys(validator_indices.into_iter()),
            domain,
            object_root,
        )
    }

    pub(super) fn sign_with_keys<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a SecretKey>,
        domain: Domain,
        object_root: Root,
    ) -> Signature {
        if self.uses_placeholders {
            return Signature(bytemuck::cast::<_, [u8; 96]>([object_root.0; 3]).into());
        }
        let message = self.config.get_signing_root(domain, object_root);
        self.config.signature_scheme.sign_aggregate(keys, message)
    }

    fn iter_secret_keys<'a>(
        &'a self,
        indices: impl Iterator<Item = ValidatorIndex> + 'a,
    ) -> impl Iterator<Item = &'a SecretKey> {
        gather_keys(&*self.secret_keys, indices, |key| key.0[0] ^ key.0[31])
            .map(|index| &self.secret_keys[index])
    }

    /// Signs `data` for the committee positions in `bits`. Under the stand-in scheme, a majority
    /// signs as the whole committee without the others, which reads few keys.
    pub(super) fn sign_votes(
        &self,
        data: &AttestationData,
        shuffling: &Shuffling,
        bits: &[u8],
    ) -> Signature {
        let committee = shuffling.get_committee(data.slot);
        let members = &*committee;
        let signer_count: u32 = bits.iter().map(|byte| byte.count_ones()).sum();
        let is_majority = signer_count as usize * 2 > members.len();
        if !is_majority
            || self.uses_placeholders
            || self.config.signature_scheme != SignatureScheme::StandIn
        {
            let signers = iter_set_bits(bits).map(|position| members[position]);
            return self.sign(signers, Domain::for_vote(data), data.tree_hash_root());
        }
        let unset_bits: Vec<u8> = bits.iter().map(|byte| !byte).collect();
        let others =
            iter_set_bits(&unset_bits).map_while(|position| members.get(position).copied());
        let message = self.config.get_vote_signing_root(data);
        self.get_key_sum(shuffling, data.slot)
            .sign_excluding(self.iter_secret_keys(others), message)
    }

    /// Computes what the votes of `shuffling`'s epoch need, for this builder and its clones. Call
    /// it on another thread an epoch ahead.
    pub fn prepare_epoch(&self, shuffling: &Shuffling) {
        self.get_key_sum(shuffling, 0);
    }

    fn get_key_sum(&self, shuffling: &Shuffling, slot: Slot) -> StandInKeySum {
        let sums = self.key_sums.get_or_insert(shuffling);
        sums.get_or_init(|| self.compute_key_sums(shuffling))[(slot % SLOTS_PER_EPOCH) as usize]
    }

    /// Reads the keys in index order. The extra last sum absorbs inactive validators.
    fn compute_key_sums(&self, shuffling: &Shuffling) -> CommitteeKeySums {
        let mut slots = vec![SLOTS_PER_EPOCH as u8; self.secret_keys.len()];
        for slot in 0..SLOTS_PER_EPOCH {
            let committee = shuffling.get_committee(slot);
            committee.iter().for_each(|member| slots[*member as usize] = slot as u8);
        }
        let mut sums = vec![StandInKeySum::default(); SLOTS_PER_EPOCH as usize + 1];
        for (slot, key) in slots.into_iter().zip(&*self.secret_keys) {
            sums[usize::from(slot)].add_key(key);
        }
        sums
    }
}
