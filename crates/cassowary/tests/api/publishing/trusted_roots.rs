//! Only the age of a publisher's newest root, or a refusal by all of its nodes, ends its proof of finality.

use cassowary_types::Parameters;
use cassowary_types::constants::SLOTS_PER_EPOCH;

use super::*;

/// A root of `start_network` has expired after this.
const TRUST_PERIOD_SLOTS: u64 = 12 * SLOTS_PER_EPOCH;

async fn start_network() -> TestNetwork {
    let genesis_time = read_system_time().as_secs() - 1;
    let parameters = Parameters {
        genesis_time,
        slot_duration_ms: SLOT_MS,
        withdrawal_delay_epochs: 8,
        ..Parameters::DEFAULT
    };
    TestNetwork::with_chain(ChainBuilder::with_options(&GenesisOptions {
        seed: SEED,
        genesis_time,
        slot_duration_ms: SLOT_MS,
        parameters: Some(parameters),
        ..GenesisOptions::default()
    }))
    .await
}

#[tokio::test]
async fn response_that_outlasts_the_trust_period_does_not_end_a_current_publisher() {
    let mut network = start_network().await;
    let end_slot = network.read_slot() + TRUST_PERIOD_SLOTS + SLOTS_PER_EPOCH;
    let shared = (network.get_url(), network.node.config.get_slot_start(end_slot));
    let answer_request = async move |request: Request| {
        let (url, end_time) = shared;
        if !request.uri().path().ends_with("/finality_update") {
            return forward_request(&url, request).await;
        }
        let send_spaces = move |()| async move {
            tokio::time::sleep(Duration::from_millis(200)).await;
            (read_system_time() < end_time).then(|| (std::io::Result::Ok(vec![b' '; 1024]), ()))
        };
        axum::body::Body::from_stream(futures::stream::unfold((), send_spaces)).into_response()
    };
    let urls = [start_server(Router::new().fallback(answer_request)).await, network.get_url()];
    let mut builder = network.create_command(&urls, &[]).stdin(Stdio::piped()).spawn().unwrap();
    builder.stdin.as_mut().unwrap().write_all(b"a\n").await.unwrap();
    network.run_until(|network| network.read_slot() > end_slot + 16).await;
    drop(builder.stdin.take());
    network.expect_success(builder, &["a"]).await;
}

#[tokio::test]
async fn expiry_of_the_root_that_stands_in_for_the_stored_one_does_not_end_a_publisher() {
    let mut network = start_network().await;
    network.run_until(|network| network.read_slot() > 6 * SLOTS_PER_EPOCH).await;
    let builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.expect_success(builder, &["a"]).await;
    let config = network.node.config.clone();
    let url = start_proxy(&network.node, move |path| {
        let is_starting = config.get_slot_at(read_system_time()) < TRUST_PERIOD_SLOTS + 16;
        let is_served = !path.contains("/light_client/")
            || path.ends_with(&config.genesis_block_root.to_string());
        (is_starting && !is_served).then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
    });
    let builder = network.spawn_builder(&[url.await], &["b"]);
    network.expect_success(builder, &["a", "b"]).await;
}

#[tokio::test]
async fn outage_does_not_count_as_a_refusal_of_the_trusted_root() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    network.run_until(|network| network.get_finalized_slot() > 0).await;
    let (genesis_count, bootstrap_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let url = start_proxy(&network.node, move |path| {
        let is_refused = |suffix, count: &AtomicU64, limit| {
            path.contains(suffix) && count.fetch_add(1, Ordering::SeqCst) < limit
        };
        (is_refused("/genesis", &genesis_count, 130)
            || is_refused("/bootstrap/", &bootstrap_count, 3))
        .then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
    });
    let mut command = network.create_command(&[url.await], &["a"]);
    command.arg(format!("--trusted-root={}", network.node.chain.get_finalized().root));
    network.expect_success(command.spawn().unwrap(), &["a"]).await;
}
