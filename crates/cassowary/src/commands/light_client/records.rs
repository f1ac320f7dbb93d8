//! Proves finalized slots and their payloads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_light_client::HistoryRecord;
use cassowary_storage::sync_parent_directory;
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::{BeaconBlockHeader, ExecutionPayload, Root, SignatureScheme, Slot, TreeHash};
use futures::future::join_all;

use super::Arguments;
use super::following::LightClient;
use super::output::print_record;
use super::position_file::{ChainIdentity, Position};
use super::servers::{Failure, Server, Servers};
use super::unpacking::unpack_payload;

const RECORDS_PER_REQUEST: u64 = 64;
/// Payloads are requested together until they are expected to have this size, within these counts.
const WINDOW_BYTES: usize = 16 * 1024 * 1024;
const MIN_WINDOW_LENGTH: usize = 2;
const MAX_WINDOW_LENGTH: usize = 16;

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
        Err(error) if error.is_gone() => Err(error.into()),
        Err(error) => node.get_bootstrap(root).await.map(|_| None).map_err(|_| error.into()),
    };
    servers.fetch("the record", get_record).await
}

/// Returns the index of the builder whose payload `record` includes.
fn find_payload_builder(record: &HistoryRecord) -> Option<u64> {
    let block = record.block.as_ref().filter(|_| record.payload_included == Some(true))?;
    Some(block.bid.builder_index)
}

/// Writes the payloads of the verified `records` as `arguments` ask, each before it prints its record.
pub async fn output_records(
    arguments: &Arguments,
    servers: &mut Servers,
    records: &[HistoryRecord],
) -> anyhow::Result<()> {
    let Arguments { builder, payload_dir, payload_output, unpack_dir, .. } = arguments;
    let is_selected =
        |it: &&HistoryRecord| builder.is_none() || find_payload_builder(it) == *builder;
    // A proposer's own payload is not packed.
    let needs_payload = |record: &&HistoryRecord| {
        find_payload_builder(record).is_some_and(|index| {
            payload_dir.is_some()
                || payload_output.is_some()
                || (unpack_dir.is_some() && index != SELF_BUILD_INDEX)
        })
    };
    let records = Vec::from_iter(records.iter().filter(is_selected));
    let (mut payloads, mut window_length) = (BTreeMap::new(), MIN_WINDOW_LENGTH);
    for (index, record) in records.iter().enumerate() {
        let slot = record.slot;
        if needs_payload(record) && !payloads.contains_key(&slot) {
            let window = records[index..].iter().copied().filter(needs_payload).take(window_length);
            let window = Vec::from_iter(window.filter(|it| !payloads.contains_key(&it.slot)));
            let fetched = fetch_window(servers, &window).await?;
            let max_bytes = fetched.iter().map(|it| it.transactions.len()).fold(1, usize::max);
            window_length = (WINDOW_BYTES / max_bytes).clamp(MIN_WINDOW_LENGTH, MAX_WINDOW_LENGTH);
            payloads.extend(fetched.into_iter().map(|payload| (payload.slot, payload)));
        }
        match payloads.remove(&slot).zip(find_payload_builder(record)) {
            Some((payload, builder_index)) => write_payload(arguments, builder_index, &payload)?,
            None => ensure!(
                payload_output.is_none(),
                "the chain provably includes no payload at slot {slot}"
            ),
        }
        print_record(record, arguments.json)?;
    }
    Ok(())
}

/// Returns the payload of the first record of `window`, and those of the others that arrive with it.
async fn fetch_window(
    servers: &mut Servers,
    window: &[&HistoryRecord],
) -> anyhow::Result<Vec<ExecutionPayload>> {
    let (payloads, length) = (RefCell::new(Vec::new()), Cell::new(window.len()));
    let fetch_payloads = async |node: &ApiClient, _: &Server| {
        // A retry asks for one payload. Behind a round-robin proxy, the first of equal batches can reach
        // the same node each time.
        let records = &window[..length.replace(1)];
        let results = join_all(records.iter().map(|it| fetch_payload(node, it))).await;
        let mut failure = None;
        for (index, result) in results.into_iter().enumerate() {
            match result {
                Ok(payload) => payloads.borrow_mut().push(payload),
                Err(forgery @ Failure::Forgery(..)) => failure = Some(forgery),
                Err(error) if index == 0 => failure = Some(error),
                // It is requested again when it is the first.
                Err(_) => {}
            }
        }
        failure.map_or(Ok(()), Err)
    };
    let slot = window[0].slot;
    let result = servers.fetch(&format!("the payload of slot {slot}"), fetch_payloads).await;
    result.map(|()| payloads.into_inner())
}

fn verify_record(record: &HistoryRecord, slot: Slot, root: Root) -> Result<(), Failure> {
    record.verify(slot, root).map_err(|error| Failure::Forgery("record", error.to_string()))
}

impl LightClient<'_> {
    /// Prints the records of these slots in order. It follows the chain as far as they need.
    pub async fn print_records(&mut self, first_slot: Slot, last_slot: Slot) -> anyhow::Result<()> {
        let position_path = self.arguments.position_file.as_deref();
        let mut position = Position::load(position_path, first_slot, self.arguments.builder)?;
        let mut header = self.progress.get_mut().follower.get_finalized_header();
        if position.next_slot >= header.slot {
            tracing::info!("following the chain until slot {} is finalized", position.next_slot);
        }
        if let Some((path, chain)) = position_path.zip(position.chain) {
            self.check_chain(chain, path, &mut header).await?;
        }
        while position.next_slot <= last_slot {
            if position.next_slot < header.slot && last_slot >= header.slot {
                self.refresh_trust().await;
            }
            let records = self.fetch_records(position.next_slot, last_slot, &mut header).await?;
            output_records(self.arguments, &mut self.servers, &records).await?;
            records.iter().for_each(|record| position.advance(record));
            position_path.iter().try_for_each(|path| position.save(path))?;
        }
        Ok(())
    }

    /// Fails unless the client's chain has the blocks of `chain`, which is from the position file `path`.
    async fn check_chain(
        &mut self,
        chain: ChainIdentity,
        path: &Path,
        header: &mut BeaconBlockHeader,
    ) -> anyhow::Result<()> {
        // The last block proves the first, but a new network can take long to reach its slot.
        let is_last_finalized = chain.blocks[1].0 < header.slot;
        for (slot, expected) in chain.blocks.into_iter().skip(is_last_finalized.into()) {
            let actual = self.fetch_records(slot, slot, header).await?[0].header.tree_hash_root();
            ensure!(
                actual == expected,
                "the position file {} is of another network: slot {slot} has the block {actual}, \
                 expected {expected}; remove the file to start at --from-slot",
                path.display()
            );
        }
        Ok(())
    }

    /// Returns one or more records from `first_slot` on. They are proven from the finalized `header`,
    /// which advances only if it has to, since its Merkle proofs rest on no further signature.
    async fn fetch_records(
        &mut self,
        first_slot: Slot,
        last_slot: Slot,
        header: &mut BeaconBlockHeader,
    ) -> anyhow::Result<Vec<HistoryRecord>> {
        if header.slot <= first_slot {
            self.follow_until(|it| it.follower.get_finalized_header().slot > first_slot).await?;
            *header = self.progress.get_mut().follower.get_finalized_header();
        }
        loop {
            let count = (last_slot.min(header.slot - 1) - first_slot + 1).min(RECORDS_PER_REQUEST);
            let root = header.tree_hash_root();
            let get_records = async |node: &ApiClient, _: &Server| {
                let records = node.get_history_records(first_slot, count, Some(root)).await?;
                let mut slots = (first_slot..).zip(&records);
                slots.try_for_each(|(slot, it)| verify_record(it, slot, root))?;
                Ok(records)
            };
            let result = self.servers.fetch("the record", get_records).await;
            let newest_header = self.progress.get_mut().follower.get_finalized_header();
            // A backlog can outlast the checkpoints that servers keep.
            let is_gone =
                |error: &anyhow::Error| error.downcast_ref().is_some_and(ClientError::is_gone);
            if !result.as_ref().is_err_and(is_gone)
                || newest_header == *header
                || self.signature_scheme != SignatureScheme::Bls
            {
                return result;
            }
            *header = newest_header;
        }
    }
}

async fn fetch_payload(
    node: &ApiClient,
    record: &HistoryRecord,
) -> Result<ExecutionPayload, Failure> {
    // A root finds only recent blocks, and a server on another fork has another block in the slot.
    let slot = record.slot;
    let (mut envelope, is_framed) = node.get_envelope_with_framing(BlockId::Slot(slot)).await?;
    // A broken connection can have cut such a response short, so only its repetition is a forgery.
    if !is_framed && record.verify_payload(&envelope.message.payload).is_err() {
        let repeated = node.get_envelope(BlockId::Slot(slot)).await?;
        let [length, repeated_length] =
            [&envelope, &repeated].map(|it| it.message.payload.transactions.len());
        if length != repeated_length && record.verify_payload(&repeated.message.payload).is_err() {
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
}

fn write_payload(
    arguments: &Arguments,
    builder_index: u64,
    payload: &ExecutionPayload,
) -> anyhow::Result<()> {
    let bytes = &payload.transactions[..];
    let path =
        arguments.payload_dir.as_ref().map(|it| it.join(format!("{}.payload", payload.slot)));
    if let Some(path) = path.or_else(|| arguments.payload_output.clone()) {
        write_synced_file(&path, bytes)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    arguments.unpack_dir.iter().try_for_each(|directory| {
        unpack_payload(directory, builder_index, bytes)
            .with_context(|| format!("cannot write to {}", directory.display()))
    })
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
