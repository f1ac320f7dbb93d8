//! The directories that earlier releases wrote open whole.
//!
//! `fixtures/release-0.1.0.tar.zst` holds the directories of one of four nodes of `cassowary genesis
//! --signatures stand-in --nodes 4 --slot-ms 200`, which was killed in slot 364. The expected values
//! are that node's last status. The keys are those of a test network.

use std::path::Path;
use std::sync::Arc;

use cassowary_protocol::Chain;
use cassowary_storage::{ChainStore, HistoryStore, KeyStore, OsDisk, SnapshotStore, audit_history};
use cassowary_types::{AttestationData, Checkpoint, NetworkConfig, Root};

const HEAD_ROOT: &str = "0xa3cb549ff35f576b2ec1f1d4a900ffce6e6df08fb3698f910bbd66589d12a67c";
const FINALIZED_ROOT: &str = "0x22b35ede7cbfe54d9e2724667baf4d2d51a6e0e57dc5eb744d72324f43d29c8d";

fn parse_root(text: &str) -> Root {
    text.parse().expect("the constant is a root")
}

fn open_disk(path: &Path) -> Arc<OsDisk> {
    Arc::new(OsDisk::open(path).expect("the fixture has the directory"))
}

fn unpack_archive(bytes: &[u8]) -> tempfile::TempDir {
    let directory = tempfile::tempdir().expect("a temporary directory is available");
    let archive = zstd::Decoder::new(bytes).expect("the fixture is compressed");
    tar::Archive::new(archive).unpack(&directory).expect("the fixture is an archive");
    directory
}

/// The fixture is the keys directory of the only node of a BLS network, killed in slot 178. Of its 64
/// keys, 36 had voted with source 4 and target 5, and 39 exceed the group order.
#[test]
fn keys_directory_of_release_0_3_0_keeps_every_key_and_vote() {
    let directory = unpack_archive(include_bytes!("fixtures/release-0.3.0-keys.tar.zst"));
    let path = directory.path();
    let config = NetworkConfig::load(&path.join("network.toml")).unwrap();
    let genesis = cassowary_state::Anchor::load(&path.join("genesis.ssz")).unwrap();
    let registry = genesis.state.get_registry();
    // Each round after the first reads the migrated record.
    for (source, target, expected_count) in
        [(2, 5, 0), (3, 5, 28), (4, 5, 0), (3, 6, 28), (4, 7, 64)]
    {
        let mut keys = KeyStore::open_directory(&path.join("keys/node-0"), &config).unwrap();
        let get_public_key = |index: u32| registry.get_validator_key(index.into()).copied();
        keys.validators.check_registry(get_public_key).unwrap();
        assert_eq!(keys.get_finality_floor().unwrap().epoch, 3);
        assert!(!keys.validators.claim_block(178));
        keys.validators.reserve_slot(179);
        let [source, target] = [source, target].map(|epoch| Checkpoint { epoch, root: Root::ZERO });
        let vote = AttestationData { source, target, ..Default::default() };
        assert_eq!(
            keys.validators.claim_votes(&vote, &Vec::from_iter(0..64)).len(),
            expected_count
        );
        keys.validators.commit_record().unwrap();
    }
}

/// Each fixture is the keys directory of the only node of a network, killed in slot 175. Half of its 64 keys had
/// last voted from epoch 4 to 5, and the others from 3 to 4.
#[test]
fn keys_directories_of_releases_0_4_0_and_0_5_3_keep_every_key_and_vote() {
    let directory = unpack_archive(include_bytes!("fixtures/release-0.4.0-and-0.5.3-keys.tar.zst"));
    for release in ["0.4.0", "0.5.3"] {
        let path = directory.path().join(release);
        let config = NetworkConfig::load(&path.join("network.toml")).unwrap();
        let node_key = std::fs::read(path.join("keys/node-0/node_key")).unwrap();
        // Each round after the first reads the migrated records.
        for (source, target, expected_count) in
            [(2, 5, 0), (3, 5, 32), (4, 5, 0), (3, 6, 32), (4, 7, 64)]
        {
            let keys = KeyStore::open_directory(&path.join("keys/node-0"), &config).unwrap();
            assert_eq!(
                (keys.get_finality_floor().unwrap().epoch, &keys.get_node_key()[..]),
                (3, &node_key[..])
            );
            let mut keys = keys.validators;
            assert_eq!(keys.get_last_signed_slot(), Some(176));
            let [source, target] =
                [source, target].map(|epoch| Checkpoint { epoch, root: Root::ZERO });
            let vote = AttestationData { source, target, ..Default::default() };
            assert_eq!(
                keys.claim_votes(&vote, &Vec::from_iter(0..64)).len(),
                expected_count,
                "{release}"
            );
            keys.commit_record().unwrap();
        }
    }
}

#[test]
fn directories_of_release_0_1_0_open_whole() {
    let directory = unpack_archive(include_bytes!("fixtures/release-0.1.0.tar.zst"));
    let path = directory.path();
    let config = NetworkConfig::load(&path.join("network.toml")).unwrap();
    let finalized = Checkpoint { epoch: 9, root: parse_root(FINALIZED_ROOT) };

    let store = ChainStore::open(open_disk(&path.join("data/chain")), &config).unwrap();
    let chain = Chain::open(config.clone(), store.clone()).unwrap();
    assert_eq!((chain.get_finalized(), chain.get_head().root), (finalized, parse_root(HEAD_ROOT)));
    for (slot, root) in chain.iter_blocks(0).filter(|(slot, _)| *slot < 364) {
        assert!(store.read_payload(root).unwrap().is_some(), "slot {slot}");
    }

    let history_disk = open_disk(&path.join("data/history"));
    let history =
        HistoryStore::open(history_disk.clone(), config.genesis_block_root, Default::default());
    let reader = history.unwrap().get_reader();
    let report = audit_history(history_disk.clone()).unwrap();
    assert_eq!((report.failed_count, report.unchecked_count), (0, 0));
    assert!(reader.get_coverage().is_complete());
    assert_eq!(reader.get_coverage().get_verified_ranges(), [0..=287]);
    for slot in 0..=287 {
        reader.get_record(slot, None).unwrap().verify(slot, finalized.root).unwrap();
    }
    let snapshots = SnapshotStore::open(history_disk, config.genesis_block_root).unwrap();
    let snapshot = snapshots.load(0, chain.get_registry()).unwrap().unwrap();
    snapshot.verify(config.get_genesis_checkpoint(), &config).unwrap();

    let node_key = std::fs::read(path.join("keys/node_key")).unwrap();
    let mut keys = KeyStore::open_directory(&path.join("keys"), &config).unwrap();
    assert_eq!((keys.get_keys().len(), &keys.get_node_key()[..]), (16, &node_key[..]));
    let get_public_key = |index: u32| chain.get_registry().get_validator_key(index.into()).copied();
    keys.validators.check_registry(get_public_key).unwrap();
    assert_eq!(keys.get_finality_floor(), Some(finalized));
    // The record refuses what the node may have signed, and nothing later.
    assert!(!keys.validators.claim_block(363) && keys.validators.claim_block(384));
    let indices: Vec<_> = keys.get_keys().iter().map(|key| key.index).collect();
    for (epoch, expected_count) in [(10, 0), (12, 16)] {
        let [source, target] = [epoch - 1, epoch].map(|epoch| Checkpoint { epoch, ..finalized });
        let vote = AttestationData { slot: epoch * 32, source, target, ..Default::default() };
        assert_eq!(keys.validators.claim_votes(&vote, &indices).len(), expected_count);
    }
}
