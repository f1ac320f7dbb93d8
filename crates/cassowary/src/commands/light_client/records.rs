//! Proves finalized slots and their payloads.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_light_client::HistoryRecord;
use cassowary_storage::sync_parent_directory;
use cassowary_types::{Root, Slot, TreeHash};

use super::Arguments;
use super::following::LightClient;
use super::output::print_record;
use super::servers::{Failure, Server, Servers};

const RECORDS_PER_REQUEST: u64 = 64;

/// Returns the record of `slot` with one request, if it precedes the block `root`. Returns `None` if
/// a server has that block's bootstrap but no such record.
pub async fn fetch_earlier_record(
    servers: &mut Servers,
    slot: Slot,
    root: Root,
) -> anyhow::Result<Option<HistoryRecord>> {
    let get_record = async |node: &ApiClient, _: &Server| match node
        .get_history_record(slot, Some(root))
        .await
    {
        Ok(record) => verify_record(&record, slot, root).map(|()| Some(record)),
        Err(error) => node.get_bootstrap(root).await.map(|_| None).map_err(|_| error.into()),
    };
    servers.fetch("the record", get_record).await
}

/// Writes the payload of the verified `record` as `arguments` ask, and then prints the record.
pub async fn output_record(
    arguments: &Arguments,
    servers: &mut Servers,
    record: &HistoryRecord,
) -> anyhow::Result<()> {
    write_payload(arguments, servers, record).await?;
    Ok(print_record(record, arguments.json)?)
}

fn verify_record(record: &HistoryRecord, slot: Slot, root: Root) -> Result<(), Failure> {
    record.verify(slot, root).map_err(|error| Failure::Forgery("record", error.to_string()))
}

impl LightClient<'_> {
    /// Prints the records of these slots in order. It follows the chain as far as they need.
    pub async fn print_records(&mut self, mut slot: Slot, last_slot: Slot) -> anyhow::Result<()> {
        if slot >= self.progress.get_mut().follower.get_finalized_header().slot {
            tracing::info!("following the chain until slot {slot} is finalized");
        }
        while slot <= last_slot {
            self.follow_until(|it| it.follower.get_finalized_header().slot > slot).await?;
            let header = self.progress.get_mut().follower.get_finalized_header();
            let count = (last_slot.min(header.slot - 1) - slot + 1).min(RECORDS_PER_REQUEST);
            let root = header.tree_hash_root();
            let get_records = async |node: &ApiClient, _: &Server| {
                let records = node.get_history_records(slot, count, Some(root)).await?;
                (slot..).zip(&records).try_for_each(|(slot, it)| verify_record(it, slot, root))?;
                Ok(records)
            };
            for record in self.servers.fetch("the record", get_records).await? {
                output_record(self.arguments, &mut self.servers, &record).await?;
            }
            slot += count;
        }
        Ok(())
    }
}

async fn write_payload(
    arguments: &Arguments,
    servers: &mut Servers,
    record: &HistoryRecord,
) -> anyhow::Result<()> {
    let slot = record.slot;
    if record.payload_included != Some(true) {
        ensure!(
            arguments.payload_output.is_none(),
            "the chain provably includes no payload at slot {slot}"
        );
        return Ok(());
    }
    let path = arguments.payload_dir.as_ref().map(|it| it.join(format!("{slot}.payload")));
    let Some(path) = path.or_else(|| arguments.payload_output.clone()) else { return Ok(()) };
    // A root finds only recent blocks, and a server on another fork has another block in the slot.
    let get_payload = async |node: &ApiClient, _: &Server| {
        let (mut envelope, is_framed) = node.get_envelope_with_framing(BlockId::Slot(slot)).await?;
        // A broken connection can have cut such a response short, so only its repetition is a forgery.
        if !is_framed && record.verify_payload(&envelope.message.payload).is_err() {
            let repeated = node.get_envelope(BlockId::Slot(slot)).await?;
            let [length, repeated_length] =
                [&envelope, &repeated].map(|it| it.message.payload.transactions.len());
            if length != repeated_length
                && record.verify_payload(&repeated.message.payload).is_err()
            {
                return Err(Failure::Mismatch(format!(
                    "responses without a Content-Length ended after {length} and {repeated_length} bytes of it"
                )));
            }
            envelope = repeated;
        }
        let envelope = envelope.message;
        let (actual, expected) = (envelope.beacon_block_root, record.header.tree_hash_root());
        match record.verify_payload(&envelope.payload) {
            Ok(()) => Ok(envelope.payload),
            Err(_) if actual != expected => {
                Err(Failure::Mismatch(format!("its block is {actual}, expected {expected}")))
            }
            Err(error) => Err(Failure::Forgery("payload", error.to_string())),
        }
    };
    let payload = servers.fetch(&format!("the payload of slot {slot}"), get_payload).await?;
    write_synced_file(&path, &payload.transactions[..])
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes in place, so that `--payload-dir` never has another file. A pipe or a device is not synced.
/// The file is truncated last, since an earlier run can have confirmed the same `bytes` in it.
fn write_synced_file(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(bytes)?;
    if file.metadata()?.is_file() {
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        sync_parent_directory(&path.canonicalize()?)?;
    }
    Ok(())
}
