//! SHA-256, one input at a time or in batches.

use sha2::{Digest, Sha256};

use crate::Root;

/// Returns the SHA-256 of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Root {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    Root::new(hasher.finalize().into())
}

pub fn hash_pair(left: Root, right: Root) -> Root {
    hash_parts(&[left.as_slice(), right.as_slice()])
}

/// Writes the SHA-256 of each 64-byte block of `input` to 32 bytes of `output`.
///
/// # Panics
/// If `input` is not twice as long as `output`, or is not a whole number of blocks.
pub fn hash_blocks(input: &[u8], output: &mut [u8]) {
    assert!(input.len() == output.len() * 2 && input.len().is_multiple_of(64));
    let hashed_count = hash_blocks_avx512(input, output);
    let (input, output) = (&input[hashed_count * 64..], &mut output[hashed_count * 32..]);
    #[cfg(not(target_arch = "wasm32"))]
    if !input.is_empty() {
        static CPU_DETECTION: std::sync::Once = std::sync::Once::new();
        CPU_DETECTION.call_once(|| {
            hashtree_rs::init();
        });
        hashtree_rs::hash(output, input, input.len() / 64);
    }
    #[cfg(target_arch = "wasm32")]
    for (block, hash) in input.chunks(64).zip(output.chunks_mut(32)) {
        hash.copy_from_slice(hash_parts(&[block]).as_slice());
    }
}

/// Hashes the first blocks if the CPU has AVX-512, and returns the number of blocks hashed. hashtree itself prefers
/// SHA-NI, which takes twice as long for whole groups.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn hash_blocks_avx512(input: &[u8], output: &mut [u8]) -> usize {
    const LANE_COUNT: usize = 16;
    unsafe extern "C" {
        fn hashtree_sha256_avx512_x16(output: *mut u8, input: *const u8, block_count: u64);
    }
    let block_count = input.len() / 64;
    if block_count < LANE_COUNT
        || !(is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vl"))
    {
        return 0;
    }
    let mut hash_range = |start: usize, count: usize| {
        let (input, output) =
            (&input[start * 64..][..count * 64], &mut output[start * 32..][..count * 32]);
        // SAFETY: the CPU has the instructions, and both slices hold `count` blocks.
        unsafe { hashtree_sha256_avx512_x16(output.as_mut_ptr(), input.as_ptr(), count as u64) };
        start + count
    };
    let hashed_count = hash_range(0, block_count - block_count % LANE_COUNT);
    match block_count - hashed_count > LANE_COUNT / 2 {
        // The last group overlaps the one before it.
        true => hash_range(block_count - LANE_COUNT, LANE_COUNT),
        false => hashed_count,
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn hash_blocks_avx512(_input: &[u8], _output: &mut [u8]) -> usize {
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_matches_single_hashes_at_every_length_and_alignment() {
        let bytes: Vec<u8> = (0..8000_u32).map(|index| (index * index / 7) as u8).collect();
        for block_count in 0..100 {
            let input = &bytes[block_count..][..block_count * 64];
            let mut output = vec![0; block_count * 33];
            hash_blocks(input, &mut output[block_count..]);
            let expected: Vec<u8> =
                input.chunks(64).flat_map(|block| hash_parts(&[block]).0).collect();
            assert_eq!(output[block_count..], expected, "block_count {block_count}");
        }
    }
}
