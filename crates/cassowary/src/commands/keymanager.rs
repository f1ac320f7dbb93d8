//! The options of the Keymanager API, which `node` and `signer` share.

use std::net::SocketAddr;
use std::path::PathBuf;

use cassowary_node::KeymanagerOptions;

#[derive(clap::Args)]
pub struct KeymanagerArguments {
    /// Serves the Keymanager API here, which adds and removes keys at run time. It has no TLS, so use loopback.
    #[arg(long, value_name = "ADDRESS")]
    keymanager_api: Option<SocketAddr>,
    /// The bearer token of --keymanager-api. [default: keymanager_token in --keys-dir, created if absent]
    #[arg(long, value_name = "FILE", requires = "keymanager_api")]
    keymanager_token_file: Option<PathBuf>,
}

impl KeymanagerArguments {
    pub fn into_options(self) -> Option<KeymanagerOptions> {
        Some(KeymanagerOptions {
            address: self.keymanager_api?,
            token_file: self.keymanager_token_file,
        })
    }
}
