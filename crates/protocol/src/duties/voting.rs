//! Signing of committee votes, sync votes and PTC votes.

use cassowary_state::BeaconState;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    AttestationData, Domain, Encode, Head, PayloadAttestationData, PositionSet, Root, Slot,
    SyncVote, Timestamp, TreeHash, ValidatorIndex,
};

use super::DutyError;
use super::outbox::SignedMessage;
use super::signer::Signer;
use crate::chain::Chain;
use crate::votes::{Aggregate, DutyMessage, Pools};

/// A local validator and its position or seat in a committee.
type Member = (usize, ValidatorIndex);

/// Signs for the local validators.
pub struct Voter<'a> {
    pub chain: &'a mut Chain,
    pub pools: &'a Pools,
    pub signer: &'a mut Signer,
    pub messages: &'a mut Vec<SignedMessage>,
    pub now: Timestamp,
}

impl Voter<'_> {
    /// Signs one pre-aggregated vote per subnet.
    pub fn sign_votes(
        &mut self,
        state: &BeaconState,
        data: AttestationData,
    ) -> Result<(), DutyError> {
        let committee = state.get_committee(data.slot)?;
        let candidates = Vec::from_iter(self.find_local_members(&committee).iter().map(|it| it.1));
        let members: Vec<Member> = (self.signer.keys.claim_votes(&data, &candidates).into_iter())
            .filter_map(|index| Some((committee.binary_search(&index).ok()?, index)))
            .collect();
        if !members.is_empty() {
            self.signer.detector.add_own_message(data.slot, DutyMessage::Vote(data));
        }
        let data_root = data.tree_hash_root();
        let subnets = self.chain.get_subnets(&state.get_shuffling(data.target.epoch)?);
        let find_subnet = |member: &Member| subnets.get_subnet(member.1);
        for members in members.chunk_by(|left, right| find_subnet(left) == find_subnet(right)) {
            let subnet = find_subnet(&members[0]);
            let aggregate =
                self.sign_aggregate(members, Domain::for_vote(&data), data_root, "vote");
            if let Some(attestation) = aggregate.to_attestation(data) {
                self.messages.push(SignedMessage::Vote(subnet, attestation.into()));
            }
        }
        Ok(())
    }

    pub fn sign_sync_vote(
        &mut self,
        state: &BeaconState,
        slot: Slot,
        head: Head,
    ) -> Result<(), DutyError> {
        let members = self.find_local_members(state.get_sync_committee_indices(slot + 1)?);
        if members.is_empty() {
            return Ok(());
        }
        let beacon_block_root = head.root;
        self.signer.detector.add_own_message(head.slot, DutyMessage::SyncVote(head.root));
        let Aggregate { signers, signature } =
            self.sign_aggregate(&members, Domain::SyncCommittee, beacon_block_root, "sync_vote");
        let aggregation_bits = signers.to_seats();
        let vote = SyncVote { slot, beacon_block_root, aggregation_bits, signature };
        self.messages.push(SignedMessage::SeatVote(Topic::SyncVote, vote.as_ssz_bytes()));
        Ok(())
    }

    /// Returns the local seats of the PTC of `head` that have no vote yet.
    pub fn find_ptc_seats(&mut self, head: Head) -> Result<Vec<Member>, DutyError> {
        let ptc = self.chain.get_ptc(head.root)?;
        let mut members = self.find_local_members(&ptc);
        members.retain(|(seat, _)| !self.pools.has_ptc_vote(head, *seat));
        Ok(members)
    }

    pub fn sign_ptc_vote(&mut self, head: Head, payload_present: bool) -> Result<(), DutyError> {
        let members = self.find_ptc_seats(head)?;
        if members.is_empty() || !self.signer.keys.claim_ptc_vote(head.slot) {
            return Ok(());
        }
        let data = PayloadAttestationData {
            beacon_block_root: head.root,
            slot: head.slot,
            payload_present,
        };
        self.signer.detector.add_own_message(head.slot, DutyMessage::PtcVote(data));
        let aggregate = self.sign_aggregate(
            &members,
            Domain::for_ptc_vote(&data),
            data.tree_hash_root(),
            "ptc_vote",
        );
        let bytes = aggregate.to_payload_attestation(data).as_ssz_bytes();
        self.messages.push(SignedMessage::SeatVote(Topic::PtcVote, bytes));
        Ok(())
    }

    fn find_local_members(&self, seats: &[ValidatorIndex]) -> Vec<Member> {
        (seats.iter().copied().enumerate())
            .filter(|(_, index)| self.signer.keys.may_sign(*index))
            .collect()
    }

    fn sign_aggregate(
        &self,
        members: &[Member],
        domain: Domain,
        object_root: Root,
        kind: &'static str,
    ) -> Aggregate {
        metrics::counter!("cassowary_duty_signatures_total", "kind" => kind)
            .increment(members.len() as u64);
        let config = self.chain.get_config();
        let secret_keys =
            members.iter().filter_map(|(_, index)| self.signer.keys.get_secret_key(*index));
        let signing_root = config.get_signing_root(domain, object_root);
        Aggregate {
            signers: PositionSet::from_positions(members.iter().map(|(position, _)| *position)),
            signature: config.signature_scheme.sign_aggregate(secret_keys, signing_root),
        }
    }
}
