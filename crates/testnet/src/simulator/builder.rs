//! A builder that bids in every slot, and reveals by a `RevealPolicy`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use cassowary_protocol::get_bid_parents;
use cassowary_shards::{MAX_PARITY_STRIPE_COUNT, compute_shard_root, encrypt_envelope};
use cassowary_state::derive_builder_secret_key;
use cassowary_types::p2p::Topic;
use cassowary_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};

use super::SLOT_DURATION;
use super::fixture::KEY_SEED;
use super::host::{Host, World};
use super::network::{Event, Input, Network, Random};
use super::scenario::{HostIndex, RevealPolicy};

const BUILDER_INDEX: u64 = 0;
/// In 24ths of the slot before the bid's.
const BID_TICK: u32 = 20;
const REVEAL_OFFSET: Duration = Duration::from_secs(SLOT_DURATION.as_secs() / 4);
const PTC_DEADLINE: Duration = Duration::from_secs(SLOT_DURATION.as_secs() / 2);

pub struct Builder {
    pub policy: RevealPolicy,
    /// The recent blocks whose reveal is decided.
    decided_blocks: BTreeSet<(Slot, Root)>,
}

/// A topic and a body for a node's API.
type Message = (Topic, Bytes);

fn sign_root(config: &NetworkConfig, domain: Domain, object_root: Root) -> Signature {
    let key = derive_builder_secret_key(KEY_SEED, BUILDER_INDEX);
    config.signature_scheme.sign(&key, config.get_signing_root(domain, object_root))
}

#[cfg(test)]
thread_local! {
    /// The payloads of this many slots from genesis have 10 MiB.
    pub static LARGE_PAYLOAD_SLOT_COUNT: std::cell::Cell<Slot> = const { std::cell::Cell::new(0) };
}

/// Most payloads fit one shard, which keeps runs fast. A few have several shards on every stripe.
fn build_payload(slot: Slot, parent_hash: Root) -> ExecutionPayload {
    let mut random = Random::seed_from_u64(slot);
    let byte_count = match random.random_range(0..64) {
        0 => 300_000,
        1..8 => 30_000,
        _ => 8,
    };
    #[cfg(test)]
    let byte_count = if slot < LARGE_PAYLOAD_SLOT_COUNT.get() { 10 << 20 } else { byte_count };
    let mut bytes = vec![0; byte_count];
    random.fill_bytes(&mut bytes);
    ExecutionPayload {
        parent_hash,
        slot,
        transactions: VariableList::new(bytes).unwrap_or_default(),
    }
}

/// Returns the ciphertext of `plaintext` and its key, under a new seal for the block of `envelope`.
fn seal_plaintext(
    plaintext: &[u8],
    envelope: &ExecutionPayloadEnvelope,
    config: &NetworkConfig,
    random: &mut Random,
) -> Result<[Message; 2]> {
    let key = Root::new(random.random());
    let ciphertext = encrypt_envelope(plaintext, key)?;
    let parity_stripe_count = if random.random() { MAX_PARITY_STRIPE_COUNT as u64 } else { 0 };
    let message = PayloadSeal {
        slot: envelope.payload.slot,
        beacon_block_root: envelope.beacon_block_root,
        builder_index: BUILDER_INDEX,
        ciphertext_bytes: ciphertext.len() as u64,
        parity_stripe_count,
        shard_root: compute_shard_root(&ciphertext, parity_stripe_count)
            .context("the ciphertext has no shards")?,
        key_hash: compute_key_hash(key),
    };
    let signature = sign_root(config, Domain::Seal, message.tree_hash_root());
    let seal = SignedPayloadSeal { message, signature };
    Ok([
        (Topic::SealedPayload, [seal.as_ssz_bytes(), ciphertext].concat().into()),
        (Topic::SealKey, SealKey { seal, key }.as_ssz_bytes().into()),
    ])
}

fn submit_message(
    network: &mut Network,
    hosts: &[HostIndex],
    time: Timestamp,
    (topic, body): &Message,
    is_forwarded: bool,
) {
    for &host in hosts {
        let input = Input::Submit { topic: *topic, body: body.clone(), is_forwarded };
        let event = Event::Input { host, process_id: None, input };
        network.schedule_event(time.saturating_sub(network.now), event);
    }
}

/// Misuses a seal in one way. Half of the plain envelopes follow later.
fn submit_hostile_seal(
    envelope: &SignedExecutionPayloadEnvelope,
    clients: &[HostIndex],
    config: &NetworkConfig,
    network: &mut Network,
) -> Result<()> {
    let plain = (Topic::Payload, Bytes::from(envelope.encode()));
    let mut seal = |bytes| seal_plaintext(bytes, &envelope.message, config, &mut network.random);
    let garbage = Vec::from_iter(plain.1.iter().rev().copied());
    let [valid, second, invalid] = [seal(&plain.1)?, seal(&plain.1)?, seal(&garbage)?];
    let (first_client, other_clients) = clients.split_at(clients.len().min(1));
    // Each seal with its receivers. Its ciphertext and its key are each withheld (`None`), kept by
    // those receivers or forwarded.
    let (kept, forwarded) = (Some(false), Some(true));
    let (name, submissions) = match network.random.random_range(0..7) {
        0 => ("withheld_keys", vec![(&valid, clients, [forwarded, None])]),
        1 => ("withheld_ciphertexts", vec![(&valid, clients, [None, forwarded])]),
        2 => ("partial_keys", vec![(&valid, first_client, [forwarded, kept])]),
        3 => ("partial_ciphertexts", vec![(&valid, first_client, [kept, forwarded])]),
        4 => ("invalid_ciphertexts", vec![(&invalid, clients, [forwarded; 2])]),
        choice => {
            let other = if choice == 5 { &second } else { &invalid };
            (
                "equivocated_seals",
                vec![
                    (&valid, first_client, [forwarded; 2]),
                    (other, other_clients, [forwarded; 2]),
                ],
            )
        }
    };
    network.counters.increment(name);
    let reveal_time = config.get_slot_start(envelope.message.payload.slot) + REVEAL_OFFSET;
    for (messages, hosts, modes) in submissions {
        for ((message, mode), time) in messages.iter().zip(modes).zip([network.now, reveal_time]) {
            if let Some(is_forwarded) = mode {
                submit_message(network, hosts, time, message, is_forwarded);
            }
        }
    }
    if network.draw_percent(50) {
        let time = reveal_time + network.draw_delay(SLOT_DURATION);
        submit_message(network, clients, time, &plain, true);
    }
    Ok(())
}

impl Builder {
    pub fn new() -> Self {
        Self { policy: RevealPolicy::Timely, decided_blocks: BTreeSet::new() }
    }

    pub fn handle_tick(
        &mut self,
        slot: Slot,
        tick: u32,
        hosts: &mut [Host],
        world: &mut World,
    ) -> Result<()> {
        let World { network, checker, fixture, .. } = world;
        let config = &fixture.config;
        let blocks =
            (slot.saturating_sub(1)..=slot).flat_map(|slot| checker.ledger.iter_blocks_at(slot));
        let mut blocks =
            blocks.filter(|known| known.block.message.get_bid().builder_index == BUILDER_INDEX);
        let block = blocks.find(|known| self.decided_blocks.insert((known.slot, known.root)));
        if block.is_none() && tick != BID_TICK {
            return Ok(());
        }
        let synced_hosts: Vec<_> = hosts
            .iter_mut()
            .filter_map(|host| host.get_synced_node().is_some().then_some(host.index))
            .collect();
        let clients: Vec<HostIndex> =
            synced_hosts.sample(&mut network.random, 2).copied().collect();
        if let Some(known) = block {
            let bid = known.block.message.get_bid();
            let payload = build_payload(bid.slot, bid.parent_payload_hash);
            let message = ExecutionPayloadEnvelope {
                payload,
                builder_index: BUILDER_INDEX,
                beacon_block_root: known.root,
            };
            let signature =
                sign_root(config, Domain::Builder, message.compute_root(bid.payload_hash));
            self.reveal_payload(
                &SignedExecutionPayloadEnvelope { message, signature },
                &clients,
                config,
                network,
            )?;
        }
        for &host in clients.iter().filter(|_| tick == BID_TICK) {
            let Some(node) = hosts[host].get_synced_node() else { continue };
            for parent in get_bid_parents(node.get_chain_mut(), slot + 1)? {
                let message = ExecutionPayloadBid {
                    parent_block_root: parent.parent_block_root,
                    parent_payload_hash: parent.parent_payload_hash,
                    payload_hash: build_payload(slot + 1, parent.parent_payload_hash)
                        .compute_hash(),
                    slot: slot + 1,
                    builder_index: BUILDER_INDEX,
                    value: 1,
                };
                let bid = SignedExecutionPayloadBid {
                    message,
                    signature: sign_root(config, Domain::Builder, message.tree_hash_root()),
                };
                let message = (Topic::Bid, bid.as_ssz_bytes().into());
                submit_message(network, &[host], network.now, &message, true);
            }
        }
        self.decided_blocks.retain(|(block_slot, _)| block_slot + 1 >= slot);
        Ok(())
    }

    fn reveal_payload(
        &self,
        envelope: &SignedExecutionPayloadEnvelope,
        clients: &[HostIndex],
        config: &NetworkConfig,
        network: &mut Network,
    ) -> Result<()> {
        let is_checkpoint =
            envelope.message.payload.slot.is_multiple_of(constants::SLOTS_PER_EPOCH);
        let choice = match self.policy {
            RevealPolicy::Timely => 0,
            RevealPolicy::AroundDeadline => 1,
            RevealPolicy::Hostile if is_checkpoint && network.draw_percent(50) => 4,
            RevealPolicy::Hostile => network.random.random_range(0..5),
            RevealPolicy::HostileSeals => {
                return submit_hostile_seal(envelope, clients, config, network);
            }
        };
        let margin = SLOT_DURATION / 40;
        let (name, offset, client_count) = match choice {
            0 => ("timely_payloads", REVEAL_OFFSET, 2),
            1 => ("deadline_payloads", PTC_DEADLINE - margin + network.draw_delay(2 * margin), 2),
            2 => ("late_payloads", PTC_DEADLINE + network.draw_delay(3 * SLOT_DURATION), 2),
            3 => ("partial_payloads", network.draw_delay(SLOT_DURATION), 1),
            _ => ("withheld_payloads", Duration::ZERO, 0),
        };
        network.counters.increment(name);
        let time = config.get_slot_start(envelope.message.payload.slot) + offset;
        let mut reveal = (Topic::Payload, Bytes::from(envelope.encode()));
        if network.draw_percent(70) {
            network.counters.increment("sealed_payloads");
            let [ciphertext, key] =
                seal_plaintext(&reveal.1, &envelope.message, config, &mut network.random)?;
            let ciphertext_time = if network.draw_percent(80) { network.now } else { time };
            submit_message(network, clients, ciphertext_time, &ciphertext, true);
            reveal = key;
        }
        submit_message(
            network,
            &clients[..client_count.min(clients.len())],
            time,
            &reveal,
            client_count > 1,
        );
        Ok(())
    }
}
