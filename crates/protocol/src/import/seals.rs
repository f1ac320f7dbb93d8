//! Sealed payloads. A ciphertext and its key wait here for each other, and what they yield is then
//! verified like any envelope. See `docs/payloads.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_shards::decrypt_envelope;
use cassowary_storage::StorageError;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    Decode, Root, SIGNED_SEAL_BYTES, SealKey, SignedPayloadSeal, Slot, Timestamp, compute_key_hash,
};

use super::{Admission, Dependency, Importer};
use crate::chain::ImportOutcome;

/// A seal counts in its slot and this many later ones, for late keys and clocks that are ahead.
const LATER_SLOT_COUNT: u64 = 1;
/// A key waits this many slots for a ciphertext whose shards are on their way over a slow downlink.
const MAX_DOWNLOAD_SLOT_COUNT: u64 = 32;

/// The first valid seal of a slot, and which of its three messages have arrived.
struct Entry {
    seal: SignedPayloadSeal,
    has_header: bool,
    /// Empty once it has been decrypted.
    ciphertext: Option<Bytes>,
    key: Option<Root>,
}

#[derive(Default)]
pub(super) struct Seals {
    entries: BTreeMap<Slot, Entry>,
}

impl Seals {
    pub fn has_decryptable(&self) -> bool {
        let mut entries = self.entries.values().filter(|entry| entry.key.is_some());
        entries.any(|entry| entry.ciphertext.as_ref().is_some_and(|bytes| !bytes.is_empty()))
    }

    pub fn advance_to(&mut self, current_slot: Slot) {
        self.entries.retain(|slot, entry| {
            let is_downloading =
                entry.has_header && entry.key.is_some() && entry.ciphertext.is_none();
            slot.abs_diff(current_slot) <= LATER_SLOT_COUNT
                || (is_downloading
                    && (*slot..=slot + MAX_DOWNLOAD_SLOT_COUNT).contains(&current_slot))
        });
    }
}

impl Importer {
    /// Handles a message of `Topic::Seal`, `Topic::SealedPayload` or `Topic::SealKey`.
    pub(super) fn import_seal_message(
        &mut self,
        topic: Topic,
        body: &Bytes,
        now: Timestamp,
    ) -> Result<(), Admission> {
        let is_new = match topic {
            Topic::SealedPayload => {
                let (seal, _) = SignedPayloadSeal::split_sealed_payload(body).ok_or_else(|| {
                    Admission::Invalid("the ciphertext's length is not ciphertext_bytes".into())
                })?;
                let entry = self.find_seal_entry(seal, now)?;
                let is_new = entry.ciphertext.is_none();
                entry.ciphertext.get_or_insert(body.slice(SIGNED_SEAL_BYTES..));
                is_new
            }
            Topic::SealKey => {
                let SealKey { seal, key } = SealKey::from_ssz_bytes(body)?;
                if compute_key_hash(key) != seal.message.key_hash {
                    return Err(Admission::Invalid("the key's SHA-256 is not key_hash".into()));
                }
                self.find_seal_entry(seal, now)?.key.replace(key).is_none()
            }
            _ => {
                let entry = self.find_seal_entry(Decode::from_ssz_bytes(body)?, now)?;
                !std::mem::replace(&mut entry.has_header, true)
            }
        };
        is_new.then_some(()).ok_or(Admission::Ignored)
    }

    /// Returns the entry of `seal`, which is verified and added if its slot has none.
    fn find_seal_entry(
        &mut self,
        seal: SignedPayloadSeal,
        now: Timestamp,
    ) -> Result<&mut Entry, Admission> {
        let slot = seal.message.slot;
        if !self.seals.entries.contains_key(&slot) {
            if slot > self.get_latest_block_slot(now) {
                return Err(Admission::Deferred(Dependency::Slot(slot)));
            }
            if slot + LATER_SLOT_COUNT < self.chain.get_config().get_slot_at(now) {
                return Err(Admission::Ignored);
            }
            let admission = Admission::from_import(self.chain.verify_seal(&seal), slot);
            if admission != Admission::Accepted {
                return Err(admission);
            }
        }
        let entry = Entry { seal, has_header: false, ciphertext: None, key: None };
        let entry = self.seals.entries.entry(slot).or_insert(entry);
        if entry.seal == seal { Ok(entry) } else { Err(Admission::Ignored) }
    }

    /// Stores the payload of each ciphertext whose key has arrived. If that is not the payload,
    /// only its builder is at fault, and a plain envelope can still follow.
    pub(super) fn decrypt_payloads(&mut self) -> Result<(), StorageError> {
        for (slot, entry) in &mut self.seals.entries {
            let (Some(key), Some(ciphertext)) = (entry.key, &mut entry.ciphertext) else {
                continue;
            };
            if ciphertext.is_empty() {
                continue;
            }
            let envelope = decrypt_envelope(std::mem::take(ciphertext), key);
            let outcome = match envelope.map(|envelope| self.chain.verify_payload(envelope.into()))
            {
                Some(Ok(payload)) => self.chain.store_payload(&payload).map(|()| "stored")?,
                None | Some(Err(ImportOutcome::Invalid(_))) => {
                    let builder_index = entry.seal.message.builder_index;
                    tracing::warn!(slot, builder_index, "a sealed payload is not a valid envelope");
                    "invalid"
                }
                Some(Err(_)) => "ignored",
            };
            metrics::counter!("cassowary_seals_total", "outcome" => outcome).increment(1);
        }
        Ok(())
    }
}
