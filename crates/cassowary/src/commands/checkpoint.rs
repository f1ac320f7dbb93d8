//! `cassowary checkpoint`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use cassowary_api::client::ApiClient;
use cassowary_node::write_file_atomically;
use cassowary_state::Anchor;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Saves a node's finalized checkpoint for --checkpoint-file, and prints its ROOT:EPOCH.
    Export {
        /// The node's API.
        #[arg(long = "api", value_name = "URL", default_value = "http://127.0.0.1:5052", value_parser = ApiClient::new)]
        node: ApiClient,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Command::Export { node, output }: Command) -> anyhow::Result<()> {
    let describe_failure = || format!("cannot fetch the checkpoint from {}", node.get_url());
    let bytes = node.get_checkpoint().await.with_context(describe_failure)?;
    let checkpoint = Anchor::read_consistent_checkpoint(&bytes).with_context(describe_failure)?;
    if Anchor::check_implied_epoch(&bytes).is_err() {
        let status = node.get_status().await.with_context(describe_failure)?;
        ensure!(
            status.stored_finalized == Some(checkpoint),
            "the node's status does not confirm the downloaded checkpoint {checkpoint}; export it again"
        );
    }
    write_file_atomically(&output, &bytes)
        .with_context(|| format!("cannot write {}", output.display()))?;
    Ok(writeln!(std::io::stdout(), "{checkpoint}")?)
}
