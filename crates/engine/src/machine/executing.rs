//! Gives the client the derived chain, and takes its verdicts.

use std::cmp::max_by_key;
use std::time::Duration;

use alloy_rpc_types_engine::{ForkchoiceState, PayloadStatus, PayloadStatusEnum};
use cassowary_types::{Root, Slot};

use super::recovery::Precedent;
use super::{
    Action, ClientBlock, ClientRequest, ClientStatus, EngineMachine, Fetch, MAX_READ_AHEAD_COUNT,
    Response, UNEXPECTED_RESPONSE,
};
use crate::rules::{ExecutionHead, PayloadContext, SkipReason};
use crate::store::StoreError;

/// Honest builders name the derived parent, so this many others in a row suggest a false verdict.
const SUSPICIOUS_SKIP_COUNT: u64 = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

/// What the client is known to have.
pub(super) struct ClientLink {
    /// The client has this block and its ancestors.
    pub executed: ExecutionHead,
    /// The client can also have the derived blocks up to this number.
    search_end: u64,
    /// How far below `search_end` to ask next.
    search_step: u64,
    head_number: u64,
    /// No update names an earlier finalized block.
    finalized: ClientBlock,
    /// The last accepted update. It expires, since a client can restart between two calls.
    forkchoice: Option<(ForkchoiceState, Duration)>,
    pub precedent: Precedent,
}

/// A payload that the client has to execute.
#[derive(Clone, Copy)]
pub(super) enum Task {
    /// The client lacks this derived block.
    Replay(ExecutionHead),
    /// The payload of the block at `index` of the path.
    Decide { index: usize, slot: Slot },
}

impl Task {
    pub fn get_slot(self) -> Slot {
        match self {
            Self::Replay(ExecutionHead { slot, .. }) | Self::Decide { slot, .. } => slot,
        }
    }
}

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
            finalized_block_hash: self.finalized.hash,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Execution {
    pub head: ExecutionHead,
    parent_hash: Root,
    /// The root of the payload's block and the head before it, unless the payload has an outcome.
    pub undecided: Option<(Root, ExecutionHead)>,
}

/// What the running request to the client is for.
pub(super) enum Call {
    Status,
    Search(ExecutionHead),
    Execute(Execution),
    /// Asks for the finalized block with the payload's number.
    Compare(Execution),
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
        let mut tasks = Vec::new();
        if let Some(client) = self.client.as_ref().filter(|it| it.search_end <= it.executed.number)
        {
            for number in (client.executed.number + 1..).take(MAX_READ_AHEAD_COUNT) {
                tasks.extend(self.path.find_head(number)?.map(Task::Replay));
            }
        }
        let indices = self.path.iter_undecided().take(MAX_READ_AHEAD_COUNT - tasks.len());
        tasks.extend(
            indices.map(|index| Task::Decide { index, slot: self.path.get_block(index).slot }),
        );
        Ok(tasks)
    }

    /// Starts at most one call. Returns true if it has skipped a payload instead.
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

    /// Returns the next block to ask for, in the search for the newest derived one that the client has.
    fn find_search_candidate(&mut self) -> Result<Option<ExecutionHead>, StoreError> {
        let Some(client) = &mut self.client else { return Ok(None) };
        if self.path.find_head(client.executed.number)? != Some(client.executed) {
            (client.search_end, client.search_step) = (client.executed.number, 0);
            client.executed = self.path.rules.get_genesis_head();
        }
        let start = client.executed.number + 1;
        let end = client.search_end.min(self.path.get_derived_head().number);
        if start > end {
            return Ok(None);
        }
        self.path.find_head(end.saturating_sub(client.search_step).max(start.midpoint(end)))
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
                let finalized = select_newer(limit_head(self.durable_head), derived);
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
    fn update_forkchoice(&mut self, may_rewind: bool) -> Result<bool, StoreError> {
        let Some(ClientLink { executed, head_number, forkchoice, .. }) = self.client else {
            return Ok(false);
        };
        if (may_rewind || executed.number > head_number)
            && let Some(planned) = self.plan_forkchoice(executed)?
            && forkchoice
                .is_none_or(|(state, time)| state != planned.get_state() || self.is_due(time))
        {
            let request = ClientRequest::UpdateForkchoice(planned.get_state(), None);
            self.call_client(request, Call::Update(planned));
        }
        Ok(self.call.is_some())
    }

    /// Returns whether the client may judge the block `number`, and otherwise makes its parent the head.
    /// A client can misjudge a block beside its canonical chain: EthereumJS answers BLOCKHASH from that.
    fn prepare_parent(&mut self, number: u64) -> Result<bool, StoreError> {
        let has_started_update = self.update_forkchoice(true)?;
        let is_canonical = self.client.as_ref().is_some_and(|client| {
            number <= client.finalized.number
                || client.forkchoice.is_some_and(|it| it.0.head_block_hash == client.executed.hash)
        });
        Ok(is_canonical && !has_started_update)
    }

    fn log_skip(&mut self, slot: Slot, reason: SkipReason) {
        tracing::info!(slot, %reason, "skipped a payload");
        self.other_parent_count += u64::from(reason == SkipReason::Mismatch("parent_hash"));
        if self.other_parent_count >= SUSPICIOUS_SKIP_COUNT {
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
            Task::Replay(head) => (payload.block.ok())
                .filter(|block| block.get_fields().block_hash == head.hash)
                .map(|block| (block, None)),
            Task::Decide { index, .. }
                if payload.hash == self.path.get_block(index).payload_hash =>
            {
                let (context, root) =
                    (self.path.get_context(index), self.path.get_block(index).root);
                match payload.block.and_then(|it| rules.check_context(&context, &it).map(|()| it)) {
                    Ok(block) => Some((block, Some((root, context.parent)))),
                    Err(reason) => {
                        if !payload.is_empty {
                            self.log_skip(slot, reason);
                        }
                        self.path.store.insert_outcome(slot, root, context.parent)?;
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
        if !self.consult_precedent(execution) && self.prepare_parent(head.number)? {
            self.call_client(ClientRequest::NewPayload(block), Call::Execute(execution));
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
            (Call::Compare(execution), Ok(Response::BlockHash(hash))) => {
                self.handle_finalized_hash(execution, hash)?
            }
            (Call::Update(forkchoice), Ok(Response::Forkchoice(updated))) => self
                .record_forkchoice(forkchoice, &updated.payload_status)
                .map(|()| self.report_head(forkchoice)),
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
        let finalized = status.finalized.filter(|(block, _)| block.number <= status.head_number);
        let (finalized, origin) = finalized
            .unwrap_or((ClientBlock { hash: genesis.hash, number: 0 }, Default::default()));
        self.client = Some(ClientLink {
            executed: genesis,
            search_end: self.max_search_end.clamp(finalized.number, status.head_number),
            search_step: 0,
            head_number: status.head_number,
            finalized,
            forkchoice: None,
            precedent: Precedent::new(finalized.number, origin),
        });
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
                if let Some((root, _)) = undecided {
                    self.path.store.insert_outcome(slot, root, head)?;
                }
                match &mut self.client {
                    // No update can make it canonical, so the search has to show that it is.
                    Some(client) if number <= client.finalized.number => {}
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
                let undecided = undecided.filter(|it| self.path.store.find_outcome(it.0).is_none());
                if let Some((root, parent)) = undecided.filter(|_| accepts_parent) {
                    tracing::info!(slot, reason = validation_error, "skipped an invalid payload");
                    self.path.store.insert_outcome(slot, root, parent)?;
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
        Ok(Err(format!("the client has not judged block {number} of slot {slot}: {error}")))
    }

    pub(super) fn record_forkchoice(
        &mut self,
        forkchoice: Forkchoice,
        status: &PayloadStatus,
    ) -> Result<(), String> {
        let Forkchoice { head, finalized, .. } = forkchoice;
        self.max_search_end =
            if status.is_valid() { u64::MAX } else { head.number.saturating_sub(1) };
        let expiry_time = self.now + self.path.rules.network.get_slot_duration();
        let client = self.client.as_mut().filter(|_| status.is_valid()).ok_or_else(|| {
            format!("the client answers {} to block {} as its head", status.status, head.number)
        })?;
        client.forkchoice = Some((forkchoice.get_state(), expiry_time));
        client.finalized = ClientBlock { hash: finalized.hash, number: finalized.number };
        client.head_number = head.number;
        Ok(())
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
