//! Rules of the Beacon API and of HTTP that hold across routes.

use cassowary_state::BlockOptions;
use cassowary_types::{Encode, Root};
use serde_json::{Value, json};

use crate::fixture::{ALLOWED_ORIGIN, TestNode, create_chain_builder};

#[tokio::test]
async fn accept_selects_the_format_or_gets_406() {
    let mut builder = create_chain_builder(10);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, [1, 2]);
    let (json, ssz) = ("application/json", "application/octet-stream");
    for (path, accept, expected_code, expected_type) in [
        ("/eth/v1/beacon/headers/head", ssz, 406, json),
        ("/eth/v1/beacon/headers/head", &format!("{ssz},{json};q=0.9"), 200, json),
        ("/eth/v1/node/version", "text/html,*/*;q=0.8", 200, json),
        ("/eth/v2/beacon/blocks/head", "text/html", 406, json),
        ("/eth/v2/beacon/blocks/head", &format!("{json};q=0,*/*"), 200, ssz),
        (
            &format!("/eth/v1/beacon/light_client/updates?start_period=0&count={}", u64::MAX),
            "",
            200,
            json,
        ),
    ] {
        let request = reqwest::Client::new().get(format!("{}{path}", node.client.get_url()));
        let response = request.header("accept", accept).send().await.unwrap();
        assert_eq!(response.status(), expected_code, "{path} {accept}");
        assert_eq!(response.headers()["content-type"], expected_type, "{path} {accept}");
        let varies =
            response.headers()["vary"].to_str().unwrap().split(", ").any(|name| name == "accept");
        assert_eq!(varies, expected_code == 200);
    }
    let url = format!("{}/eth/v1/beacon/headers/head", node.client.get_url());
    let response = reqwest::Client::new().delete(url).send().await.unwrap();
    assert_eq!(response.headers()["allow"], "GET,HEAD");
    assert_eq!(response.json::<Value>().await.unwrap()["code"], 405);
}

#[tokio::test]
async fn posted_filter_selects_validators() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let url = format!("{}/eth/v1/beacon/states/head/validators", node.client.get_url());
    let key = builder.get_state().get_validator(9).unwrap().key;
    for (filter, expected_count) in [
        (json!({}), Some(64)),
        (json!({ "ids": [], "statuses": null }), Some(64)),
        (json!({ "ids": ["3", key, "64"], "statuses": ["active"] }), Some(2)),
        (json!({ "ids": vec![key; 2048] }), Some(1)),
        (json!({ "statuses": ["exited"] }), Some(0)),
        (json!({ "ids": vec!["1"; 2049] }), None),
        (json!({ "statuses": ["asleep"] }), None),
        (json!({ "ids": [3] }), None),
    ] {
        let response = reqwest::Client::new().post(&url).json(&filter).send().await.unwrap();
        assert_eq!(response.status(), if expected_count.is_some() { 200 } else { 400 });
        let body: Value = response.json().await.unwrap();
        assert_eq!(body["data"].as_array().map(Vec::len), expected_count);
    }
}

#[tokio::test]
async fn envelope_of_an_equivocation_is_refused_on_request() {
    let mut builder = create_chain_builder(10);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let options = BlockOptions { graffiti: Root::repeat_byte(1), ..BlockOptions::default() };
    let conflicting = builder.clone().build_block(&options).unwrap();
    let built = node.extend_chain(&mut builder, [1]).remove(0);
    let url = format!("{}/eth/v1/beacon/execution_payload_envelopes", node.client.get_url());
    let submit_envelope = async |level| {
        let request = reqwest::Client::new().post(format!("{url}?broadcast_validation={level}"));
        let request = request.header("content-type", "application/octet-stream");
        request.body(built.envelope.as_ssz_bytes()).send().await.unwrap().status()
    };
    assert_eq!(submit_envelope("consensus_and_equivocation").await, 200);
    node.import_block(&conflicting.block);
    assert_eq!(submit_envelope("consensus_and_equivocation").await, 400);
    assert_eq!(submit_envelope("consensus").await, 200);
    assert_eq!(submit_envelope("none").await, 400);
}

#[tokio::test]
async fn event_stream_forbids_buffering_by_a_proxy() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let url = format!("{}/eth/v1/events?topics=block", node.client.get_url());
    assert_eq!(reqwest::get(url).await.unwrap().headers()["x-accel-buffering"], "no");
}

#[tokio::test]
async fn only_an_allowed_origin_can_read_answers_errors_and_events() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    for (method, path, expected_code) in [
        ("GET", "/eth/v2/beacon/blocks/head", 200),
        ("GET", "/eth/v1/events?topics=block", 200),
        ("GET", "/cassowary/v1/history/9", 503),
        ("GET", "/eth/v9", 404),
        ("OPTIONS", "/eth/v1/beacon/states/head/validators", 200),
    ] {
        for origin in [ALLOWED_ORIGIN, "https://other.example"] {
            let url = format!("{}{path}", node.client.get_url());
            let request = reqwest::Client::new().request(method.parse().unwrap(), url);
            let request =
                request.header("origin", origin).header("access-control-request-method", "POST");
            let response = request.send().await.unwrap();
            assert_eq!(response.status(), expected_code, "{path}");
            let allowed_origin = response.headers().get("access-control-allow-origin");
            let allowed_origin = allowed_origin.map(|value| value.to_str().unwrap());
            assert_eq!(allowed_origin, (origin == ALLOWED_ORIGIN).then_some(origin), "{path}");
        }
    }
}
