//! *Overflow votes*: verified votes of a slot whose pool is full. They count in fork choice as sparse
//! votes, and their signatures go to disk, for peers and for a restart of fork choice. No block gets them.

use cassowary_fork_choice::SpilledBytes;
use cassowary_state::Shuffling;
use cassowary_storage::StorageError;
use cassowary_types::{Attestation, Decode, Encode, PositionSet};

use super::aggregate::Aggregate;
use super::limits::{MAX_REPAIR_PAGE_COUNT, OVERFLOW_PAGE_BYTES};
use super::outcome::{Validation, ignore_unless, to_outcome};
use crate::chain::Chain;

#[derive(Clone, ssz_derive::Encode, ssz_derive::Decode)]
struct Record {
    /// In `OverflowVotes::shufflings`.
    shuffling_index: u32,
    attestation: Attestation,
}

/// Those of one slot.
#[derive(Default)]
pub struct OverflowVotes {
    shufflings: Vec<Shuffling>,
    /// Each is a list of records.
    written_pages: Vec<Box<dyn SpilledBytes>>,
    last_page: Vec<Record>,
    last_page_bytes: usize,
    signer_count: usize,
}

impl std::fmt::Debug for OverflowVotes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} overflow votes", self.signer_count)
    }
}

/// Gives fork choice the votes of `signers` in `attestation`. Its other signers are saturated, and would
/// let one new signer add any number of votes.
fn count_votes(
    chain: &mut Chain,
    attestation: &Attestation,
    shuffling: &Shuffling,
    signers: PositionSet,
) -> Validation {
    let aggregate = Aggregate { signers, signature: attestation.signature };
    let vote = aggregate.to_attestation(attestation.data);
    ignore_unless(vote.map_or(Ok(false), |vote| chain.insert_sparse_vote(&vote, shuffling))?)
}

impl OverflowVotes {
    /// Returns the number of votes that fork choice has taken.
    pub fn count_signers(&self) -> usize {
        self.signer_count
    }

    /// Adds the verified `attestation`. `signers` is its result of `Chain::find_unsaturated_signers`.
    pub fn insert(
        &mut self,
        chain: &mut Chain,
        attestation: &Attestation,
        shuffling: &Shuffling,
        signers: PositionSet,
    ) -> Validation {
        let signer_count = signers.count_members();
        count_votes(chain, attestation, shuffling, signers)?;
        self.signer_count += signer_count;
        let index = self.shufflings.iter().position(|it| it.get_id() == shuffling.get_id());
        let shuffling_index = index.unwrap_or(self.shufflings.len()) as u32;
        self.shufflings.extend(index.is_none().then(|| shuffling.clone()));
        self.last_page_bytes += attestation.ssz_bytes_len();
        self.last_page.push(Record { shuffling_index, attestation: attestation.clone() });
        if self.last_page_bytes >= OVERFLOW_PAGE_BYTES
            && let Some(page) = chain.get_spill_store().write(&self.last_page.as_ssz_bytes())
        {
            self.written_pages.push(page);
            (self.last_page, self.last_page_bytes) = Default::default();
        }
        metrics::counter!("cassowary_pool_overflow_votes_total").increment(1);
        Ok(())
    }

    /// Gives the votes to a `chain` whose fork choice has restarted.
    pub fn restore_votes(&self, chain: &mut Chain) -> Result<(), StorageError> {
        let records = (0..=self.written_pages.len()).flat_map(|index| self.read_page(index));
        for Record { shuffling_index, attestation } in records {
            let shuffling = &self.shufflings[shuffling_index as usize];
            let signers =
                chain.find_unsaturated_signers(&attestation, shuffling).map_err(Into::into);
            to_outcome(signers.and_then(|it| count_votes(chain, &attestation, shuffling, it)))?;
        }
        Ok(())
    }

    /// Yields the votes of up to `MAX_REPAIR_PAGE_COUNT` pages from `next_page_index`, which it advances.
    /// The first page follows the last.
    pub fn read_next_votes(
        &self,
        next_page_index: &mut usize,
    ) -> impl Iterator<Item = Attestation> {
        let page_count = self.written_pages.len() + 1;
        let indices = *next_page_index..*next_page_index + page_count.min(MAX_REPAIR_PAGE_COUNT);
        *next_page_index = indices.end % page_count;
        indices.flat_map(move |index| self.read_page(index % page_count)).map(|it| it.attestation)
    }

    /// An unreadable page is empty. Peers then deliver its votes to a restarted fork choice.
    fn read_page(&self, index: usize) -> Vec<Record> {
        let Some(page) = self.written_pages.get(index) else { return self.last_page.clone() };
        page.read().and_then(|bytes| Vec::from_ssz_bytes(&bytes).ok()).unwrap_or_default()
    }
}
