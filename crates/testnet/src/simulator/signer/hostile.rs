//! A node with a token that asks for slashable and future messages, and lies in its reports.

use cassowary_protocol::signer::wire::{
    NodeMessage, NodeReport, QuorumReport, RecentBlock, SeenSignature,
};
use cassowary_protocol::signer::{
    Member, PtcVoteRequest, SignRequest, SyncVoteRequest, VoteRequest,
};
use cassowary_protocol::votes::DutyMessage;
use cassowary_types::{
    AttestationData, BeaconBlock, Checkpoint, Encode, NetworkConfig, PayloadAttestationData, Root,
    Timestamp, ValidatorIndex, get_epoch,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::simulator::network::Network;

/// A frame leaves in every tick. A request in each would exceed the limit of a slot, and take every duty.
const REQUEST_PERCENT: u32 = 15;

pub struct HostileNode {
    /// In increasing order.
    validators: Vec<ValidatorIndex>,
}

impl HostileNode {
    pub fn new(mut validators: Vec<ValidatorIndex>) -> Self {
        validators.sort_unstable();
        Self { validators }
    }

    pub fn create_frame(
        &self,
        config: &NetworkConfig,
        clock: Timestamp,
        network: &mut Network,
    ) -> Vec<u8> {
        let (clock_slot, has_request) =
            (config.get_slot_at(clock), network.draw_percent(REQUEST_PERCENT));
        let random = &mut network.random;
        let clock_epoch = get_epoch(clock_slot);
        let slot_offset = *[0, 0, 0, 0, -1, -12, 1, 2, 40, 1 << 40].choose(random).unwrap_or(&0);
        let slot = clock_slot.saturating_add_signed(slot_offset);
        let [source_offset, target_offset] = [[-1, -1, -1, -2, -5, 0, 9], [0, 0, 0, 0, 0, -1, 9]]
            .map(|offsets| *offsets.choose(random).unwrap_or(&0));
        let root = Root::from(random.random::<[u8; 32]>());
        let create_checkpoint =
            |offset| Checkpoint { epoch: get_epoch(slot).saturating_add_signed(offset), root };
        let (source, target) = (create_checkpoint(source_offset), create_checkpoint(target_offset));
        let data = AttestationData {
            slot,
            payload_present: false,
            beacon_block_root: root,
            source,
            target,
        };
        let signers =
            Vec::from_iter(self.validators.iter().copied().filter(|_| random.random_ratio(1, 8)));
        let members =
            signers.iter().zip(0..).map(|(&index, position)| Member { position, index, subnet: 0 });
        let members = Vec::from_iter(members);
        let proposer_index = signers.first().copied().unwrap_or(0).into();
        let request = match random.random_range(0..7) {
            0 => SignRequest::Block(
                BeaconBlock { slot, proposer_index, state_root: root, ..Default::default() }.into(),
            ),
            1 => SignRequest::SyncVote(SyncVoteRequest { slot, beacon_block_root: root, members }),
            2 => {
                let data = PayloadAttestationData {
                    beacon_block_root: root,
                    slot,
                    payload_present: random.random(),
                };
                SignRequest::PtcVote(PtcVoteRequest { data, members })
            }
            3 => SignRequest::Reservation(slot),
            _ => SignRequest::Vote(VoteRequest { data, members }),
        };
        let quorum_start_slot = clock_slot.saturating_sub(random.random_range(0..4));
        let report = NodeReport {
            time_ms: clock.as_millis() as u64,
            has_answer: true,
            source_epoch: clock_epoch,
            justified_epoch: clock_epoch + 9,
            head_slot: clock_slot,
            recent_blocks: vec![RecentBlock { slot: clock_slot, seat_count: u16::MAX }],
            quorum: Some(QuorumReport { start_slot: quorum_start_slot, source_epoch: 0 }),
            ..NodeReport::default()
        };
        let mut messages = vec![NodeMessage::Report(report)];
        if has_request {
            network.counters.increment("hostile_signer_requests");
            let seen = SeenSignature { slot, message: DutyMessage::Vote(data), signers };
            messages.extend([NodeMessage::Request(request), NodeMessage::Signatures(vec![seen])]);
        }
        messages.as_ssz_bytes()
    }
}
