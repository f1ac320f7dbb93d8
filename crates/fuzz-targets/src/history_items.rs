//! A history response is accepted only if it is the one valid encoding.

use cassowary_history::{ChunkContents, ChunkRequest, PayloadRequest, PeriodRequest};
use cassowary_types::PayloadStatus;
use cassowary_types::constants::SLOTS_PER_CHUNK;

use crate::Input;
use crate::fixture::FIXTURE;

pub fn check_chunk(input: &mut Input) {
    let (anchor, reader) = (&FIXTURE.history_anchor, &FIXTURE.reader);
    let valid_request = anchor.get_chunk_request(*input.choose(&[0, 1, 2, 31, 32])).unwrap();
    let valid_response = reader.read_chunk_response(valid_request).unwrap();
    let request = ChunkRequest {
        index: input.vary(valid_request.index),
        slot_count: input.vary(valid_request.slot_count.into()) as u16,
        has_branch: valid_request.has_branch ^ input.draw_rare(),
    };
    let expected = reader.read_chunk_response(request).ok();
    let original = expected.as_ref().unwrap_or(&valid_response);
    let response = if input.draw_rare() { original.to_vec() } else { input.edit(original) };
    // The decoder alone sees rows that the verifier would reject by their roots.
    _ = ChunkContents::decode(valid_request, &response);
    let is_accepted = anchor.verify_chunk(request, response.clone().into()).is_ok();
    let is_valid = expected.is_some_and(|expected| expected == response);
    assert_eq!(is_accepted, is_valid && anchor.can_verify_chunk(request), "{request:?}");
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
