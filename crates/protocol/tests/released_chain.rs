//! Chain versions 1 and 2 keep the roots and encodings of releases 0.5.3 and 0.6.0.
//!
//! Commit 222316e9 wrote `fixtures/release-0.5.3-chain.tar.zst` with `ChainBuilder` and `HistoryStore`. The
//! chain has 512 validators, blocks in slots 1 to 40 and 8,130 to 8,288, both kinds of slashing, an inactivity
//! leak, and no block in the first slot of period 1. Never regenerate it.
//!
//! Commit 89f56ba7 wrote `fixtures/release-0.6.0-chain.tar.zst` with `ChainBuilder`. Its 381 blocks have transfers,
//! deposits, paid bids, a slashing, exits of which one sheds its weight in steps, withdrawals, a stall with and
//! without a majority, and an upgrade of version 2. Never regenerate it.

use std::collections::HashMap;
use std::io::Read;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use cassowary_history::{ChunkContents, HistoryAnchor};
use cassowary_light_client::HistoryRecord;
use cassowary_state::{Anchor, StateManifest, apply_block};
use cassowary_storage::{HistoryStore, MemoryDisk};
use cassowary_types::{Decode, NetworkConfig, Root, SignedBeaconBlock};

const ANCHOR_ROOT: &str = "0x72eb69f19105414f52054f53c0c17ea4035ee0b3d69d929b8d62e3b2acebda2c";
const ANCHOR_STATE_ROOT: &str =
    "0x8afbb2cdb639cf6a5f08750b12c7f190d534701b24594cdeae95cbe9fd6b103e";
const CHUNK_COUNT: u64 = 33;

struct Fixture {
    files: HashMap<String, Bytes>,
    config: NetworkConfig,
    genesis: Anchor,
    anchor: Anchor,
    history_anchor: Arc<HistoryAnchor>,
}

fn read_archive(compressed: &[u8]) -> HashMap<String, Bytes> {
    let mut archive = tar::Archive::new(zstd::Decoder::new(compressed).expect("zstd"));
    let mut files = HashMap::new();
    for mut entry in archive.entries().expect("the fixture is an archive").flatten() {
        let mut bytes = Vec::new();
        entry.read_to_end(&mut bytes).expect("the entry is complete");
        let name = String::from_utf8_lossy(&entry.path_bytes()).replace("./", "");
        files.insert(name, Bytes::from(bytes));
    }
    files
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let files = read_archive(include_bytes!("fixtures/release-0.5.3-chain.tar.zst"));
    let config: NetworkConfig = toml::from_slice(&files["network.toml"]).expect("network.toml");
    let genesis = Anchor::decode(&files["genesis.ssz"], None).expect("genesis.ssz");
    let registry = genesis.state.get_registry();
    let anchor = Anchor::decode(&files["anchor.ssz"], Some(registry)).expect("anchor.ssz");
    let history_anchor = Arc::new(HistoryAnchor::new(&anchor, &config));
    Fixture { files, config, genesis, anchor, history_anchor }
});

#[test]
fn blocks_replay_to_the_same_state_roots_and_encodings() {
    let Fixture { files, config, genesis, anchor, history_anchor } = &*FIXTURE;
    genesis.verify(config.get_genesis_checkpoint(), config).unwrap();
    anchor.verify(format!("{ANCHOR_ROOT}:259").parse().unwrap(), config).unwrap();
    let mut state = (*genesis.state).clone();
    for index in 0..CHUNK_COUNT {
        let response = &files[&format!("chunk-{index}")];
        let request = history_anchor.get_chunk_request(index).unwrap();
        let contents = ChunkContents::decode(request, response).unwrap();
        assert!(contents.encode().unwrap() == *response, "chunk {index} encodes differently");
        for block in contents.blocks.iter().filter(|block| block.message.slot > 0) {
            apply_block(&mut state, block, config, true).unwrap();
        }
    }
    let state_root: Root = ANCHOR_STATE_ROOT.parse().unwrap();
    assert_eq!(state.compute_root(), state_root);
    // Peers of release 0.5.3 and their data directories read these three encodings.
    assert!(state.encode_manifest() == files["manifest"]);
    assert!(anchor.encode_without_keys() == files["anchor.ssz"]);
    assert!(genesis.encode_with_keys() == files["genesis.ssz"]);
    StateManifest::verify(&files["manifest"], state_root).unwrap();
}

#[test]
fn chunks_and_periods_verify_and_yield_the_same_proofs() {
    let Fixture { files, config, history_anchor: anchor, .. } = &*FIXTURE;
    let disk = Arc::<MemoryDisk>::default();
    let mut store =
        HistoryStore::open(disk, config.genesis_block_root, Default::default()).unwrap();
    store.set_anchor(anchor.clone()).unwrap();
    for index in (0..CHUNK_COUNT).rev() {
        let request = anchor.get_chunk_request(index).unwrap();
        let response = files[&format!("chunk-{index}")].clone();
        store.put_chunk(&anchor.verify_chunk(request, response).unwrap()).unwrap();
    }
    for period in 0..2 {
        let request = anchor.get_period_request(period).unwrap();
        let response = files[&format!("period-{period}")].clone();
        store.put_period(&anchor.verify_period(request, response).unwrap()).unwrap();
    }
    store.commit().unwrap();
    let records: Vec<HistoryRecord> = serde_json::from_slice(&files["records.json"]).unwrap();
    assert_eq!(records.len(), 9);
    for record in records {
        record.verify(record.slot, ANCHOR_ROOT.parse().unwrap()).unwrap();
        assert_eq!(store.get_reader().get_record(record.slot, None).unwrap(), record);
    }
}

#[test]
fn version_2_replays_to_the_same_state_roots_and_encodings() {
    let files = read_archive(include_bytes!("fixtures/release-0.6.0-chain.tar.zst"));
    let config = NetworkConfig {
        schedule: toml::from_slice(&files["upgrades.toml"]).unwrap(),
        ..toml::from_slice(&files["network.toml"]).unwrap()
    };
    let genesis = Anchor::decode(&files["genesis.ssz"], None).unwrap();
    genesis.verify(config.get_genesis_checkpoint(), &config).unwrap();
    let anchor = Anchor::decode(&files["anchor.ssz"], Some(genesis.state.get_registry())).unwrap();
    let checkpoint = "0xf2111191313df425872bacb10a47433979d93538004f36ca98a97c401d196308:261";
    anchor.verify(checkpoint.parse().unwrap(), &config).unwrap();
    let mut state = (*genesis.state).clone();
    for block in Vec::<SignedBeaconBlock>::from_ssz_bytes(&files["blocks.ssz"]).unwrap() {
        apply_block(&mut state, &block, &config, true).unwrap();
    }
    assert_eq!((state.get_version(), state.compute_root()), (2, anchor.block.message.state_root));
    assert!(state.encode_manifest() == files["manifest"]);
    assert!(anchor.encode_without_keys() == files["anchor.ssz"]);
    assert!(genesis.encode_with_keys() == files["genesis.ssz"]);
    StateManifest::verify(&files["manifest"], state.compute_root()).unwrap();
}
