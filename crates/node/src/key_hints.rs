//! Keeps the validators' `KeyHint`s in a file, so that a start computes no square root twice. Each hint is
//! checked when it is loaded, so the file needs no checksum or sync. See `journal/key-hints.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use cassowary_api::ChainStatus;
use cassowary_state::{BeaconState, EncodedKeyHints};
use cassowary_types::{KEY_HINT_BYTES, KEY_HINTS_FILE, SignatureScheme};

use crate::NodeOptions;
use crate::priority::{BACKGROUND_NICENESS, VERIFICATION_NICENESS, create_priority_hook};

const CHUNK_BYTES: usize = size_of::<EncodedKeyHints>();
/// The time between two saves of the hints of new validators.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the chunks that no readable file of `paths` has.
fn load_hints(state: &BeaconState, paths: &[&Path]) -> Vec<usize> {
    let files = Vec::from_iter(paths.iter().flat_map(File::open));
    let mut encoded: EncodedKeyHints = [[0; KEY_HINT_BYTES]; _];
    let mut load_chunk = |file: &File, index: usize| {
        let bytes = encoded.as_flattened_mut();
        file.read_exact_at(bytes, (index * CHUNK_BYTES) as u64).is_ok()
            && state.load_key_hints(index, &encoded)
    };
    (0..state.get_key_chunk_count())
        .filter(|index| !files.iter().any(|file| load_chunk(file, *index)))
        .collect()
}

fn save_hints(state: &BeaconState, path: &Path, chunk_indices: &[usize]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    chunk_indices.iter().try_for_each(|index| {
        file.write_all_at(
            state.encode_key_hints(*index).as_flattened(),
            (index * CHUNK_BYTES) as u64,
        )
    })
}

/// Loads or computes the hints of `state`, and starts a thread that saves the new ones and those of later validators.
pub fn start_key_hints(
    options: &NodeOptions,
    state: Arc<BeaconState>,
    chain_status: Arc<ArcSwap<ChainStatus>>,
) -> io::Result<()> {
    if options.config.signature_scheme != SignatureScheme::Bls {
        return Ok(());
    }
    let path = options.data_directory.join(KEY_HINTS_FILE);
    let genesis_path = options.genesis_file.with_file_name(KEY_HINTS_FILE);
    let missing_indices = load_hints(&state, &[&genesis_path, &path]);
    // One epoch of votes needs every chunk, and a first use would also compute the hints of exited validators.
    if !missing_indices.is_empty() {
        // The global pool has the head thread's priority, and would delay the blocks of other nodes on this host.
        let lower_priority = create_priority_hook(VERIFICATION_NICENESS);
        let pool = rayon::ThreadPoolBuilder::new().start_handler(move |_| lower_priority()).build();
        pool.map_err(io::Error::other)?.install(|| state.compute_key_hints(&missing_indices));
    }
    let lower_priority = create_priority_hook(BACKGROUND_NICENESS);
    let save_or_warn = move |state: &BeaconState, chunk_indices: &[usize]| {
        if let Err(error) = save_hints(state, &path, chunk_indices) {
            tracing::warn!(%error, "cannot write {KEY_HINTS_FILE}, so the next start will be slower");
        }
        (state.get_validator_count(), state.get_key_chunk_count())
    };
    let run_thread = move || {
        lower_priority();
        let (mut key_count, mut chunk_count) = save_or_warn(&state, &missing_indices);
        drop(state);
        loop {
            std::thread::sleep(SAVE_INTERVAL);
            let state = chain_status.load().snapshot.as_ref().map(|it| it.head_state.clone());
            if let Some(state) = state.filter(|state| state.get_validator_count() > key_count) {
                let indices = Vec::from_iter(chunk_count - 1..state.get_key_chunk_count());
                (key_count, chunk_count) = save_or_warn(&state, &indices);
            }
        }
    };
    std::thread::Builder::new().name("key-hints".into()).spawn(run_thread).map(drop)
}

#[cfg(test)]
mod tests {
    use cassowary_state::GenesisOptions;

    use super::*;

    #[test]
    fn only_damaged_and_absent_chunks_are_computed_again() {
        let options = GenesisOptions {
            validator_count: 1000,
            signature_scheme: SignatureScheme::Bls,
            ..Default::default()
        };
        let create_state = || options.create_genesis().unwrap().1.state;
        let directory = tempfile::tempdir().unwrap();
        let [genesis_path, path] = ["genesis", "data"].map(|name| directory.path().join(name));
        save_hints(&create_state(), &genesis_path, &[0, 1, 2]).unwrap();
        let genesis_file = File::options().write(true).open(&genesis_path).unwrap();
        genesis_file.write_all_at(b"damaged", CHUNK_BYTES as u64 + 100).unwrap();

        // The first path is a directory, and the last is absent.
        let (state, paths) = (create_state(), [directory.path(), &genesis_path, &path]);
        let missing_indices = load_hints(&state, &paths);
        assert_eq!(missing_indices, [1, 3]);
        save_hints(&state, &path, &missing_indices).unwrap();
        assert!(load_hints(&create_state(), &paths).is_empty());
    }
}
