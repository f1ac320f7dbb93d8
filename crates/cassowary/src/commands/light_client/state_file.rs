//! The file of `--state`. A finalized root is enough, since any server proves its committee again.

use std::path::Path;

use anyhow::Context;
use cassowary_node::state_file::{read_optional_state_file, write_state_file};
use cassowary_types::Root;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct SavedState {
    /// The operator's root, from which `finalized_root` was reached.
    trusted_root: Root,
    pub finalized_root: Root,
}

impl SavedState {
    /// Returns the state in `path`, unless that is absent or descends from another `trusted_root`.
    pub fn load(path: Option<&Path>, trusted_root: Option<Root>) -> anyhow::Result<Self> {
        let read_state = |path: &Path| {
            read_optional_state_file::<Self>(path, FORMAT_VERSION)
                .with_context(|| format!("cannot read {}", path.display()))
        };
        match (path.map(read_state).transpose()?.flatten(), trusted_root) {
            (Some(state), _) if trusted_root.is_none_or(|root| root == state.trusted_root) => {
                Ok(state)
            }
            (_, root) => {
                let root = root.context(
                    "the --state file is absent or empty, so --trusted-root is required",
                )?;
                Ok(Self { trusted_root: root, finalized_root: root })
            }
        }
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        write_state_file(path, FORMAT_VERSION, self)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
