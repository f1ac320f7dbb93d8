//! Damage to one store does not hide what the other holds.

use cassowary_storage::Disk;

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
