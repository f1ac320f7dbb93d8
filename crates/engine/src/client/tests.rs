#![allow(clippy::unwrap_used)]

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;

use serde_json::{Value, json};

use super::*;

/// Starts a mock client. `answer` maps a token and a request to an HTTP status and a body.
fn start_server(
    answer: impl Fn(&str, &Value) -> (u16, Value) + Send + Sync + 'static,
) -> ApiClient {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let endpoint = ApiClient::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let (mut reader, answer) = (BufReader::new(stream.unwrap()), answer.clone());
            std::thread::spawn(move || {
                let lines = reader.by_ref().lines().map_while(Result::ok);
                let headers = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let find_header = |name| headers.iter().find_map(|it| it.strip_prefix(name));
                let mut body = vec![0; find_header("content-length: ")?.parse().ok()?];
                reader.read_exact(&mut body).ok()?;
                let request = serde_json::from_slice(&body).ok()?;
                let (code, body) = answer(find_header("authorization: Bearer ")?, &request);
                write!(reader.get_mut(), "HTTP/1.1 {code} \r\nconnection: close\r\n\r\n{body}").ok()
            });
        }
    });
    endpoint
}

/// Answers as a Prague client whose head has `head_number`, and refuses the method or block `target`.
fn start_refusing_server(
    head_number: u64,
    target: &'static str,
    code: i64,
    message: &'static str,
) -> ApiClient {
    start_server(move |_, request| {
        let mut block =
            json!({ "hash": Root::ZERO, "number": U64::from(head_number), "timestamp": "0x0" });
        (block["parentBeaconBlockRoot"], block["requestsHash"]) =
            (json!(Root::ZERO), json!(Root::ZERO));
        let body = match request["method"].as_str() {
            _ if request["method"] == target || request["params"][0] == target => {
                json!({ "error": { "code": code, "message": message } })
            }
            Some("eth_chainId") => json!({ "result": "0x7" }),
            Some("eth_getBlockByNumber") => json!({ "result": block }),
            _ => json!({ "error": { "code": METHOD_NOT_FOUND_CODE, "message": "" } }),
        };
        (200, body)
    })
}

fn create_client(endpoint: ApiClient, secret: &str) -> (EngineClient, tempfile::NamedTempFile) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, secret).unwrap();
    (EngineClient::new(endpoint, file.path()).unwrap(), file)
}

#[tokio::test]
async fn only_an_unknown_block_means_that_the_client_has_finalized_none() {
    for (head_number, code, message, is_none) in [
        (5, UNKNOWN_BLOCK_CODE, "Unknown block", true),
        (5, -32000, "finalized block not found", true),
        (5, INTERNAL_ERROR_CODE, "I/O error", false),
        (5, -32000, "leveldb: not found", false),
        (0, -32000, "no such tag", true),
    ] {
        let endpoint = start_refusing_server(head_number, "finalized", code, message);
        let status = create_client(endpoint, &"5a".repeat(32)).0.get_status().await;
        assert_eq!(
            status.ok().map(|it| it.finalized.is_none()),
            is_none.then_some(true),
            "{message}"
        );
    }
}

#[tokio::test]
async fn any_refusal_of_the_schedule_leaves_the_fork_of_the_genesis_block() {
    for code in [METHOD_NOT_FOUND_CODE, -32600, INTERNAL_ERROR_CODE] {
        let endpoint = start_refusing_server(0, "eth_config", code, "disabled");
        let config = create_client(endpoint, &"5a".repeat(32)).0.get_config().await.unwrap();
        assert_eq!(config.execution.fork, Fork::Prague);
        assert_eq!(config.schedule_error.is_some(), code != METHOD_NOT_FOUND_CODE);
    }
}

#[tokio::test]
async fn refused_token_makes_the_client_read_its_secret_again() {
    let (signer, _) = create_client(start_server(|_, _| (500, Value::Null)), &"5b".repeat(32));
    let endpoint = start_server(move |token, _| {
        let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1).unwrap()).unwrap();
        let time = serde_json::from_slice::<Value>(&claims).unwrap()["iat"].as_u64().unwrap();
        (if token == signer.create_token(time) { 200 } else { 401 }, json!({ "result": null }))
    });
    let (client, file) = create_client(endpoint, &"5a".repeat(32));
    let send_request = || client.send_request(ClientRequest::GetBlockHash(0), Fork::Prague);
    for text in ["half written".into(), format!("\u{feff}0x{}\r\n", "5b".repeat(32))] {
        std::fs::write(&file, text).unwrap();
        assert!(matches!(send_request().await, Err(CallError::Unauthorized)));
    }
    assert!(send_request().await.is_ok());
}

#[tokio::test]
async fn refused_host_name_is_not_blamed_on_the_secret() {
    let (client, _) = create_client(start_server(|_, _| (403, Value::Null)), &"5a".repeat(32));
    let error = client.get_config().await.err().unwrap().to_string();
    assert!(error.contains("403") && error.contains("host name"), "{error}");
}

#[tokio::test]
async fn block_that_outlasts_the_timeout_is_judged_by_a_later_call() {
    let endpoint = start_server(|_, _| {
        std::thread::sleep(Duration::from_millis(200));
        (200, json!({ "result": { "status": "VALID" } }))
    });
    let (client, _) = create_client(endpoint, &"5a".repeat(32));
    client.lock_settings().payload_timeout = Duration::from_millis(1);
    for _ in 0..20 {
        match client.send_payload("engine_newPayloadV4", NO_PARAMETERS).await {
            Err(CallError::Timeout { .. }) => {}
            result => return assert!(result.is_ok()),
        }
    }
    panic!("the timeout has not grown");
}

#[test]
fn fork_is_that_of_the_genesis_block_and_no_other_may_follow() {
    let identify = |field_count: usize, schedule: Value| {
        let mut genesis = json!({ "hash": Root::ZERO, "number": "0x0", "timestamp": "0x5" });
        let fields = ["parentBeaconBlockRoot", "requestsHash", "blockAccessListHash"];
        fields[..field_count].iter().for_each(|name| genesis[name] = json!(Root::ZERO));
        let schedule: Option<_> = serde_json::from_value(schedule).unwrap();
        identify_fork(&serde_json::from_value(genesis).unwrap(), schedule.as_ref()).ok()
    };
    let prague = json!({ "activationTime": 0, "precompiles": { "BLS12_G1ADD": "0x0b" } });
    let [osaka, later] =
        [5, 6].map(|it| json!({ "activationTime": it, "precompiles": { "P256VERIFY": "0x" } }));
    let forks = [0, 1, 2, 3].map(|field_count| identify(field_count, Value::Null));
    assert_eq!(forks, [None, Some(Fork::Cancun), Some(Fork::Prague), None]);
    assert_eq!(identify(2, json!({ "current": prague })), Some(Fork::Prague));
    assert_eq!(identify(2, json!({ "current": osaka, "next": null })), Some(Fork::Osaka));
    assert_eq!(identify(2, json!({ "current": prague, "next": later })), None);
    assert_eq!(identify(2, json!({ "current": later })), None);
}

/// ethrex sends the first under Cancun, and EthereumJS the second.
#[test]
fn built_payload_may_have_null_requests_and_further_fields() {
    let fixture = include_str!("../../tests/rules-1.json");
    let mut fixture: serde_json::Value = serde_json::from_str(fixture).unwrap();
    let content: Bytes = serde_json::from_value(fixture["client_blocks"][0][1].take()).unwrap();
    let block: ExecutionBlock = ssz::Decode::from_ssz_bytes(&content[8..]).unwrap();
    let mut json =
        serde_json::json!({ "executionPayload": block.payload, "executionRequests": null });
    json["executionPayload"]["requestsHash"] = "0x".into();
    let built: BuiltPayload = serde_json::from_value(json).unwrap();
    assert_eq!(ExecutionPayloadV3::from(built.execution_payload), block.payload);
}
