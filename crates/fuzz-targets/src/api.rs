//! Every HTTP request gets an answer, and none is an internal error.

use std::sync::{Arc, LazyLock};

use arc_swap::ArcSwap;
use cassowary_api::{ApiContext, ChainStatus, serve};
use cassowary_network::{Network, NetworkOptions};
use cassowary_types::{Encode, PayloadSeal, SealKey, SignedPayloadSeal, get_epoch};
use metrics_exporter_prometheus::PrometheusBuilder;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

use crate::Input;
use crate::fixture::FIXTURE;
use crate::shards::{SEAL_KEY, draw_seal};

/// Each `$` is a parameter.
const PATHS: [&str; 27] = [
    "cassowary/v1/history/$?",
    "cassowary/v1/history/$?trusted_root=$",
    "cassowary/v1/history?start_slot=$&count=$",
    "cassowary/v1/history?start_slot=$&count=$&trusted_root=$",
    "cassowary/v1/builder/parents/$",
    "eth/v1/node/health?syncing_status=$",
    "eth/v1/node/peers?state=$&direction=$",
    "eth/v1/beacon/headers?slot=$",
    "eth/v1/beacon/headers?parent_root=$",
    "eth/v1/beacon/headers/$",
    "eth/v2/beacon/blocks/$",
    "eth/v1/beacon/blocks/$/root",
    "eth/v1/beacon/execution_payload_envelopes/$",
    "eth/v1/beacon/states/$/finality_checkpoints",
    "eth/v1/beacon/states/$/validators?id=$,$&status=$",
    "eth/v1/beacon/states/$/validators?start_index=$&count=$",
    "eth/v1/beacon/states/$/validators/$",
    "eth/v1/beacon/states/$/validator_balances?id=$",
    "eth/v1/beacon/states/$/root",
    "eth/v1/beacon/states/$/committees?epoch=$&slot=$",
    "eth/v1/beacon/states/$/sync_committees?epoch=$",
    "eth/v2/validator/duties/proposer/$",
    "eth/v1/beacon/light_client/bootstrap/$",
    "eth/v1/beacon/light_client/updates?start_period=$&count=$",
    "eth/v1/beacon/rewards/blocks/$",
    "cassowary/v1/local_validators?offset=$&count=$",
    "eth/v1/events?topics=$",
];
const WORDS: [&str; 8] =
    ["head", "finalized", "genesis", "justified", "active", "connected", "inbound", "0x"];
const MEDIA_TYPES: [&str; 3] =
    ["application/json", "application/octet-stream", "application/json;q=0.5,*/*;q=0.9"];

/// The runtime, a client and the URL of a server on loopback, which has no head thread.
static SERVER: LazyLock<(Runtime, reqwest::Client, String)> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let config = FIXTURE.config.clone();
    let options =
        NetworkOptions::new([1; 32], config.genesis_block_root, config.get_slot_duration());
    let status = ChainStatus {
        snapshot: Some(FIXTURE.snapshot.clone()),
        expiry_time: std::time::Duration::MAX,
        signing_expiry_time: std::time::Duration::MAX,
        stored_finalized: None,
        may_name_finality: true,
        voted_epoch: None,
        signing: Default::default(),
        key_list: Default::default(),
        sync_progress: Default::default(),
        readiness: cassowary_protocol::Readiness::Current,
    };
    let ((event_sender, events), (network, channels)) =
        (mpsc::channel(1), Network::start(options).unwrap());
    let context = ApiContext {
        start_finalized_epoch: 0,
        allowed_origins: Vec::new(),
        config,
        chain_status: Arc::new(ArcSwap::from_pointee(status)),
        events,
        queries: mpsc::channel(1).0,
        requested_slots: mpsc::channel(1).0,
        reads: mpsc::channel(1).0,
        requested_roots: mpsc::channel(1).0,
        chain_store: FIXTURE.chain_store.clone(),
        history: FIXTURE.reader.clone(),
        state_archive: None,
        history_progress: tokio::sync::watch::channel(Default::default()).1,
        network,
        metrics: PrometheusBuilder::new().build_recorder().handle(),
    };
    runtime.spawn(async move {
        let _open_channels = (event_sender, channels);
        serve(listener, context).await
    });
    (runtime, reqwest::Client::builder().no_proxy().build().unwrap(), url)
});

fn draw_parameter(input: &mut Input) -> String {
    let built = input.choose(&FIXTURE.blocks);
    let text = match input.draw_index(6) {
        0 => input.vary(built.header.slot).to_string(),
        1 => input.draw_index(300).to_string(),
        2 => input.draw_extreme().to_string(),
        3 => built.root.to_string(),
        4 => FIXTURE.get_anchor().checkpoint.root.to_string(),
        _ => input.choose(&WORDS).to_string(),
    };
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02x}"),
    };
    input.edit_rarely(text.as_bytes()).into_iter().map(escape).collect()
}

/// Returns the path, the media type and the body of a `POST`.
fn draw_upload(input: &mut Input) -> (String, &'static str, Vec<u8>) {
    const BID_PATH: &str = "eth/v1/beacon/execution_payload_bids";
    const ENVELOPE_PATH: &str = "eth/v1/beacon/execution_payload_envelopes";
    const KEY_PATH: &str = "cassowary/v1/builder/seal_keys";
    let ([json, ssz, _], built) = (MEDIA_TYPES, input.choose(&FIXTURE.blocks));
    let (bid, envelope) = (&built.block.message.body.signed_execution_payload_bid, &built.envelope);
    let message = PayloadSeal {
        beacon_block_root: built.root,
        ..draw_seal(input, &envelope.encode()).unwrap()
    };
    let key = SealKey { seal: SignedPayloadSeal { message, ..Default::default() }, key: SEAL_KEY };
    let ids = json!([input.vary(1).to_string(), input.vary(2).to_string()]);
    match input.draw_index(9) {
        0 => (BID_PATH.into(), json, serde_json::to_vec(bid).unwrap()),
        1 => (BID_PATH.into(), ssz, bid.as_ssz_bytes()),
        2 => (ENVELOPE_PATH.into(), json, serde_json::to_vec(envelope).unwrap()),
        3 => (ENVELOPE_PATH.into(), ssz, envelope.encode()),
        4 => (KEY_PATH.into(), json, serde_json::to_vec(&key).unwrap()),
        5 => (KEY_PATH.into(), ssz, key.as_ssz_bytes()),
        6 => (
            "cassowary/v1/builder/sealed_payloads".into(),
            ssz,
            [key.seal.as_ssz_bytes(), envelope.encode()].concat(),
        ),
        7 => (
            "eth/v1/beacon/states/head/validators".into(),
            json,
            json!({ "ids": ids }).to_string().into(),
        ),
        _ => {
            let route = input.choose(&[
                "validator/duties/attester",
                "validator/duties/sync",
                "validator/duties/ptc",
                "validator/liveness",
                "beacon/rewards/attestations",
                "beacon/rewards/sync_committee",
            ]);
            let epoch = input.vary(get_epoch(FIXTURE.snapshot.head_state.get_slot()));
            (format!("eth/v1/{route}/{epoch}"), json, ids.to_string().into())
        }
    }
}

pub fn check_requests(input: &mut Input) {
    let (runtime, client, url) = &*SERVER;
    let request = if input.draw_rare() {
        let (path, media_type, body) = draw_upload(input);
        client.post(format!("{url}{path}")).header(CONTENT_TYPE, media_type).body(input.edit(&body))
    } else {
        let mut parts = input.choose(&PATHS).split('$');
        let start = format!("{url}{}", parts.next().unwrap());
        client.get(parts.fold(start, |url, part| url + &draw_parameter(input) + part))
    };
    let media_type = input.choose(&MEDIA_TYPES).as_bytes();
    let mut accept = input.edit_rarely(media_type);
    accept.retain(u8::is_ascii_graphic);
    runtime.block_on(async {
        let response = request.header(ACCEPT, accept).send().await.unwrap();
        let (status, url) = (response.status(), response.url().clone());
        // The health route returns any code that `syncing_status` names, and events never end.
        if !url.path().ends_with("/health") && !url.path().ends_with("/events") {
            let body = response.text().await.unwrap();
            assert_ne!(status, 500, "{url}: {body}");
        }
    });
}
