//! A history response is accepted only if it is the one valid encoding.

use bytes::Bytes;
use cassowary_history::{
    BlocksRequest, ChunkContents, ChunkRequest, PayloadRequest, PeriodRequest, RecordContents,
};
use cassowary_storage::{HistoryError, HistoryReader};
use cassowary_types::PayloadStatus;
use cassowary_types::constants::SLOTS_PER_CHUNK;

use crate::Input;
use crate::fixture::FIXTURE;

const CHUNK_INDICES: [u64; 5] = [0, 1, 2, 31, 32];

/// `decode` receives the valid request, so it also sees rows that `is_accepted` would reject by their roots.
fn check_chunk_response(
    input: &mut Input,
    read_response: fn(&HistoryReader, ChunkRequest) -> Result<Bytes, HistoryError>,
    decode: fn(ChunkRequest, &[u8]),
    is_accepted: fn(ChunkRequest, Bytes) -> bool,
) {
    let (anchor, reader) = (&FIXTURE.history_anchor, &FIXTURE.reader);
    let valid_request = anchor.get_chunk_request(*input.choose(&CHUNK_INDICES)).unwrap();
    let valid_response = read_response(reader, valid_request).unwrap();
    let request = ChunkRequest {
        index: input.vary(valid_request.index),
        slot_count: input.vary(valid_request.slot_count.into()) as u16,
        has_branch: valid_request.has_branch ^ input.draw_rare(),
    };
    let expected = read_response(reader, request).ok();
    let original = expected.as_ref().unwrap_or(&valid_response);
    let response = if input.draw_rare() { original.to_vec() } else { input.edit(original) };
    decode(valid_request, &response);
    let is_valid = expected.is_some_and(|it| it == response) && anchor.can_verify_chunk(request);
    assert_eq!(is_accepted(request, response.into()), is_valid, "{request:?}");
}

pub fn check_chunk(input: &mut Input) {
    check_chunk_response(
        input,
        HistoryReader::read_chunk_response,
        |request, response| _ = ChunkContents::decode(request, response),
        |request, response| FIXTURE.history_anchor.verify_chunk(request, response).is_ok(),
    );
}

pub fn check_records(input: &mut Input) {
    check_chunk_response(
        input,
        HistoryReader::read_records_response,
        |request, response| {
            if let Ok(contents) = RecordContents::decode_records(request, response) {
                assert!(contents.encode_records() == response, "records have two encodings");
            }
        },
        |request, response| FIXTURE.history_anchor.verify_records(request, response).is_ok(),
    );
}

/// A response may be a prefix, so an accepted one is compared with the valid one for its slots.
pub fn check_blocks(input: &mut Input) {
    let (anchor, reader) = (&FIXTURE.history_anchor, &FIXTURE.reader);
    let slot = FIXTURE.blocks[input.draw_index(FIXTURE.blocks.len())].header.slot;
    let slot_count =
        (input.draw_index(40) as u64 + 1).min(SLOTS_PER_CHUNK - slot % SLOTS_PER_CHUNK);
    let request =
        BlocksRequest { start_slot: input.vary(slot), slot_count: input.vary(slot_count) as u16 };
    let (Ok(commitments), Ok(valid_response)) = (
        reader.get_block_commitments(request.start_slot),
        reader.read_blocks_response(request, input.vary(20_000) as usize),
    ) else {
        return;
    };
    assert!(anchor.verify_blocks(&commitments, request, valid_response.clone()).is_ok());
    let response = Bytes::from(input.edit(&valid_response));
    if let Ok(blocks) = anchor.verify_blocks(&commitments, request, response.clone()) {
        let prefix = BlocksRequest { slot_count: blocks.get_slots().count() as u16, ..request };
        assert!(response == reader.read_blocks_response(prefix, usize::MAX).unwrap());
        let expected = blocks.get_slots().filter_map(|slot| reader.get_block(slot).ok());
        assert!(expected.eq(blocks.decode_blocks()), "{request:?}");
    }
}

pub fn check_period(input: &mut Input) {
    let (anchor, reader) = (&FIXTURE.history_anchor, &FIXTURE.reader);
    let valid_request = anchor.get_period_request(*input.choose(&[0, 1])).unwrap();
    let valid_response = reader.read_period_response(valid_request).unwrap();
    let request = PeriodRequest {
        period: input.vary(valid_request.period),
        signature_slot: input.vary(valid_request.signature_slot),
    };
    let response =
        if input.draw_rare() { valid_response.to_vec() } else { input.edit(&valid_response) };
    let is_valid = reader.read_period_response(request).is_ok_and(|expected| expected == response);
    assert_eq!(anchor.verify_period(request, response.into()).is_ok(), is_valid, "{request:?}");
}

/// A response may be a prefix, so each accepted envelope is compared by itself.
pub fn check_payloads(input: &mut Input) {
    let (anchor, reader) = (&FIXTURE.history_anchor, &FIXTURE.reader);
    let pairs = FIXTURE.blocks[input.draw_index(FIXTURE.blocks.len())..].windows(2);
    let included = pairs.filter(|pair| pair[1].parent_status == PayloadStatus::Full);
    let mut slots: Vec<_> = included.map(|pair| pair[0].header.slot).take(3).collect();
    let first_index = slots.first().map(|slot| slot / SLOTS_PER_CHUNK);
    slots.retain(|slot| Some(slot / SLOTS_PER_CHUNK) == first_index);
    let request = PayloadRequest { slots: slots.iter().map(|slot| input.vary(*slot)).collect() };
    let (Ok(commitments), Ok(valid_response)) =
        (reader.get_payload_commitments(&request), reader.read_payload_response(&request))
    else {
        return;
    };
    assert!(anchor.verify_payloads(&commitments, valid_response.clone()).is_ok());
    if let Ok(payloads) = anchor.verify_payloads(&commitments, input.edit(&valid_response).into()) {
        assert!(!payloads.get_envelopes().is_empty());
        for (slot, _, envelope) in payloads.get_envelopes() {
            assert_eq!(*envelope, reader.get_payload(*slot).unwrap().encode());
        }
    }
}
