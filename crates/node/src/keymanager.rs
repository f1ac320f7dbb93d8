//! Starts the Keymanager API of a node or a signer.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use cassowary_api::keymanager::{Keymanager, SignerTask};
use cassowary_storage::KeyFile;
use cassowary_storage::json_file::replace_secret_bytes;
use cassowary_types::{NetworkConfig, Root};
use tokio::sync::mpsc;

use crate::NodeError;
use crate::priority::{BACKGROUND_NICENESS, create_priority_hook};
use crate::signer::read_token_file;

/// The token file in the keys directory, if the operator names none.
const DEFAULT_TOKEN_FILE: &str = "keymanager_token";

#[derive(Clone, Debug)]
pub struct KeymanagerOptions {
    pub address: SocketAddr,
    /// `None` uses `DEFAULT_TOKEN_FILE`, which is created if needed.
    pub token_file: Option<PathBuf>,
}

fn obtain_default_token_file(keys_directory: &Path) -> Result<PathBuf, NodeError> {
    let path = keys_directory.join(DEFAULT_TOKEN_FILE);
    if !path.try_exists()? {
        replace_secret_bytes(&path, format!("{:x}\n", Root::new(rand::random())).as_bytes())?;
    }
    Ok(path)
}

/// Serves the API on a thread of its own, and returns the tasks for the signer. Without `options` there are none.
/// The caller has locked the directory of `key_file`.
pub(crate) fn start_keymanager(
    options: Option<&KeymanagerOptions>,
    config: &NetworkConfig,
    key_file: KeyFile,
) -> Result<mpsc::Receiver<SignerTask>, NodeError> {
    let (task_sender, tasks) = mpsc::channel(1);
    let Some(KeymanagerOptions { address, token_file }) = options.cloned() else {
        return Ok(tasks);
    };
    let token_file =
        token_file.map_or_else(|| obtain_default_token_file(key_file.get_directory()), Ok)?;
    let token = read_token_file(&token_file)?;
    if !token.iter().all(u8::is_ascii_graphic) {
        return Err(NodeError::KeymanagerToken(token_file));
    }
    let listener =
        TcpListener::bind(address).map_err(|cause| NodeError::ApiAddress { address, cause })?;
    listener.set_nonblocking(true)?;
    // A start refuses a record with keys beside no key file, which a kill in the first import would leave.
    if !key_file.exists() {
        key_file.write_keys(Vec::new())?;
    }
    let api = listener.local_addr()?;
    tracing::info!(%api, token_file = %token_file.display(), "started the Keymanager API");
    if !api.ip().is_loopback() {
        tracing::warn!(
            "the Keymanager API has no TLS, and its requests carry keys with their passwords"
        );
    }
    let keymanager = Keymanager::new(config.clone(), &token, key_file, task_sender);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("keymanager")
        .on_thread_start(create_priority_hook(BACKGROUND_NICENESS))
        .enable_all()
        .build()?;
    let listener = {
        let _guard = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    runtime.spawn(keymanager.serve(listener));
    // A runtime cannot be dropped inside another one.
    std::mem::forget(runtime);
    Ok(tasks)
}
