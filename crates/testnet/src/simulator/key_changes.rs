//! An operator who deletes keys from a running node and imports them again, as the Keymanager API does.

use anyhow::Result;
use cassowary_storage::KeyImport;

use super::host::{Host, World};
use super::process::derive_validator_keys;

/// So few of a host's keys change that the others can finalize without them.
const CHANGED_KEY_DIVISOR: usize = 8;

/// Fails unless the history of each deleted key covers all that the key has published.
pub fn reimport_keys(host: &mut Host, has_history: bool, world: &mut World) -> Result<()> {
    let (now, validators) =
        (host.read_clock(world.network.now), host.get_validators(world.scenario));
    let keys = derive_validator_keys(&validators[..validators.len().div_ceil(CHANGED_KEY_DIVISOR)]);
    let Some(node) = host.get_node_process().and_then(|process| process.node.as_mut()) else {
        return Ok(());
    };
    let scheme = world.fixture.config.signature_scheme;
    let public_keys =
        Vec::from_iter(keys.iter().map(|key| scheme.derive_public_key(&key.secret_key)));
    let signer = node.get_signer_mut()?;
    let (_, histories) = signer.remove_keys(&public_keys.iter().copied().collect(), now)?;
    let mut imports = Vec::new();
    for (key, public_key) in keys.into_iter().zip(public_keys) {
        let history = histories.get_history(&public_key).unwrap_or_default();
        world.checker.signatures.check_history(
            key.index,
            history.block_slot,
            history.get_possible_vote_epochs(),
        )?;
        imports.push(KeyImport { secret_key: key.secret_key, public_key });
    }
    signer.import_keys(&imports, &if has_history { histories } else { Default::default() }, now)?;
    world.checker.signatures.activities[host.index].has_suspect_keys = true;
    world.network.counters.increment("key_imports");
    Ok(())
}
