//! The file of `--state`. A finalized root is enough, since any server proves its committee again.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use cassowary_types::Root;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct SavedState {
    format_version: u32,
    /// The operator's root, from which `finalized_root` was reached.
    trusted_root: Root,
    pub finalized_root: Root,
}

impl SavedState {
    /// Returns the state in `path`, unless that is absent or descends from another `trusted_root`.
    pub fn load(path: Option<&Path>, trusted_root: Option<Root>) -> anyhow::Result<Self> {
        let read_state = |path: &Path| {
            Self::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        match (path.map(read_state).transpose()?.flatten(), trusted_root) {
            (Some(state), _) if trusted_root.is_none_or(|root| root == state.trusted_root) => {
                Ok(state)
            }
            (_, root) => {
                let root =
                    root.context("the --state file does not exist, so --trusted-root is required")?;
                Ok(Self {
                    format_version: FORMAT_VERSION,
                    trusted_root: root,
                    finalized_root: root,
                })
            }
        }
    }

    fn read(path: &Path) -> anyhow::Result<Option<Self>> {
        let state: Self = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => serde_json::from_slice(&result?)?,
        };
        let version = state.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "format_version is {version}, expected {FORMAT_VERSION}"
        );
        Ok(Some(state))
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write_file = || {
            let temporary_path = path.with_added_extension("tmp");
            let mut file = std::fs::File::create(&temporary_path)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.sync_all()?;
            std::fs::rename(temporary_path, path)
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }
}
