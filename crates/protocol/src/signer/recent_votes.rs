//! The committee votes of the last slots, which the signing record keeps. A process can stop or pause between the write of
//! a vote's claim and the end of its publication, and the record forbids a new signature, so the old one is repeated.

use cassowary_storage::SlashingProtection;
use cassowary_types::{
    AttestationData, Decode, Encode, NetworkConfig, PositionSet, Root, Signature, Slot,
};

use super::{MAX_OVERDUE_SLOT_COUNT, SignedMessage, SubnetVote};
use crate::votes::Aggregate;

/// For this many slots after its own, a vote can depend on its node to reach an aggregate.
const PUBLICATION_SLOT_COUNT: Slot = 2;

/// A `SubnetVote` whose size depends on its signers, and not on its committee.
#[derive(Debug, ssz_derive::Encode, ssz_derive::Decode)]
struct RecentVote {
    /// The clock's slot when the vote was signed or last repeated.
    release_slot: Slot,
    /// That of `data`, which depends on the upgrades. Peers ban a node that sends a vote of other ones.
    signing_root: Root,
    subnet: u8,
    data: AttestationData,
    signature: Signature,
    positions: Vec<u32>,
}

impl RecentVote {
    fn to_message(&self) -> Option<SignedMessage> {
        let signers = PositionSet::from_positions(self.positions.iter().map(|it| *it as usize));
        let attestation =
            Aggregate { signers, signature: self.signature }.to_attestation(self.data)?;
        Some(SignedMessage::Vote(SubnetVote { subnet: self.subnet, attestation }.into()))
    }
}

#[derive(Debug)]
pub struct RecentVotes {
    votes: Vec<RecentVote>,
    /// Whether `votes` may not have been published.
    pub is_interrupted: bool,
}

impl RecentVotes {
    /// The votes in a copy or a restored record are those of another process.
    pub fn new(keys: &SlashingProtection, config: &NetworkConfig) -> Self {
        let votes = Vec::from_ssz_bytes(keys.get_recent_votes()).ok().filter(|_| keys.is_current());
        let mut votes: Vec<RecentVote> = votes.unwrap_or_default();
        votes.retain(|vote| vote.signing_root == config.get_vote_signing_root(&vote.data));
        Self { votes, is_interrupted: true }
    }

    /// Stores the votes among the new `messages` in `keys`. After an interruption, it adds the earlier ones to `messages`.
    pub fn update_votes(
        &mut self,
        messages: &mut Vec<SignedMessage>,
        keys: &mut SlashingProtection,
        config: &NetworkConfig,
        clock_slot: Slot,
    ) {
        if std::mem::take(&mut self.is_interrupted) {
            let votes = std::mem::take(&mut self.votes).into_iter();
            let votes =
                votes.filter(|it| it.data.slot.abs_diff(clock_slot) <= MAX_OVERDUE_SLOT_COUNT);
            messages.splice(..0, votes.filter_map(|vote| vote.to_message()));
        }
        self.votes.retain(|vote| vote.release_slot.abs_diff(clock_slot) <= PUBLICATION_SLOT_COUNT);
        for message in messages {
            let SignedMessage::Vote(vote) = message else { continue };
            let SubnetVote { subnet, attestation } = &**vote;
            self.votes.push(RecentVote {
                release_slot: clock_slot,
                signing_root: config.get_vote_signing_root(&attestation.data),
                subnet: *subnet,
                data: attestation.data,
                signature: attestation.signature,
                positions: attestation.iter_positions().map(|position| position as u32).collect(),
            });
        }
        keys.set_recent_votes(self.votes.as_ssz_bytes());
    }
}
