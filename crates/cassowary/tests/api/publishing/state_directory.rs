//! No state of a publisher's directory makes it repeat a message.

use std::path::Path;

use super::*;

fn copy_directory(source: &Path, target: &Path) {
    _ = std::fs::remove_dir_all(target);
    std::fs::create_dir(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

/// Removes the files and fields that release 0.6.0 does not write.
fn convert_to_release_0_6_0(directory: &Path) {
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_name().unwrap().to_str().unwrap();
        if name.starts_with("nonce-") {
            std::fs::remove_file(path).unwrap();
        } else if name.ends_with(".json") || name == "trusted-root" {
            let mut fields: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
            for key in ["nonce", "checked_slot", "save_count", "other_save_count", "has_nonce"] {
                fields.as_object_mut().unwrap().remove(key);
            }
            std::fs::write(path, fields.to_string()).unwrap();
        }
    }
}

impl TestNetwork {
    async fn run_builder(&mut self, url: String, lines: &[&str], options: &[&str]) -> Option<i32> {
        let mut builder = self.create_command(&[url], lines).args(options).spawn().unwrap();
        self.run_until(|_| builder.try_wait().unwrap().is_some()).await;
        builder.wait().await.unwrap().code()
    }

    /// Requires exit code 1 with `expected_message`, and no further payload.
    async fn expect_refusal(&mut self, lines: &[&str], expected_message: &str) {
        let (mut builder, count) =
            (self.spawn_builder(&[self.get_url()], lines), self.included.len());
        self.run_until(|it| builder.try_wait().unwrap().is_some() || it.included.len() > count)
            .await;
        assert_eq!(self.included.len(), count, "{:?}", self.included);
        assert_eq!(builder.wait().await.unwrap().code(), Some(1));
        assert!(self.read_log().contains(expected_message), "{}", self.read_log());
    }

    async fn kill_builder_after(&mut self, lines: &[&str], included_count: usize) {
        let mut builder = self.spawn_builder(&[self.get_url()], lines);
        self.run_until(|network| network.included.len() == included_count).await;
        builder.kill().await.unwrap();
    }
}

/// A process that is killed at its exit leaves the same files as one that has exited.
#[tokio::test]
async fn completed_input_is_refused_and_others_with_its_first_message_are_published() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    let (urls, mut expected) = ([network.get_url()], Vec::new());
    for other_lines in [&lines[..], &["a", "b"], &["a", "b", "x"]] {
        expected.extend(other_lines);
        let builder = network.spawn_builder(&urls, other_lines);
        network.expect_success(builder, &expected).await;
        network.expect_refusal(&lines, "records an equal input").await;
    }
    let mut command = network.create_command(&urls, &lines);
    command.args(["--state-dir=other", &format!("--first-slot={}", network.read_slot())]);
    network.expect_success(command.spawn().unwrap(), &[&expected[..], &lines].concat()).await;
}

#[tokio::test]
async fn lost_directory_refuses_an_earlier_input_also_after_a_new_one() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c"]);
    network.kill_builder_after(&lines, 2).await;
    std::fs::remove_dir_all(network.get_path("key.json.state")).unwrap();
    // The lost payloads are unfinalized in the first refusal, and finalized in the second.
    network.expect_refusal(&lines, "with the start of the input").await;
    let builder = network.spawn_builder(&[network.get_url()], &["x"]);
    network.expect_success(builder, &["a", "b", "x"]).await;
    network.expect_refusal(&lines, "with the start of the input").await;
}

#[tokio::test]
async fn lost_directory_refuses_an_earlier_input_after_another_with_its_first_message() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["header", "a", "b"]);
    network.kill_builder_after(&lines, 2).await;
    std::fs::remove_dir_all(network.get_path("key.json.state")).unwrap();
    let mut command = network.create_command(&[network.get_url()], &["header", "x"]);
    command.arg(format!("--first-slot={}", network.included[1].0 + 1));
    network.expect_success(command.spawn().unwrap(), &["header", "a", "header", "x"]).await;
    network.expect_refusal(&lines, "with the start of the input").await;
}

#[tokio::test]
async fn lost_directory_refuses_an_earlier_stream_and_publishes_another() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    for (line, expected_code, expected_count) in [("a", 0, 1), ("a", 1, 1), ("b", 0, 2)] {
        let mut command = network.create_command(&[network.get_url()], &[line]);
        let mut builder = command.args(["--pack", "--keep-progress"]).spawn().unwrap();
        network.run_until(|_| builder.try_wait().unwrap().is_some()).await;
        let actual = (builder.wait().await.unwrap().code(), network.included.len());
        assert_eq!(actual, (Some(expected_code), expected_count), "{}", network.read_log());
        std::fs::remove_dir_all(network.get_path("key.json.state")).unwrap();
    }
}

#[tokio::test]
async fn deleted_payload_ends_the_search_unless_the_directory_is_of_release_0_6_0() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let [directory, backup] = ["key.json.state", "backup"].map(|it| network.get_path(it));
    assert_eq!(network.run_builder(network.get_url(), &["a"], &["--pack"]).await, Some(0));
    let mut entries = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let progress_path = entries.find(|path| path.extension().is_some_and(|it| it == "json"));
    // Release 0.6.0 removes the progress of a completed input.
    std::fs::remove_file(progress_path.unwrap()).unwrap();
    copy_directory(&directory, &backup);
    convert_to_release_0_6_0(&backup);
    std::fs::remove_dir_all(&directory).unwrap();

    let suffix = format!("envelopes/{}", network.included[0].0);
    let url = start_proxy(&network.node, move |path| {
        path.ends_with(&suffix).then(|| StatusCode::GONE.into_response())
    });
    let url = url.await;
    assert_eq!(network.run_builder(url.clone(), &["b"], &["--pack"]).await, Some(1));
    assert!(network.read_log().contains("pass a --first-slot after"), "{}", network.read_log());
    copy_directory(&backup, &directory);
    assert_eq!(network.run_builder(url.clone(), &["b"], &["--pack"]).await, Some(0));
    // That directory does not vouch for the slots since its last run.
    copy_directory(&backup, &directory);
    assert_eq!(network.run_builder(url, &["b"], &["--pack"]).await, Some(1));
    assert!(network.read_log().contains("with the start of the input"), "{}", network.read_log());
    assert_eq!(network.included.len(), 2);
}

#[tokio::test]
async fn input_of_a_backup_of_release_0_6_0_is_refused_also_after_the_nonce_is_removed() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let [directory, backup] = ["key.json.state", "backup"].map(|it| network.get_path(it));
    assert_eq!(network.run_builder(network.get_url(), &["a"], &["--keep-progress"]).await, Some(0));
    convert_to_release_0_6_0(&directory);
    copy_directory(&directory, &backup);
    network.kill_builder_after(&["a", "b", "c"], 2).await;
    copy_directory(&backup, &directory);
    network.expect_refusal(&["x"], "an older backup").await;

    let log = network.read_log();
    let nonce_path = log.split(' ').find(|word| word.contains("/nonce-")).unwrap();
    std::fs::remove_file(network.get_path(nonce_path)).unwrap();
    let builder = network.spawn_builder(&[network.get_url()], &["x"]);
    network.expect_success(builder, &["a", "b", "x"]).await;
    network.expect_refusal(&["a", "b", "c"], "an older backup").await;
}

#[tokio::test]
async fn backup_of_release_0_6_0_is_refused_after_that_release_has_published_more() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b", "c", "d"]);
    let [directory, backup, newest] =
        ["key.json.state", "backup", "newest"].map(|it| network.get_path(it));
    assert_eq!(network.run_builder(network.get_url(), &["a"], &["--keep-progress"]).await, Some(0));
    copy_directory(&directory, &backup);
    network.kill_builder_after(&lines, 2).await;
    copy_directory(&directory, &newest);
    // Both get a nonce that the bids so far do not have.
    convert_to_release_0_6_0(&backup);
    convert_to_release_0_6_0(&newest);
    copy_directory(&backup, &directory);
    // A refused run saves the progress, which must keep the check.
    for _ in 0..2 {
        network.expect_refusal(&lines, "of an earlier release has no record").await;
    }
    // The killed run has recorded its unfinalized payload.
    copy_directory(&newest, &directory);
    let builder = network.spawn_builder(&[network.get_url()], &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn directory_of_release_0_6_0_with_a_shared_key_needs_first_slot_once() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let url = network.get_url();
    assert_eq!(network.run_builder(url.clone(), &["a"], &["--keep-progress"]).await, Some(0));
    convert_to_release_0_6_0(&network.get_path("key.json.state"));
    assert_eq!(network.run_builder(url.clone(), &["x"], &["--state-dir=other"]).await, Some(0));
    network.expect_refusal(&["a", "b"], "--first-slot after the current slot").await;
    let options = ["--keep-progress", &format!("--first-slot={}", network.read_slot() + 1)];
    assert_eq!(network.run_builder(url.clone(), &["a", "b"], &options).await, Some(0));
    assert_eq!(network.run_builder(url.clone(), &["y"], &["--state-dir=other"]).await, Some(0));
    let builder = network.spawn_builder(&[url], &["a", "b", "c"]);
    network.expect_success(builder, &["a", "x", "b", "y", "c"]).await;
}

#[tokio::test]
async fn restored_directory_is_refused_and_the_newest_one_continues() {
    let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "a", "b", "c", "d", "e"]);
    let [directory, backup, newest] =
        ["key.json.state", "backup", "newest"].map(|it| network.get_path(it));
    network.kill_builder_after(&lines, 1).await;
    copy_directory(&directory, &backup);
    network.kill_builder_after(&lines, 4).await;
    copy_directory(&directory, &newest);
    // The lost payloads are unfinalized in the first run, and finalized in the second.
    for _ in 0..2 {
        copy_directory(&backup, &directory);
        network.expect_refusal(&lines, "an older backup").await;
    }
    copy_directory(&newest, &directory);
    let builder = network.spawn_builder(&[network.get_url()], &lines);
    network.expect_success(builder, &lines).await;
}

#[tokio::test]
async fn backup_from_before_an_input_is_refused_until_its_nonce_is_removed() {
    let mut network = TestNetwork::start(SLOT_MS).await;
    let [directory, backup] = ["key.json.state", "backup"].map(|it| network.get_path(it));
    // The first input stays unfinished, and its payload is no sign of a backup.
    network.kill_builder_after(&["a", "b"], 1).await;
    copy_directory(&directory, &backup);
    let builder = network.spawn_builder(&[network.get_url()], &["x"]);
    network.expect_success(builder, &["a", "x"]).await;
    copy_directory(&backup, &directory);
    network.expect_refusal(&["x"], "an older backup").await;

    let log = network.read_log();
    let nonce_path = log.split(' ').find(|word| word.contains("/nonce-")).unwrap();
    std::fs::remove_file(network.get_path(nonce_path)).unwrap();
    let builder = network.spawn_builder(&[network.get_url()], &["y"]);
    network.expect_success(builder, &["a", "x", "y"]).await;
    // The removal says nothing about the inputs that the backup has begun.
    network.expect_refusal(&["a", "b"], "an older backup").await;
    let mut command = network.create_command(&[network.get_url()], &["a", "b"]);
    command.arg(format!("--first-slot={}", network.read_slot()));
    network.expect_success(command.spawn().unwrap(), &["a", "x", "y", "b"]).await;
}

/// Each test passes only while its bug in docs/known-issues.md shows.
mod known_issues {
    use super::*;

    /// F1055.
    #[tokio::test]
    async fn backup_without_a_root_or_an_open_bid_repeats_payloads_of_its_release() {
        let (mut network, lines) = (TestNetwork::start(SLOT_MS).await, ["a", "b"]);
        let [directory, backup] = ["key.json.state", "backup"].map(|it| network.get_path(it));
        let exit_code = network.run_builder(network.get_url(), &["a"], &["--keep-progress"]).await;
        assert_eq!(exit_code, Some(0));
        copy_directory(&directory, &backup);
        network.kill_builder_after(&lines, 2).await;
        convert_to_release_0_6_0(&backup);
        // Release 0.5.3 does not write this file.
        std::fs::remove_file(backup.join("trusted-root")).unwrap();
        copy_directory(&backup, &directory);
        let builder = network.spawn_builder(&[network.get_url()], &lines);
        network.expect_success(builder, &["a", "b", "b"]).await;
    }
}
