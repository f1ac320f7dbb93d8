//! The file in which a network fixes its execution chain and the version of its rules.

use std::io::{self, Write};
use std::path::Path;

use cassowary_storage::sync_parent_directory;
use serde::Deserialize;

use crate::EngineError;
use crate::rules::{ExecutionConfig, RULES_VERSION};

/// It is looked up beside the network file.
pub const EXECUTION_FILE: &str = "execution.toml";

#[derive(Deserialize)]
struct VersionField {
    rules_version: u32,
}

fn create_file(path: &Path, text: &str) -> io::Result<()> {
    let directory = std::path::absolute(path)?.with_file_name("");
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o666);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        // Another connector has been faster.
        Err(error) if error.error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.map_err(io::Error::from).and_then(|_| sync_parent_directory(path)),
    }
}

/// Fails unless the file at `path` has the configuration of the `client`. Creates it if it is absent.
pub fn check_config_file(path: &Path, client: ExecutionConfig) -> Result<(), EngineError> {
    let create_error = |cause: String| EngineError::ConfigFile { path: path.into(), cause };
    let client_text = toml::to_string(&client).map_err(|it| create_error(it.to_string()))?;
    if !path.exists() {
        create_file(path, &client_text).map_err(|error| {
            create_error(format!(
                "cannot create it: {error}; the client's values are\n{client_text}"
            ))
        })?;
        tracing::info!(path = %path.display(), "fixed the execution chain; give every follower this file");
    }
    let text = std::fs::read_to_string(path).map_err(|it| create_error(it.to_string()))?;
    let describe_error = |error: toml::de::Error| create_error(error.to_string());
    let VersionField { rules_version } = toml::from_str(&text).map_err(describe_error)?;
    if rules_version != RULES_VERSION {
        return Err(create_error(format!(
            "rules_version is {rules_version}, but this release has only version {RULES_VERSION}"
        )));
    }
    let is_equal = client == toml::from_str(&text).map_err(describe_error)?;
    is_equal.then_some(()).ok_or_else(|| {
        create_error(format!("the execution client is on another chain, with\n{client_text}"))
    })
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;

    use super::*;
    use crate::rules::Fork;

    #[test]
    fn first_client_fixes_the_chain_and_other_clients_and_rules_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join(EXECUTION_FILE);
        let config = ExecutionConfig {
            rules_version: RULES_VERSION,
            chain_id: 7,
            fork: Fork::Prague,
            genesis_hash: Root::repeat_byte(1),
            genesis_timestamp: 0,
        };
        check_config_file(path, config).unwrap();
        check_config_file(path, config).unwrap();
        for other in [
            ExecutionConfig { chain_id: 8, ..config },
            ExecutionConfig { genesis_hash: Root::ZERO, ..config },
        ] {
            let error = check_config_file(path, other).unwrap_err().to_string();
            assert!(error.contains("is on another chain"), "{error}");
        }
        std::fs::write(path, "rules_version = 2\nlater_key = 1").unwrap();
        let error = check_config_file(path, config).unwrap_err().to_string();
        assert!(error.contains("rules_version is 2"), "{error}");
    }
}
