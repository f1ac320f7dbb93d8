//! Damage to one store does not hide what the other holds.

use cassowary_storage::{Column, Disk};
use cassowary_types::Root;

use crate::routes::{assert_not_yet_verified, start_finalized_node};

#[tokio::test]
async fn history_serves_what_the_chain_store_holds_damaged() {
    let (node, _, blocks) = start_finalized_node(true).await;
    let paths = [
        "v2/beacon/blocks/5",
        &format!("v1/beacon/headers/{}", blocks[4].root),
        "v1/beacon/execution_payload_envelopes/5",
    ];
    let read_answers = async || {
        let mut answers = Vec::new();
        for path in paths {
            answers.push(node.get_json(&format!("/eth/{path}")).await);
        }
        answers
    };
    let expected = read_answers().await;
    for name in node.chain_disk.list_files().unwrap() {
        let file = node.chain_disk.open_file(&name).unwrap();
        if name.starts_with("log-") {
            file.write_at(0, &vec![0xff; file.get_length().unwrap() as usize]).unwrap();
        }
    }
    assert_not_yet_verified(&node, "/eth/v2/beacon/blocks/100").await;
    assert_eq!(read_answers().await, expected);
}

#[tokio::test]
async fn no_answer_rests_on_a_damaged_table() {
    let (node, _, _) = start_finalized_node(true).await;
    let (store, path) = (node.chain.get_store(), "/eth/v2/beacon/blocks/100");
    let expected = node.get_json(path).await;
    // These entries cause three flushes, after which the blocks are only in the runs.
    let keys = Vec::from_iter((1000..1800).map(|slot| (slot, Root::ZERO)));
    keys.iter().for_each(|key| store.get_table().insert(Column::Spill, *key, &vec![0u8; 65_536]));
    for name in node.chain_disk.list_files().unwrap().iter().filter(|it| it.starts_with("index-")) {
        node.chain_disk.open_file(name).unwrap().set_length(200).unwrap();
    }
    // The first of these requests meets the damage, and the last would otherwise succeed.
    for path in [path, "/eth/v1/beacon/headers/98", "/eth/v1/beacon/genesis"] {
        assert_not_yet_verified(&node, path).await;
    }
    node.client.get_status().await.unwrap();
    store.seal_log().unwrap();
    store.rebuild_table().unwrap();
    assert_eq!(node.get_json(path).await, expected);
}
