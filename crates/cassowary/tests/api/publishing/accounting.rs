//! Which payloads a publisher counts as its own, and what it pays.

use super::*;

#[tokio::test]
async fn equal_payload_of_another_builder_is_not_counted() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["", "", "a", "a"]);
    network.losing_bid_count = 2;
    let builder = network.spawn_builder(&[network.get_url()], &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn finality_of_another_network_is_ignored() {
    let mut chain = create_chain(SEED + 1, 1000, 2100);
    let mut foreign_node = TestNode::start(chain.get_config(), chain.get_anchor(), true).await;
    foreign_node.extend_chain(&mut chain, 1950..2100);
    foreign_node.archive();
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let urls = [foreign_node.client.get_url().into(), network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn finality_of_an_earlier_launch_is_ignored() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let mut chain = create_chain(SEED, SLOT_MS, 60);
    let mut foreign_node = TestNode::start(chain.get_config(), chain.get_anchor(), true).await;
    let urls = [foreign_node.client.get_url().into(), network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() == lines.len()).await;
    // The other launch finalizes the slots of the bids, which this one never does meanwhile.
    let last_slot = network.included[lines.len() - 1].0;
    foreign_node.extend_chain(&mut chain, 1..last_slot + 128);
    foreign_node.archive();
    while network.read_slot() < last_slot + 128 {
        network.serve_until(|_| None::<()>).await;
    }
    network.expect_success(builder, &lines).await;
}

/// The second publisher has a copy of the key, as on another machine.
#[tokio::test]
async fn copies_of_a_key_with_one_bid_value_count_no_payload_twice() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let copy = tempfile::tempdir().unwrap();
    for name in ["network.toml", "key.json"] {
        std::fs::copy(network.get_path(name), copy.path().join(name)).unwrap();
    }
    let mut commands = [(); 2].map(|()| network.create_command(&[network.get_url()], &["a"; 8]));
    commands[1].current_dir(copy.path());
    let [mut first, second] = commands.map(|mut it| it.arg("--bid-value=5000000").spawn().unwrap());
    network.run_until(|_| first.try_wait().unwrap().is_some()).await;
    network.expect_success(second, &["a"; 16]).await;
    assert_eq!(first.wait().await.unwrap().code(), Some(0));
    assert!(network.node.bids.iter().all(|it| (4_000_001..=5_000_000).contains(&it.message.value)));
}

#[tokio::test]
async fn bid_value_without_room_for_a_nonce_is_refused() {
    let network = TestNetwork::start(SLOT_MS).await;
    let mut command = network.create_command(&[network.get_url()], &["a"]);
    assert_eq!(command.arg("--bid-value=999999").status().await.unwrap().code(), Some(1));
    assert!(network.read_log().contains("expected at least 1000000"), "{}", network.read_log());
}

#[tokio::test]
async fn publisher_stops_at_its_maximum_spend_and_continues_with_a_higher_one() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d"]);
    let spawn_builder = |network: &TestNetwork, max_spend: Gwei| {
        let mut command = network.create_command(&[network.get_url()], &lines);
        command.args(["--bid-value=100000000", &format!("--max-spend={max_spend}")]);
        command.spawn().unwrap()
    };
    // The second run has nothing left.
    for _ in 0..2 {
        let mut builder = spawn_builder(&network, 198_000_000);
        network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
        assert_eq!(builder.wait().await.unwrap().code(), Some(1));
        assert!(network.read_log().contains("a higher --max-spend"), "{}", network.read_log());
        assert!(network.included.len() <= 2);
    }
    let builder = spawn_builder(&network, Gwei::MAX);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn packed_input_survives_a_restart_and_the_light_client_restores_it() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let lines = Vec::from_iter((0..120_000).map(|number| format!("{number:0100}")));
    let lines = Vec::from_iter(lines.iter().map(String::as_str));
    let spawn_builder = |network: &TestNetwork| {
        network.create_command(&[network.get_url()], &lines).arg("--pack").spawn().unwrap()
    };
    let mut builder = spawn_builder(&network);
    network.run_until(|network| !network.included.is_empty()).await;
    builder.kill().await.unwrap();
    let mut builder = spawn_builder(&network);
    network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
    assert_eq!(builder.wait().await.unwrap().code(), Some(0), "{}", network.read_log());

    let [directory, position_file] = ["streams", "position"].map(|name| network.get_path(name));
    let [(first_slot, _), .., (last_slot, _)] = network.included[..] else { panic!("one payload") };
    let mut line_count = 0;
    for to_slot in [first_slot, last_slot] {
        let root = network.node.chain.get_finalized().root;
        let mut command = create_client_command(&network.get_url(), root, &["--from-slot=0"]);
        command.args([format!("--builder={BUILDER_INDEX}"), format!("--to-slot={to_slot}")]);
        command.arg("--unpack-dir").arg(&directory).arg("--position-file").arg(&position_file);
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        line_count += output.stdout.iter().filter(|byte| **byte == b'\n').count();
    }
    assert_eq!(line_count, network.included.len());
    let paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    assert!(paths.len() == 1 && paths[0].extension().is_none(), "{paths:?}");
    assert!(std::fs::read(&paths[0]).unwrap() == std::fs::read(network.get_path("input")).unwrap());
}

/// Starts a network at chain version 2, whose genesis is `age_seconds` old.
async fn start_paid_network(age_seconds: u64) -> TestNetwork {
    start_network_of_version(cassowary_types::LATEST_CHAIN_VERSION, age_seconds).await
}

async fn start_network_of_version(ledger_version: u64, age_seconds: u64) -> TestNetwork {
    TestNetwork::with_chain(ChainBuilder::with_options(&GenesisOptions {
        seed: SEED,
        genesis_time: read_system_time().as_secs() - age_seconds,
        slot_duration_ms: SLOT_MS,
        parameters: (ledger_version > 1).then(Default::default),
        ledger_version,
        ..GenesisOptions::default()
    }))
    .await
}

#[tokio::test]
async fn publisher_signs_nothing_without_a_usable_trusted_root() {
    let mut network = start_paid_network(10_000_000).await;
    let unknown_root = format!("--trusted-root={}", Root::repeat_byte(1));
    for (options, cause) in
        [(&[][..], "--accept-old-checkpoint"), (&[unknown_root], "no bootstrap")]
    {
        let mut command = network.create_command(&[network.get_url()], &["a"]);
        let status = tokio::time::timeout(TEST_TIMEOUT, command.args(options).status());
        assert_eq!(status.await.expect(cause).unwrap().code(), Some(1));
        assert!(network.read_log().contains(cause), "{}", network.read_log());
        assert!(
            network.read_progress().is_empty() || network.read_progress().contains("\"bids\":{}")
        );
    }
    let mut command = network.create_command(&[network.get_url()], &["a"]);
    let _builder = command.args(["--accept-old-checkpoint", NO_SEARCH_OPTION]).spawn().unwrap();
    network.serve_until_found(|it| it.node.bids.first().copied()).await;
}

#[tokio::test]
async fn balance_is_spent_once_and_then_the_publisher_says_that_it_is_insolvent() {
    let mut network = start_paid_network(1).await;
    let balance = network.chain.get_state().get_max_bid_value(BUILDER_INDEX).unwrap();
    let mut command = network.create_command(&[network.get_url()], &["a", "b", "c"]);
    let _builder = command.arg(format!("--bid-value={}", balance / 3 * 2)).spawn().unwrap();
    network.run_until(|network| network.included.len() == 2).await;
    let end_slot = network.read_slot() + 20;
    network.run_until(|network| network.read_slot() > end_slot).await;
    assert!(network.included.len() == 2 && network.read_log().contains("insolvent"));

    let key = BuilderKey::load(&network.get_path("key.json"), &network.node.config).unwrap();
    let signer = PayloadSigner { config: network.node.config.clone(), key };
    let parent = BidParent {
        parent_block_root: network.chain.get_head_root(),
        parent_payload_hash: network.chain.get_state().get_latest_bid().payload_hash,
    };
    let bid =
        signer.sign_bid(network.read_slot() + 1, parent, BUILDER_INDEX, 1_000_000, "c".into());
    let error = network.node.client.submit_bid(&bid.unwrap()).await.unwrap_err().to_string();
    assert!(error.contains("400: the bid is not covered"), "{error}");
}

#[tokio::test]
async fn paid_bid_is_refused_if_its_requests_are_those_of_a_release_that_cannot_decode_the_blocks()
{
    // A builder of 0.5.3 sends the first request. One of 0.6.0 has also asked for its terms.
    for (mut network, expected_refusals) in [
        (start_network_of_version(1, 1).await, [false, false]),
        (start_network_of_version(2, 1).await, [true, false]),
        (start_network_of_version(3, 1).await, [true, true]),
    ] {
        let key = BuilderKey::load(&network.get_path("key.json"), &network.node.config).unwrap();
        let signer = PayloadSigner { config: network.node.config.clone(), key };
        let public_key = signer.config.signature_scheme.derive_public_key(&signer.key.secret_key);
        let parent = BidParent {
            parent_block_root: network.chain.get_head_root(),
            parent_payload_hash: network.chain.get_state().get_latest_bid().payload_hash,
        };
        let bid = signer.sign_bid(2, parent, BUILDER_INDEX, 1, "a".into()).unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let url = format!("{}/eth/v1/beacon/execution_payload_bids", network.get_url());
        for is_refused in expected_refusals {
            let request = client.post(&url).header("Content-Type", "application/octet-stream");
            let response = tokio::spawn(request.body(bid.as_ssz_bytes()).send());
            network.serve_until_found(|_| response.is_finished().then_some(())).await;
            let response = response.await.unwrap().unwrap();
            assert_eq!(response.status(), if is_refused { 400 } else { 200 });
            assert_eq!(response.text().await.unwrap().contains("0.5.3"), is_refused);
            network.node.client.get_builder_terms(&public_key, 2).await.unwrap();
        }
    }
}

#[tokio::test]
async fn outbid_publisher_warns() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    network.losing_bid_count = usize::MAX;
    let _builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.run_until(|network| network.read_log().contains("no recent bid has won")).await;
}

#[tokio::test]
async fn key_without_an_index_gets_it_from_the_node() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let secret_key = derive_builder_secret_key(SEED, BUILDER_INDEX);
    let key = BuilderKey { builder_index: BuilderKey::NO_INDEX, secret_key };
    std::fs::remove_file(network.get_path("key.json")).unwrap();
    key.save(&network.get_path("key.json"), &network.node.config).unwrap();
    assert!(!std::fs::read_to_string(network.get_path("key.json")).unwrap().contains("index"));
    let builder = network.spawn_builder(&[network.get_url()], &["a", "b"]);
    network.expect_success(builder, &["a", "b"]).await;
}

/// The files are as release 0.5.3 writes them, after a bid for `b` that has won.
#[tokio::test]
async fn state_directory_of_format_version_1_is_continued() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let mut builder = network.spawn_builder(&[network.get_url()], &["b"]);
    network.run_until(|network| network.included.len() == 1).await;
    builder.kill().await.unwrap();
    let head = network.node.client.get_block(BlockId::Head).await.unwrap().message;
    let config = &network.node.config;
    let seed = hash_parts(&[config.genesis_block_root.as_slice(), &BUILDER_INDEX.to_le_bytes()]);
    let first_digest = hash_parts(&[seed.as_slice(), b"a"]);
    let progress = json!({
        "format_version": 1, "genesis_time": config.genesis_time, "finalized_count": 1,
        "offered_count": 2, "offered_digest": hash_parts(&[first_digest.as_slice(), b"b"]),
        "bids": { head.slot.to_string(): { head.get_bid().tree_hash_root().to_string(): 1 } },
    });
    let path = network.get_path(&format!("key.json.state/{first_digest:x}.json"));
    std::fs::write(&path, progress.to_string()).unwrap();
    let builder = network.spawn_builder(&[network.get_url()], &["a", "b", "c"]);
    network.expect_success(builder, &["b", "c"]).await;
    assert!(std::fs::read_to_string(path).unwrap().contains("\"offered_count\":0"));
}

#[tokio::test]
async fn later_run_starts_from_the_newest_proven_root() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.expect_success(builder, &["a"]).await;
    let shared = (network.get_url(), network.node.config.genesis_block_root.to_string());
    let answer_request = async move |request: Request| match shared {
        (_, root) if request.uri().path().ends_with(&root) => StatusCode::NOT_FOUND.into_response(),
        (url, _) => forward_request(&url, request).await,
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let builder = network.spawn_builder(&[url], &["b"]);
    network.expect_success(builder, &["a", "b"]).await;
}
