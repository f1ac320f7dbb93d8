//! Moves the client's head and finalized block, and repairs a client that refuses an update.
//!
//! A client that was killed, or has lost power, can list blocks that it cannot make its head. Attempts alternate
//! between sending the last blocks again and moving the head back before them, and every second one doubles
//! their count. None moves the head before a finalized block.

use std::cmp::max_by_key;

use alloy_rpc_types_engine::ForkchoiceState;
use cassowary_types::Root;

use super::executing::{Call, ClientLink};
use super::{Action, ClientBlock, ClientRequest, EngineMachine, Response, UNEXPECTED_RESPONSE};
use crate::rules::ExecutionHead;
use crate::store::StoreError;

/// A repair sends at least this many of the blocks before the finalized one again.
const RESENT_FINALIZED_COUNT: u64 = 64;
const TOO_DEEP_REORG_CODE: i64 = -38006;
const EMPTY_DATABASE_ADVICE: &str =
    "; if a restart of the client does not help, start it with an empty database";

#[derive(Clone, Copy)]
pub(super) struct Forkchoice {
    pub head: ExecutionHead,
    safe: ExecutionHead,
    finalized: ExecutionHead,
}

impl Forkchoice {
    pub fn get_state(&self) -> ForkchoiceState {
        ForkchoiceState {
            head_block_hash: self.head.hash,
            safe_block_hash: self.safe.hash,
            // See `find_nameable_head`. The genesis block has no parent to name.
            finalized_block_hash: if self.finalized.number == 0 {
                Root::ZERO
            } else {
                self.finalized.hash
            },
        }
    }
}

/// Lasts from a refused update to the next accepted one.
#[derive(Clone, Copy)]
pub(super) struct Repair {
    /// The block that the client has refused as its head.
    number: u64,
    attempt: u32,
    /// Every attempt has failed once.
    is_exhausted: bool,
}

impl EngineMachine {
    /// Limits the search of a new `client`, so that the blocks of the current attempt are replayed.
    pub(super) fn apply_repair(&mut self, client: &mut ClientLink) {
        let Some(repair) = &mut self.repair else { return };
        if client.head_number < repair.number.saturating_sub(1) {
            (repair.number, repair.attempt) = (client.head_number + 1, 0);
        }
        // A client that reports no finalized block can still have had the durable one.
        let floor = match client.has_finalized_block {
            true => client.finalized.number,
            false => self.durable_head.number.min(repair.number),
        };
        let mut depth = 2u64.saturating_pow(repair.attempt / 2);
        if depth / 2
            > repair.number - floor.saturating_sub(RESENT_FINALIZED_COUNT).min(repair.number)
        {
            (repair.attempt, repair.is_exhausted, depth) = (0, true, 1);
        }
        let mut search_end = repair.number.saturating_sub(depth);
        match repair.attempt % 2 {
            0 => client.resend_end = repair.number,
            _ => search_end = search_end.max(floor),
        }
        client.search_end = client.search_end.min(search_end);
    }

    /// Selects the next attempt, if a repair is running. Returns `error` with the remedy that applies.
    pub(super) fn fail_repair(&mut self, error: String) -> String {
        let Some(repair) = &mut self.repair else { return error };
        repair.attempt += 1;
        if repair.is_exhausted { error + EMPTY_DATABASE_ADVICE } else { error }
    }

    /// Returns the newest block that an update may name as finalized. A client may ignore an update that moves
    /// its head back to that block, and then builds nothing, so a child has to be safe from reorganizations.
    fn find_nameable_head(&self) -> Result<ExecutionHead, StoreError> {
        let number = self.path.get_justified_head().number.saturating_sub(1);
        match number < self.durable_head.number {
            true => self.path.store.find_finalized_head(number),
            false => Ok(self.durable_head),
        }
    }

    /// Returns the update to `head`, or `None` if it would not keep the client's finalized block.
    pub(super) fn plan_forkchoice(
        &mut self,
        head: ExecutionHead,
    ) -> Result<Option<Forkchoice>, StoreError> {
        let Some(client) = &self.client else { return Ok(None) };
        let limit_head = |it: ExecutionHead| if it.number < head.number { it } else { head };
        let floor = client.finalized;
        match self.path.find_head(floor.number)? {
            Some(derived) if derived.hash != floor.hash => self.warn_of_stall(&format!(
                "the client has finalized {} as block {}, but the chain derives {}; start the \
                 client with an empty database",
                floor.hash, floor.number, derived.hash
            )),
            Some(derived) if head.number >= floor.number => {
                let select_newer =
                    |left, right| max_by_key(left, right, |it: &ExecutionHead| it.number);
                // An update that the client can refuse must not raise what the next attempt has to keep.
                let finalized = match client.has_finalized_block && client.forkchoice.is_none() {
                    true => derived,
                    false => select_newer(limit_head(self.find_nameable_head()?), derived),
                };
                let safe = select_newer(limit_head(self.path.get_justified_head()), finalized);
                return Ok(Some(Forkchoice { head, safe, finalized }));
            }
            None if self.path.head_status.is_some() && head == self.path.get_derived_head() => self
                .warn_of_stall(&format!(
                    "the client has finalized block {}, which the node's chain lacks; the node is \
                     behind, or the client's database is of another network",
                    floor.number
                )),
            _ => {}
        }
        Ok(None)
    }

    /// Returns whether it has started a call. Unless `may_rewind`, the client's head only advances, so
    /// that a restart shows its users no older block.
    pub(super) fn update_forkchoice(&mut self, may_rewind: bool) -> Result<bool, StoreError> {
        let Some(ClientLink { executed, head_number, forkchoice, .. }) = self.client else {
            return Ok(false);
        };
        if (may_rewind || executed.number > head_number)
            && let Some(planned) = self.plan_forkchoice(executed)?
            && forkchoice
                .is_none_or(|(state, time)| state != planned.get_state() || self.is_due(time))
        {
            match head_number.saturating_sub(self.max_rewind_depth) {
                number if number > executed.number => self.call_client(
                    ClientRequest::GetBlockHash(number),
                    Call::FindRewindStep { number, planned },
                ),
                _ => self.send_update(planned),
            }
        }
        Ok(self.call.is_some())
    }

    fn send_update(&mut self, forkchoice: Forkchoice) {
        let request = ClientRequest::UpdateForkchoice(forkchoice.get_state(), None);
        self.call_client(request, Call::Update(forkchoice));
    }

    /// `hash` is that of the client's block `number`, which lies between its head and that of `planned`.
    pub(super) fn handle_rewind_step(&mut self, number: u64, hash: Root, planned: Forkchoice) {
        self.send_update(Forkchoice { head: ExecutionHead { hash, number, slot: 0 }, ..planned });
    }

    /// Returns whether the client may judge the block `number`, and otherwise makes its parent the head.
    /// A client can misjudge a block beside its canonical chain: EthereumJS answers BLOCKHASH from that.
    pub(super) fn prepare_parent(&mut self, number: u64) -> Result<bool, StoreError> {
        let has_started_update = self.update_forkchoice(true)?;
        let is_canonical = self.client.as_ref().is_some_and(|client| {
            number <= client.finalized.number
                || client.forkchoice.is_some_and(|it| it.0.head_block_hash == client.executed.hash)
        });
        Ok(is_canonical && !has_started_update)
    }

    pub(super) fn handle_update(
        &mut self,
        forkchoice: Forkchoice,
        response: Response,
    ) -> Result<(), String> {
        let number = forkchoice.head.number;
        let answer = match response {
            Response::Forkchoice(updated) if updated.is_valid() => {
                self.record_forkchoice(forkchoice);
                self.report_head(forkchoice);
                return Ok(());
            }
            Response::Forkchoice(updated) => updated.payload_status.status.to_string(),
            Response::Refusal { code: TOO_DEEP_REORG_CODE, .. } => {
                let head_number = self.client.as_ref().map_or(0, |client| client.head_number);
                let depth = head_number.saturating_sub(number);
                self.max_rewind_depth = if depth > 1 { depth / 2 } else { u64::MAX };
                return Err(format!(
                    "the client cannot move its head back from block {head_number} to {number}\
                     {EMPTY_DATABASE_ADVICE}"
                ));
            }
            Response::Refusal { code, message } => format!("error {code} ({message})"),
            _ => return Err(UNEXPECTED_RESPONSE.into()),
        };
        let error = format!("the client answers {answer} to block {number} as its head");
        let error = self.fail_repair(error);
        // A step can have ended at a block without its state.
        self.max_rewind_depth = u64::MAX;
        self.repair.get_or_insert(Repair { number, attempt: 0, is_exhausted: false });
        Err(error)
    }

    /// The client has accepted `forkchoice`.
    pub(super) fn record_forkchoice(&mut self, forkchoice: Forkchoice) {
        let Forkchoice { head, finalized, .. } = forkchoice;
        let expiry_time = self.now + self.path.rules.network.get_slot_duration();
        self.repair = None;
        if let Some(client) = &mut self.client {
            client.forkchoice = Some((forkchoice.get_state(), expiry_time));
            client.finalized = ClientBlock { hash: finalized.hash, number: finalized.number };
            (client.head_number, client.resend_end) = (head.number, 0);
        }
    }

    fn report_head(&mut self, Forkchoice { head, finalized, .. }: Forkchoice) {
        let report = (head, finalized.number);
        if self.path.head_status.is_some()
            && head == self.path.get_derived_head()
            && self.reported.replace(report) != Some(report)
        {
            self.actions.push(Action::ReportHead { head, finalized_number: finalized.number });
        }
    }
}
