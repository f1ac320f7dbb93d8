//! EIP-2335 keystores and EIP-3076 interchange files.

use std::sync::LazyLock;

use cassowary_keystore::{Interchange, Kdf, KeyCache, KeyHistory, Keystore, Password};
use cassowary_state::derive_secret_key;
use cassowary_types::{Root, SignatureScheme};
use serde_json::Value;

use crate::Input;

const SCHEME: SignatureScheme = SignatureScheme::StandIn;
/// A higher cost that the limits allow would take up to seconds.
const MAX_FUZZED_COST: u64 = 1 << 10;

static KEYSTORE: LazyLock<Value> = LazyLock::new(|| {
    let key = Kdf::create_scrypt(2).derive_key(&Password::new("a")).unwrap();
    let secret_key = derive_secret_key(1, 0);
    serde_json::to_value(Keystore::encrypt(
        &secret_key,
        &SCHEME.derive_public_key(&secret_key),
        &key,
    ))
    .unwrap()
});

/// No edit of a keystore yields another key.
pub fn check_keystore(input: &mut Input) {
    let mut keystore = KEYSTORE.clone();
    if input.draw() {
        let value = if input.draw() { input.draw_extreme() } else { input.draw::<u8>().into() };
        let is_slow = (MAX_FUZZED_COST..1 << 23).contains(&value);
        let name = input.choose(&["n", "r", "p", "dklen"]);
        keystore["crypto"]["kdf"]["params"][name] = if is_slow { 0 } else { value }.into();
    }
    let bytes = input.edit(keystore.to_string().as_bytes());
    let Ok(keystore) = Keystore::parse(&String::from_utf8_lossy(&bytes)) else { return };
    // Only the public key reveals an edited initialization vector.
    if let Ok((secret_key, _)) = keystore.decrypt(&Password::new("a"), SCHEME, &KeyCache::default())
        && keystore.get_claimed_key().is_some()
    {
        assert_eq!(secret_key, derive_secret_key(1, 0));
    }
}

/// The bounds of an accepted file cover each message that a general JSON parser finds in it, and survive an export.
pub fn check_interchange(input: &mut Input) {
    let create_entry = |index| {
        let vote_epochs = Some((input.vary(3), input.vary(4)));
        let fence_source_epoch = (index == 1).then(|| input.vary(4));
        let history =
            KeyHistory { block_slot: Some(input.vary(100)), vote_epochs, fence_source_epoch };
        (SCHEME.derive_public_key(&derive_secret_key(1, index)), history)
    };
    let text = Interchange::from_iter((0..2).map(create_entry)).to_json(Root::ZERO);
    let bytes = input.edit(text.as_bytes());
    let Ok(interchange) = Interchange::read(&bytes[..], Root::ZERO) else { return };
    assert_eq!(
        Interchange::read(interchange.to_json(Root::ZERO).as_bytes(), Root::ZERO).unwrap(),
        interchange
    );
    let file: Value = serde_json::from_slice(&bytes).unwrap_or_default();
    let read_number =
        |value: &Value| value.as_str().and_then(|it| it.parse().ok()).or(value.as_u64());
    for entry in file["data"].as_array().into_iter().flatten().filter(|entry| entry.is_object()) {
        let history = interchange
            .get_history(&serde_json::from_value(entry["pubkey"].clone()).unwrap())
            .unwrap();
        let (source_epoch, target_epoch) = history.get_possible_vote_epochs().unzip();
        for (list, field, bound) in [
            ("signed_blocks", "slot", history.block_slot),
            ("signed_attestations", "source_epoch", source_epoch),
            ("signed_attestations", "target_epoch", target_epoch),
        ] {
            assert!(
                entry[list].as_array().unwrap().iter().all(|it| read_number(&it[field]) <= bound)
            );
        }
    }
}
