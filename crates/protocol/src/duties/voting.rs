//! The requests for committee votes, sync votes and PTC votes.

use cassowary_state::BeaconState;
use cassowary_types::{
    AttestationData, Head, PayloadAttestationData, Slot, Timestamp, ValidatorIndex,
};

use super::DutyError;
use super::link::SignerLink;
use crate::chain::Chain;
use crate::signer::{Member, PtcVoteRequest, SignRequest, SyncVoteRequest, VoteRequest};
use crate::votes::Pools;

/// Requests the signatures of the local validators.
pub struct Voter<'a> {
    pub chain: &'a mut Chain,
    pub pools: &'a Pools,
    pub signer: &'a mut SignerLink,
    pub now: Timestamp,
}

impl Voter<'_> {
    pub fn send_request(&mut self, request: SignRequest) {
        self.signer.send_request(request, self.chain.get_config().get_slot_at(self.now));
    }

    pub fn sign_votes(
        &mut self,
        state: &BeaconState,
        data: AttestationData,
    ) -> Result<(), DutyError> {
        state.check_justification()?;
        let mut members = self.find_local_members(&state.get_committee(data.slot)?);
        let subnets = self.chain.get_subnets(&state.get_shuffling(data.target.epoch)?);
        members.iter_mut().for_each(|member| member.subnet = subnets.get_subnet(member.index));
        self.send_request(SignRequest::Vote(VoteRequest { data, members }));
        Ok(())
    }

    pub fn sign_sync_vote(
        &mut self,
        state: &BeaconState,
        slot: Slot,
        head: Head,
    ) -> Result<(), DutyError> {
        let members = self.find_local_members(state.get_sync_committee_indices(slot + 1)?);
        if !members.is_empty() {
            let request = SyncVoteRequest { slot, beacon_block_root: head.root, members };
            self.send_request(SignRequest::SyncVote(request));
        }
        Ok(())
    }

    /// Returns the local seats of the PTC of `head` that have no vote yet.
    pub fn find_ptc_seats(&mut self, head: Head) -> Result<Vec<Member>, DutyError> {
        let ptc = self.chain.get_ptc(head.root)?;
        let mut members = self.find_local_members(&ptc);
        members.retain(|member| !self.pools.has_ptc_vote(head, member.position as usize));
        Ok(members)
    }

    fn build_ptc_request(
        &mut self,
        head: Head,
        payload_present: bool,
    ) -> Result<PtcVoteRequest, DutyError> {
        let (beacon_block_root, slot) = (head.root, head.slot);
        let data = PayloadAttestationData { beacon_block_root, slot, payload_present };
        Ok(PtcVoteRequest { data, members: self.find_ptc_seats(head)? })
    }

    pub fn sign_ptc_vote(&mut self, head: Head, payload_present: bool) -> Result<(), DutyError> {
        let request = self.build_ptc_request(head, payload_present)?;
        if !request.members.is_empty() {
            self.send_request(SignRequest::PtcVote(request));
        }
        Ok(())
    }

    /// Keeps the signing of the local keys out of the time between the payload of `head` and its PTC vote.
    pub fn prepare_ptc_vote(&mut self, head: Head) -> Result<(), DutyError> {
        let request = self.build_ptc_request(head, true)?;
        self.signer.local.prepare_ptc_vote(request);
        Ok(())
    }

    fn find_local_members(&self, seats: &[ValidatorIndex]) -> Vec<Member> {
        (seats.iter().copied().zip(0..))
            .filter(|(index, _)| self.signer.may_sign(*index))
            .map(|(index, position)| Member { position, index, subnet: 0 })
            .collect()
    }
}
