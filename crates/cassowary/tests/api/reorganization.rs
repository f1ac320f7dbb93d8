//! Answers about a chain with forks.

use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::HeaderEntry;
use cassowary_state::BlockOptions;

use crate::fixture::{TestNode, create_chain_builder};
use crate::routes::assert_not_yet_verified;

#[tokio::test]
async fn list_of_heads_is_whole_or_refused() {
    const SLOT_COUNT: u64 = 4200;
    let mut builder = create_chain_builder(SLOT_COUNT);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let options = BlockOptions { participation: 0.0, ..Default::default() };
    (0..SLOT_COUNT).for_each(|_| _ = node.add_block(&mut builder, &options));
    let client = node.client.clone();
    let request = client.get_data::<Vec<serde_json::Value>>("/eth/v2/debug/beacon/heads");
    let result = tokio::join!(request, node.answer_query()).0.map(|heads| heads.len());
    assert!(matches!(result, Err(ClientError::Status { code: 503, .. })), "{result:?}");
}

#[tokio::test]
async fn orphaned_block_is_listed_in_a_slot_that_the_head_skips() {
    let mut builder = create_chain_builder(20);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=9);
    let root = node.extend_chain(&mut builder.clone(), [10])[0].root;
    node.extend_chain(&mut builder, 12..=20);
    let path = "/eth/v1/beacon/headers?slot=";
    let entries: Vec<HeaderEntry> = node.client.get_data(&format!("{path}10")).await.unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| (it.root, it.canonical))), [(root, false)]);
    assert_not_yet_verified(&node, &format!("{path}11")).await;
}

#[tokio::test]
async fn no_name_of_the_head_state_gives_lower_finality_than_before() {
    for (is_asked_before, is_restarted) in [(true, false), (true, true), (false, false)] {
        let mut builder = create_chain_builder(190);
        let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        node.extend_chain(&mut builder, 1..=140);
        node.extend_chain(&mut builder.clone(), 141..=161);
        let get_path = |id: &str| format!("/eth/v1/beacon/states/{id}/finality_checkpoints");
        let read_epoch = async |node: &TestNode, id: &str| {
            node.get_json(&get_path(id)).await["data"]["finalized"]["epoch"].clone()
        };
        if is_asked_before {
            assert_eq!(read_epoch(&node, "161").await, "3");
        }
        // This branch includes the votes of epoch 4 too late to finalize epoch 3.
        let header = node.extend_chain(&mut builder, 162..=190).pop().unwrap().header;
        if is_restarted {
            node.restart_server().await;
            node.client = ApiClient::new(node.client.get_url()).unwrap();
        }
        for id in [header.slot.to_string(), header.state_root.to_string()] {
            match is_asked_before {
                true => assert_not_yet_verified(&node, &get_path(&id)).await,
                false => assert_eq!(read_epoch(&node, &id).await, "2"),
            }
        }
        assert_eq!(read_epoch(&node, "head").await, "3");
    }
}
