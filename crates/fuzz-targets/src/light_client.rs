//! A light client accepts only what the chain contains.

use cassowary_light_client::{Follower, HistoryRecord, PackedHeader};
use cassowary_types::{BeaconBlockHeader, Decode, Encode, LightClientBootstrap, LightClientUpdate};

use crate::Input;
use crate::fixture::FIXTURE;

pub fn check_packed_payload(input: &mut Input) {
    let (stream_id, offset, is_last) = (input.draw(), input.draw_extreme(), input.draw());
    let header = PackedHeader { stream_id, offset, is_last }.encode();
    let valid_payload = [&header[..], input.draw_bytes(64)].concat();
    let payload = input.edit_rarely(&valid_payload);
    if let Some((header, bytes)) = PackedHeader::split_payload(&payload) {
        assert_eq!([&header.encode()[..], bytes].concat(), payload);
        header.offset.checked_add(bytes.len() as u64).unwrap();
    }
}

pub fn check_history_record(input: &mut Input) {
    let trusted_root = FIXTURE.get_anchor().checkpoint.root;
    let block_slot = input.choose(&FIXTURE.blocks).header.slot;
    let valid_slot = input.vary(block_slot);
    let Ok(valid_record) = FIXTURE.reader.get_record(valid_slot, None) else { return };
    valid_record.verify(valid_slot, trusted_root).unwrap();
    let json = input.edit_rarely(&serde_json::to_vec(&valid_record).unwrap());
    let Ok(mut record) = serde_json::from_slice::<HistoryRecord>(&json) else { return };
    for slot in [&mut record.slot, &mut record.header.slot, &mut record.trusted_header.slot] {
        *slot = input.vary(*slot);
    }
    record.branch.resize(input.vary(record.branch.len() as u64) as usize % 80, trusted_root);
    record.payload_included =
        if input.draw_rare() { input.draw() } else { record.payload_included };
    record.block.take_if(|_| input.draw_rare());
    if let Some(child) = record.block.as_mut().map(|block| &mut block.child) {
        child.header.slot = input.vary(child.header.slot);
        child.branch.resize(input.vary(child.branch.len() as u64) as usize % 80, trusted_root);
    }
    // A branch can be right for an adjacent skipped slot too.
    if record.verify(record.slot, trusted_root).is_ok() {
        assert_eq!(record, FIXTURE.reader.get_record(record.slot, None).unwrap());
    }
}

fn is_on_chain(header: BeaconBlockHeader) -> bool {
    FIXTURE.blocks.iter().any(|built| built.header == header)
}

pub fn check_updates(input: &mut Input) {
    let (reader, snapshot) = (&FIXTURE.reader, &FIXTURE.snapshot);
    let trusted_root = FIXTURE.blocks.iter().find(|built| built.header.slot == 32).unwrap().root;
    let valid_bootstrap = reader.get_bootstrap(trusted_root).unwrap();
    let bytes = input.edit_rarely(&valid_bootstrap.as_ssz_bytes());
    let Ok(bootstrap) = LightClientBootstrap::from_ssz_bytes(&bytes) else { return };
    let is_valid = bootstrap == valid_bootstrap;
    let follower = Follower::new(FIXTURE.config.clone(), trusted_root, bootstrap);
    assert_eq!(follower.is_ok(), is_valid);
    let Ok(mut follower) = follower else { return };
    for _ in 0..4 {
        let (slot, period) = (input.vary(snapshot.head.slot), input.draw_index(2) as u64);
        _ = follower.get_next_required_period(input.vary(period));
        let mut update: LightClientUpdate = reader.get_update(period).unwrap().unwrap();
        update.signature_slot = input.vary(update.signature_slot);
        for header in [&mut update.attested_header, &mut update.finalized_header] {
            header.beacon.slot = input.vary(header.beacon.slot);
        }
        _ = match input.draw_index(4) {
            0 | 1 => edit_value(input, &update).map(|it| follower.process_update(it, slot)),
            2 => edit_value(input, &**snapshot.finality_update.as_ref().unwrap())
                .map(|update| follower.process_finality_update(update, slot)),
            _ => edit_value(input, &**snapshot.optimistic_update.as_ref().unwrap())
                .map(|update| follower.process_optimistic_update(update, slot)),
        };
        assert!(is_on_chain(follower.get_finalized_header()));
        assert!(is_on_chain(follower.get_optimistic_header()));
    }
}

fn edit_value<T: Encode + Decode>(input: &mut Input, value: &T) -> Option<T> {
    let bytes = value.as_ssz_bytes();
    T::from_ssz_bytes(&if input.draw() { input.edit(&bytes) } else { bytes }).ok()
}
