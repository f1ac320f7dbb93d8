//! Carries one command's actions from their signatures to proven finality.

use std::time::Duration;

use anyhow::{anyhow, bail};
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_protocol::operations::limits::MAX_OPERATIONS_PER_ACCOUNT;
use cassowary_types::hash::hash_pair;
use cassowary_types::{
    Action, BeaconBlock, Epoch, Gwei, NetworkConfig, Operation, Parameters, PublicKey, Root,
    SignedOperation, Slot, TreeHash, get_epoch, get_start_slot, read_system_time,
};

use super::finality::{ProvenChain, is_transient};
use super::journal::{Journal, Step};
use super::signer::Signer;

/// The epochs for which a signed operation stays valid. One that the network loses or refuses can get
/// another nonce only once they are finalized.
const VALID_EPOCH_COUNT: Epoch = 8;
/// A node forgets its pool at a restart, and an upgrade invalidates signatures.
const RESUBMISSION_SLOTS: Slot = 16;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(4);

pub struct Session {
    pub config: NetworkConfig,
    pub client: ApiClient,
    pub signer: Signer,
    pub journal: Journal,
    pub chain: ProvenChain,
    /// The fee of each operation. By default it is the network's lowest.
    pub fee: Option<Gwei>,
}

struct Request<'a> {
    session: &'a mut Session,
    id: Root,
    actions: &'a [Action],
    steps: Vec<Step>,
    /// Whether this process has recorded the step.
    is_new: Vec<bool>,
    /// Whether a node may have taken the step's operation.
    is_submitted: Vec<bool>,
    parameters: Parameters,
    last_message: String,
}

impl Session {
    fn get_clock_slot(&self) -> Slot {
        self.config.get_slot_at(read_system_time())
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

    /// Returns once a finalized block includes each of `actions`, and prints the last such slot.
    pub async fn finalize_actions(&mut self, actions: &[Action]) -> anyhow::Result<()> {
        let sender_root = self.get_sender().tree_hash_root();
        let id = actions.iter().fold(sender_root, |id, it| hash_pair(id, it.tree_hash_root()));
        let steps = self.journal.entries.requests.get(&id).cloned();
        let steps = steps.filter(|steps| steps.len() == actions.len());
        if steps.is_some() {
            eprintln!("continuing an earlier run of this command");
        }
        let steps = steps.unwrap_or_else(|| vec![Step::Unsigned; actions.len()]);
        let mut request = Request {
            session: self,
            id,
            actions,
            is_new: vec![false; steps.len()],
            is_submitted: steps.iter().map(|step| *step != Step::Unsigned).collect(),
            steps,
            parameters: Parameters::DEFAULT,
            last_message: String::new(),
        };
        let slot = request.run().await?;
        println!("finalized in slot {slot}");
        // The same payment can be meant again. Every other action can happen only once.
        if matches!(actions, [Action::Transfer(_) | Action::TopUpBuilder(_)]) {
            self.journal.entries.requests.remove(&id);
            self.save_journal()?;
        }
        Ok(())
    }
}

impl Request<'_> {
    async fn run(&mut self) -> anyhow::Result<Slot> {
        let interval = self.session.config.get_slot_duration().min(MAX_POLL_INTERVAL);
        let mut submission_slot = 0;
        loop {
            let get_slot = |step: &Step| match step {
                Step::Finalized { slot } => Some(*slot),
                _ => None,
            };
            if let Some(slots) = self.steps.iter().map(get_slot).collect::<Option<Vec<_>>>() {
                return Ok(slots.into_iter().max().unwrap_or(0));
            }
            match self.advance_steps(&mut submission_slot).await {
                Ok(true) => continue,
                Ok(false) => self.show_progress(self.describe_progress()),
                Err(error) if is_transient(&error) => {
                    self.show_progress(format!("retrying: {error}"))
                }
                Err(error) => return Err(error),
            }
            tokio::time::sleep(interval).await;
        }
    }

    /// Returns whether no step is signed and unresolved any more.
    async fn advance_steps(&mut self, submission_slot: &mut Slot) -> anyhow::Result<bool> {
        self.session.chain.advance_finality().await?;
        if self.iter_signed().next().is_none() {
            self.record_operations().await?;
            *submission_slot = 0;
        }
        let slot = self.session.get_clock_slot();
        self.check_finalized_blocks().await?;
        if slot >= *submission_slot {
            self.submit_operations().await?;
            *submission_slot = slot + RESUBMISSION_SLOTS;
        }
        Ok(self.iter_signed().next().is_none())
    }

    fn save_steps(&mut self) -> anyhow::Result<()> {
        self.session.journal.entries.requests.insert(self.id, self.steps.clone());
        self.session.save_journal()
    }

    /// Yields the index, the operation and the `checked_slot` of each signed step.
    fn iter_signed(&self) -> impl Iterator<Item = (usize, Operation, Slot)> {
        (self.steps.iter().zip(self.actions).enumerate()).filter_map(
            move |(index, (step, action))| {
                let &Step::Signed { nonce, last_valid_epoch, checked_slot } = step else {
                    return None;
                };
                let (sender, action) = (self.session.get_sender(), action.clone());
                let fee = self.session.fee.unwrap_or(action.get_min_fee(&self.parameters));
                Some((
                    index,
                    Operation { sender, nonce, fee, last_valid_epoch, action },
                    checked_slot,
                ))
            },
        )
    }

    async fn fetch_nonce(&self) -> Result<Option<u64>, ClientError> {
        let Ok(sender) = self.session.signer.require_account() else { return Ok(None) };
        Ok(Some(self.session.client.get_account(&sender).await?.unwrap_or_default().nonce))
    }

    /// Gives nonces to as many unsigned steps as a node pools. A wrong nonce from the node only delays them.
    async fn record_operations(&mut self) -> anyhow::Result<()> {
        let first_nonce = self.fetch_nonce().await?;
        let stored_slot = self.session.journal.entries.proven_root.map_or(0, |it| it.slot);
        let checked_slot = self.session.chain.get_finalized_header().slot.max(stored_slot);
        let epoch = get_epoch(self.session.get_clock_slot().max(checked_slot));
        let unsigned_steps = self.steps.iter_mut().enumerate().filter(|it| *it.1 == Step::Unsigned);
        for (offset, (index, step)) in (0..MAX_OPERATIONS_PER_ACCOUNT as u64).zip(unsigned_steps) {
            let nonce = first_nonce.map_or(0, |nonce| nonce.saturating_add(offset));
            *step =
                Step::Signed { nonce, last_valid_epoch: epoch + VALID_EPOCH_COUNT, checked_slot };
            (self.is_new[index], self.is_submitted[index]) = (true, false);
        }
        self.save_steps()
    }

    fn sign_operation(
        &self,
        operation: Operation,
        epoch: Epoch,
    ) -> anyhow::Result<SignedOperation> {
        let signer = &self.session.signer;
        let keys = match (signer, operation.action.get_subjects()) {
            (Signer::Account(secret_key, _), _) => vec![secret_key],
            (_, subjects) => (subjects.iter().flat_map(|subjects| subjects.iter()))
                .map(|subject| signer.find_subject_key(subject))
                .collect::<anyhow::Result<_>>()?,
        };
        Ok(operation.sign(keys, epoch, &self.session.config))
    }

    /// A refusal ends the command, unless the operation may be in a block already. The step stays
    /// recorded, because the node can still publish what it claims to refuse.
    async fn submit_operations(&mut self) -> anyhow::Result<()> {
        self.parameters = self.session.chain.fetch_parameters().await?;
        let epoch = get_epoch(self.session.get_clock_slot());
        for (index, operation, _) in Vec::from_iter(self.iter_signed()) {
            if operation.last_valid_epoch < epoch {
                continue;
            }
            let (nonce, last_valid_epoch) = (operation.nonce, operation.last_valid_epoch);
            let operation = self.sign_operation(operation, epoch)?;
            let is_resubmission = std::mem::replace(&mut self.is_submitted[index], true);
            match self.session.client.submit_operation(&operation).await {
                Err(ClientError::Status { code: 400, message }) => {
                    let may_be_included = match self.fetch_nonce().await? {
                        Some(account_nonce) => account_nonce > nonce,
                        None => is_resubmission,
                    };
                    // The clock and the node's head pass an upgrade at slightly different times.
                    let schedule = &self.session.config.schedule;
                    let is_near_upgrade = schedule.get_digest(epoch.saturating_sub(1))
                        != schedule.get_digest(epoch + 1);
                    if !may_be_included && !is_near_upgrade {
                        bail!(
                            "the node refuses the operation, whose signature stays valid until epoch \
                             {last_valid_epoch}: {message}"
                        );
                    }
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Resolves the signed steps for which the newly finalized blocks prove an outcome.
    async fn check_finalized_blocks(&mut self) -> anyhow::Result<()> {
        let signed = Vec::from_iter(self.iter_signed());
        let get_end_slot = |it: &Operation| get_start_slot(it.last_valid_epoch + 1) - 1;
        let (Some(checked_slot), Some(end_slot)) = (
            signed.iter().map(|(_, _, checked_slot)| *checked_slot).min(),
            signed.iter().map(|(_, operation, _)| get_end_slot(operation)).max(),
        ) else {
            return Ok(());
        };
        let last_slot = self.session.chain.get_finalized_header().slot.min(end_slot);
        if last_slot <= checked_slot {
            return Ok(());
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
                        steps[*index] = Step::Finalized { slot: block.slot };
                    } else if !included.is_signed_by_subjects() {
                        steps[*index] = Step::Unsigned;
                    }
                }
            }
        };
        self.session.chain.visit_blocks(checked_slot, last_slot, visit).await?;
        self.steps = steps;
        self.save_steps()?;
        let is_lost = |(index, ..): &(usize, _, _)| {
            self.is_new[*index] && self.steps[*index] == Step::Unsigned
        };
        match signed.iter().any(is_lost) {
            true => Err(anyhow!(
                "an operation has expired, or another has used its nonce; it had no effect, and a \
                 rerun signs it again"
            )),
            false => Ok(()),
        }
    }

    fn describe_progress(&self) -> String {
        let finalized_count =
            self.steps.iter().filter(|it| matches!(it, Step::Finalized { .. })).count();
        format!(
            "waiting for finality: epoch {}, finalized slot {}, {finalized_count} of {} operations done",
            get_epoch(self.session.get_clock_slot()),
            self.session.chain.get_finalized_header().slot,
            self.steps.len()
        )
    }

    fn show_progress(&mut self, message: String) {
        if message != self.last_message {
            eprintln!("{message}");
            self.last_message = message;
        }
    }
}
