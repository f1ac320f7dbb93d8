//! The Keymanager API of a node and of a signer.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::Duration;

use cassowary_keystore::{Interchange, Kdf, KeyHistory, Keystore, Password};
use cassowary_storage::KeyFile;
use cassowary_types::memory::compute_memory_limit;
use cassowary_types::{NetworkConfig, PublicKey, SecretKey, get_epoch, read_system_time};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::fixture::{TEST_TIMEOUT, Workspace, read_log_until};

const KEYSTORES: &str = "/eth/v1/keystores";
const NETWORK: &str = "--network net/network.toml --listen 127.0.0.1:0";

/// A process with a Keymanager API.
struct Holder {
    process: Child,
    url: String,
    token: String,
    /// The log line that ends its start.
    start_line: Value,
}

impl Holder {
    async fn start(
        workspace: &Workspace,
        command: &str,
        keys_directory: &str,
        options: &str,
    ) -> Self {
        let arguments = format!(
            "--log-format json {command} {NETWORK} --keys-dir {keys_directory} --api 127.0.0.1:0 \
             --keymanager-api 127.0.0.1:0 {options}"
        );
        let mut process =
            workspace.create_command(&arguments).stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(process.stderr.take().unwrap()).lines();
        let line = read_log_until(&mut log, "started the Keymanager API").await;
        let start_line = read_log_until(&mut log, &format!("started the {command}")).await;
        tokio::spawn(async move { while let Ok(Some(_)) = log.next_line().await {} });
        let token = fs::read_to_string(workspace.get_path(line["token_file"].as_str().unwrap()));
        let url = format!("http://{}", line["api"].as_str().unwrap());
        Self { process, url, token: token.unwrap().trim().into(), start_line }
    }

    async fn send_request(&self, method: Method, path: &str, body: Value) -> (u16, Value) {
        let request = reqwest::Client::new().request(method, format!("{}{path}", self.url));
        let response = request.bearer_auth(&self.token).json(&body).send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    /// Returns the statuses of an import or a deletion, and the whole response.
    async fn change_keys(&self, method: Method, body: Value) -> (Value, Value) {
        let (code, body) = self.send_request(method, KEYSTORES, body).await;
        assert_eq!(code, 200, "{body}");
        (body["data"].as_array().unwrap().iter().map(|it| it["status"].clone()).collect(), body)
    }

    async fn count_keys(&self) -> usize {
        self.send_request(Method::GET, KEYSTORES, Value::Null).await.1["data"]
            .as_array()
            .unwrap()
            .len()
    }
}

/// Polls `url` until its `data` satisfies `is_expected`.
async fn wait_for_data(url: &str, is_expected: impl Fn(&Value) -> bool) {
    let poll_data = async {
        while !is_expected(&reqwest::get(url).await.unwrap().json::<Value>().await.unwrap()["data"])
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_data).await.expect(url);
}

/// Returns the key of validator 0, and a cheap keystore of it with the password "secret".
fn create_keystore(workspace: &Workspace) -> (PublicKey, SecretKey, String) {
    let config = NetworkConfig::load(&workspace.get_path("net/network.toml")).unwrap();
    let key_file = KeyFile::open(&workspace.get_path("net/keys/node-0"), &config, None).unwrap();
    let (_, secret_key) = key_file.read_keys().unwrap().remove(0);
    let public_key = config.signature_scheme.derive_public_key(&secret_key);
    let encryption_key = Kdf::create_scrypt(16).derive_key(&Password::new("secret")).unwrap();
    let keystore = Keystore::encrypt(&secret_key, &public_key, &encryption_key).to_json();
    (public_key, secret_key, keystore)
}

#[tokio::test]
async fn key_moves_from_a_node_to_a_signer_where_it_votes_and_exits() {
    let workspace = Workspace::create_with("--nodes 1 --slot-ms 200 --genesis-delay 3").await;
    let (public_key, secret_key, keystore) = create_keystore(&workspace);
    let node = Holder::start(&workspace, "node", "net/keys/node-0", "--data-dir data").await;
    fs::create_dir(workspace.get_path("signer")).unwrap();
    fs::write(workspace.get_path("token"), "0123456789abcdef".repeat(4)).unwrap();
    fs::set_permissions(workspace.get_path("token"), fs::Permissions::from_mode(0o600)).unwrap();
    let signer_options = "--token-file token --keys-password-file token";
    let mut signer = Holder::start(&workspace, "signer", "signer", signer_options).await;
    let [peer, signer_address] =
        [&node, &signer].map(|it| it.start_line["listen"].as_str().unwrap());
    let options = format!("--peer {peer} --signer {signer_address} --signer-token-file token");
    let attached_node = workspace.start_node("attached", &options).await;
    let api_url = attached_node.client.get_url().to_string();
    let mut log = attached_node.log;
    tokio::spawn(async move { while let Ok(Some(_)) = log.next_line().await {} });
    wait_for_data(&format!("{api_url}/cassowary/v1/status"), |it| it["head"].is_object()).await;

    let pubkeys = json!({ "pubkeys": [public_key, PublicKey::default()] });
    let (statuses, _) = node.change_keys(Method::DELETE, pubkeys.clone()).await;
    assert_eq!((statuses, node.count_keys().await), (json!(["deleted", "not_found"]), 63));
    let (statuses, deletion) = node.change_keys(Method::DELETE, pubkeys).await;
    assert_eq!(statuses, json!(["not_active", "not_found"]));
    let import = json!({
        "keystores": [keystore, keystore, keystore, "{}"],
        "passwords": ["wrong", "secret", "secret", "secret"],
        "slashing_protection": deletion["slashing_protection"],
    });
    let (statuses, _) = signer.change_keys(Method::POST, import).await;
    assert_eq!(statuses, json!(["error", "imported", "duplicate", "error"]));
    for name in ["net/keys/node-0", "signer"] {
        let text =
            fs::read_to_string(workspace.get_path(name).join("validator_keys.json")).unwrap();
        assert!(!text.contains(&format!("{:x}", secret_key.0)), "{name}");
    }
    let has_voted =
        |data: &Value| data["validators"][0]["duties"]["votes"]["included"].as_str() > Some("0");
    wait_for_data(&format!("{api_url}/cassowary/v1/local_validators"), has_voted).await;

    let path = format!("/eth/v1/validator/{}/voluntary_exit", public_key.0);
    assert_eq!(node.send_request(Method::POST, &path, Value::Null).await.0, 404);
    assert_eq!(
        signer.send_request(Method::POST, &format!("{path}?epoch=999"), Value::Null).await.0,
        400
    );
    let (_, exit) = signer.send_request(Method::POST, &path, Value::Null).await;
    let request =
        reqwest::Client::new().post(format!("{api_url}/eth/v1/beacon/pool/voluntary_exits"));
    assert_eq!(request.json(&exit["data"]).send().await.unwrap().status(), 200);
    let url = format!("{api_url}/eth/v1/beacon/states/head/validators/0");
    wait_for_data(&url, |data| data["status"] == "active_exiting").await;

    signer.process.kill().await.unwrap();
    assert_eq!(
        Holder::start(&workspace, "signer", "signer", signer_options).await.count_keys().await,
        1
    );
}

#[tokio::test]
async fn refused_requests_and_failed_writes_change_no_key() {
    let workspace = Workspace::create().await;
    let (public_key, _, keystore) = create_keystore(&workspace);
    let mut node = Holder::start(&workspace, "node", "net/keys/node-0", "--data-dir data").await;
    let deletion = json!({ "pubkeys": [public_key] });
    let import = json!({ "keystores": [keystore], "passwords": ["secret"] });
    assert_eq!(reqwest::get(format!("{}{KEYSTORES}", node.url)).await.unwrap().status(), 401);
    node.token.push('0');
    assert_eq!(node.send_request(Method::DELETE, KEYSTORES, deletion.clone()).await.0, 403);
    node.token.pop();
    let api_url = format!("http://{}{KEYSTORES}", node.start_line["api"].as_str().unwrap());
    assert_eq!(reqwest::get(api_url).await.unwrap().status(), 404);
    for (field, value) in [
        ("passwords", json!([])),
        ("passwords", json!("secret")),
        ("slashing_protection", json!("{}")),
    ] {
        let mut body = import.clone();
        body[field] = value;
        let (code, body) = node.send_request(Method::POST, KEYSTORES, body).await;
        assert!(code == 400 && !body.to_string().contains("secret"), "{body}");
    }

    // No file can replace a directory.
    let staging_path = workspace.get_path("net/keys/node-0/validator_keys.json.new");
    for (method, body, status, key_count) in
        [(Method::DELETE, deletion, "deleted", 64), (Method::POST, import, "imported", 63)]
    {
        fs::create_dir(&staging_path).unwrap();
        assert_eq!(node.change_keys(method.clone(), body.clone()).await.0, json!(["error"]));
        assert_eq!(node.count_keys().await, key_count);
        fs::remove_dir(&staging_path).unwrap();
        assert_eq!(node.change_keys(method, body).await.0, json!([status]));
    }
}

#[tokio::test]
async fn an_import_stores_every_history_of_its_request() {
    let workspace = Workspace::create().await;
    let (public_key, _, keystore) = create_keystore(&workspace);
    let config = NetworkConfig::load(&workspace.get_path("net/network.toml")).unwrap();
    let node = Holder::start(&workspace, "node", "net/keys/node-0", "--data-dir data").await;
    let target_epoch = get_epoch(config.get_slot_at(read_system_time())) + 4;
    let history = KeyHistory { vote_epochs: Some((0, target_epoch)), ..KeyHistory::default() };
    // The node has the first key, and the request has no keystore of the second.
    let pubkeys = [public_key, PublicKey([1; 48].into())];
    let histories = Interchange::from_iter(pubkeys.map(|key| (key, history)));
    let import = json!({
        "keystores": [keystore],
        "passwords": ["secret"],
        "slashing_protection": histories.to_json(config.genesis_validators_root),
    });
    assert_eq!(node.change_keys(Method::POST, import).await.0, json!(["duplicate"]));
    let (_, deletion) = node.change_keys(Method::DELETE, json!({ "pubkeys": pubkeys })).await;
    let text = deletion["slashing_protection"].as_str().unwrap();
    let histories = Interchange::read(text.as_bytes(), config.genesis_validators_root).unwrap();
    for key in pubkeys {
        assert!(histories.get_history(&key).unwrap().vote_epochs.unwrap().1 >= target_epoch);
    }
}

#[tokio::test]
async fn memory_limit_counts_the_keys_of_the_start_and_imported_ones() {
    let workspace = Workspace::create_with("--nodes 1 --validators 64 --slot-ms 200").await;
    let (_, _, keystore) = create_keystore(&workspace);
    let wait_for_limit = async |node: &Holder, local_key_count, derivation_bytes: usize| {
        let url = format!("http://{}/metrics", node.start_line["api"].as_str().unwrap());
        let limit_bytes = compute_memory_limit(64, local_key_count) + derivation_bytes;
        assert!(limit_bytes > compute_memory_limit(64, 0));
        let expected_line = format!("\ncassowary_memory_limit_bytes {limit_bytes}\n");
        let poll_metrics = async {
            while !reqwest::get(&url).await.unwrap().text().await.unwrap().contains(&expected_line)
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, poll_metrics).await.expect(&expected_line);
    };
    let mut node = Holder::start(&workspace, "node", "net/keys/node-0", "--data-dir data").await;
    wait_for_limit(&node, 64, 0).await;
    node.process.kill().await.unwrap();

    fs::create_dir(workspace.get_path("empty")).unwrap();
    let node = Holder::start(&workspace, "node", "empty", "--data-dir other-data").await;
    let body = json!({ "keystores": [keystore], "passwords": ["secret"] });
    assert_eq!(node.change_keys(Method::POST, body).await.0, json!(["imported"]));
    // The keystore has scrypt with n = 16 and r = 8.
    wait_for_limit(&node, 1, 16 * 8 * 128).await;
}

#[tokio::test]
async fn list_of_many_keys_stays_within_the_memory_limit() {
    const KEY_COUNT: usize = 200_000;
    let arguments = format!("--nodes 1 --validators {KEY_COUNT} --genesis-delay 600");
    let workspace = Workspace::create_with(&arguments).await;
    let node = Holder::start(&workspace, "node", "net/keys/node-0", "--data-dir data").await;
    assert_eq!(node.count_keys().await, KEY_COUNT);
    let status =
        fs::read_to_string(format!("/proc/{}/status", node.process.id().unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_kib: usize = line.trim_end_matches("kB").trim().parse().unwrap();
    assert!(peak_kib * 1024 <= compute_memory_limit(KEY_COUNT, KEY_COUNT), "{peak_kib} KiB");
}
