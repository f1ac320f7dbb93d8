//! Connects a machine to the models, and checks each of its requests.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;

use cassowary_storage::MemoryDisk;
use cassowary_types::{Head, Root, Slot};

use super::chain::{ModelChain, create_rules};
use super::client::ModelClient;
use crate::machine::{Action, ClientRequest, EngineMachine, Event, MachineOptions, Response};
use crate::rules::DerivationRules;

const MAX_STEP_COUNT: usize = 100_000;

pub struct World {
    pub chain: ModelChain,
    pub client: ModelClient,
    pub disk: MemoryDisk,
    machine: EngineMachine,
    /// Requests and syncs that have not been answered.
    pub pending: VecDeque<Action>,
    now: Duration,
    wake_time: Duration,
    /// No update may name a lower finalized block.
    pub finalized_floor: u64,
    /// Whether the state directory was lost after the last update, so that only the client has the floor.
    has_lost_floor: bool,
    /// The number of each block that the client has been sent.
    pub sent_numbers: Vec<u64>,
    /// The number of the client's head after each update.
    pub head_numbers: Vec<u64>,
    builds: Vec<(Head, Slot)>,
    /// Whether each finished build has a content.
    pub build_results: HashMap<u64, bool>,
    last_content: Option<Vec<u8>>,
    /// The valid blocks that the client has rejected through an injected fault. It builds on another parent while they are skipped.
    pub misjudged_hashes: HashSet<Root>,
    /// For the next start of the machine.
    pub invalid_hashes: Vec<Root>,
}

impl Default for World {
    fn default() -> Self {
        Self::new(create_rules(12_000, 0))
    }
}

impl World {
    pub fn new(rules: DerivationRules) -> Self {
        let disk = MemoryDisk::default();
        Self {
            client: ModelClient::new(rules.execution),
            machine: EngineMachine::open(rules.clone(), &disk, Default::default()).unwrap(),
            chain: ModelChain::new(rules),
            disk,
            pending: VecDeque::new(),
            now: Duration::ZERO,
            wake_time: Duration::ZERO,
            finalized_floor: 0,
            has_lost_floor: false,
            sent_numbers: Vec::new(),
            head_numbers: Vec::new(),
            builds: Vec::new(),
            build_results: HashMap::new(),
            last_content: None,
            misjudged_hashes: HashSet::new(),
            invalid_hashes: Vec::new(),
        }
    }

    pub fn restart_machine(&mut self, disk: MemoryDisk) {
        let options =
            MachineOptions { invalid_hashes: self.invalid_hashes.clone(), ..Default::default() };
        self.machine = EngineMachine::open(self.chain.rules.clone(), &disk, options).unwrap();
        self.disk = disk;
        self.pending.clear();
        self.poll_machine();
    }

    pub fn restart_client_at(&mut self, number: u64) {
        self.client.restart_at(number);
        self.finalized_floor = self.finalized_floor.min(number);
        if self.has_lost_floor && self.client.finalized.is_none() {
            self.finalized_floor = 0;
        }
    }

    pub fn lose_state_directory(&mut self) {
        self.finalized_floor = self.client.finalized.map_or(0, |finalized| finalized.number);
        self.has_lost_floor = true;
        self.restart_machine(MemoryDisk::default());
    }

    fn poll_machine(&mut self) {
        let (actions, delay) = self.machine.poll_actions(self.now).unwrap();
        assert!(!delay.is_zero());
        self.wake_time = self.now + delay;
        for action in actions {
            match action {
                Action::FinishBuild { build_id, content } => {
                    let (branch, slot) = self.builds[build_id as usize];
                    let expected =
                        self.chain.create_valid_block(branch, slot).map(|it| it.encode());
                    assert!(
                        content.is_none() || content == expected || self.is_misjudged(branch),
                        "an invalid block was built"
                    );
                    assert_eq!(self.build_results.insert(build_id, content.is_some()), None);
                    self.last_content = content;
                }
                Action::ReportHead { .. } => {}
                action => self.pending.push_back(action),
            }
        }
        let is_call = |action: &&Action| matches!(action, Action::SendToClient { .. });
        assert!(self.pending.iter().filter(is_call).count() <= 1);
    }

    pub fn send_event(&mut self, event: Event) {
        self.machine.handle_event(event, self.now).unwrap();
        self.poll_machine();
    }

    pub fn publish_view(&mut self) {
        self.send_event(Event::View(self.chain.view));
    }

    pub fn request_build(&mut self, branch: Head, slot: Slot) -> u64 {
        let (build_id, parent) = (self.builds.len() as u64, self.chain.get_bid_parent(branch));
        self.builds.push((branch, slot));
        let timeout = self.chain.rules.network.get_slot_duration() / 3;
        self.send_event(Event::BuildRequested { build_id, slot, parent, timeout });
        build_id
    }

    /// Returns what the client builds for the slot after the head's.
    pub fn build_content(&mut self) -> Vec<u8> {
        self.try_build_content().unwrap()
    }

    pub fn try_build_content(&mut self) -> Option<Vec<u8>> {
        let id = self.request_build(self.chain.view.head, self.chain.view.head.slot + 1);
        while !self.build_results.contains_key(&id) {
            self.run_steps(1);
        }
        self.last_content.take()
    }

    /// Returns whether `branch` has a block that the client has falsely rejected.
    fn is_misjudged(&self, branch: Head) -> bool {
        self.iter_ancestors(self.chain.get_head(branch).hash)
            .any(|it| self.misjudged_hashes.contains(&it))
    }

    pub fn advance_time(&mut self) {
        self.now = self.wake_time;
        self.poll_machine();
    }

    fn iter_ancestors(&self, hash: Root) -> impl Iterator<Item = Root> {
        let blocks = &self.chain.execution_blocks;
        std::iter::successors(Some(hash), |hash| {
            blocks.get(hash).map(|it| it.get_fields().parent_hash)
        })
    }

    fn is_finalized(&self, hash: Root) -> bool {
        self.iter_ancestors(self.chain.get_finalized_head().hash).any(|it| it == hash)
    }

    /// Lets the client handle `request`, and checks that against the model chain.
    pub fn call_client(&mut self, request: &ClientRequest) -> Result<Response, String> {
        let result = self.client.answer_request(request);
        match request {
            ClientRequest::NewPayload(block) => {
                let expected = self.chain.execution_blocks.get(&block.get_fields().block_hash);
                assert_eq!(expected, Some(&**block), "the checks have passed a trap");
                let hash = block.get_fields().block_hash;
                if matches!(&result, Ok(Response::Verdict(verdict)) if verdict.is_invalid())
                    && !self.chain.failing_hashes.contains(&hash)
                    && self.client.has_fault_for(block)
                {
                    self.misjudged_hashes.insert(hash);
                }
                self.sent_numbers.push(block.get_fields().block_number);
            }
            ClientRequest::UpdateForkchoice(state, _) => {
                let hash = state.finalized_block_hash;
                assert!(hash.is_zero() || self.is_finalized(hash), "finality is premature");
                let number = self.iter_ancestors(hash).count() as u64 - 1;
                assert!(number >= self.finalized_floor, "finality has reverted to {number}");
                if matches!(&result, Ok(Response::Forkchoice(updated)) if updated.is_valid()) {
                    (self.finalized_floor, self.has_lost_floor) = (number, false);
                    self.head_numbers.push(self.client.get_head().number);
                } else if self.client.finalized.is_none() {
                    // A block that the client drops is lost as in `restart_client_at`.
                    self.finalized_floor = self.finalized_floor.min(self.client.get_head().number);
                }
            }
            _ => {}
        }
        result
    }

    pub fn perform_action(&mut self, action: Action) {
        let event = match action {
            Action::SendToNode { id, request } => Event::from_result(
                id,
                self.chain.answer_request(&request, self.chain.view.head.root),
            ),
            Action::SendToClient { id, request } => {
                Event::from_result(id, self.call_client(&request))
            }
            Action::Sync(job) => job.run().map(|()| Event::Synced).unwrap(),
            Action::FinishBuild { .. } | Action::ReportHead { .. } => unreachable!(),
        };
        self.send_event(event);
    }

    /// Publishes the view, and runs for two slots. `intercept` can answer a request instead of the models.
    pub fn run_intercepted(
        &mut self,
        mut intercept: impl FnMut(&Action) -> Option<Result<Response, String>>,
    ) {
        self.publish_view();
        let end_time = self.now + 2 * self.chain.rules.network.get_slot_duration();
        for _ in 0..MAX_STEP_COUNT {
            match self.pending.pop_front().map(|action| (intercept(&action), action)) {
                Some((
                    Some(result),
                    Action::SendToNode { id, .. } | Action::SendToClient { id, .. },
                )) => self.send_event(Event::Response { id, result }),
                Some((_, action)) => self.perform_action(action),
                None if self.now >= end_time => return,
                None => self.advance_time(),
            }
        }
        panic!("the machine makes requests without end");
    }

    /// Publishes no view.
    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            match self.pending.pop_front() {
                Some(action) => self.perform_action(action),
                None => self.advance_time(),
            }
        }
    }

    pub fn run_two_slots(&mut self) {
        self.run_intercepted(|_| None);
    }

    pub fn has_converged(&self) -> bool {
        let (chain, client) = (&self.chain, &self.client);
        let justified = chain.blocks[&chain.view.justified_root].heads[0];
        let hashes = self.iter_ancestors(chain.get_finalized_head().hash);
        let finalized_hash = client.finalized.map_or(client.config.genesis_hash, |it| it.hash);
        // A finalized block without a justified child is not named yet.
        let count = if justified == chain.get_finalized_head() { 2 } else { 1 };
        client.get_head().hash == chain.get_head(chain.view.head).hash
            && client.safe == justified.hash
            && hashes.take(count).any(|it| it == finalized_hash)
    }

    #[track_caller]
    pub fn expect_convergence(&mut self) {
        self.run_two_slots();
        let (actual, expected) =
            (self.client.get_head(), self.chain.get_head(self.chain.view.head));
        assert!(self.has_converged(), "the client's head is {actual:?}, expected {expected:?}");
    }
}
