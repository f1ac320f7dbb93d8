//! `cassowary checkpoint`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use cassowary_api::client::ApiClient;
use cassowary_api::{BlockId, CHECKSUM_HEADER};
use cassowary_node::write_file_atomically;
use cassowary_state::Anchor;
use cassowary_types::Checkpoint;
use cassowary_types::hash::hash_parts;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Saves a node's finalized checkpoint for --checkpoint-file, and prints its ROOT:EPOCH.
    Export {
        /// The node's API.
        #[arg(long = "api", value_name = "URL", default_value = "http://127.0.0.1:5052", value_parser = ApiClient::new)]
        node: ApiClient,
        /// The file to write. A rename replaces it, so its directory must be writable.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Command::Export { node, output }: Command) -> anyhow::Result<()> {
    let (checkpoint, bytes) = fetch_checkpoint(&node)
        .await
        .with_context(|| format!("cannot fetch the checkpoint from {}", node.get_url()))?;
    write_file_atomically(&output, &bytes)
        .with_context(|| format!("cannot write {}", output.display()))?;
    Ok(writeln!(std::io::stdout(), "{checkpoint}")?)
}

/// Returns an anchor file, each byte of which a hash or a second answer of `node` confirms.
async fn fetch_checkpoint(node: &ApiClient) -> anyhow::Result<(Checkpoint, Vec<u8>)> {
    let (bytes, checksum) = node.get_checkpoint_with_checksum().await?;
    let (checkpoint, signature) = Anchor::read_consistent_checkpoint(&bytes)?;
    if let Some(expected) = checksum {
        let actual = hash_parts(&[&bytes]);
        ensure!(
            actual == expected,
            "the download has the checksum {actual}, expected {expected}; export it again"
        );
        return Ok((checkpoint, bytes));
    }
    // Release 0.5.3 sends no checksum, and no keys. Its other routes confirm what no root covers.
    ensure!(
        !Anchor::has_keys(&bytes)?,
        "the response lacks the header {CHECKSUM_HEADER}, so its public keys cannot be checked; a proxy must pass it on"
    );
    ensure!(
        Anchor::check_implied_epoch(&bytes).is_ok()
            || node.get_status().await?.stored_finalized == Some(checkpoint),
        "the node's status does not confirm the downloaded checkpoint {checkpoint}; export it again"
    );
    ensure!(
        node.get_header(BlockId::Root(checkpoint.root)).await?.header.signature == signature,
        "the node's header does not confirm the signature of the downloaded block {}; export it again",
        checkpoint.root
    );
    Ok((checkpoint, bytes))
}
