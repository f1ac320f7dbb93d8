//! Carries one command's actions from their signatures to proven finality.

use std::collections::BTreeMap;

use anyhow::{anyhow, bail, ensure};
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_protocol::operations::limits::MAX_OPERATIONS_PER_ACCOUNT;
use cassowary_types::hash::hash_pair;
use cassowary_types::{
    Action, BeaconBlock, Epoch, Gwei, NetworkConfig, Operation, PublicKey, Root, SignedOperation,
    Slot, TreeHash, get_epoch, get_start_slot, read_system_time,
};

use super::finality::ProvenChain;
use super::journal::{Journal, Step};
use super::nodes::{Node, Nodes, OtherStateProof, Turn};
use super::signer::Signer;

/// The epochs for which a signed operation stays valid. One that the network loses or refuses can get
/// another nonce only once they are finalized.
pub const VALID_EPOCH_COUNT: Epoch = 8;
/// A node forgets its pool at a restart, and an upgrade invalidates signatures.
pub const RESUBMISSION_SLOTS: Slot = 16;

pub struct Session {
    pub config: NetworkConfig,
    pub signer: Signer,
    pub journal: Journal,
    pub chain: ProvenChain,
}

/// What the user can choose about an operation.
#[derive(Clone, Copy, Default)]
pub struct Overrides {
    /// By default it is the network's lowest.
    pub fee: Option<Gwei>,
    /// Only for a payment.
    pub nonce: Option<u64>,
}

struct Request<'a> {
    session: &'a mut Session,
    id: Root,
    actions: &'a [Action],
    overrides: Overrides,
    steps: Vec<Step>,
    /// Whether this process has recorded the step.
    is_new: Vec<bool>,
    /// Whether a node may have taken the step's operation.
    is_submitted: Vec<bool>,
    /// By node, the slot from which it gets the operations again.
    submission_slots: BTreeMap<usize, Slot>,
    /// By node and step, the slot since which the node refuses the operation.
    refusal_slots: BTreeMap<(usize, usize), Slot>,
    /// Why the last submission is incomplete.
    submission_message: Option<String>,
}

/// The chain takes an equal payment again. Every other action can happen only once.
fn is_payment(actions: &[Action]) -> bool {
    matches!(actions, [Action::Transfer(_) | Action::TopUpBuilder(_)])
}

impl Session {
    pub fn get_clock_slot(&self) -> Slot {
        self.config.get_slot_at(read_system_time())
    }

    /// The clocks of the wallet and of a node pass an upgrade at slightly different times, between which
    /// the node refuses the wallet's signatures.
    pub fn is_near_upgrade(&self) -> bool {
        let (epoch, schedule) = (get_epoch(self.get_clock_slot()), &self.config.schedule);
        schedule.get_digest(epoch.saturating_sub(1)) != schedule.get_digest(epoch + 1)
    }

    fn get_sender(&self) -> PublicKey {
        self.signer.require_account().unwrap_or_default()
    }

    /// Stores the proven root unless an earlier command has stored a later one.
    pub fn save_journal(&mut self) -> anyhow::Result<()> {
        let (proven, stored) =
            (self.chain.get_proven_root(), &mut self.journal.entries.proven_root);
        if stored.is_none_or(|it| it.slot <= proven.slot || it.trusted_root != proven.trusted_root)
        {
            *stored = Some(proven);
        }
        self.journal.save_entries()
    }

    /// Returns once a finalized block includes each of `actions`, with the last such slot.
    pub async fn finalize_actions(
        &mut self,
        nodes: &Nodes,
        actions: &[Action],
        overrides: Overrides,
    ) -> anyhow::Result<Slot> {
        let sender = self.get_sender();
        let id = actions
            .iter()
            .fold(sender.tree_hash_root(), |id, it| hash_pair(id, it.tree_hash_root()));
        let steps = self.journal.entries.requests.get(&id).cloned();
        let steps = steps.filter(|steps| steps.len() == actions.len());
        // A run that is killed just before its exit leaves the same file as one that has succeeded.
        if let Some(&[Step::Finalized { slot, nonce }]) = steps.as_deref()
            && is_payment(actions)
            && overrides.nonce.is_none()
        {
            let next_nonce = self.journal.entries.get_next_nonce(&sender).max(nonce + 1);
            bail!(
                "an equal payment was finalized in slot {slot}, and this run has paid nothing; to pay \
                 again, add --nonce {next_nonce}"
            );
        }
        if steps
            .as_ref()
            .is_some_and(|steps| steps.iter().any(|it| matches!(it, Step::Signed { .. })))
        {
            eprintln!("continuing an earlier run of this command");
        }
        let steps = steps.unwrap_or_else(|| vec![Step::Unsigned; actions.len()]);
        let mut request = Request {
            session: self,
            id,
            actions,
            overrides,
            is_new: vec![false; steps.len()],
            is_submitted: steps.iter().map(|step| *step != Step::Unsigned).collect(),
            steps,
            submission_slots: BTreeMap::new(),
            refusal_slots: BTreeMap::new(),
            submission_message: None,
        };
        nodes.poll_until_done(async |node| request.advance_steps(node).await).await?
    }
}

impl Request<'_> {
    async fn advance_steps(&mut self, node: &Node) -> anyhow::Result<Turn<anyhow::Result<Slot>>> {
        self.session.chain.advance_finality(&node.client).await?;
        if self.check_finalized_blocks(&node.client).await? {
            return Ok(Turn::Done(Err(anyhow!(
                "an operation has expired, or another has used its nonce; it had no effect, and a \
                 rerun signs it again"
            ))));
        }
        let get_slot = |step: &Step| match *step {
            Step::Finalized { slot, .. } => Some(slot),
            _ => None,
        };
        if let Some(slots) = self.steps.iter().map(get_slot).collect::<Option<Vec<_>>>()
            && !self.has_earlier_payment()
        {
            return Ok(Turn::Done(Ok(slots.into_iter().max().unwrap_or(0))));
        }
        if self.iter_signed().next().is_none() {
            self.record_operations(node).await?;
        }
        let slot = self.session.get_clock_slot();
        if self.submission_slots.get(&node.index).is_none_or(|it| slot >= *it)
            && self.submit_operations(node).await?
        {
            self.submission_slots.insert(node.index, slot + RESUBMISSION_SLOTS);
        }
        Ok(Turn::Waiting(self.describe_progress()))
    }

    /// Returns whether the finalized step is an equal payment with another nonce than the user's.
    fn has_earlier_payment(&self) -> bool {
        matches!(
            (&self.steps[..], self.overrides.nonce),
            (&[Step::Finalized { nonce, .. }], Some(named_nonce)) if nonce != named_nonce
        )
    }

    /// Adopts `steps` only once they are durable, since the next turn signs them.
    fn save_steps(&mut self, steps: Vec<Step>) -> anyhow::Result<()> {
        self.session.journal.entries.requests.insert(self.id, steps.clone());
        self.session.save_journal()?;
        self.steps = steps;
        Ok(())
    }

    /// Yields the index, the operation without its fee, and the `checked_slot` of each signed step.
    fn iter_signed(&self) -> impl Iterator<Item = (usize, Operation, Slot)> {
        (self.steps.iter().zip(self.actions).enumerate()).filter_map(
            move |(index, (step, action))| {
                let &Step::Signed { nonce, last_valid_epoch, checked_slot } = step else {
                    return None;
                };
                let (sender, action) = (self.session.get_sender(), action.clone());
                let operation = Operation { sender, nonce, fee: 0, last_valid_epoch, action };
                Some((index, operation, checked_slot))
            },
        )
    }

    async fn fetch_nonce(&self, client: &ApiClient) -> Result<Option<u64>, ClientError> {
        let Ok(sender) = self.session.signer.require_account() else { return Ok(None) };
        Ok(Some(client.get_account(&sender).await?.unwrap_or_default().nonce))
    }

    /// Returns the nonce of the account's next operation, or `None` if the subjects sign.
    async fn select_nonce(&self, node: &Node) -> anyhow::Result<Option<u64>> {
        let Some(claimed_nonce) = self.fetch_nonce(&node.client).await? else { return Ok(None) };
        let sender = self.session.get_sender();
        let recorded_nonce = self.session.journal.entries.get_next_nonce(&sender);
        let nonce = claimed_nonce.max(recorded_nonce);
        match self.overrides.nonce {
            Some(named_nonce) => ensure!(
                named_nonce == nonce,
                "--nonce is {named_nonce}, but the account's next nonce is {nonce}; this run has paid \
                 nothing"
            ),
            None if recorded_nonce == nonce => {}
            None if is_payment(self.actions) => bail!(
                "the account has sent {nonce} operations, but the state file knows the outcome of \
                 only {recorded_nonce}, so this payment may have been made; finish any interrupted \
                 command, or add --nonce {nonce} if the payment is new"
            ),
            // An operation with a wrong nonce would keep the other nodes from helping until it expires.
            None if !node.is_alone => {
                let account = self.session.chain.prove_account(&node.client, &sender).await?;
                let is_finalized = account.unwrap_or_default().nonce == nonce;
                ensure!(is_finalized, OtherStateProof("the account's nonce"));
            }
            None => {}
        }
        Ok(Some(nonce))
    }

    /// Gives nonces to as many unsigned steps as a node pools.
    async fn record_operations(&mut self, node: &Node) -> anyhow::Result<()> {
        let first_nonce = self.select_nonce(node).await?;
        let stored_slot = self.session.journal.entries.proven_root.map_or(0, |it| it.slot);
        let checked_slot = self.session.chain.get_finalized_header().slot.max(stored_slot);
        let epoch = get_epoch(self.session.get_clock_slot().max(checked_slot));
        let mut steps =
            if self.has_earlier_payment() { vec![Step::Unsigned] } else { self.steps.clone() };
        let unsigned_steps = steps.iter_mut().enumerate().filter(|it| *it.1 == Step::Unsigned);
        for (offset, (index, step)) in (0..MAX_OPERATIONS_PER_ACCOUNT as u64).zip(unsigned_steps) {
            let nonce = first_nonce.map_or(0, |nonce| nonce.saturating_add(offset));
            *step =
                Step::Signed { nonce, last_valid_epoch: epoch + VALID_EPOCH_COUNT, checked_slot };
            (self.is_new[index], self.is_submitted[index]) = (true, false);
        }
        if let Some(deposit) = self.actions.first().and_then(|it| it.get_deposits().1.first()) {
            self.session.journal.entries.record_deposit(&deposit.key, self.id, &steps)?;
        }
        self.submission_slots.clear();
        self.refusal_slots.clear();
        self.save_steps(steps)
    }

    /// Returns false if the node is busy. A refusal is an error, unless the operation may be in a block
    /// that is not finalized yet. The step stays recorded, because a node can publish what it refuses.
    async fn submit_operations(&mut self, node: &Node) -> anyhow::Result<bool> {
        let (client, slot) = (&node.client, self.session.get_clock_slot());
        let parameters = self.session.chain.prove_parameters(client).await?;
        self.submission_message = None;
        for (index, operation, checked_slot) in Vec::from_iter(self.iter_signed()) {
            let Operation { nonce, last_valid_epoch, .. } = operation;
            if last_valid_epoch < get_epoch(slot) {
                continue;
            }
            let Session { signer, config, .. } = &*self.session;
            let keys = signer.find_signing_keys(operation.action.get_subjects(), client).await?;
            let lowest_fee = operation.get_min_fee(&parameters);
            let fee = self.overrides.fee.unwrap_or(lowest_fee);
            let operation = Operation { fee, ..operation }.sign(keys, get_epoch(slot), config);
            let result = client.submit_operation(&operation).await;
            let Err(ClientError::Status { code: 400, message }) = result else {
                self.is_submitted[index] = true;
                self.refusal_slots.remove(&(node.index, index));
                match result {
                    Err(error @ ClientError::Status { code: 503, .. }) => {
                        self.submission_message = Some(error.to_string());
                        return Ok(false);
                    }
                    result => result?,
                }
                continue;
            };
            let may_be_included = match self.fetch_nonce(client).await? {
                Some(account_nonce) => account_nonce > nonce,
                None => self.is_submitted[index],
            };
            let refusal_slot = *self.refusal_slots.entry((node.index, index)).or_insert(slot);
            if may_be_included && checked_slot < refusal_slot {
                if !self.is_new[index] {
                    self.submission_message =
                        Some(format!("an earlier run's operation may be in a block: {message}"));
                }
                continue;
            }
            ensure!(
                self.session.is_near_upgrade(),
                "the node refuses the operation, whose signature stays valid until epoch \
                 {last_valid_epoch}: {message}"
            );
            self.submission_message = Some(format!("an upgrade is near: {message}"));
            return Ok(false);
        }
        Ok(true)
    }

    /// Resolves the signed steps for which the newly finalized blocks prove an outcome. Returns whether
    /// an operation that this process has signed can no longer be included.
    async fn check_finalized_blocks(&mut self, client: &ApiClient) -> anyhow::Result<bool> {
        let signed = Vec::from_iter(self.iter_signed());
        let get_end_slot = |it: &Operation| get_start_slot(it.last_valid_epoch + 1) - 1;
        let (Some(checked_slot), Some(end_slot)) = (
            signed.iter().map(|(_, _, checked_slot)| *checked_slot).min(),
            signed.iter().map(|(_, operation, _)| get_end_slot(operation)).max(),
        ) else {
            return Ok(false);
        };
        let last_slot = self.session.chain.get_finalized_header().slot.min(end_slot);
        if last_slot <= checked_slot {
            return Ok(false);
        }
        let mut steps = self.steps.clone();
        for (index, operation, _) in &signed {
            let Operation { nonce, last_valid_epoch, .. } = *operation;
            steps[*index] = match last_slot < get_end_slot(operation) {
                true => Step::Signed { nonce, last_valid_epoch, checked_slot: last_slot },
                false => Step::Unsigned,
            };
        }
        let visit = |block: &BeaconBlock| {
            for SignedOperation { message: included, .. } in &block.body.operations {
                let has_nonce =
                    |it: &Operation| (it.sender, it.nonce) == (included.sender, included.nonce);
                for (index, operation, _) in signed.iter().filter(|it| has_nonce(&it.1)) {
                    // A rerun can have signed it with another fee.
                    if *included == (Operation { fee: included.fee, ..operation.clone() }) {
                        steps[*index] = Step::Finalized { slot: block.slot, nonce: included.nonce };
                    } else if !included.is_signed_by_subjects() {
                        steps[*index] = Step::Unsigned;
                    }
                }
            }
        };
        self.session.chain.visit_blocks(client, checked_slot, last_slot, visit).await?;
        for (index, operation, _) in signed.iter().filter(|it| !it.1.is_signed_by_subjects()) {
            if let Step::Finalized { nonce, .. } = steps[*index] {
                let is_named = self.overrides.nonce == Some(nonce);
                self.session.journal.entries.record_nonce(operation.sender, nonce, is_named);
            }
        }
        self.save_steps(steps)?;
        Ok(signed
            .iter()
            .any(|&(index, ..)| self.is_new[index] && self.steps[index] == Step::Unsigned))
    }

    fn describe_progress(&self) -> String {
        let finalized_count =
            self.steps.iter().filter(|it| matches!(it, Step::Finalized { .. })).count();
        format!(
            "waiting for finality: epoch {}, finalized slot {}, {finalized_count} of {} operations done{}",
            get_epoch(self.session.get_clock_slot()),
            self.session.chain.get_finalized_header().slot,
            self.steps.len(),
            self.submission_message.as_ref().map(|it| format!("; {it}")).unwrap_or_default()
        )
    }
}
