//! Flags override config keys, and errors keep their format and hide secrets.

use cassowary_types::NetworkConfig;
use serde_json::Value;

use crate::fixture::{DEAD_URL, Workspace};

const NODE: &str = "node --network net/network.toml --keys-dir net/keys/node-0 --data-dir data";

#[tokio::test]
async fn flags_replace_list_keys_global_keys_and_rival_keys() {
    let workspace = Workspace::create().await;
    let export = "checkpoint_file = 'absent.ssz'\nlog_format = 'text'\nno_listen = true\n";
    std::fs::write(workspace.get_path("node.toml"), format!("{export}api_allow_origin = ['*']"))
        .unwrap();
    let options = format!(
        "--config node.toml --api-allow-origin https://wallet.example --checkpoint-url {DEAD_URL}"
    );
    // The fixture requires a JSON log and a listen address.
    let node = workspace.start_node("node-0", &options).await;
    for (origin, expected) in [("https://wallet.example", true), ("https://other.example", false)] {
        let url = format!("{}/cassowary/v1/status", node.client.get_url());
        let response = reqwest::Client::new().get(url).header("origin", origin).send().await;
        let is_allowed = response.unwrap().headers().contains_key("access-control-allow-origin");
        assert_eq!(is_allowed, expected, "{origin}");
    }
}

#[tokio::test]
async fn usage_errors_hide_the_password_and_path_of_a_url() {
    let workspace = Workspace::create().await;
    for url in [
        "http://127.0.0.1:99999/SECRET",
        "127.0.0.1:99999/SECRET",
        "http://127.0.0.1:0/?token=SECRET",
        "http://user:SECRET@127.0.0.1:0/a@SECRET",
    ] {
        for command in [
            "light-client --api",
            "light-client",
            "light-client --timeout",
            "builder --api",
            "checkpoint export --api",
            "node --checkpoint-url",
            "",
        ] {
            // Without a scheme, the value of another option is not known to be a URL.
            if url.contains("://") || !command.ends_with("--timeout") {
                let log = workspace.run_to_failure(&format!("{command} {url}")).await;
                assert!(log.contains("'***'") && !log.contains("SECRET"), "{log}");
            }
        }
    }
    let log = workspace.run_to_failure("node --peer /ip4/none").await;
    assert!(log.contains("/ip4/none"), "{log}");
}

#[tokio::test]
async fn config_errors_name_the_key_or_line_and_hide_the_url() {
    let workspace = Workspace::create().await;
    for (value, expected) in [
        ("'http://user:SECRET@127.0.0.1:99999'", "key \"checkpoint_url\""),
        ("'http://127.0.0.1:0/SECRET?'", "key \"checkpoint_url\""),
        ("'http://user:SECRET@127.0.0.1:0", "line 2"),
        ("http://user:SECRET@127.0.0.1:0", "line 2"),
    ] {
        let text = format!("target_peers = 1\ncheckpoint_url = {value}\n");
        std::fs::write(workspace.get_path("node.toml"), text).unwrap();
        let log = workspace.run_to_failure(&format!("{NODE} --config node.toml")).await;
        assert!(log.contains(expected) && !log.contains("SECRET"), "{log}");
    }
}

const SECRET_URLS: [&str; 5] = [
    "SECRET@[::1]:0",
    "SECRET@127.0.0.1:0",
    "http://user:SECRET@127.0.0.1:0",
    "user:SECRET@127.0.0.1:0",
    "http://127.0.0.1:0/SECRET",
];

#[tokio::test]
async fn url_in_any_other_option_or_config_key_is_refused_and_hidden() {
    let workspace = Workspace::create().await;
    let mut option_count = 0;
    for command in
        ["node", "builder", "light-client", "genesis", "keys install", "checkpoint export"]
    {
        let help = workspace.create_command(&format!("{command} --help")).output().await.unwrap();
        let help = String::from_utf8(help.stdout).unwrap();
        let options =
            help.lines().filter_map(|line| line.trim().strip_prefix("--")?.split_once(" <"));
        for (name, _) in options.filter(|(_, value)| !["URL>", "ORIGIN>"].contains(value)) {
            option_count += 1;
            for url in SECRET_URLS {
                let mut command_lines = vec![format!("{command} --{name} {url}")];
                if command == "node" && name != "config" {
                    std::fs::write(workspace.get_path("node.toml"), format!("{name} = '{url}'"))
                        .unwrap();
                    command_lines.push("node --config node.toml".into());
                }
                for command_line in command_lines {
                    let log = workspace.run_to_failure(&command_line).await;
                    assert!(
                        log.contains("takes no URL") && !log.contains("SECRET"),
                        "{name}: {log}"
                    );
                }
            }
        }
    }
    assert!(option_count > 50, "found {option_count} options");
}

/// Each is a valid path too.
const AMBIGUOUS_URLS: [&str; 7] = [
    "SECRET@api.invalid",
    "SECRET@localhost",
    "api.invalid/v1/SECRET",
    "localhost/SECRET",
    "127.0.0.1:0/SECRET",
    "[::1]:0/SECRET",
    "api.invalid?token=SECRET",
];

#[tokio::test]
async fn errors_hide_the_token_of_a_url_that_is_a_valid_path() {
    let workspace = Workspace::create().await;
    let node = format!("{NODE} --listen 127.0.0.1:0 --api 127.0.0.1:0");
    for url in AMBIGUOUS_URLS {
        for name in [
            "network",
            "checkpoint",
            "checkpoint-file",
            "peer",
            "advertise",
            "api",
            "history-slots",
            "backfill-order",
        ] {
            std::fs::write(workspace.get_path("net/node.toml"), format!("{name} = '{url}'"))
                .unwrap();
            let mut command_lines = vec![format!("{node} --{name} {url}")];
            command_lines
                .extend((name != "network").then(|| format!("{node} --config net/node.toml")));
            for command_line in command_lines {
                let log = workspace.run_to_failure(&command_line).await;
                assert!(!log.contains("SECRET"), "{command_line}: {log}");
            }
        }
    }
}

#[tokio::test]
async fn errors_hide_a_url_that_they_quote_from_a_file() {
    let workspace = Workspace::create().await;
    let path = workspace.get_path("net/network.toml");
    let config = NetworkConfig::load(&path).unwrap();
    for url in SECRET_URLS.into_iter().chain(AMBIGUOUS_URLS) {
        NetworkConfig { boot_nodes: vec![url.into()], ..config.clone() }.save(&path).unwrap();
        let log = workspace.run_to_failure(NODE).await;
        assert!(log.contains("boot_nodes") && !log.contains("SECRET"), "{log}");

        std::fs::write(&path, format!("checkpoint_url = '{url}'")).unwrap();
        let log = workspace.run_to_failure(NODE).await;
        assert!(log.contains("invalid network file") && !log.contains("SECRET"), "{log}");
    }
}

#[tokio::test]
async fn cause_of_an_exit_has_the_log_format() {
    let workspace = Workspace::create().await;
    std::fs::write(workspace.get_path("node.toml"), "log_format = 'json'").unwrap();
    for (options, expected) in [
        ("--log-format json --upload-limit 0", "--upload-limit is 0"),
        ("--config node.toml --upload-limit 0", "--upload-limit is 0"),
        ("--log-format json --config absent.toml", "absent.toml"),
    ] {
        let log = workspace.run_to_failure(&format!("{NODE} {options}")).await;
        let line: Value = serde_json::from_str(&log).unwrap_or_else(|_| panic!("not JSON: {log}"));
        assert_eq!(line["level"], "ERROR");
        assert!(line["message"].as_str().unwrap().contains(expected), "{log}");
    }
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
#[tokio::test]
async fn errors_hide_the_token_after_a_host_without_a_dot() {
    let workspace = Workspace::create().await;
    for (path, expected_text) in [
        ("node1/SECRET", "node1/***"),
        ("node1/v1/a.SECRET", "node1/***"),
        ("net1/a.ssz", "net1/a.ssz"),
    ] {
        let options = format!("--listen 127.0.0.1:0 --api 127.0.0.1:0 --checkpoint-file {path}");
        let log = workspace.run_to_failure(&format!("{NODE} {options}")).await;
        assert!(log.contains(expected_text) && !log.contains("SECRET"), "{log}");
    }
}
