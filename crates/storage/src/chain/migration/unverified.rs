//! The records that a migration has found behind a damaged header. Those that finality covers become stored
//! ones before a start selects its finalized checkpoint, and the others are detached records.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_state::Registry;
use cassowary_types::{BlockRecord, Root};

use crate::chain::block_table::{BlockTable, Entry};
use crate::chain::log::{Location, Log, LogKey, LogKind};
use crate::chain::{Column, decode_block_record, ignore_damage};
use crate::{PayloadStore, StorageError};

/// Checks bytes that a builder may have forged.
pub trait RecordVerifier {
    /// Returns whether `record.root` and the proposer's signature cover every byte of `record`.
    fn is_valid_block(&self, record: &BlockRecord, registry: &Registry) -> bool;
    /// Returns whether the SSZ `envelope` fulfils the bid of the valid block `record`.
    fn is_valid_payload(&self, record: &BlockRecord, envelope: &[u8], registry: &Registry) -> bool;
}

/// By block root.
#[derive(Default)]
pub struct UnverifiedRecords(BTreeMap<Root, Vec<(LogKey, Location)>>);

/// The parts of a store that is being opened.
pub struct Promotion<'a> {
    pub verifier: &'a dyn RecordVerifier,
    pub registry: Arc<Registry>,
    pub blocks: &'a BlockTable,
    pub payloads: &'a PayloadStore,
}

fn read_block(
    log: &Log,
    location: Location,
    root: Root,
) -> Result<Option<BlockRecord>, StorageError> {
    let body = log.prepare_read(location, root)();
    ignore_damage(body.and_then(|body| decode_block_record(&body, root)))
}

impl UnverifiedRecords {
    pub fn insert(&mut self, key: LogKey, location: Location) {
        self.0.entry(key.root).or_default().push((key, location));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (LogKey, Location)> {
        self.0.values().flatten().copied()
    }

    fn iter_candidates(
        &self,
        kind: LogKind,
        root: Root,
    ) -> impl Iterator<Item = (LogKey, Location)> {
        self.0.get(&root).into_iter().flatten().copied().filter(move |it| it.0.kind == kind)
    }

    fn find_valid_block(
        &self,
        promotion: &Promotion,
        log: &Log,
        root: Root,
    ) -> Result<Option<(LogKey, Location, BlockRecord)>, StorageError> {
        for (key, location) in self.iter_candidates(LogKind::UnverifiedBlock, root) {
            if let Some(record) = read_block(log, location, root)?
                && (record.block.message.slot, record.block.message.parent_root)
                    == (key.number, key.linked_root)
                && promotion.verifier.is_valid_block(&record, &promotion.registry)
            {
                return Ok(Some((key, location, record)));
            }
        }
        Ok(None)
    }

    /// Stores the absent ones among the finalized block `root` and its ancestors, durably. Returns whether there
    /// was one.
    pub fn promote_blocks(
        &self,
        promotion: &Promotion,
        log: &mut Log,
        root: Root,
    ) -> Result<bool, StorageError> {
        let (mut absent_root, mut records) =
            (promotion.blocks.find_absent_ancestor(root), Vec::new());
        while let Some((key, location, _)) = self.find_valid_block(promotion, log, absent_root)? {
            absent_root = promotion.blocks.find_absent_ancestor(key.linked_root);
            records.push((LogKey { kind: LogKind::Block, ..key }, location));
        }
        for &(key, location) in records.iter().rev() {
            let body = log.prepare_read(location, key.root)()?;
            let location = log.append(key, body.into())?;
            promotion.blocks.insert_block(key.root, key.number, key.linked_root, location);
        }
        log.prepare_sync(true)()?;
        Ok(!records.is_empty())
    }

    /// Stores each payload that matches a stored or a valid unverified block, durably.
    pub fn promote_payloads(&self, promotion: &Promotion, log: &Log) -> Result<(), StorageError> {
        let mut batch = promotion.payloads.begin_batch();
        for (key, location) in self.iter().filter(|it| it.0.kind == LogKind::UnverifiedPayload) {
            if promotion.payloads.get_length(key.number, key.root)?.is_some() {
                continue;
            }
            let entry = promotion.blocks.find_value::<Entry>(Column::Block, key.root);
            let mut record =
                entry.map_or(Ok(None), |it| read_block(log, it.1.location, key.root))?;
            if record.is_none() {
                record = self.find_valid_block(promotion, log, key.root)?.map(|it| it.2);
            }
            if let Some(record) = record.filter(|it| it.block.message.slot == key.number)
                && let Some(envelope) = ignore_damage(log.prepare_read(location, key.root)())?
                && promotion.verifier.is_valid_payload(&record, &envelope, &promotion.registry)
            {
                batch.put(key.number, key.root, &envelope)?;
            }
        }
        batch.commit()
    }
}
