//! A publisher whose nodes lie, hang or are absent.

use super::*;

/// Starts a server that claims that each bid that it receives is included and finalized, that no
/// block has the builder's bid, and that no record includes its payload.
async fn start_lying_server(node: ApiClient) -> String {
    let last_hash = Arc::new(Mutex::new(None));
    let answer_request = async move |request: Request| {
        let (path, payload_hash) = (request.uri().to_string(), *last_hash.lock());
        if path.ends_with("payload_bids") {
            let body = axum::body::to_bytes(request.into_body(), usize::MAX).await.ok()?;
            let bid = SignedExecutionPayloadBid::from_ssz_bytes(&body).unwrap().message;
            *last_hash.lock() = Some(bid.payload_hash);
            return Some(Vec::new());
        }
        if let Some((_, id)) = path.split_once("/blocks/") {
            let id = if id == "finalized" { BlockId::Head } else { id.parse().unwrap() };
            let mut block = node.get_block(id).await.ok()?;
            let bid = &mut block.message.body.signed_execution_payload_bid.message;
            (bid.parent_payload_hash, bid.builder_index) = (payload_hash?, 0);
            return Some(block.as_ssz_bytes());
        }
        let mut body: Value = node.get_json(&path).await.ok()?;
        for entry in body.get_mut("data").and_then(Value::as_array_mut).into_iter().flatten() {
            if let Some(is_included) = entry.get_mut("payload_included") {
                *is_included = json!(false);
            } else if let Some((hash, field)) =
                payload_hash.zip(entry.get_mut("parent_payload_hash"))
            {
                *field = json!(hash);
            }
        }
        Some(body.to_string().into_bytes())
    };
    let handler = async move |request| answer_request(request).await.ok_or(StatusCode::BAD_GATEWAY);
    start_server(Router::new().fallback(handler)).await
}

#[tokio::test]
async fn lying_server_causes_no_loss_and_no_duplicate() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d"]);
    network.losing_bid_count = 6;
    let urls = [start_lying_server(network.node.client.clone()).await, network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn hanging_dns_lookup_does_not_delay_the_exit() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    // glibc opens `HOSTALIASES` before it sends a query, and this pipe has no writer.
    let path = network.get_path("aliases");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR).unwrap();
    let mut command = network.create_command(&[network.get_url(), "spare:1".into()], &["a"]);
    network.expect_success(command.env("HOSTALIASES", path).spawn().unwrap(), &["a"]).await;
}

#[tokio::test]
async fn publisher_with_a_slow_clock_bids_in_time() {
    let mut network = TestNetwork::start(500).await;
    let mut config = network.node.config.clone();
    config.genesis_time += 2;
    config.save(&network.get_path("network.toml")).unwrap();
    let bid_slot = Arc::new(AtomicU64::new(0));
    let shared = (network.get_url(), bid_slot.clone());
    let mut genesis = network.node.client.get_genesis().await.unwrap();
    genesis.genesis_time = config.genesis_time;
    let answer_request = async move |request: Request| {
        let (url, bid_slot) = shared;
        if request.uri().path().ends_with("/genesis") {
            return json!({ "data": genesis }).to_string().into_response();
        }
        if let Some((_, slot)) = request.uri().path().split_once("/parents/") {
            bid_slot.store(slot.parse().unwrap(), Ordering::SeqCst);
        }
        forward_request(&url, request).await
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let _builder = network.spawn_builder(&[url], &["a"]);
    network.propose_until_found(|it| it.read_log().contains("a slow clock").then_some(())).await;
    let slot = network.read_slot() + 2;
    network.propose_until_found(|_| (bid_slot.load(Ordering::SeqCst) >= slot).then_some(())).await;
    assert!(network.read_slot() < slot, "the bid is late");
}

#[tokio::test]
async fn large_payload_is_revealed_after_an_outage_of_one_slot() {
    const OUTAGE: Duration = Duration::from_secs(4);
    for node_count in [1, 3] {
        let mut network = TestNetwork::start(OUTAGE.as_millis() as u64).await;
        let has_uploaded = Arc::new(AtomicBool::new(false));
        let shared =
            (network.get_url(), Arc::new(std::sync::OnceLock::new()), has_uploaded.clone());
        let answer_request = async move |request: Request| {
            let (url, outage_start, has_uploaded) = shared;
            let path = request.uri().path();
            if request.method() == "POST" && (path.contains("sealed") || path.contains("envelope"))
            {
                if outage_start.get_or_init(std::time::Instant::now).elapsed() < OUTAGE {
                    return StatusCode::SERVICE_UNAVAILABLE.into_response();
                }
                has_uploaded.store(true, Ordering::SeqCst);
            }
            forward_request(&url, request).await
        };
        let url = start_server(Router::new().fallback(answer_request)).await;
        let _builder =
            network.spawn_builder_without_search(&vec![url; node_count], &[&"a".repeat(300_000)]);
        let bid = network.serve_until_found(TestNetwork::find_bid).await;
        network.add_block_with_bid(bid);
        let end_slot = network.read_slot() + 4;
        let is_finished = |network: &TestNetwork| {
            has_uploaded.load(Ordering::SeqCst) || network.read_slot() > end_slot
        };
        network.serve_until_found(|network| is_finished(network).then_some(())).await;
        assert!(has_uploaded.load(Ordering::SeqCst), "no reveal with {node_count} nodes");
    }
}

#[tokio::test]
async fn hanging_upload_is_hedged_through_another_node() {
    let mut network = TestNetwork::start(4000).await;
    let upload_count = Arc::new(AtomicU64::new(0));
    let shared = (network.get_url(), upload_count.clone());
    let answer_request = async move |request: Request| {
        let (url, upload_count) = shared;
        if request.uri().path().ends_with("sealed_payloads")
            && upload_count.fetch_add(1, Ordering::SeqCst) == 0
        {
            std::future::pending::<()>().await;
        }
        forward_request(&url, request).await
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let line = String::from_iter((0..600_000).map(|_| rand::random_range('!'..='~')));
    let _builder = network.spawn_builder_without_search(&vec![url; 3], &[&line]);
    let bid = network.serve_until_found(TestNetwork::find_bid).await;
    network.add_block_with_bid(bid);
    network.await_reveal().await;
    assert!(upload_count.load(Ordering::SeqCst) >= 2 && network.included.len() == 1);
    assert!(network.read_slot() <= bid.message.slot, "the reveal is late");
}

#[tokio::test]
async fn payload_is_revealed_while_the_event_stream_is_half_open() {
    let mut network = TestNetwork::start(2000).await;
    let has_read_head = Arc::new(AtomicBool::new(false));
    let shared = (network.get_url(), has_read_head.clone());
    let answer_request = async move |request: Request| {
        let ((url, has_read_head), path) = (shared, request.uri().path().to_owned());
        if path.ends_with("/events") {
            let events = futures::stream::pending::<std::io::Result<Vec<u8>>>();
            return axum::body::Body::from_stream(events).into_response();
        }
        let response = forward_request(&url, request).await;
        has_read_head.fetch_or(path.ends_with("/blocks/head"), Ordering::SeqCst);
        response
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let _builder = network.spawn_builder_without_search(&[url], &["a"]);
    let find_bid =
        |it: &TestNetwork| it.find_bid().filter(|_| has_read_head.load(Ordering::SeqCst));
    let bid = network.serve_until_found(find_bid).await;
    network.add_block_with_bid(bid);
    network.await_reveal().await;
    assert_eq!(network.included, [(bid.message.slot, "a".into())]);
}

#[tokio::test]
async fn paused_node_does_not_delay_the_input() {
    let paused_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["line"; 30]);
    let urls = [paused_listener.local_addr().unwrap().to_string(), network.get_url()];
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn builder_continues_after_an_outage_whose_blocks_no_root_finds() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d", "e"]);
    let (is_down, first_slot) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let shared = (network.node.client.clone(), is_down.clone(), first_slot.clone());
    let answer_request = async move |request: Request| {
        let (node, is_down, first_slot) = shared;
        let root = request.uri().path().split_once("/blocks/0x").map(|(_, root)| root.parse());
        let header = match root {
            Some(root) => node.get_header(BlockId::Root(root.unwrap())).await.ok(),
            None => None,
        };
        let is_old =
            header.is_some_and(|it| it.header.message.slot < first_slot.load(Ordering::SeqCst));
        match is_old || is_down.load(Ordering::SeqCst) {
            true => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            false => forward_request(node.get_url(), request).await,
        }
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let builder = network.spawn_builder(&[url], &lines);
    network.run_until(|network| network.included.len() == 2).await;
    is_down.store(true, Ordering::SeqCst);
    let outage_slot = network.read_slot();
    network.run_until(|network| network.get_finalized_slot() > outage_slot + 16).await;
    first_slot.store(network.get_finalized_slot(), Ordering::SeqCst);
    is_down.store(false, Ordering::SeqCst);
    network.expect_success(builder, &lines).await;
}
