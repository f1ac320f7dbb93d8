//! The lines on standard output.

use std::io::{self, Write};

use cassowary_light_client::HistoryRecord;
use cassowary_types::{BeaconBlockHeader, TreeHash};
use serde_json::json;

pub fn print_header(event: &str, header: &BeaconBlockHeader, is_json: bool) -> io::Result<()> {
    let (slot, root) = (header.slot.to_string(), header.tree_hash_root());
    let line = match is_json {
        true => json!({ "event": event, "slot": slot, "root": root, "header": header }).to_string(),
        false => format!("{event} slot={slot} root={root}"),
    };
    writeln!(io::stdout(), "{line}")
}

pub fn print_record(record: &HistoryRecord, is_json: bool) -> io::Result<()> {
    let (slot, root) = (record.slot.to_string(), record.header.tree_hash_root());
    let line = match (&record.block, record.payload_included) {
        _ if is_json => {
            json!({ "event": "verified", "slot": slot, "root": root, "record": record }).to_string()
        }
        (Some(block), Some(payload_included)) => format!(
            "verified slot={slot} root={root} proposer_index={} \
             payload_included={payload_included} payload_hash={} sync_signer_count={}",
            record.header.proposer_index,
            block.bid.payload_hash,
            block.sync_aggregate.sync_committee_bits.num_set_bits()
        ),
        _ => format!(
            "verified slot={slot} skipped=true last_block_slot={} root={root}",
            record.header.slot
        ),
    };
    writeln!(io::stdout(), "{line}")
}
