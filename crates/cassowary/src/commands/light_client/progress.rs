//! The newest headers that any server has proven, which are saved and printed.

use cassowary_light_client::Follower;
use cassowary_types::{Slot, TreeHash};

use super::Arguments;
use super::output::print_header;
use super::state_file::SavedState;

pub struct Progress<'a> {
    arguments: &'a Arguments,
    pub follower: Follower,
    state: SavedState,
    /// The slots of the last finalized and optimistic lines, if headers are printed.
    printed_slots: Option<[Slot; 2]>,
    finalized_count: u64,
}

impl<'a> Progress<'a> {
    pub fn new(arguments: &'a Arguments, follower: Follower, state: SavedState) -> Self {
        Self { arguments, follower, state, printed_slots: None, finalized_count: 0 }
    }

    pub fn start_printing(&mut self) -> anyhow::Result<()> {
        let header = self.follower.get_finalized_header();
        self.printed_slots = Some([header.slot; 2]);
        Ok(print_header("trusted", &header, self.arguments.json)?)
    }

    pub fn has_printed_all(&self) -> bool {
        self.arguments.finalized_count == Some(self.finalized_count)
    }

    /// Continues with `follower` unless another has got further, and reports its new headers.
    pub fn advance(&mut self, follower: Follower) -> anyhow::Result<()> {
        if follower.is_ahead_of(&self.follower) {
            self.follower = follower;
        }
        let headers = [self.follower.get_finalized_header(), self.follower.get_optimistic_header()];
        let root = headers[0].tree_hash_root();
        if std::mem::replace(&mut self.state.finalized_root, root) != root {
            self.arguments.state.iter().try_for_each(|path| self.state.save(path))?;
        }
        let Some(mut slots) = self.printed_slots else { return Ok(()) };
        for (index, event) in ["finalized", "optimistic"].into_iter().enumerate() {
            if !self.has_printed_all() && headers[index].slot > slots[index] {
                print_header(event, &headers[index], self.arguments.json)?;
                slots[index] = headers[index].slot;
                self.finalized_count += u64::from(index == 0);
            }
        }
        self.printed_slots = Some(slots);
        Ok(())
    }
}
