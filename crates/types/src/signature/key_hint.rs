//! The points of BLS public keys. A key omits its point's y coordinate, which costs a square root to
//! recover. A hint is that coordinate. See `journal/key-hints.md`.

use std::collections::HashMap;
use std::sync::LazyLock;

use alloy_primitives::aliases::U384;
use alloy_primitives::hex;
use blst::{MultiPoint, blst_fp, blst_p1_affine, min_pk as curve};
use parking_lot::Mutex;

use super::PublicKey;
#[cfg(target_arch = "x86_64")]
use super::square_root::{self, LANE_COUNT};

pub const KEY_HINT_BYTES: usize = 48;
/// The bits of a key's first byte that are not part of its x coordinate.
const FLAG_MASK: u8 = 0xe0;
const COMPRESSION_FLAG: u8 = 0x80;
/// Set if y exceeds `HALF_MODULUS`.
const SIGN_FLAG: u8 = 0x20;
pub(super) const MODULUS: [u8; KEY_HINT_BYTES] = hex!(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab"
);
const HALF_MODULUS: [u8; KEY_HINT_BYTES] = hex!(
    "0d0088f51cbff34d258dd3db21a5d66bb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555"
);
/// Keys whose cache misses overlap. They and their hints fit the L1 cache.
const LOAD_BATCH_SIZE: usize = 64;
/// Points whose additions share their inversions. They fit the L2 cache.
const SUM_BATCH_SIZE: usize = 2048;
/// A few sync committees.
const MAX_RECENT_HINT_COUNT: usize = 2048;

/// For keys that are summed without a registry, as a light client's are.
static RECENT_HINTS: LazyLock<Mutex<HashMap<PublicKey, KeyHint>>> = LazyLock::new(Mutex::default);

/// Each constructor checks it against its key, so no stored byte can change a verdict.
#[derive(Clone, Copy)]
pub struct KeyHint(blst_fp);

/// A key in a sum.
pub trait SignerKey {
    fn get_key(&self) -> &PublicKey;

    /// Returns a hint that was constructed for `get_key`. Only BLS calls it.
    fn find_hint(&self) -> Option<&KeyHint> {
        None
    }
}

impl SignerKey for &PublicKey {
    fn get_key(&self) -> &PublicKey {
        self
    }
}

impl KeyHint {
    /// Returns `None` unless `key` is on the curve and not infinity. The subgroup check would cost three more
    /// square roots, and is part of `verify_possession`, which every registered key has passed.
    pub fn compute(key: &PublicKey) -> Option<Self> {
        let point = curve::PublicKey::uncompress(key.0.as_slice()).ok()?;
        (point != curve::PublicKey::default()).then(|| Self(blst_p1_affine::from(point).y))
    }

    /// Is `compute` for each of `keys`, and several times as fast on a CPU with AVX-512 IFMA.
    pub fn compute_all(keys: &[&PublicKey]) -> Vec<Option<Self>> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") {
            // SAFETY: the CPU has the instructions.
            #[allow(unsafe_code)]
            let compute_lanes = |keys| unsafe { Self::compute_lanes(keys) };
            return keys.chunks(LANE_COUNT).flat_map(compute_lanes).collect();
        }
        keys.iter().copied().map(Self::compute).collect()
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512ifma")]
    fn compute_lanes(keys: &[&PublicKey]) -> Vec<Option<Self>> {
        let mut x_coordinates = [U384::ZERO; LANE_COUNT];
        for (x, key) in x_coordinates.iter_mut().zip(keys) {
            *x = U384::from_be_bytes(remove_flags(key));
        }
        let y_coordinates = square_root::compute_y_coordinates(x_coordinates);
        let select_sign = |(key, y): (&&PublicKey, U384)| {
            [y, square_root::MODULUS - y].iter().find_map(|y| Self::decode(key, &y.to_be_bytes()))
        };
        keys.iter().zip(y_coordinates).map(select_sign).collect()
    }

    /// Returns `None` unless `bytes` encode the result of `compute`. It costs about a hundredth as much.
    #[allow(unsafe_code)]
    pub fn decode(key: &PublicKey, bytes: &[u8; KEY_HINT_BYTES]) -> Option<Self> {
        let [x, y] = parse_coordinates(key, bytes)?.map(|it| convert_limbs(it.as_limbs()));
        let point = blst_p1_affine { x, y };
        // SAFETY: the function reads one point.
        unsafe { blst::blst_p1_affine_on_curve(&raw const point) }.then_some(Self(y))
    }

    /// Is `decode` for each of `pairs`, and several times as fast on a CPU with AVX-512 IFMA.
    pub fn decode_all(pairs: &[(&PublicKey, &[u8; KEY_HINT_BYTES])]) -> Option<Vec<Self>> {
        let mut hints = Vec::with_capacity(pairs.len());
        #[cfg(target_arch = "x86_64")]
        while is_x86_feature_detected!("avx512ifma")
            && let Some(lanes) = pairs[hints.len()..].first_chunk::<LANE_COUNT>()
        {
            let (mut x, mut y) = ([U384::ZERO; LANE_COUNT], [U384::ZERO; LANE_COUNT]);
            for (lane, (key, bytes)) in lanes.iter().enumerate() {
                [x[lane], y[lane]] = parse_coordinates(key, bytes)?;
            }
            // SAFETY: the CPU has the instructions.
            #[allow(unsafe_code)]
            let Some(converted) = (unsafe { square_root::convert_y_coordinates([x, y]) }) else {
                break;
            };
            hints.extend(converted.map(|y| Self(blst_fp { l: y.into_limbs() })));
        }
        for (key, bytes) in &pairs[hints.len()..] {
            hints.push(Self::decode(key, bytes)?);
        }
        Some(hints)
    }

    pub fn encode(self, key: &PublicKey) -> [u8; KEY_HINT_BYTES] {
        self.to_point(key).serialize().as_chunks().0[1]
    }

    fn to_point(self, key: &PublicKey) -> curve::PublicKey {
        blst_p1_affine { x: convert_element(&remove_flags(key)), y: self.0 }.into()
    }
}

/// Returns x and y, if both are reduced and the flags of `key` fit y. They need not be on the curve.
#[inline]
fn parse_coordinates(key: &PublicKey, bytes: &[u8; KEY_HINT_BYTES]) -> Option<[U384; 2]> {
    const LIMITS: [U384; 2] = [U384::from_be_bytes(HALF_MODULUS), U384::from_be_bytes(MODULUS)];
    let ([half_modulus, modulus], y) = (LIMITS, U384::from_be_bytes(*bytes));
    let mut x = key.0.0;
    x[0] ^= COMPRESSION_FLAG | if y > half_modulus { SIGN_FLAG } else { 0 };
    let x = U384::from_be_bytes(x);
    // Any other flag makes `x` exceed the modulus. `blst` counts (0, 0) as infinity, and refuses the keys of (0, 2)
    // and (0, -2).
    (x < modulus && y < modulus && !x.is_zero()).then_some([x, y])
}

#[inline]
fn remove_flags(key: &PublicKey) -> [u8; KEY_HINT_BYTES] {
    let mut x = key.0.0;
    x[0] &= !FLAG_MASK;
    x
}

/// Returns the field element of the big-endian number `bytes`.
#[inline]
fn convert_element(bytes: &[u8; KEY_HINT_BYTES]) -> blst_fp {
    let words = bytes.as_chunks().0;
    convert_limbs(&std::array::from_fn(|index| u64::from_be_bytes(words[5 - index])))
}

#[allow(unsafe_code)]
#[inline]
fn convert_limbs(limbs: &[u64; 6]) -> blst_fp {
    let mut element = blst_fp::default();
    // SAFETY: the function reads six limbs and writes one field element.
    unsafe { blst::blst_fp_from_uint64(&raw mut element, limbs.as_ptr()) };
    element
}

fn find_recent_hint(key: &PublicKey) -> Option<KeyHint> {
    if let Some(hint) = RECENT_HINTS.lock().get(key) {
        return Some(*hint);
    }
    let (hint, mut hints) = (KeyHint::compute(key)?, RECENT_HINTS.lock());
    if hints.len() >= MAX_RECENT_HINT_COUNT {
        hints.clear();
    }
    hints.insert(*key, hint);
    Some(hint)
}

/// Returns `None` if `keys` is empty, or one is not a point other than infinity.
pub(super) fn sum_keys(mut keys: impl Iterator<Item: SignerKey>) -> Option<curve::PublicKey> {
    let (mut batch, mut points) = (Vec::new(), Vec::new());
    loop {
        batch.clear();
        batch.extend(keys.by_ref().take(LOAD_BATCH_SIZE));
        if batch.is_empty() {
            break;
        }
        // Loops that only load keep many cache misses in flight.
        let hints = Vec::from_iter(batch.iter().map(SignerKey::find_hint));
        let words = hints.iter().flatten().map(|hint| hint.0.l[0] ^ hint.0.l[5]);
        std::hint::black_box(words.fold(0, u64::wrapping_add));
        for (key, hint) in batch.iter().map(SignerKey::get_key).zip(hints) {
            points.push(hint.copied().or_else(|| find_recent_hint(key))?.to_point(key));
        }
        if points.len() >= SUM_BATCH_SIZE {
            let sum = points.add().to_public_key();
            points.clear();
            points.push(sum);
        }
    }
    match points[..] {
        [] => None,
        [point] => Some(point),
        _ => Some(points.add().to_public_key()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SecretKey, SignatureScheme};

    fn derive_key(index: u64) -> PublicKey {
        let secret_key = SecretKey(crate::hash::hash_parts(&[&index.to_le_bytes()]));
        SignatureScheme::Bls.derive_public_key(&secret_key)
    }

    #[test]
    fn only_the_hint_of_the_key_itself_decodes() {
        let [key, other_key] = [1, 2].map(derive_key);
        let negated_key = SignatureScheme::Bls.negate_key(&key);
        let encode_hint = |key| KeyHint::compute(key).unwrap().encode(key);
        let bytes = encode_hint(&key);
        let expected = curve::PublicKey::uncompress(key.0.as_slice()).unwrap();
        assert_eq!(KeyHint::decode(&key, &bytes).unwrap().to_point(&key), expected);
        for bytes in [encode_hint(&other_key), encode_hint(&negated_key), [0; KEY_HINT_BYTES]] {
            assert!(KeyHint::decode(&key, &bytes).is_none());
        }
        for bit in 0..8 * KEY_HINT_BYTES {
            let (mut damaged_bytes, mut damaged_key) = (bytes, key);
            damaged_bytes[bit / 8] ^= 1 << (bit % 8);
            damaged_key.0[bit / 8] ^= 1 << (bit % 8);
            assert!(KeyHint::decode(&key, &damaged_bytes).is_none(), "bit {bit}");
            assert!(KeyHint::decode(&damaged_key, &bytes).is_none(), "bit {bit}");
        }
        let infinity = PublicKey(alloy_primitives::FixedBytes::right_padding_from(&[0xc0]));
        assert!(KeyHint::decode(&infinity, &[0; KEY_HINT_BYTES]).is_none());
    }

    #[test]
    fn coordinate_is_refused_unless_it_is_reduced() {
        let modulus = U384::from_be_bytes(MODULUS);
        assert_eq!(U384::from_be_bytes(HALF_MODULUS), modulus >> 1);
        let add_modulus = |bytes| (U384::from_be_bytes::<48>(bytes) + modulus).to_be_bytes();
        for key in (0..32).map(derive_key) {
            let bytes = KeyHint::compute(&key).unwrap().encode(&key);
            assert!(KeyHint::decode(&key, &bytes).is_some());
            for key in [key, SignatureScheme::Bls.negate_key(&key)] {
                assert!(KeyHint::decode(&key, &add_modulus(bytes)).is_none());
            }
            assert!(KeyHint::decode(&PublicKey(add_modulus(key.0.0).into()), &bytes).is_none());
        }
        let zero_key = PublicKey(alloy_primitives::FixedBytes::right_padding_from(&[0x80]));
        for y in [0, 2] {
            assert!(KeyHint::decode(&zero_key, &U384::from(y).to_be_bytes()).is_none());
        }
    }

    #[test]
    fn hints_of_many_keys_equal_those_of_each() {
        let mut keys = Vec::from_iter((0..101).map(derive_key));
        // About half of these are not on the curve, and some have invalid flags or exceed the modulus.
        for index in 0..2000_u64 {
            let mut key = keys[index as usize % 100];
            key.0[..32]
                .copy_from_slice(crate::hash::hash_parts(&[&index.to_le_bytes()]).as_slice());
            key.0[0] = if index % 4 == 0 { key.0[0] } else { key.0[0] & 0x3f | COMPRESSION_FLAG };
            keys.push(key);
        }
        let extreme_keys = [[0; KEY_HINT_BYTES], MODULUS, [0x1f; KEY_HINT_BYTES]];
        for (mut bytes, flags) in
            extreme_keys.into_iter().flat_map(|it| [0x80, 0xa0, 0xc0].map(|flags| (it, flags)))
        {
            bytes[0] |= flags;
            keys.push(PublicKey(bytes.into()));
        }
        let hints = KeyHint::compute_all(&Vec::from_iter(&keys));
        assert_eq!(hints.len(), keys.len());
        let hint_count = hints.iter().flatten().count();
        assert!(hints[..101].iter().all(Option::is_some) && (500..1500).contains(&hint_count));
        for (key, hint) in keys.iter().zip(hints) {
            assert_eq!(hint.map(|it| it.0), KeyHint::compute(key).map(|it| it.0), "{key:?}");
            // Without AVX-512 IFMA both are one function, so `decode` checks the curve equation and the sign.
            let decoded = hint.and_then(|it| KeyHint::decode(key, &it.encode(key)));
            assert_eq!(decoded.map(|it| it.0), hint.map(|it| it.0), "{key:?}");
        }
    }

    #[test]
    fn hints_decode_together_exactly_if_each_does() {
        let keys = Vec::from_iter((0..403).map(derive_key));
        let hints = Vec::from_iter(keys.iter().map(|key| KeyHint::compute(key).unwrap()));
        let encoded = Vec::from_iter(hints.iter().zip(&keys).map(|(hint, key)| hint.encode(key)));
        let decode_all = |keys: &[PublicKey], encoded: &[_]| {
            KeyHint::decode_all(&Vec::from_iter(keys.iter().zip(encoded)))
        };
        let decoded = decode_all(&keys, &encoded).unwrap();
        assert!(decoded.iter().map(|it| it.0).eq(hints.iter().map(|it| it.0)));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") {
            let points = keys.iter().zip(&encoded).flat_map(|it| parse_coordinates(it.0, it.1));
            for lanes in Vec::from_iter(points).as_chunks().0 {
                let coordinates = [0, 1].map(|axis| lanes.map(|point| point[axis]));
                // SAFETY: the CPU has the instructions.
                #[allow(unsafe_code)]
                let converted = unsafe { square_root::convert_y_coordinates(coordinates) };
                assert!(converted.is_some(), "valid points take the slower path");
            }
        }
        for bit in 0..8 * KEY_HINT_BYTES {
            let (keys, encoded, index) = (&keys[bit..][..11], &encoded[bit..][..11], bit % 11);
            let (mut damaged_keys, mut damaged_hints) = (keys.to_vec(), encoded.to_vec());
            damaged_keys[index].0[bit / 8] ^= 1 << (bit % 8);
            damaged_hints[index][bit / 8] ^= 1 << (bit % 8);
            assert!(decode_all(&damaged_keys, encoded).is_none(), "bit {bit}");
            assert!(decode_all(keys, &damaged_hints).is_none(), "bit {bit}");
        }
    }

    #[test]
    fn sum_continues_after_a_batch_that_cancels() {
        let [key, last_key] = [1, 2].map(derive_key);
        let negated_key = SignatureScheme::Bls.negate_key(&key);
        let mut keys = [key, negated_key].repeat(SUM_BATCH_SIZE / 2);
        keys.push(last_key);
        assert_eq!(sum_keys(keys.iter()).unwrap().compress(), last_key.0.0);
    }
}
