//! Whatever its nodes send, and whenever it is rolled back, a signer signs nothing slashable and nothing for
//! the future. It has one key, so every signature is that key's.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use cassowary_protocol::signer::wire::*;
use cassowary_protocol::signer::*;
use cassowary_protocol::votes::DutyMessage;
use cassowary_state::ChainBuilder;
use cassowary_storage::{KeyStore, MemoryDisk, ValidatorKey};
use cassowary_types::*;

use crate::Input;

const MAX_STEP_COUNT: usize = 256;
const SESSION_COUNT: usize = 3;

static BUILDER: LazyLock<ChainBuilder> = LazyLock::new(|| ChainBuilder::new(1, 64));

fn draw_message(input: &mut Input, clock_slot: Slot) -> NodeMessage {
    let (slot, root) = (input.vary(clock_slot), Root::repeat_byte(input.draw()));
    let source_epoch = get_epoch(slot).saturating_sub(1 + input.draw_index(4) as u64);
    let [source, target] =
        [source_epoch, get_epoch(slot)].map(|epoch| Checkpoint { epoch: input.vary(epoch), root });
    let data = AttestationData {
        slot,
        payload_present: input.draw(),
        beacon_block_root: root,
        source,
        target,
    };
    let members = vec![Member {
        position: input.vary(3) as u32,
        index: input.vary(0) as u32,
        subnet: input.draw(),
    }];
    NodeMessage::Request(match input.draw_index(10) {
        0 => {
            return NodeMessage::Signatures(vec![SeenSignature {
                slot,
                message: DutyMessage::Vote(data),
                signers: vec![input.draw_index(8) as u32],
            }]);
        }
        1 => {
            SignRequest::Block(BeaconBlock { slot, state_root: root, ..Default::default() }.into())
        }
        2 => SignRequest::BlockInputs(BlockInputsRequest {
            slot,
            proposer_index: 0,
            parent_block_root: root,
            parent_payload_hash: root,
        }),
        3 => SignRequest::SyncVote(SyncVoteRequest { slot, beacon_block_root: root, members }),
        4 => {
            let data = PayloadAttestationData {
                beacon_block_root: root,
                slot,
                payload_present: input.draw(),
            };
            SignRequest::PtcVote(PtcVoteRequest { data, members })
        }
        5 => SignRequest::Reservation(slot),
        6 if input.draw_rare() => {
            return NodeMessage::Tunnel(TunnelMessage {
                session_id: input.draw_index(SESSION_COUNT + 1) as u64,
                request_id: slot,
                is_response: input.draw(),
                body: Some(root.to_vec()),
            });
        }
        _ => SignRequest::Vote(VoteRequest { data, members }),
    })
}

fn draw_report(input: &mut Input, clock_slot: Slot, now: Timestamp) -> NodeMessage {
    NodeMessage::Report(NodeReport {
        time_ms: input.vary(now.as_millis() as u64),
        has_answer: !input.draw_rare(),
        source_epoch: input.vary(get_epoch(clock_slot)),
        justified_epoch: input.vary(get_epoch(clock_slot)),
        recent_blocks: vec![RecentBlock { slot: input.vary(clock_slot), seat_count: 1 }],
        quorum: Some(QuorumReport { start_slot: input.vary(clock_slot), source_epoch: 0 }),
        ..NodeReport::default()
    })
}

pub fn check_frames(input: &mut Input) {
    let (config, secret_key) = (BUILDER.get_config(), BUILDER.get_secret_keys()[0].clone());
    let (keys, mut disk) = (vec![ValidatorKey { index: 0, secret_key }], MemoryDisk::default());
    let start_service = |keys, now| {
        let mut service = SignerService::new(config.clone(), keys, 1, now);
        (0..SESSION_COUNT as u64).for_each(|session_id| service.add_session(session_id, 0));
        service
    };
    let mut now = config.get_slot_start(320);
    let mut service = start_service(KeyStore::create(&disk, config, keys.clone(), 0).unwrap(), now);
    let (mut backup, mut votes, mut blocks) =
        (disk.copy_synced(), Vec::<AttestationData>::new(), BTreeMap::new());
    for _ in 0..MAX_STEP_COUNT {
        now += config.get_slot_duration() * input.draw_index(8) as u32 / 4;
        match input.draw_index(64) {
            _ if input.is_empty() => return,
            62 => backup = disk.copy_synced(),
            63 => {
                disk = backup.copy_synced();
                service = start_service(KeyStore::open(&disk, config, keys.clone()).unwrap(), now);
            }
            _ => {}
        }
        let clock_slot = config.get_slot_at(now);
        let frame = vec![draw_report(input, clock_slot, now), draw_message(input, clock_slot)]
            .as_ssz_bytes();
        _ = service.handle_frame(
            input.draw_index(SESSION_COUNT) as u64,
            &input.edit_rarely(&frame),
            now,
        );
        service.poll(now).unwrap();
        service.take_job().into_iter().for_each(|job| job.run());
        service.poll(now).unwrap();
        for (_, frame) in service.take_frames() {
            // A node decodes these.
            _ = Vec::<SignerMessage>::from_ssz_bytes(&input.edit_rarely(&frame));
            for message in Vec::from_ssz_bytes(&frame).unwrap() {
                let SignerMessage::Signed(message) = message else { continue };
                assert!(message.get_duty().0 <= clock_slot);
                if let SignedMessage::Vote(vote) = &message {
                    let data = vote.attestation.data;
                    assert!(
                        data.source.epoch < data.target.epoch
                            && data.target.epoch <= get_epoch(clock_slot)
                    );
                    assert!(
                        !votes
                            .iter()
                            .any(|it| it.is_slashable_with(&data) || data.is_slashable_with(it))
                    );
                    votes.push(data);
                } else if let SignedMessage::Proposal(Proposal { block, .. }) = message {
                    assert_eq!(*blocks.entry(block.message.slot).or_insert(block.clone()), block);
                }
            }
        }
    }
}
