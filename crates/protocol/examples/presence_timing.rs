//! Times one round of presence under BLS on a waiting node: 6,000 nodes with 50 validators each.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use cassowary_protocol::votes::{PresenceData, PresenceMessage};
use cassowary_protocol::{Node, StartOptions};
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk};
use cassowary_types::p2p::{MessageId, NetworkEvent, PeerId, Topic};
use cassowary_types::{PositionSet, Root, SignatureScheme, get_subnet_count};

const VALIDATOR_COUNT: usize = 300_000;
const VALIDATORS_PER_NODE: usize = 50;

fn main() -> Result<(), Box<dyn Error>> {
    let scheme = SignatureScheme::Bls;
    let builder = ChainBuilder::with_options(&GenesisOptions {
        validator_count: VALIDATOR_COUNT,
        signature_scheme: scheme,
        ..GenesisOptions::default()
    });
    let config = builder.get_config();
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), config)?;
    store.initialize(builder.get_anchor())?;
    let keys = KeyStore::create(&MemoryDisk::default(), config, Vec::new(), 0)?;
    let start_time = config.get_slot_start(1);
    let mut node = Node::open(config.clone(), store, keys, StartOptions::default(), start_time)?;
    let subnet_count = get_subnet_count(VALIDATOR_COUNT);
    let get_subnet_start = |subnet: usize| (subnet * VALIDATOR_COUNT).div_ceil(subnet_count);

    // The first round also decompresses the keys, which a real node does in the background.
    for slot in 2..6 {
        let (now, finalized) = (config.get_slot_start(slot), config.get_genesis_checkpoint());
        node.poll(now)?;
        let data =
            PresenceData { slot, head_root: finalized.root, finalized, ..Default::default() };
        let signing_root = data.compute_signing_root(config);
        let encode_presence = |validators: Range<usize>| {
            let secret_keys = &builder.get_secret_keys()[validators.clone()];
            let signature = scheme.sign_aggregate(secret_keys, signing_root);
            let signers = PositionSet::from_positions(validators);
            Some(PresenceMessage::new_signed(data, &signers, signature)?.to_gossip_bytes())
        };
        let nodes = (0..get_subnet_start(1) / VALIDATORS_PER_NODE)
            .map(|index| index * VALIDATORS_PER_NODE..(index + 1) * VALIDATORS_PER_NODE);
        let subnets = (0..subnet_count).map(|it| get_subnet_start(it)..get_subnet_start(it + 1));
        for (topic, messages) in [
            (Topic::SubnetVote(0), Vec::from_iter(nodes.filter_map(encode_presence))),
            (Topic::Aggregate, Vec::from_iter(subnets.filter_map(encode_presence))),
        ] {
            let (message_count, byte_count) = (messages.len(), messages.concat().len());
            let start = Instant::now();
            for body in messages {
                let (id, peer) = (MessageId(0), PeerId(Root::ZERO));
                node.handle_event(
                    NetworkEvent::Gossip { id, peer, topic, body: body.into() },
                    now,
                )?;
                node.update_head()?;
            }
            let (duration, readiness) = (start.elapsed(), node.get_readiness());
            println!(
                "slot {slot}, {topic:?}: {message_count} messages, {byte_count} bytes, {duration:.1?}; {readiness}"
            );
        }
    }
    Ok(())
}
