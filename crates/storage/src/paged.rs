//! A list of which only some pages are in memory, and the others in the scratch file.

use std::collections::VecDeque;

use bytemuck::Pod;
use parking_lot::Mutex;

use crate::{ScratchFile, ScratchRecord};

const PAGE_BYTES: usize = 4096;

#[derive(Debug, Default)]
struct Page {
    /// Empty unless the page is in memory.
    bytes: Box<[u8]>,
    /// `None` if the page has changed since it was written.
    record: Option<ScratchRecord>,
}

#[derive(Debug)]
struct Pages {
    scratch: ScratchFile,
    pages: Vec<Page>,
    /// The pages in memory, in the order of loading.
    resident_indices: VecDeque<usize>,
    max_resident_count: usize,
}

/// An item of an unreadable page is zero, and `ScratchFile::check_reads` then fails.
#[derive(Debug)]
pub struct PagedList<T> {
    pages: Mutex<Pages>,
    length: usize,
    item_type: std::marker::PhantomData<T>,
}

impl Pages {
    fn load_page(&mut self, index: usize) -> &mut Page {
        if self.pages[index].bytes.is_empty() {
            if self.resident_indices.len() >= self.max_resident_count {
                self.evict_page();
            }
            let page = &mut self.pages[index];
            let bytes = page.record.as_ref().and_then(|record| record.read().ok());
            page.bytes = bytes.unwrap_or_else(|| vec![0; PAGE_BYTES]).into();
            self.resident_indices.push_back(index);
        }
        &mut self.pages[index]
    }

    /// A page that cannot be written stays in memory.
    fn evict_page(&mut self) {
        let Some(index) = self.resident_indices.pop_front() else { return };
        let page = &mut self.pages[index];
        page.record = page.record.take().or_else(|| self.scratch.write(&page.bytes));
        match page.record {
            Some(_) => page.bytes = Box::default(),
            None => self.resident_indices.push_back(index),
        }
    }
}

impl<T: Pod> PagedList<T> {
    const PAGE_ITEMS: usize = PAGE_BYTES / size_of::<T>();

    pub fn new(scratch: ScratchFile, max_resident_items: usize) -> Self {
        let max_resident_count = max_resident_items.div_ceil(Self::PAGE_ITEMS);
        let pages = Pages {
            scratch,
            pages: Vec::new(),
            resident_indices: VecDeque::new(),
            max_resident_count,
        };
        Self { pages: pages.into(), length: 0, item_type: std::marker::PhantomData }
    }

    pub fn count_items(&self) -> usize {
        self.length
    }

    /// # Panics
    /// If `index` is beyond the last page.
    pub fn get(&self, index: usize) -> T {
        let mut pages = self.pages.lock();
        bytemuck::pod_read_unaligned(
            &pages.load_page(index / Self::PAGE_ITEMS).bytes[Self::get_byte_range(index)],
        )
    }

    pub fn set(&mut self, index: usize, item: T) {
        let page = self.pages.get_mut().load_page(index / Self::PAGE_ITEMS);
        page.bytes[Self::get_byte_range(index)].copy_from_slice(bytemuck::bytes_of(&item));
        page.record = None;
    }

    pub fn push(&mut self, item: T) {
        self.length += 1;
        self.pages
            .get_mut()
            .pages
            .resize_with(self.length.div_ceil(Self::PAGE_ITEMS), Page::default);
        self.set(self.length - 1, item);
    }

    fn get_byte_range(index: usize) -> std::ops::Range<usize> {
        let start = index % Self::PAGE_ITEMS * size_of::<T>();
        start..start + size_of::<T>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn list_equals_a_vector_within_its_limit_and_on_a_full_disk() {
        let disk = MemoryDisk::default();
        let (mut list, mut expected) =
            (PagedList::new(ScratchFile::create(&disk).unwrap(), 1024), Vec::new());
        for number in 0..20_000_u64 {
            list.push(number);
            expected.push(number);
            let index = (number * 7919) as usize % expected.len() / 2;
            list.set(index, !number);
            expected[index] = !number;
            if number == 15_000 {
                assert_eq!(
                    list.pages.lock().pages.iter().filter(|it| !it.bytes.is_empty()).count(),
                    2
                );
                assert!(
                    (0..expected.len()).map(|index| list.get(index)).eq(expected.iter().copied())
                );
                disk.fail_after(0);
            }
        }
        assert!((0..list.count_items()).map(|index| list.get(index)).eq(expected));
    }
}
