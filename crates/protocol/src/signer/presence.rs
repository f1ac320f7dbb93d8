//! Signs presence and nominations. Neither is slashable, and nodes need both for their answer, so they need no permit.

use cassowary_storage::{KeyState, SlashingProtection};
use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::{Epoch, PositionSet, ValidatorIndex};

use super::signing::{SignResult, refuse_unless};
use super::{NominationRequest, PresenceRequest, Refusal, SignedMessage, Signer};
use crate::votes::{MAX_SIGNER_DISTANCE, Nomination, PresenceData, PresenceMessage};

/// Returns the keys that count in a quorum, and the others that sign presence. A key counts if it is not suspect
/// and its recorded source is at most the head's `justified_epoch`, so that naming the head names that source.
pub(crate) fn partition_keys(
    keys: &SlashingProtection,
    justified_epoch: Epoch,
) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
    let get_bounds = |index: &ValidatorIndex| keys.get_vote_bounds(*index).unwrap_or_default();
    let indices = keys.get_keys().iter().map(|key| key.index);
    indices.filter(|index| get_bounds(index).state != KeyState::Duplicate).partition(|index| {
        let bounds = get_bounds(index);
        !bounds.is_suspect && bounds.min_source_epoch <= justified_epoch
    })
}

impl Signer {
    /// Signs one message for each subnet, and another for its keys that count in no quorum.
    pub(super) fn sign_presence(&self, request: PresenceRequest) -> SignResult {
        let PresenceRequest { data, challenge_root, justified_epoch, subnet_starts } = request;
        refuse_unless(
            subnet_starts.len() <= MAX_SUBNET_COUNT && subnet_starts.is_sorted(),
            Refusal::Invalid,
        )?;
        let find_group = |index: &ValidatorIndex| {
            (
                subnet_starts.partition_point(|start| start <= index),
                *index as usize / MAX_SIGNER_DISTANCE,
            )
        };
        let (counted_indices, suspect_indices) = partition_keys(&self.keys, justified_epoch);
        let (mut data, mut messages) = (PresenceData { challenge_root, ..data }, Vec::new());
        for indices in [counted_indices, suspect_indices] {
            let signing_root = data.compute_signing_root(&self.config);
            for indices in indices.chunk_by(|left, right| find_group(left) == find_group(right)) {
                let signers = PositionSet::from_positions(indices.iter().map(|it| *it as usize));
                let signature = self.sign_with_keys(indices.iter().copied(), signing_root);
                messages.extend(PresenceMessage::new_signed(data, &signers, signature));
            }
            data.mark_suspect();
        }
        Ok(messages.into_iter().map(|message| SignedMessage::Presence(message.into())).collect())
    }

    pub(super) fn sign_nomination(&self, request: NominationRequest) -> SignResult {
        let NominationRequest { slot, digest, validator_index } = request;
        refuse_unless(self.keys.get_secret_key(validator_index).is_some(), Refusal::NotSigning)?;
        let signing_root = Nomination::compute_signing_root(&self.config, slot, digest);
        let signature = self.sign_with_keys([validator_index], signing_root);
        let message =
            PresenceMessage::Nomination(Nomination { slot, digest, validator_index, signature });
        Ok(vec![SignedMessage::Presence(message.into())])
    }
}
