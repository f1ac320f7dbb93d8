//! A node's identity is its Ed25519 public key.

use cassowary_types::Root;
use cassowary_types::p2p::PeerId;
use ring::signature::{Ed25519KeyPair, KeyPair};

/// Returns the identity of the node that starts with `NetworkOptions::identity_seed = seed`.
pub fn derive_peer_id(seed: [u8; 32]) -> PeerId {
    let key_pair =
        Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are an Ed25519 key");
    PeerId(Root::from_slice(key_pair.public_key().as_ref()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first test vector of RFC 8032, section 7.1.
    #[test]
    fn identity_is_the_public_key_of_the_seed() {
        let [seed, expected]: [Root; 2] = [
            "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        ]
        .map(|text| text.parse().unwrap());
        assert_eq!(derive_peer_id(seed.0), PeerId(expected));
    }
}
