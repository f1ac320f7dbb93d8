//! Resolves committee positions to validator indices.

use std::ops::Range;

use cassowary_types::ValidatorIndex;

use crate::positions::PositionSlice;

/// Voters whose latest votes are loaded together.
pub(crate) const BATCH_SIZE: usize = 256;

/// Calls `visit` with the `members` at `positions`, up to [`BATCH_SIZE`] at a time.
#[inline]
pub(crate) fn visit_voters(
    members: &[ValidatorIndex],
    positions: PositionSlice<'_>,
    visit: impl FnMut(&[ValidatorIndex]),
) {
    if positions.is_dense() {
        visit_runs(members, positions, visit)
    } else {
        visit_batches(members, positions, visit)
    }
}

/// Passes each run of set bits as a slice of `members`, without a copy.
#[inline]
fn visit_runs(
    members: &[ValidatorIndex],
    positions: PositionSlice<'_>,
    mut visit: impl FnMut(&[ValidatorIndex]),
) {
    let mut visit_run = |start: usize, end: usize| {
        let run = members.get(start..end.min(members.len())).unwrap_or_default();
        run.chunks(BATCH_SIZE).for_each(&mut visit);
    };
    let Range { mut start, end } = positions.get_range();
    for (first_position, word) in positions.iter_words() {
        let mut gaps = !word;
        while gaps != 0 {
            let gap = first_position + gaps.trailing_zeros() as usize;
            visit_run(start, gap);
            start = gap + 1;
            gaps &= gaps - 1;
        }
    }
    visit_run(start, end);
}

/// Gathers the members in a separate loop, so that their cache misses overlap.
#[inline]
fn visit_batches(
    members: &[ValidatorIndex],
    positions: PositionSlice<'_>,
    mut visit: impl FnMut(&[ValidatorIndex]),
) {
    let (mut batch, mut length) = ([0; BATCH_SIZE], 0);
    let mut flush_batch = |batch: &mut [u32]| {
        let member_count = batch.partition_point(|&position| (position as usize) < members.len());
        let batch = &mut batch[..member_count];
        batch.iter_mut().for_each(|entry| *entry = members[*entry as usize]);
        visit(batch);
    };
    for (first_position, mut word) in positions.iter_words() {
        if length + 64 > BATCH_SIZE {
            flush_batch(&mut batch[..length]);
            length = 0;
        }
        // Four at a time, past the last set bit, so that a sparse word costs no mispredicted branch.
        let word_length = word.count_ones() as usize;
        for entries in batch[length..length + 64].as_chunks_mut::<4>().0 {
            for entry in entries {
                *entry = first_position as u32 + word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
        }
        length += word_length;
    }
    flush_batch(&mut batch[..length]);
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::pack_bits;
    use crate::positions::PositionSet;

    #[test]
    fn tiles_of_any_density_visit_each_voting_member_once() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let members = Vec::from_iter((0..2_000).map(|position| position * 3));
        for density in [0.01, 0.5, 0.87, 0.98, 1.0].repeat(20) {
            // The range can end after the last member.
            let range = rng.random_range(0..700)..rng.random_range(700..2_200);
            let positions = Vec::from_iter(range.filter(|_| rng.random_bool(density)));
            let set = PositionSet::from_bytes(0, &pack_bits(positions.iter().copied()));
            let (step, mut visited) = (rng.random_range(1..40), Vec::new());
            for start in (0..40).step_by(step) {
                visit_voters(&members, set.slice_words(start..start + step), |indices| {
                    assert!(indices.len() <= BATCH_SIZE);
                    visited.extend_from_slice(indices);
                });
            }
            let expected = positions.iter().filter_map(|&position| members.get(position).copied());
            assert_eq!(visited, Vec::from_iter(expected), "density {density}, step {step}");
        }
    }
}
