//! Responses and records from someone who holds every key.

use bytes::Bytes;
use cassowary_history::{
    ChunkContents, ChunkRequest, PayloadResponse, PeriodRecord, RecordContents, VerifyError,
};
use cassowary_light_client::HistoryRecord;
use cassowary_types::{Decode, Encode, LightClientUpdate};

use super::*;

fn assert_invalid<T>(result: Result<T, VerifyError>, context: &str) {
    let error = result.err();
    assert!(matches!(error, Some(VerifyError::Invalid(_))), "{context}: {error:?}");
}

/// Requires `verify` to accept `response`, and to reject it with any byte changed by each of
/// `masks`, with a byte added, or without its last byte.
fn check_every_byte<T>(
    response: &[u8],
    masks: &[u8],
    verify: impl Fn(Bytes) -> Result<T, VerifyError>,
) {
    assert_eq!(verify(response.to_vec().into()).err(), None);
    for index in 0..response.len() {
        for mask in masks {
            let mut changed = response.to_vec();
            changed[index] ^= mask.rotate_left(index as u32);
            assert_invalid(verify(changed.into()), &format!("byte {index}, mask {mask}"));
        }
    }
    assert_invalid(verify([response, &[0]].concat().into()), "an added byte");
    assert_invalid(verify(response[..response.len() - 1].to_vec().into()), "a removed byte");
    assert_invalid(verify(Bytes::new()), "no bytes");
}

#[test]
fn any_changed_byte_of_a_chunk_is_rejected() {
    // Genesis and slashings; a partial chunk after a skipped slot; no block; one block.
    for (anchor_slot, index) in [(4, 0), (258, 1), (LAST_SLOT, 3), (LAST_SLOT, 96)] {
        let anchor = CHAIN.get_anchor(anchor_slot);
        let request = anchor.get_chunk_request(index).unwrap();
        let response = HOLDER.read_chunk_response(request).unwrap();
        let masks = [1, 2, 4, 8, 16, 32, 64, 128, 255];
        check_every_byte(&response, &masks, |response| anchor.verify_chunk(request, response));
        for length in 0..response.len() {
            assert_invalid(anchor.verify_chunk(request, response.slice(..length)), "a prefix");
        }
    }
}

#[test]
fn any_changed_byte_of_records_is_rejected() {
    // As for chunks; three runs of rows and two checkpoints; a whole chunk with a branch.
    let all_masks = &[1, 2, 4, 8, 16, 32, 64, 128, 255][..];
    for (anchor_slot, index, masks) in [
        (4, 0, all_masks),
        (258, 1, all_masks),
        (LAST_SLOT, 3, all_masks),
        (LAST_SLOT, 96, all_masks),
        (292, 1, &[1, 255]),
        (LAST_SLOT, 5, &[1]),
    ] {
        let anchor = CHAIN.get_anchor(anchor_slot);
        let request = anchor.get_chunk_request(index).unwrap();
        let response = HOLDER.read_records_response(request).unwrap();
        check_every_byte(&response, masks, |response| anchor.verify_records(request, response));
        for length in 0..response.len() {
            assert_invalid(anchor.verify_records(request, response.slice(..length)), "a prefix");
        }
    }
}

#[test]
fn records_have_one_encoding() {
    let anchor = CHAIN.get_anchor(258);
    let request = anchor.get_chunk_request(1).unwrap();
    let response = HOLDER.read_records_response(request).unwrap();
    // The mask of the first field roots follows the preceding header, and they are compared with zero.
    let (mut changed, mask_offset) = (response.to_vec(), 1 + 32 + 112);
    let mask = u32::from_le_bytes(changed[mask_offset..][..4].try_into().unwrap());
    let zero_field = mask.trailing_ones() as usize;
    changed[mask_offset..][..4].copy_from_slice(&(mask | 1 << zero_field).to_le_bytes());
    let root_offset = mask_offset + 4 + 32 * zero_field;
    changed.splice(root_offset..root_offset, [0; 32]);
    let error = anchor.verify_records(request, changed.into()).unwrap_err();
    assert_eq!(error, VerifyError::Invalid("an unchanged field root is repeated"));
}

#[test]
fn any_changed_byte_of_blocks_is_rejected() {
    let anchor = CHAIN.get_anchor(LAST_SLOT);
    // Genesis and slashings; the middle of a group; two groups; a skipped slot.
    for (start_slot, slot_count) in [(0, 3), (300, 1), (288, 3), (96, 1)] {
        let request = BlocksRequest { start_slot, slot_count };
        let commitments = HOLDER.get_block_commitments(start_slot).unwrap();
        let response = HOLDER.read_blocks_response(request, usize::MAX).unwrap();
        let verify = |response| anchor.verify_blocks(&commitments, request, response);
        check_every_byte(&response, &[1, 4, 16, 64, 255], verify);
        let other = BlocksRequest { start_slot: start_slot + 3, slot_count: slot_count + 1 };
        assert_invalid(verify(HOLDER.read_blocks_response(other, usize::MAX).unwrap()), "others");
    }
    let request = BlocksRequest { start_slot: 300, slot_count: 1 };
    let commitments = HOLDER.get_block_commitments(300).unwrap();
    assert_invalid(anchor.verify_blocks(&commitments, request, vec![0].into()), "no block");
}

#[test]
fn any_changed_byte_of_one_block_is_rejected() {
    let (anchor, root) = (CHAIN.get_anchor(LAST_SLOT), HOLDER.get_block_root(300).unwrap());
    let verify = |bytes: Bytes| anchor.verify_block(root, &Decode::from_ssz_bytes(&bytes)?);
    check_every_byte(&HOLDER.get_block(300).unwrap().as_ssz_bytes(), &[1, 255], verify);
    assert_invalid(verify(HOLDER.get_block(299).unwrap().as_ssz_bytes().into()), "its parent");
}

#[test]
fn any_changed_byte_of_a_period_record_is_rejected() {
    let anchor = CHAIN.get_anchor(LAST_SLOT);
    // With an update, and without a block.
    for period in [1, 2] {
        let request = anchor.get_period_request(period).unwrap();
        let response = HOLDER.read_period_response(request).unwrap();
        check_every_byte(&response, &[1], |response| anchor.verify_period(request, response));
    }
}

#[test]
fn any_changed_byte_of_a_payload_response_is_rejected() {
    let (anchor, request) = (CHAIN.get_anchor(LAST_SLOT), PayloadRequest { slots: vec![1, 3] });
    let commitments = HOLDER.get_payload_commitments(&request).unwrap();
    let response = HOLDER.read_payload_response(&request).unwrap();
    check_every_byte(&response, &[1, 4, 16, 64, 255], |response| {
        anchor.verify_payloads(&commitments, response)
    });
}

#[test]
fn payload_of_a_block_that_stayed_empty_is_never_accepted() {
    assert_eq!(CHAIN.is_payload_included(9), Some(false));
    assert!(HOLDER.get_payload_commitments(&PayloadRequest { slots: vec![9] }).is_err());
    let commitments =
        HOLDER.get_payload_commitments(&PayloadRequest { slots: vec![8, 10] }).unwrap();
    let verify = |slots: &[Slot]| {
        let envelopes =
            slots.iter().map(|slot| (*CHAIN.get_block_at(*slot).unwrap().envelope).clone());
        let response = envelopes.collect::<PayloadResponse>().as_ssz_bytes();
        CHAIN.get_anchor(LAST_SLOT).verify_payloads(&commitments, response.into())
    };
    assert_eq!(verify(&[8]).unwrap().get_envelopes().len(), 1);
    for slots in [&[8, 9][..], &[10], &[8, 10, 11], &[]] {
        assert_invalid(verify(slots), &format!("{slots:?}"));
    }
}

#[test]
fn omitted_blocks_are_rejected() {
    // Chunk 2 starts with a block. It is proven by `block_roots`, and then by a branch.
    for anchor in [CHAIN.get_anchor(1450), CHAIN.get_anchor(LAST_SLOT)] {
        let request = anchor.get_chunk_request(2).unwrap();
        let response = HOLDER.read_chunk_response(request).unwrap();
        let contents = ChunkContents::decode(request, &response).unwrap();
        assert_eq!(contents.encode().unwrap(), response);
        let records = HOLDER.read_records_response(request).unwrap();
        assert_eq!(RecordContents::from_chunk(contents.clone()).encode_records(), records);
        let check_edit = |context: &str, edit: &dyn Fn(&mut ChunkContents)| {
            let mut contents = contents.clone();
            edit(&mut contents);
            assert_invalid(
                anchor.verify_chunk(request, contents.encode().unwrap().into()),
                context,
            );
            let records = RecordContents::from_chunk(contents).encode_records();
            assert_invalid(anchor.verify_records(request, records.into()), context);
        };
        check_edit("first", &|contents| {
            contents.preceding_header = Some(contents.blocks.remove(0).message.compute_header());
        });
        check_edit("middle", &|contents| drop(contents.blocks.remove(50)));
        check_edit("last", &|contents| drop(contents.blocks.pop()));
        check_edit("all", &|contents| {
            contents.blocks.clear();
            contents.checkpoint_field_roots = vec![CHAIN.get_block_at(511).unwrap().field_roots];
        });
        check_edit("field roots", &|contents| contents.checkpoint_field_roots.swap(0, 1));
    }
    let anchor = CHAIN.get_anchor(LAST_SLOT);
    let empty_chunk = HOLDER.read_chunk_response(anchor.get_chunk_request(3).unwrap()).unwrap();
    assert_invalid(
        anchor.verify_chunk(anchor.get_chunk_request(5).unwrap(), empty_chunk),
        "another chunk",
    );
    let records = HOLDER.read_records_response(anchor.get_chunk_request(3).unwrap()).unwrap();
    assert_invalid(anchor.verify_records(anchor.get_chunk_request(5).unwrap(), records), "records");
}

#[test]
fn validly_signed_fork_is_rejected() {
    let fork = TestChain::build((1..=300).chain(8192..=8200), Root::repeat_byte(1));
    let (mut fork_store, _) = fork.create_holder(8200);
    let fork_reader = fork_store.get_reader();
    for anchor in [CHAIN.get_anchor(700), CHAIN.get_anchor(LAST_SLOT)] {
        for request in (0..2).filter_map(|index| anchor.get_chunk_request(index)) {
            assert_invalid(
                anchor.verify_chunk(request, fork_reader.read_chunk_response(request).unwrap()),
                "chunk",
            );
            let records = fork_reader.read_records_response(request).unwrap();
            assert_invalid(anchor.verify_records(request, records), "records");
            let commitments = HOLDER.get_block_commitments(request.get_slots().start).unwrap();
            let request = BlocksRequest { start_slot: request.get_slots().start, slot_count: 9 };
            let blocks = fork_reader.read_blocks_response(request, usize::MAX).unwrap();
            assert_invalid(anchor.verify_blocks(&commitments, request, blocks), "blocks");
        }
        let response =
            fork_reader.read_period_response(fork.get_anchor(8200).get_period_request(0).unwrap());
        assert_invalid(
            anchor.verify_period(anchor.get_period_request(0).unwrap(), response.unwrap()),
            "period",
        );
    }
    for slot in [200, LAST_SLOT] {
        let result = fork_store.set_anchor(CHAIN.get_anchor(slot));
        assert!(matches!(result, Err(StorageError::ConflictingHistory { .. })), "slot {slot}");
    }
    fork.check_verified_ranges(&fork_reader, 500);
}

#[test]
fn stale_block_roots_prove_nothing() {
    // At slot 8,200, `block_roots` still holds the roots of slots 256 to 511 where chunk 33 will be.
    let request = ChunkRequest { index: 33, slot_count: 256, has_branch: false };
    let response = HOLDER.read_chunk_response(ChunkRequest { index: 1, ..request }).unwrap();
    assert_eq!(
        CHAIN.get_anchor(8200).verify_chunk(request, response).unwrap_err(),
        VerifyError::StaleRequest
    );
    let records = HOLDER.read_records_response(ChunkRequest { index: 1, ..request }).unwrap();
    let error = CHAIN.get_anchor(8200).verify_records(request, records).unwrap_err();
    assert_eq!(error, VerifyError::StaleRequest);
}

#[test]
fn records_that_start_at_a_block_are_never_accepted_from_a_peer() {
    let anchor = CHAIN.get_anchor(700);
    let request = anchor.get_chunk_request(2).unwrap();
    let response = HOLDER.read_records_response(request).unwrap();
    let contents = RecordContents::decode_records(request, &response).unwrap();
    let response = RecordContents { preceding_header: None, ..contents }.encode_records();
    let error = anchor.verify_records(request, response.into()).unwrap_err();
    assert_eq!(error, VerifyError::Invalid("the preceding header is missing"));
}

#[test]
fn weaker_or_incomplete_period_record_is_rejected() {
    let anchor = CHAIN.get_anchor(LAST_SLOT);
    let read_record = |period| {
        let response = HOLDER.read_period_response(anchor.get_period_request(period).unwrap());
        PeriodRecord::from_ssz_bytes(&response.unwrap()).unwrap()
    };
    let check_record = |context: &str, period, record: PeriodRecord| {
        let request = anchor.get_period_request(period).unwrap();
        assert_invalid(anchor.verify_period(request, record.as_ssz_bytes().into()), context);
    };
    let (record, zero) = (read_record(0), LightClientUpdate::default());
    let best = record.update.clone().unwrap();
    let updates = [
        ("not the best", CHAIN.create_holder(3).0.get_reader().get_update(0).unwrap()),
        ("denied", None),
        (
            "no finality",
            Some(LightClientUpdate {
                finalized_header: zero.finalized_header,
                finality_branch: zero.finality_branch,
                ..best.clone()
            }),
        ),
        (
            "no next committee",
            Some(LightClientUpdate {
                next_sync_committee: zero.next_sync_committee,
                next_sync_committee_branch: zero.next_sync_committee_branch,
                ..best.clone()
            }),
        ),
    ];
    for (context, update) in updates {
        check_record(context, 0, PeriodRecord { update, ..record.clone() });
    }
    check_record("another committee", 3, PeriodRecord { update: None, ..record });
    check_record("an invented update", 3, PeriodRecord { update: Some(best), ..read_record(3) });
    check_record("claimed empty", 3, read_record(2));
}

#[test]
fn any_changed_digit_of_a_history_record_is_rejected() {
    let trusted_root = CHAIN.get_root_at(LAST_SLOT);
    // Skipped; a child in the next period; a child that is the trusted block.
    for slot in [96, 8191, LAST_SLOT - 1] {
        let record = HOLDER.get_record(slot, None).unwrap();
        let json = serde_json::to_vec(&record).unwrap();
        assert_eq!(serde_json::from_slice::<HistoryRecord>(&json).unwrap(), record);
        for index in (0..json.len()).filter(|index| json[*index].is_ascii_hexdigit()) {
            let mut changed = json.clone();
            changed[index] = if json[index] == b'1' { b'2' } else { b'1' };
            let result = serde_json::from_slice::<HistoryRecord>(&changed);
            assert!(
                !result.is_ok_and(|record| record.verify(slot, trusted_root).is_ok()),
                "byte {index}"
            );
        }
        let payload_included = Some(record.payload_included != Some(true));
        assert!(HistoryRecord { payload_included, ..record }.verify(slot, trusted_root).is_err());
    }
}

#[test]
fn orphaned_child_does_not_decide_payload_included() {
    let mut builder = ChainBuilder::from_anchor(
        7,
        CHAIN.builder.get_config().clone(),
        &CHAIN.get_block_at(20).unwrap().to_anchor(),
    );
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..BlockOptions::default() };
    let mut blocks: Vec<_> =
        CHAIN.blocks.iter().take_while(|block| block.header.slot <= 20).cloned().collect();
    blocks.push(builder.build_block(&options).unwrap());
    blocks.extend(builder.build_blocks(1).unwrap());
    let fork = TestChain { builder: CHAIN.builder.clone(), blocks };
    let fork_record = fork.create_holder(30).0.get_reader().get_record(20, None).unwrap();

    let record = HOLDER.get_record(20, None).unwrap();
    assert_eq!((record.payload_included, fork_record.payload_included), (Some(true), Some(false)));
    let forged =
        HistoryRecord { payload_included: Some(false), block: fork_record.block, ..record };
    assert!(forged.verify(20, CHAIN.get_root_at(LAST_SLOT)).is_err());
}
