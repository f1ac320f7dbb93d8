//! Signed messages that wait for their signing record. Until it is durable they are in no pool and
//! no chain, from which an aggregate, a block or a response could carry them to a peer.

use std::collections::VecDeque;

use cassowary_storage::SlashingProtection;
use cassowary_types::Slot;

use super::{MAX_OVERDUE_SLOT_COUNT, SignedMessage};

#[derive(Debug)]
struct Entry {
    /// The slot in which the message was signed.
    slot: Slot,
    /// The first write of the signing record that covers the message.
    write_number: u64,
    message: SignedMessage,
}

/// Holds the messages of at most `MAX_OVERDUE_SLOT_COUNT` earlier slots, oldest first.
#[derive(Debug, Default)]
pub struct Outbox(VecDeque<Entry>);

impl Outbox {
    /// `slot` is the clock's.
    pub fn remove_expired(&mut self, slot: Slot) {
        self.0.retain(|entry| entry.slot.abs_diff(slot) <= MAX_OVERDUE_SLOT_COUNT);
    }

    /// Adds `messages`, whose claims `keys` has granted in the clock's `slot`.
    pub fn add_messages(
        &mut self,
        messages: Vec<SignedMessage>,
        keys: &SlashingProtection,
        slot: Slot,
    ) {
        self.0.extend(messages.into_iter().map(|message| {
            let write_number = match message {
                // These are not slashable, so they need no record.
                SignedMessage::BlockInputs(_) | SignedMessage::SyncVote(_) => 0,
                SignedMessage::Presence(_) => 0,
                _ => keys.get_covering_write_number(),
            };
            Entry { slot, write_number, message }
        }));
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = &SignedMessage> {
        self.0.iter().map(|entry| &entry.message)
    }

    /// Takes the oldest message whose record is durable.
    pub fn take_covered(&mut self, keys: &SlashingProtection) -> Option<SignedMessage> {
        let durable_number = keys.get_durable_write_number();
        let index = self.0.iter().position(|entry| entry.write_number <= durable_number)?;
        self.0.remove(index).map(|entry| entry.message)
    }
}
