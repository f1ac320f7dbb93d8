//! Verified messages that carry signatures of this node's validators, until `Duties` reads them.

use std::collections::BTreeMap;

use cassowary_types::{
    AttestationData, IndexTable, PayloadAttestationData, Root, Slot, ValidatorIndex,
};

use super::limits::MAX_UNREAD_LOCAL_MESSAGES;
use super::outcome::count_limit_drop;

/// What a validator signs.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
#[ssz(enum_behaviour = "union")]
pub enum DutyMessage {
    /// The block's `state_root`, which commits to its other fields.
    Block(Root),
    Vote(AttestationData),
    PtcVote(PayloadAttestationData),
    /// The signature does not cover a slot, so the message has that of its block.
    SyncVote(Root),
}

/// The local signers of each message.
pub type LocalSigners = BTreeMap<(Slot, DutyMessage), Vec<ValidatorIndex>>;

#[derive(Debug, Default)]
pub struct LocalSignatures {
    pub local_validators: IndexTable,
    pub unread: LocalSigners,
}

impl LocalSignatures {
    pub fn add_signers(
        &mut self,
        slot: Slot,
        message: DutyMessage,
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) {
        let validators = &self.local_validators;
        if validators.get_indices().is_empty() {
            return;
        }
        let mut local_signers =
            signers.into_iter().filter(|it| validators.contains(*it)).peekable();
        if local_signers.peek().is_some() {
            let known_signers = self.unread.entry((slot, message)).or_default();
            known_signers.extend(local_signers);
            known_signers.sort();
            known_signers.dedup();
        }
        if self.unread.len() > MAX_UNREAD_LOCAL_MESSAGES {
            self.unread.pop_first();
            count_limit_drop("local_messages");
        }
    }
}
