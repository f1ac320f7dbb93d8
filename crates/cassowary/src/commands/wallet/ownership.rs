//! Proves who owns validators and builders. A block that includes a deposit does not: the epoch that
//! processes it refunds a key that another deposit has registered first.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::ClientError;
use cassowary_types::constants::MaxSubjects;
use cassowary_types::{
    Action, Epoch, Operation, OwnerChange, PublicKey, Role, SecretKey, Slot, Subjects, get_epoch,
};
use typenum::Unsigned;

use super::nodes::{Node, Nodes, OtherStateProof, Turn};
use super::request::{RESUBMISSION_SLOTS, Session, VALID_EPOCH_COUNT};
use super::signer::SubjectKey;

/// An owner never changes, so proofs against different finalized states add up.
struct ProvenOwners<'a> {
    role: Role,
    keys: &'a [PublicKey],
    /// Of the first keys.
    owners: Vec<PublicKey>,
}

impl ProvenOwners<'_> {
    /// Proves owners up to the first key that has none yet. Returns whether every key has one.
    async fn prove_owners(&mut self, session: &mut Session, node: &Node) -> anyhow::Result<bool> {
        session.chain.advance_finality(&node.client).await?;
        let state_root = session.chain.get_finalized_header().state_root;
        for key in &self.keys[self.owners.len()..] {
            let proof = node.client.get_registration(self.role, key, BlockId::Finalized).await?;
            let Some(proof) = proof.filter(|proof| proof.owner.is_some()) else { return Ok(false) };
            ensure!(proof.verify(self.role, key, state_root), OtherStateProof("a key's owner"));
            self.owners.extend(proof.owner);
        }
        Ok(true)
    }

    fn describe_progress(&self) -> String {
        let (owned_count, key_count) = (self.owners.len(), self.keys.len());
        format!("waiting for finality: {owned_count} of {key_count} keys have a finalized owner")
    }

    /// Fails if another account than `expected` owns a key.
    fn check_owners(&self, expected: PublicKey) -> anyhow::Result<()> {
        let mut others =
            self.keys.iter().zip(&self.owners).filter(|(_, owner)| **owner != expected);
        let Some((key, owner)) = others.next() else { return Ok(()) };
        let (other_count, key_count) = (1 + others.count(), self.keys.len());
        anyhow::bail!(
            "{other_count} of {key_count} keys belong to another account, such as the {} {} to {}; \
             any others belong to {}",
            self.role,
            key.0,
            owner.0,
            expected.0
        )
    }
}

/// Returns once the finalized state has the keys that the finalized `actions` deposit, if any.
pub async fn prove_registration(
    session: &mut Session,
    nodes: &Nodes,
    actions: &[Action],
) -> anyhow::Result<()> {
    let deposits = actions.iter().flat_map(|action| action.get_deposits().1);
    let keys = Vec::from_iter(deposits.map(|deposit| deposit.key));
    let Some(action) = actions.first().filter(|_| !keys.is_empty()) else { return Ok(()) };
    let mut owners =
        ProvenOwners { role: action.get_deposits().0, keys: &keys, owners: Vec::new() };
    let take_turn = async |node: &Node| match owners.prove_owners(session, node).await? {
        true => Ok(Turn::Done(())),
        false => Ok(Turn::Waiting(owners.describe_progress())),
    };
    nodes.poll_until_done(take_turn).await?;
    session.save_journal()?;
    (owners.check_owners(session.signer.require_account()?))
        .context("the deposit of a key that was already registered has been refunded")
}

/// Signs and submits `set_owner` for those of `keys` that have no owner in the head of `node`. Returns how
/// many of `keys` the node lacks.
async fn submit_owner_changes(
    session: &Session,
    node: &Node,
    (role, owner, last_valid_epoch): (Role, PublicKey, Epoch),
    keys: &[(PublicKey, &SecretKey)],
) -> anyhow::Result<usize> {
    let mut unregistered_count = 0;
    for batch in keys.chunks(MaxSubjects::USIZE) {
        let mut unowned_keys = BTreeMap::new();
        for (key, secret_key) in batch {
            match node.client.get_registration(role, key, BlockId::Head).await? {
                Some(claim) if claim.owner.is_none() => {
                    _ = unowned_keys.insert(claim.index, *secret_key)
                }
                claim => unregistered_count += usize::from(claim.is_none()),
            }
        }
        let subjects = Subjects::new(role, unowned_keys.keys().copied());
        let Some(subjects) = subjects.filter(|_| !unowned_keys.is_empty()) else { continue };
        let action = Action::SetOwner(OwnerChange { owner, subjects });
        let epoch = get_epoch(session.get_clock_slot());
        let operation = Operation::from_subjects(action, last_valid_epoch);
        let operation = operation.sign(unowned_keys.into_values(), epoch, &session.config);
        match node.client.submit_operation(&operation).await {
            Err(ClientError::Status { code: 400, message }) if session.is_near_upgrade() => {
                return Err(ClientError::Status { code: 503, message }.into());
            }
            result => result.context("the node refuses the operation")?,
        }
    }
    Ok(unregistered_count)
}

/// Names `owner` for each of `keys` that has none, and returns once finality shows an owner for all. It
/// needs no record, because the chain takes a key's owner only once.
pub async fn set_owners(
    session: &mut Session,
    nodes: &Nodes,
    (role, keys): (Role, &[SubjectKey]),
    owner: PublicKey,
) -> anyhow::Result<()> {
    ensure!(!keys.is_empty(), "--key has no key");
    let keys = Vec::from_iter(keys.iter().map(|key| (key.public_key, &key.secret_key)));
    let public_keys = Vec::from_iter(keys.iter().map(|(key, _)| *key));
    let mut owners = ProvenOwners { role, keys: &public_keys, owners: Vec::new() };
    let (mut submission_slots, mut last_valid_epoch) = (BTreeMap::<usize, Slot>::new(), 0);
    let take_turn = async |node: &Node| {
        let slot = session.get_clock_slot();
        if last_valid_epoch <= get_epoch(slot) {
            last_valid_epoch = get_epoch(slot) + VALID_EPOCH_COUNT;
        }
        if submission_slots.get(&node.index).is_none_or(|it| slot >= it + RESUBMISSION_SLOTS) {
            let (change, keys) = ((role, owner, last_valid_epoch), &keys[owners.owners.len()..]);
            let unregistered_count = submit_owner_changes(session, node, change, keys).await?;
            // A state of chain version 1 proves no registration.
            ensure!(
                unregistered_count == 0 || node.client.get_rules().await?.rules.has_ledger(),
                "the node's head has chain version 1, which has no owners; run this after the upgrade"
            );
            ensure!(
                unregistered_count == 0,
                "{unregistered_count} keys of --key are not registered; the node has taken the owner of \
                 the others, which is not yet finalized"
            );
            submission_slots.insert(node.index, slot);
        }
        match owners.prove_owners(session, node).await? {
            true => Ok(Turn::Done(())),
            false => Ok(Turn::Waiting(owners.describe_progress())),
        }
    };
    nodes.poll_until_done(take_turn).await?;
    session.save_journal()?;
    owners.check_owners(owner)
}
