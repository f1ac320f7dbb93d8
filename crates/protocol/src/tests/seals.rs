//! Sealed payloads from honest and dishonest builders.

use std::sync::Arc;

use crate::Admission::{self, Accepted, Ignored};
use crate::chain::Chain;
use crate::import::{Context, Importer, Source};
use crate::votes::Pools;
use cassowary_shards::encrypt_envelope;
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder, derive_builder_secret_key};
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::p2p::{NetworkCommand, PeerId, Topic};
use cassowary_types::*;

const SEED: u64 = 1;

type Message = (Topic, Vec<u8>);

struct Fixture {
    config: NetworkConfig,
    store: ChainStore,
    importer: Importer,
    built: BuiltBlock,
    commands: Vec<NetworkCommand>,
    slot: Slot,
}

impl Fixture {
    fn without_block() -> Self {
        let mut builder = ChainBuilder::new(SEED, 64);
        let config = builder.get_config().clone();
        let store = ChainStore::open(Arc::<MemoryDisk>::default(), &config).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let importer =
            Importer::new(Chain::open(config.clone(), store.clone()).unwrap(), Pools::new());
        let built =
            builder.build_block(&BlockOptions { builder_index: 0, ..Default::default() }).unwrap();
        Self { config, store, importer, built, commands: Vec::new(), slot: 1 }
    }

    fn new() -> Self {
        let mut fixture = Self::without_block();
        fixture.send_block();
        fixture
    }

    fn send_block(&mut self) {
        assert_eq!(self.send_message(&(Topic::Block, self.built.block.as_ssz_bytes())), Accepted);
    }

    fn send_message(&mut self, (topic, body): &Message) -> Admission {
        let now = self.config.get_slot_start(self.slot);
        let context = &mut Context { now, commands: &mut self.commands };
        let source = Source::Gossip(PeerId(Root::ZERO));
        let admission = self.importer.admit(*topic, body.clone().into(), source, context).unwrap();
        for _ in 0..2 {
            self.importer.import_staged(context.commands).unwrap();
            self.importer.import_ready(context).unwrap();
        }
        admission
    }

    /// Returns the seal, the ciphertext and the key, signed by the block's builder after `edit`.
    fn seal_bytes(
        &self,
        plaintext: &[u8],
        key_byte: u8,
        edit: fn(&mut PayloadSeal),
    ) -> [Message; 3] {
        let (key, builder_index) =
            (Root::repeat_byte(key_byte), self.built.envelope.message.builder_index);
        let ciphertext = encrypt_envelope(plaintext, key).unwrap();
        let mut message = PayloadSeal {
            slot: self.built.header.slot,
            beacon_block_root: self.built.root,
            builder_index,
            ciphertext_bytes: ciphertext.len() as u64,
            key_hash: compute_key_hash(key),
            ..Default::default()
        };
        edit(&mut message);
        let root = self.config.get_signing_root(Domain::Seal, message.tree_hash_root());
        let secret_key = derive_builder_secret_key(SEED, message.builder_index);
        let seal = SignedPayloadSeal {
            message,
            signature: self.config.signature_scheme.sign(&secret_key, root),
        };
        [
            (Topic::Seal, seal.as_ssz_bytes()),
            (Topic::SealedPayload, [seal.as_ssz_bytes(), ciphertext].concat()),
            (Topic::SealKey, SealKey { seal, key }.as_ssz_bytes()),
        ]
    }

    fn seal_envelope(&self, key_byte: u8) -> [Message; 3] {
        self.seal_bytes(&self.built.envelope.encode(), key_byte, |_| ())
    }

    fn has_payload(&self) -> bool {
        self.store.has_payload(self.built.root)
    }
}

#[test]
fn payload_is_stored_once_ciphertext_and_key_have_arrived_in_any_order() {
    for order in [[0, 1, 2], [0, 2, 1], [2, 0, 1], [1, 0, 2]] {
        let mut fixture = Fixture::new();
        let messages = fixture.seal_envelope(1);
        for index in order {
            assert!(!fixture.has_payload());
            assert_eq!(fixture.send_message(&messages[index]), Accepted);
        }
        assert!(fixture.has_payload());
        assert_eq!(
            messages.map(|message| fixture.send_message(&message)),
            [Ignored, Ignored, Ignored]
        );
    }
}

#[test]
fn seal_and_key_before_their_block_are_forwarded_after_it() {
    let mut fixture = Fixture::without_block();
    let [seal, ciphertext, key] = fixture.seal_envelope(1);
    for message in [seal, key] {
        assert!(matches!(fixture.send_message(&message), Admission::Deferred(_)));
    }
    fixture.send_block();
    assert!(matches!(
        fixture.commands[..],
        [
            NetworkCommand::Publish { topic: Topic::Seal, .. },
            NetworkCommand::Publish { topic: Topic::SealKey, .. }
        ]
    ));
    fixture.send_message(&ciphertext);
    assert!(fixture.has_payload());
}

#[test]
fn sealed_garbage_is_no_relays_fault_and_the_plain_envelope_still_counts() {
    let mut changed = Fixture::new().built.envelope.encode();
    *changed.last_mut().unwrap() ^= 1;
    for plaintext in [vec![7; 100], changed] {
        let mut fixture = Fixture::new();
        for message in fixture.seal_bytes(&plaintext, 1, |_| ()) {
            assert_eq!(fixture.send_message(&message), Accepted);
        }
        assert!(!fixture.has_payload() && fixture.commands.is_empty());
        fixture.send_message(&(Topic::Payload, fixture.built.envelope.encode()));
        assert!(fixture.has_payload());
    }
}

#[test]
fn second_or_old_seal_is_ignored() {
    for is_second in [true, false] {
        let mut fixture = Fixture::new();
        match is_second {
            true => drop(fixture.send_message(&fixture.seal_envelope(2)[0])),
            false => fixture.slot += 2,
        }
        for message in fixture.seal_envelope(1) {
            assert_eq!(fixture.send_message(&message), Ignored);
        }
    }
}

#[test]
fn seal_of_another_builder_or_slot_and_another_key_are_invalid() {
    let mut fixture = Fixture::new();
    let edits: [fn(&mut PayloadSeal); 2] = [|seal| seal.builder_index += 1, |seal| seal.slot -= 1];
    let mut messages = edits.map(|edit| fixture.seal_bytes(&[0], 1, edit)).concat();
    let [seal, _, key] = fixture.seal_envelope(1);
    for (topic, mut body) in [seal, key] {
        *body.last_mut().unwrap() ^= 1;
        messages.push((topic, body));
    }
    for message in messages {
        assert!(matches!(fixture.send_message(&message), Admission::Invalid(_)), "{:?}", message.0);
    }
}

#[test]
fn key_waits_for_a_ciphertext_on_a_slow_downlink() {
    for (slot_count, is_stored) in [(3, true), (33, false)] {
        let mut fixture = Fixture::new();
        let [seal, ciphertext, key] = fixture.seal_envelope(1);
        assert_eq!(
            [&seal, &key].map(|message| fixture.send_message(message)),
            [Accepted, Accepted]
        );
        fixture.slot += slot_count;
        assert_eq!(fixture.send_message(&key), Ignored);
        fixture.send_message(&ciphertext);
        assert_eq!(fixture.has_payload(), is_stored, "after {slot_count} slots");
    }
}

#[test]
fn seal_starts_the_sync_of_its_block() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.store.take_jobs().count(), 0);
    let [seal, ..] = fixture.seal_envelope(1);
    assert_eq!(fixture.send_message(&seal), Accepted);
    fixture.store.finish_jobs().unwrap();
    assert_eq!(fixture.store.get_durable_number(), fixture.store.get_last_number());
}
