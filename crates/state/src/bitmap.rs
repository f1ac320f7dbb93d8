//! A fixed set of offsets, which maps each member to its index in a dense list.

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bitmap<const WORD_COUNT: usize>(pub [u64; WORD_COUNT]);

impl<const WORD_COUNT: usize> Bitmap<WORD_COUNT> {
    pub const EMPTY: Self = Self([0; WORD_COUNT]);

    pub fn insert(&mut self, offset: usize) {
        self.0[offset / 64] |= 1 << (offset % 64);
    }

    #[inline]
    pub fn contains(&self, offset: usize) -> bool {
        self.0[offset / 64] >> (offset % 64) & 1 == 1
    }

    /// Returns the number of members below `offset`.
    #[inline]
    pub fn count_below(&self, offset: usize) -> usize {
        let earlier_count: u32 = self.0[..offset / 64].iter().map(|it| it.count_ones()).sum();
        (earlier_count + (self.0[offset / 64] & ((1 << (offset % 64)) - 1)).count_ones()) as usize
    }

    /// Returns the index of `offset` among the members, if it is one.
    #[inline]
    pub fn find_index(&self, offset: usize) -> Option<usize> {
        self.contains(offset).then(|| self.count_below(offset))
    }

    /// Calls `visit` with the index and the offset of each member, in order.
    #[inline]
    pub fn visit_members(&self, mut visit: impl FnMut(usize, usize)) {
        let mut index = 0;
        for (word_index, mut word) in self.0.into_iter().enumerate() {
            while word != 0 {
                visit(index, word_index * 64 + word.trailing_zeros() as usize);
                (index, word) = (index + 1, word & (word - 1));
            }
        }
    }
}
