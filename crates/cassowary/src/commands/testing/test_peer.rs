//! The arguments that `flood-peer` and `hostile-peer` share.

use std::path::PathBuf;
use std::sync::Arc;

use cassowary_network::PeerAddress;
use cassowary_storage::OsDisk;

#[derive(clap::Args)]
pub struct TestPeerArguments {
    /// The network file of a test network.
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
    /// A copy of the data directory of a generated history.
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The seed from which the network's keys derive.
    #[arg(long)]
    pub seed: u64,
    /// A node of the test network. Repeat the option for several.
    #[arg(long = "peer", value_name = "ADDRESS")]
    pub peers: Vec<PeerAddress>,
    #[arg(long, value_name = "ADDRESS")]
    pub listen: Option<PeerAddress>,
}

impl TestPeerArguments {
    pub fn open_disk(&self, subdirectory: &str) -> anyhow::Result<Arc<OsDisk>> {
        Ok(Arc::new(OsDisk::open(&self.data_dir.join(subdirectory))?))
    }
}
