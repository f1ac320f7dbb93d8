//! Gives the client the derived chain, and takes its verdicts.

use std::time::Duration;

use alloy_rpc_types_engine::{ForkchoiceState, PayloadStatus, PayloadStatusEnum};
use cassowary_types::{Root, Slot};

use super::forkchoice::Forkchoice;
use super::recovery::Precedent;
use super::{
    Action, ClientBlock, ClientRequest, ClientStatus, EngineMachine, Fetch, MAX_READ_AHEAD_COUNT,
    Response, UNEXPECTED_RESPONSE,
};
use crate::rules::{ExecutionHead, PayloadContext, SkipReason};
use crate::store::{Outcome, StoreError};

/// Honest builders name the derived parent, so this many others in a row suggest a false verdict.
const SUSPICIOUS_SKIP_COUNT: u64 = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

/// What the client is known to have.
pub(super) struct ClientLink {
    /// The client has this block and its ancestors.
    pub executed: ExecutionHead,
    /// The client can also have the derived blocks up to this number.
    pub search_end: u64,
    /// How far below `search_end` to ask next.
    search_step: u64,
    pub head_number: u64,
    /// No update names an earlier finalized block.
    pub finalized: ClientBlock,
    /// Whether the client has reported `finalized`, which otherwise starts as the genesis block.
    pub has_finalized_block: bool,
    /// The last accepted update. It expires, since a client can restart between two calls.
    pub forkchoice: Option<(ForkchoiceState, Duration)>,
    /// A repair replays the blocks up to this number without moving the head back.
    pub resend_end: u64,
    /// The last block that the client's canonical chain was found to lack.
    pub unlisted_hash: Root,
    pub precedent: Precedent,
}

/// A payload that the client has to execute.
#[derive(Clone, Copy)]
pub(super) enum Task {
    /// The client lacks this derived block.
    Replay(ExecutionHead),
    /// The payload of the block at `index` of the path.
    Decide { index: usize, slot: Slot },
    /// A rejected payload. A repetition follows the execution of its sibling, and precedes the next update.
    Recheck { outcome: Outcome, is_repetition: bool },
}

impl Task {
    pub fn get_slot(self) -> Slot {
        match self {
            Self::Replay(ExecutionHead { slot, .. }) | Self::Decide { slot, .. } => slot,
            Self::Recheck { outcome, .. } => outcome.slot,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Execution {
    pub head: ExecutionHead,
    parent_hash: Root,
    /// The payload's outcome if it is skipped, unless it has one.
    pub undecided: Option<Outcome>,
}

/// What the running request to the client is for.
pub(super) enum Call {
    Status,
    Search(ExecutionHead),
    Execute(Execution),
    Recheck {
        execution: Execution,
        recheck: (Outcome, bool),
        start_time: Duration,
    },
    /// Asks for the canonical block with the payload's number. If `is_final`, another one skips the payload.
    Compare {
        execution: Execution,
        is_final: bool,
    },
    FindRewindStep {
        number: u64,
        planned: Forkchoice,
    },
    Update(Forkchoice),
    StartBuild {
        build_id: u64,
        forkchoice: Forkchoice,
        context: PayloadContext,
    },
    FinishBuild {
        build_id: u64,
        context: PayloadContext,
    },
}

impl EngineMachine {
    pub(super) fn call_client(&mut self, request: ClientRequest, call: Call) {
        self.last_id += 1;
        self.call = Some((self.last_id, call));
        self.actions.push(Action::SendToClient { id: self.last_id, request });
    }

    /// Returns the next payloads that the client needs, in order.
    pub(super) fn list_tasks(&self) -> Result<Vec<Task>, StoreError> {
        let mut tasks =
            Vec::from_iter(self.client.as_ref().and_then(|it| self.find_recheck(it.executed)));
        if let Some(client) = self.client.as_ref().filter(|it| it.search_end <= it.executed.number)
        {
            for number in (client.executed.number + 1..).take(MAX_READ_AHEAD_COUNT) {
                tasks.extend(self.path.find_head(number)?.map(Task::Replay));
            }
        }
        let indices =
            self.path.iter_undecided().take(MAX_READ_AHEAD_COUNT.saturating_sub(tasks.len()));
        tasks.extend(
            indices.map(|index| Task::Decide { index, slot: self.path.get_block(index).slot }),
        );
        Ok(tasks)
    }

    /// Starts at most one call. Returns true if it has skipped a payload or postponed a task instead.
    pub(super) fn advance_client(&mut self) -> Result<bool, StoreError> {
        if self.call.is_some() || !self.is_due(self.client_retry_time) {
            return Ok(false);
        }
        if self.client.is_none() {
            self.call_client(ClientRequest::GetStatus, Call::Status);
            return Ok(false);
        }
        if let Some(head) = self.find_search_candidate()? {
            self.call_client(ClientRequest::GetBlockHash(head.number), Call::Search(head));
            return Ok(false);
        }
        let task = self.list_tasks()?.first().copied();
        match task {
            Some(task @ Task::Recheck { is_repetition: true, .. }) => return self.start_task(task),
            Some(Task::Recheck { outcome, .. }) if self.postpone_unavailable_recheck(outcome) => {
                return Ok(true);
            }
            Some(task) if self.is_resent(task) => return self.start_task(task),
            _ => {}
        }
        let is_current = task.is_none() && self.path.head_status.is_some();
        let is_stalled =
            task.is_some_and(|it| self.get_failure_count(Fetch::Payload(it.get_slot())) > 0);
        if self.update_forkchoice(is_current || is_stalled)? {
            return Ok(false);
        }
        match task {
            Some(task) => self.start_task(task),
            None if is_current => self.advance_builds().map(|()| false),
            None => Ok(false),
        }
    }

    fn is_resent(&self, task: Task) -> bool {
        let Task::Replay(ExecutionHead { number, .. }) = task else { return false };
        (self.client.as_ref())
            .is_some_and(|it| number <= it.resend_end && number - 1 <= it.head_number)
    }

    /// Returns the next block to ask for, in the search for the newest derived one that the client has.
    fn find_search_candidate(&mut self) -> Result<Option<ExecutionHead>, StoreError> {
        let repetition_parent = self.find_repetition_parent();
        let Some(client) = &mut self.client else { return Ok(None) };
        if self.path.find_head(client.executed.number)? != Some(client.executed) {
            (client.search_end, client.search_step) = (client.executed.number, 0);
            client.executed = self.path.rules.get_genesis_head();
        }
        if let Some(number) = repetition_parent {
            client.search_end = client.search_end.min(number.max(client.finalized.number));
        }
        let start = client.executed.number + 1;
        let end = client.search_end.min(self.path.get_derived_head().number);
        if start > end {
            return Ok(None);
        }
        self.path.find_head(end.saturating_sub(client.search_step).max(start.midpoint(end)))
    }

    fn log_skip(&mut self, slot: Slot, reason: SkipReason) {
        tracing::info!(slot, %reason, "skipped a payload");
        self.other_parent_count += u64::from(reason == SkipReason::Mismatch("parent_hash"));
        if self.other_parent_count >= SUSPICIOUS_SKIP_COUNT && self.path.get_rejections().is_empty()
        {
            self.warn_of_stall(
                "builders extend another execution chain; if other followers advance, remove the \
                 client's database and the state directory",
            );
        }
    }

    /// Returns true if the checks have skipped the payload. A payload that the node has not proven, by
    /// the bid or by the derived hash, is fetched again.
    fn start_task(&mut self, task: Task) -> Result<bool, StoreError> {
        let (slot, rules) = (task.get_slot(), &self.path.rules);
        let Some(payload) = self.payloads.get(&slot).cloned() else { return Ok(false) };
        let checked = match task {
            Task::Replay(ExecutionHead { hash, .. })
            | Task::Recheck { outcome: Outcome { block_hash: hash, .. }, .. } => {
                (payload.block.ok())
                    .filter(|block| block.get_fields().block_hash == hash)
                    .map(|block| (block, None))
            }
            Task::Decide { index, .. }
                if payload.hash == self.path.get_block(index).payload_hash =>
            {
                let context = self.path.get_context(index);
                let decoded = payload.block.clone().ok();
                let mut skipped = self.path.create_skip(index, decoded.as_deref());
                skipped.is_own = self.path.get_block(index).has_own_bid
                    || decoded
                        .is_some_and(|it| self.built_hashes.contains(&it.get_fields().block_hash));
                match payload.block.and_then(|it| rules.check_context(&context, &it).map(|()| it)) {
                    Ok(block) => Some((block, Some(skipped))),
                    Err(reason) => {
                        if !payload.is_empty {
                            self.log_skip(slot, reason);
                        }
                        self.path.insert_outcome(skipped)?;
                        return Ok(true);
                    }
                }
            }
            Task::Decide { .. } => None,
        };
        let Some((block, undecided)) = checked else {
            self.payloads.remove(&slot);
            self.fail_fetch(Fetch::Payload(slot), "the node sent another payload");
            return Ok(false);
        };
        let fields = block.get_fields();
        let head = ExecutionHead { hash: fields.block_hash, number: fields.block_number, slot };
        let execution = Execution { head, parent_hash: fields.parent_hash, undecided };
        if self.consult_precedent(execution) || self.consult_canonical_chain(execution) {
            return Ok(false);
        }
        if let Some(skipped) = undecided.filter(|_| self.path.invalid_hashes.contains(&head.hash)) {
            tracing::info!(slot, "skipped a payload that --confirm-invalid names");
            return self.record_rejection(skipped, head.hash).map(|()| true);
        }
        let (call, needs_update) = match task {
            Task::Recheck { outcome, is_repetition } => {
                let recheck = (outcome, is_repetition);
                (Call::Recheck { execution, recheck, start_time: self.now }, !is_repetition)
            }
            _ => (Call::Execute(execution), !self.is_resent(task)),
        };
        if !needs_update || self.prepare_parent(head.number)? {
            self.call_client(ClientRequest::NewPayload(block), call);
        }
        Ok(false)
    }

    pub(super) fn handle_client_response(
        &mut self,
        call: Call,
        result: Result<Response, String>,
    ) -> Result<(), StoreError> {
        let result = match (call, result) {
            (Call::Status, Ok(Response::Status(status))) => self.handle_status(status),
            (Call::Search(head), Ok(Response::BlockHash(hash))) => {
                self.handle_search_result(head, hash == Some(head.hash))
            }
            (Call::Execute(execution), result) => self.handle_verdict(execution, result)?,
            (Call::Status, Err(error)) => {
                // The client may be restarting, which can repair it.
                self.reset_rechecks(None);
                Err(error)
            }
            (Call::Recheck { execution, recheck, start_time }, result) => {
                self.handle_recheck(execution, recheck, start_time, result)?
            }
            (Call::Compare { execution, is_final }, Ok(Response::BlockHash(hash))) => {
                self.handle_canonical_hash(execution, is_final, hash)?
            }
            (Call::FindRewindStep { number, planned }, Ok(Response::BlockHash(hash))) => hash
                .map(|hash| self.handle_rewind_step(number, hash, planned))
                .ok_or_else(|| format!("the client lacks its block {number}")),
            (Call::Update(forkchoice), Ok(response)) => self.handle_update(forkchoice, response),
            (Call::StartBuild { build_id, forkchoice, context }, result) => {
                self.handle_started_build(build_id, forkchoice, context, result)
            }
            (Call::FinishBuild { build_id, context }, result) => {
                self.handle_built_block(build_id, context, result)
            }
            (_, result) => result.and(Err(UNEXPECTED_RESPONSE.into())),
        };
        if let Err(error) = result {
            (self.client, self.client_retry_time) = (None, self.get_retry_time());
            self.warn_of_stall(&error);
        }
        Ok(())
    }

    fn handle_status(&mut self, status: ClientStatus) -> Result<(), String> {
        let (actual, expected) = (status.config, self.path.rules.execution);
        if actual != expected {
            return Err(format!("the client has {actual:?}, expected {expected:?}"));
        }
        let genesis = self.path.rules.get_genesis_head();
        let (finalized, origin) = status
            .finalized
            .unwrap_or((ClientBlock { hash: genesis.hash, number: 0 }, Default::default()));
        let mut client = ClientLink {
            executed: genesis,
            search_end: status.head_number,
            search_step: 0,
            head_number: status.head_number,
            finalized,
            has_finalized_block: status.finalized.is_some(),
            forkchoice: None,
            resend_end: 0,
            unlisted_hash: Root::ZERO,
            precedent: Precedent::new(finalized.number, origin),
        };
        self.apply_repair(&mut client);
        self.client = Some(client);
        Ok(())
    }

    fn handle_search_result(
        &mut self,
        head: ExecutionHead,
        is_present: bool,
    ) -> Result<(), String> {
        match &mut self.client {
            Some(client) if is_present => client.executed = head,
            Some(client) if head.number <= client.finalized.number => {
                return Err(format!(
                    "the client's finalized chain lacks the derived block {}; if that persists, \
                     start the client with an empty database",
                    head.number
                ));
            }
            Some(client) => {
                client.search_end = head.number - 1;
                client.search_step = client.search_step.saturating_mul(2).max(1);
            }
            None => {}
        }
        Ok(())
    }

    /// Only `VALID` and `INVALID` decide a payload. Any other answer can differ between followers.
    fn handle_verdict(
        &mut self,
        execution: Execution,
        result: Result<Response, String>,
    ) -> Result<Result<(), String>, StoreError> {
        let Execution { head, parent_hash, undecided } = execution;
        let ExecutionHead { slot, number, .. } = head;
        let error = match result {
            Ok(Response::Verdict(PayloadStatus { status: PayloadStatusEnum::Valid, .. })) => {
                self.other_parent_count = 0;
                match undecided {
                    Some(skipped) => self.path.insert_outcome(skipped.with_executed(head))?,
                    // A client with a new database can judge a child otherwise.
                    None => self.reset_rechecks(Some(head)),
                }
                match &mut self.client {
                    // No update can make it canonical, so the search has to show that it is.
                    Some(client) if undecided.is_some() && number <= client.finalized.number => {}
                    Some(client) => (client.executed, client.search_end) = (head, 0),
                    None => {}
                }
                return Ok(Ok(()));
            }
            Ok(Response::Verdict(PayloadStatus {
                status: PayloadStatusEnum::Invalid { validation_error },
                latest_valid_hash,
            })) => {
                let accepts_parent =
                    latest_valid_hash.is_none_or(|it| it == parent_hash || it.is_zero());
                if let Some(skipped) = undecided.filter(|_| accepts_parent) {
                    tracing::info!(slot, reason = validation_error, "skipped an invalid payload");
                    self.record_rejection(skipped, head.hash)?;
                    return Ok(Ok(()));
                }
                format!("it rejects a block that it has accepted earlier: {validation_error}")
            }
            Ok(Response::Verdict(PayloadStatus { status, .. })) => {
                let advice = match &self.client {
                    Some(client) if client.finalized.number >= number => {
                        "; the node is behind the client, or the client's database is of another \
                         network"
                    }
                    _ => "",
                };
                format!("it answers {}{advice}", status.as_str())
            }
            Ok(_) => UNEXPECTED_RESPONSE.into(),
            Err(error) => error,
        };
        let error = format!(
            "the client has not judged block {number} of slot {slot}, {}: {error}",
            head.hash
        );
        Ok(Err(self.fail_repair(error)))
    }

    /// Logs the progress once the client has been behind the node for a while.
    pub(super) fn log_progress(&mut self) {
        let number = self.client.as_ref().map(|client| client.executed.number);
        let is_current = self.path.head_status.is_some()
            && self.path.iter_undecided().next().is_none()
            && number == Some(self.path.get_derived_head().number);
        if !is_current && self.now < self.progress_time {
            return;
        }
        self.progress_time =
            self.now + self.path.rules.network.get_slot_duration() + PROGRESS_INTERVAL;
        if let Some(view) = self.following.view.filter(|_| !is_current) {
            let slot = self.path.get_derived_slot();
            tracing::info!(slot, head_slot = view.head.slot, number, "catching up");
        }
    }
}
