//! A sorted list of validator indices with lookups in constant time. Each slot looks up a whole committee in
//! the node's own validators, which exits have scattered.

use std::sync::Arc;

use crate::ValidatorIndex;

#[derive(Clone, Debug, Default)]
pub struct IndexTable {
    indices: Arc<[ValidatorIndex]>,
    /// A bucket covers `1 << bucket_bits` consecutive indices, counted from the lowest.
    bucket_bits: u32,
    /// For each bucket and one more, the number of `indices` before it.
    bucket_starts: Vec<u32>,
}

impl IndexTable {
    /// `indices` must increase.
    pub fn new(indices: Arc<[ValidatorIndex]>) -> Self {
        let (Some(&first), Some(&last)) = (indices.first(), indices.last()) else {
            return Self::default();
        };
        let bucket_bits = ((last - first) / indices.len() as u32).checked_ilog2().unwrap_or(0);
        let mut bucket_starts = Vec::new();
        for (offset, index) in (0..).zip(indices.iter()) {
            bucket_starts.resize(((index - first) >> bucket_bits) as usize + 1, offset);
        }
        bucket_starts.push(indices.len() as u32);
        Self { indices, bucket_bits, bucket_starts }
    }

    pub fn get_indices(&self) -> &[ValidatorIndex] {
        &self.indices
    }

    /// Returns the offset of `index` in `get_indices`.
    #[inline]
    pub fn find_offset(&self, index: ValidatorIndex) -> Option<usize> {
        let bucket = (index.checked_sub(*self.indices.first()?)? >> self.bucket_bits) as usize;
        let [start, end] = self.bucket_starts.get(bucket..)?.first_chunk()?.map(|it| it as usize);
        Some(start + self.indices[start..end].binary_search(&index).ok()?)
    }

    #[inline]
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        self.find_offset(index).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_match_a_binary_search() {
        let squares = Vec::from_iter((3..40).map(|it| it * it));
        for indices in [vec![], vec![7], vec![0, 1, 2], vec![5, 6, 900, u32::MAX], squares] {
            let table = IndexTable::new(indices.as_slice().into());
            assert!(table.bucket_starts.len() <= 2 * indices.len() + 1);
            for index in (0..2000).chain([u32::MAX - 1, u32::MAX]) {
                assert_eq!(table.find_offset(index), indices.binary_search(&index).ok());
            }
        }
    }
}
