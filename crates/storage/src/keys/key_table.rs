//! The public keys that a signing record has ever covered. The record names a key by its *entry*, the index in
//! this append-only table, so that its frequent writes stay small.

use std::collections::HashMap;

use cassowary_types::hash::hash_parts;
use cassowary_types::{PublicKey, SecretKey, SignatureScheme, ValidatorIndex};
use rayon::prelude::*;

const PUBLIC_KEY_BYTES: usize = 48;
/// A public key, and a fingerprint of its secret key. The fingerprint spares each start the derivation of
/// the public keys, which is slow under BLS.
const ENTRY_BYTES: usize = PUBLIC_KEY_BYTES + 16;

type Entry = [u8; ENTRY_BYTES];

pub fn count_entries(table: &[u8]) -> usize {
    table.len() / ENTRY_BYTES
}

pub fn get_public_key(table: &[u8], entry: usize) -> PublicKey {
    PublicKey(table[entry * ENTRY_BYTES..][..PUBLIC_KEY_BYTES].try_into().expect("48 bytes"))
}

fn compute_fingerprint(secret_key: &SecretKey) -> [u8; 16] {
    let hash = hash_parts(&[b"cassowary key table", secret_key.0.as_slice()]);
    *hash.first_chunk().expect("a hash has 32 bytes")
}

/// Returns the entry of a key of which an earlier release has recorded only the `index`.
pub fn create_placeholder(index: ValidatorIndex) -> Entry {
    let mut entry = [0; ENTRY_BYTES];
    entry[PUBLIC_KEY_BYTES..][..4].copy_from_slice(&index.to_le_bytes());
    entry
}

/// Returns the entry of a key whose secret key the record has not seen. No placeholder has its fingerprint.
pub fn create_public_entry(public_key: &PublicKey) -> Entry {
    let mut entry = [u8::MAX; ENTRY_BYTES];
    entry[..PUBLIC_KEY_BYTES].copy_from_slice(public_key.0.as_slice());
    entry
}

/// Placeholders have no public key, and are left out.
pub fn index_by_public_key(table: &[u8]) -> HashMap<PublicKey, u32> {
    let public_keys = (0..count_entries(table)).map(|entry| get_public_key(table, entry));
    public_keys.zip(0..).filter(|(public_key, _)| !public_key.0.is_zero()).collect()
}

/// Returns the entry of each of `keys`, and the new table if `table` lacks one of them. It derives their
/// `public_keys` unless the caller has them.
pub fn find_or_add_entries(
    table: &[u8],
    keys: &[(Option<ValidatorIndex>, SecretKey)],
    public_keys: Option<&[PublicKey]>,
    scheme: SignatureScheme,
) -> (Vec<u32>, Option<Vec<u8>>) {
    let known = table.as_chunks::<ENTRY_BYTES>().0;
    let by_fingerprint: HashMap<&[u8], u32> =
        known.iter().map(|entry| &entry[PUBLIC_KEY_BYTES..]).zip(0..).collect();
    let find_entry = |key| by_fingerprint.get(&compute_fingerprint(key)[..]).copied();
    let found = Vec::from_iter(keys.iter().map(|(_, key)| find_entry(key)));
    if let Some(entries) = found.iter().copied().collect() {
        return (entries, None);
    }
    let derive_key = |((_, key), entry): (&(_, SecretKey), &Option<u32>)| {
        entry.is_none().then(|| scheme.derive_public_key(key))
    };
    let public_keys: Vec<_> = match public_keys {
        Some(public_keys) => public_keys.iter().copied().map(Some).collect(),
        None => keys.par_iter().zip(&found).map(derive_key).collect(),
    };
    let mut by_public_key = index_by_public_key(table);
    let (mut new_table, mut entries) = (known.to_vec(), Vec::with_capacity(keys.len()));
    for (((index, secret_key), entry), public_key) in keys.iter().zip(found).zip(public_keys) {
        let Some(public_key) = public_key else {
            entries.extend(entry);
            continue;
        };
        let entry = *by_public_key.entry(public_key).or_insert_with(|| {
            let placeholder = index.map(create_placeholder);
            let placeholder =
                placeholder.and_then(|it| by_fingerprint.get(&it[PUBLIC_KEY_BYTES..]));
            placeholder.copied().unwrap_or_else(|| {
                new_table.push([0; ENTRY_BYTES]);
                new_table.len() as u32 - 1
            })
        });
        let (key_bytes, fingerprint) = new_table[entry as usize].split_at_mut(PUBLIC_KEY_BYTES);
        key_bytes.copy_from_slice(public_key.0.as_slice());
        fingerprint.copy_from_slice(&compute_fingerprint(secret_key));
        entries.push(entry);
    }
    (entries, Some(new_table.into_flattened()))
}
