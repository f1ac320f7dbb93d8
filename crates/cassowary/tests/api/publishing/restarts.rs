//! A publisher's restarts, and what it needs to start.

use super::*;

#[tokio::test]
async fn restarts_continue_the_same_input_and_refuse_a_changed_one() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "a", "b", "a", "c", "d"]);
    let urls = [network.get_url()];
    let mut builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() == 2).await;
    builder.kill().await.unwrap();

    let mut builder = network.spawn_builder(&urls, &lines);
    network.run_until(|network| network.included.len() == 3).await;
    network.losing_bid_count = usize::MAX;
    let contents = Vec::from_iter(network.included.iter().map(|(_, line)| line));
    assert_eq!(contents, lines[..3]);
    network.run_until(|network| network.read_log().contains("finalized_count=3")).await;
    send_signal(&builder, Signal::TERM);
    assert_eq!(builder.wait().await.unwrap().code(), Some(1));

    for changed_lines in [&["a", "x", "b", "a", "c", "d"][..], &["a"]] {
        let status = network.spawn_builder(&urls, changed_lines).wait().await.unwrap();
        assert!(status.code() == Some(1) && network.read_log().contains("unfinished run"));
    }
    network.losing_bid_count = 0;
    let builder = network.spawn_builder(&urls, &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn restarted_builder_reveals_its_earlier_bid_and_excludes_a_second_process() {
    let (mut network, lines) = (TestNetwork::start(2000).await, ["a"]);
    let urls = [network.get_url()];
    let mut builder = network.spawn_builder_without_search(&urls, &lines);
    let bid = network.serve_until(TestNetwork::find_saved_bid).await.unwrap();
    let status = network.spawn_builder(&urls, &lines).wait().await.unwrap();
    assert!(status.code() == Some(1) && network.read_log().contains("in use"));
    builder.kill().await.unwrap();
    network.add_block_with_bid(bid);
    let _builder = network.spawn_builder(&urls, &lines);
    network.await_reveal().await;
    assert_eq!(network.included, [(bid.message.slot, "a".into())]);
}

#[tokio::test]
async fn progress_outlives_a_pipe_that_ends_with_a_signal() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let urls = [network.get_url()];
    let mut command = network.create_command(&urls, &[]);
    let mut builder = command.stdin(Stdio::piped()).spawn().unwrap();
    builder.stdin.as_mut().unwrap().write_all(b"a\nincomplete li").await.unwrap();
    network.run_until(|network| network.read_progress().contains("\"finalized_count\":1")).await;
    send_signal(&builder, Signal::HUP);
    drop(builder.stdin.take());
    network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
    assert_eq!(builder.wait().await.unwrap().code(), Some(1), "{}", network.read_log());

    // The builder finds the end of the pipe and the signal at once.
    for signal in [Signal::INT, Signal::TERM] {
        let mut builder = network.create_command(&urls, &[]).stdin(Stdio::piped()).spawn().unwrap();
        builder.stdin.as_mut().unwrap().write_all(b"a\n").await.unwrap();
        network.run_until(|network| network.read_log().contains("resuming")).await;
        send_signal(&builder, Signal::STOP);
        drop(builder.stdin.take());
        [signal, Signal::CONT].into_iter().for_each(|signal| send_signal(&builder, signal));
        assert_eq!(builder.wait().await.unwrap().code(), Some(1));
    }

    let builder = network.create_command(&urls, &["a"]).arg("--keep-progress").spawn().unwrap();
    network.expect_success(builder, &["a"]).await;
    let mut builder = network.create_command(&urls, &[]).stdin(Stdio::piped()).spawn().unwrap();
    builder.stdin.take().unwrap().write_all(b"a\n").await.unwrap();
    network.expect_success(builder, &["a"]).await;
    assert!(network.read_progress().contains("\"offered_count\":0"));
}

#[tokio::test]
async fn builder_needs_no_history_record_of_the_blocks_that_it_has_seen() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let url = network.get_url();
    let answer_request = async move |request: Request| match request.uri().path() {
        "/cassowary/v1/history" => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        _ => forward_request(&url, request).await,
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    network.losing_bid_count = 1;
    let builder = network.spawn_builder(&[url], &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn builder_warns_until_a_majority_of_the_sync_committee_signs() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    network.sync_participation = 0.3;
    let builder = network.spawn_builder(&[network.get_url()], &["a"]);
    network.run_until(|network| network.read_log().contains("slots old")).await;
    network.sync_participation = 0.56;
    network.expect_success(builder, &["a"]).await;
}

#[tokio::test]
async fn publisher_whose_nodes_are_all_of_another_launch_bids_nothing() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let (url, mut genesis) = (network.get_url(), network.node.client.get_genesis().await.unwrap());
    genesis.genesis_time += 1;
    let answer_request = async move |request: Request| match request.uri().path() {
        "/eth/v1/beacon/genesis" => json!({ "data": genesis }).to_string().into_response(),
        _ => forward_request(&url, request).await,
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let mut builder = network.spawn_builder(&[url], &["a"]);
    network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
    assert_eq!((builder.wait().await.unwrap().code(), network.node.bids.len()), (Some(1), 0));
    assert!(network.read_log().contains("genesis_time is"), "{}", network.read_log());
}
