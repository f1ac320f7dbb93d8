//! EIP-3076: what keys have signed. Only the highest slot, source and target of each key are kept, which is the
//! EIP's minimal strategy.

use std::collections::BTreeMap;
use std::io::Read;
use std::marker::PhantomData;

use alloy_primitives::FixedBytes;
use cassowary_types::{Epoch, PublicKey, Root, Slot};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_utils::quoted_u64;

pub const MAX_INTERCHANGE_BYTES: u64 = 16 << 30;
const FORMAT_VERSION: u64 = 5;
/// The `signing_root` of the vote that stands for a fence. A tool that does not know it takes that vote for a signed
/// one, which only forbids more.
const FENCE_SIGNING_ROOT: Root = Root::new(*b"cassowary fence, not a signature");

#[derive(Debug, thiserror::Error)]
pub enum InterchangeError {
    #[error("it is not an EIP-3076 interchange file: {0}")]
    Json(#[from] serde_json::Error),
    #[error("it is UTF-16 text; save it in the encoding UTF-8")]
    Utf16,
    #[error("interchange_format_version is {0}, expected {FORMAT_VERSION}")]
    Version(u64),
    #[error("genesis_validators_root is {found}, but the network's is {expected}")]
    Network { found: Root, expected: Root },
}

/// Upper bounds of everything that one key has signed. The default is a key that has signed nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyHistory {
    pub block_slot: Option<Slot>,
    /// The highest source and the highest target, which can be of different votes.
    pub vote_epochs: Option<(Epoch, Epoch)>,
    /// The highest source of a vote that the exporter's record can lack. Unlike the source of `vote_epochs`, no chain
    /// need have justified it.
    pub fence_source_epoch: Option<Epoch>,
}

impl KeyHistory {
    /// Returns the bounds that cover both histories.
    pub fn merge(self, other: Self) -> Self {
        let votes = self.vote_epochs.into_iter().chain(other.vote_epochs);
        Self {
            block_slot: self.block_slot.max(other.block_slot),
            vote_epochs: votes.reduce(|left, right| (left.0.max(right.0), left.1.max(right.1))),
            fence_source_epoch: self.fence_source_epoch.max(other.fence_source_epoch),
        }
    }

    /// Returns the highest source and the highest target that are possible, which includes the fence.
    pub fn get_possible_vote_epochs(self) -> Option<(Epoch, Epoch)> {
        let fence = self.fence_source_epoch.map(|source_epoch| (source_epoch, 0));
        self.merge(Self { vote_epochs: fence, ..self }).vote_epochs
    }

    /// Returns the first epoch for which the history does not show where the key has been, or `None` if it shows
    /// nothing: a fence without a later vote states that the exporter did not know.
    pub fn get_end_epoch(self) -> Option<Epoch> {
        let (source_epoch, target_epoch) = self.vote_epochs?;
        (self.fence_source_epoch < Some(source_epoch)).then(|| target_epoch.saturating_add(1))
    }
}

#[derive(Serialize, Deserialize)]
struct Metadata {
    #[serde(with = "quoted_u64")]
    interchange_format_version: u64,
    genesis_validators_root: Root,
}

#[derive(Serialize, Deserialize)]
struct SignedBlock {
    #[serde(with = "quoted_u64")]
    slot: Slot,
}

#[derive(Serialize, Deserialize)]
struct SignedVote {
    #[serde(with = "quoted_u64")]
    source_epoch: Epoch,
    #[serde(with = "quoted_u64")]
    target_epoch: Epoch,
    #[serde(skip_serializing_if = "Option::is_none")]
    signing_root: Option<Root>,
}

impl From<SignedBlock> for KeyHistory {
    fn from(block: SignedBlock) -> Self {
        Self { block_slot: Some(block.slot), ..Self::default() }
    }
}

impl From<SignedVote> for KeyHistory {
    fn from(vote: SignedVote) -> Self {
        let is_fence = vote.signing_root == Some(FENCE_SIGNING_ROOT);
        Self {
            block_slot: None,
            vote_epochs: Some((if is_fence { 0 } else { vote.source_epoch }, vote.target_epoch)),
            fence_source_epoch: is_fence.then_some(vote.source_epoch),
        }
    }
}

fn list_votes(history: KeyHistory) -> Vec<SignedVote> {
    let (source_epoch, target_epoch) = history.vote_epochs.unzip();
    let target_epoch = target_epoch.unwrap_or(0);
    [(source_epoch, None), (history.fence_source_epoch, Some(FENCE_SIGNING_ROOT))]
        .into_iter()
        .filter_map(|(source_epoch, signing_root)| {
            Some(SignedVote { source_epoch: source_epoch?, target_epoch, signing_root })
        })
        .collect()
}

/// A list of `Item`, which is merged as it is read. A complete history then needs no memory.
struct MergedList<Item>(KeyHistory, PhantomData<Item>);

impl<'de, Item: Deserialize<'de> + Into<KeyHistory>> Visitor<'de> for MergedList<Item> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<Items: SeqAccess<'de>>(mut self, mut items: Items) -> Result<Self, Items::Error> {
        while let Some(item) = items.next_element::<Item>()? {
            self.0 = self.0.merge(item.into());
        }
        Ok(self)
    }
}

impl<'de, Item: Deserialize<'de> + Into<KeyHistory>> Deserialize<'de> for MergedList<Item> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Self(KeyHistory::default(), PhantomData))
    }
}

#[derive(Serialize, Deserialize)]
struct KeyEntry<Blocks, Votes> {
    pubkey: PublicKey,
    signed_blocks: Blocks,
    signed_attestations: Votes,
}

#[derive(Serialize, Deserialize)]
struct InterchangeFile<Blocks, Votes> {
    metadata: Metadata,
    data: Vec<KeyEntry<Blocks, Votes>>,
}

/// The signing history of each key that a file lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Interchange(BTreeMap<FixedBytes<48>, KeyHistory>);

impl Interchange {
    /// Reads a file of the network with `genesis_validators_root` from a buffered `reader`. Slashable data is
    /// accepted: its bounds cover both messages.
    pub fn read(
        mut reader: impl Read,
        genesis_validators_root: Root,
    ) -> Result<Self, InterchangeError> {
        let mut prefix = Vec::new();
        reader.by_ref().take(3).read_to_end(&mut prefix).map_err(serde_json::Error::io)?;
        if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = prefix[..] {
            return Err(InterchangeError::Utf16);
        }
        let prefix = prefix.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&prefix);
        let file: InterchangeFile<MergedList<SignedBlock>, MergedList<SignedVote>> =
            serde_json::from_reader(prefix.chain(reader))?;
        let Metadata { interchange_format_version, genesis_validators_root: found } = file.metadata;
        if interchange_format_version != FORMAT_VERSION {
            return Err(InterchangeError::Version(interchange_format_version));
        }
        if found != genesis_validators_root {
            return Err(InterchangeError::Network { found, expected: genesis_validators_root });
        }
        let entries = file.data.into_iter();
        Ok(entries
            .map(|it| (it.pubkey, it.signed_blocks.0.merge(it.signed_attestations.0)))
            .collect())
    }

    pub fn to_json(&self, genesis_validators_root: Root) -> String {
        let create_entry = |(pubkey, history): (PublicKey, KeyHistory)| KeyEntry {
            pubkey,
            signed_blocks: Vec::from_iter(history.block_slot.map(|slot| SignedBlock { slot })),
            signed_attestations: list_votes(history),
        };
        let file = InterchangeFile {
            metadata: Metadata {
                interchange_format_version: FORMAT_VERSION,
                genesis_validators_root,
            },
            data: self.iter().map(create_entry).collect(),
        };
        serde_json::to_string(&file).expect("the file has no map")
    }

    pub fn get_history(&self, key: &PublicKey) -> Option<KeyHistory> {
        self.0.get(&key.0).copied()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (PublicKey, KeyHistory)> {
        self.0.iter().map(|(key, history)| (PublicKey(*key), *history))
    }
}

/// Merges the histories of a repeated key.
impl FromIterator<(PublicKey, KeyHistory)> for Interchange {
    fn from_iter<Items: IntoIterator<Item = (PublicKey, KeyHistory)>>(items: Items) -> Self {
        let mut histories = BTreeMap::<_, KeyHistory>::new();
        for (key, history) in items {
            let entry = histories.entry(key.0).or_default();
            *entry = entry.merge(history);
        }
        Self(histories)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const NETWORK: Root = Root::repeat_byte(1);
    const KEY: PublicKey = PublicKey(FixedBytes::repeat_byte(2));

    fn create_file(entries: Value) -> Value {
        let metadata =
            json!({"interchange_format_version": "5", "genesis_validators_root": NETWORK});
        json!({"metadata": metadata, "data": entries})
    }

    fn read_file(file: &Value) -> Result<Interchange, String> {
        let text = format!("\u{feff}{file:#}\r\n");
        Interchange::read(text.as_bytes(), NETWORK).map_err(|error| error.to_string())
    }

    #[test]
    fn bounds_cover_every_message_of_every_entry_of_a_key() {
        let create_entry = |slots: [&str; 2], source: &str, target: &str| {
            let votes = [json!({"source_epoch": source, "target_epoch": target})];
            let blocks = slots.map(|slot| json!({"slot": slot, "signing_root": NETWORK}));
            json!({"pubkey": KEY, "signed_blocks": blocks, "signed_attestations": votes})
        };
        let entries = [create_entry(["70", "8"], "3", "9"), create_entry(["9", "10"], "5", "6")];
        let interchange = read_file(&create_file(json!(entries))).unwrap();
        let expected = KeyHistory {
            block_slot: Some(70),
            vote_epochs: Some((5, 9)),
            fence_source_epoch: None,
        };
        assert_eq!(Vec::from_iter(interchange.iter()), [(KEY, expected)]);
        let text = interchange.to_json(NETWORK);
        assert_eq!(Interchange::read(text.as_bytes(), NETWORK).unwrap(), interchange);
    }

    #[test]
    fn a_key_without_messages_has_a_history_and_a_missing_list_is_refused() {
        let entry = json!({"pubkey": KEY, "signed_blocks": [], "signed_attestations": []});
        let interchange = read_file(&create_file(json!([entry]))).unwrap();
        assert_eq!(interchange.get_history(&KEY), Some(KeyHistory::default()));
        let error = read_file(&create_file(json!([{"pubkey": KEY, "signed_blocks": []}])));
        assert!(error.unwrap_err().contains("missing field `signed_attestations`"));
    }

    #[test]
    fn a_fence_is_read_as_a_fence_and_is_a_vote_without_its_signing_root() {
        let history =
            KeyHistory { block_slot: None, vote_epochs: Some((2, 9)), fence_source_epoch: Some(8) };
        let text = Interchange::from_iter([(KEY, history)]).to_json(NETWORK);
        let read_history =
            |text: &str| Interchange::read(text.as_bytes(), NETWORK).unwrap().get_history(&KEY);
        assert_eq!(read_history(&text), Some(history));
        let foreign_history = read_history(&text.replace("signing_root", "unknown")).unwrap();
        assert_eq!(foreign_history.vote_epochs, Some((8, 9)));
    }

    #[test]
    fn utf16_is_named() {
        let text = format!("\u{feff}{}", create_file(json!([])));
        for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            let bytes = Vec::from_iter(text.encode_utf16().flat_map(to_bytes));
            let error = Interchange::read(&bytes[..], NETWORK).unwrap_err();
            assert!(error.to_string().contains("UTF-16"), "{error}");
        }
    }

    #[test]
    fn another_version_or_network_is_refused() {
        let mut file = create_file(json!([]));
        file["metadata"]["genesis_validators_root"] = json!(Root::ZERO);
        assert!(read_file(&file).unwrap_err().starts_with("genesis_validators_root is 0x00"));
        file["metadata"]["interchange_format_version"] = json!("4");
        assert_eq!(read_file(&file).unwrap_err(), "interchange_format_version is 4, expected 5");
    }
}
