//! A node's signer: that of its own keys, or a separate one.

use std::sync::Arc;

use cassowary_storage::{KeysError, SlashingProtection, StorageError};
use cassowary_types::{Epoch, Slot, Timestamp, ValidatorIndex};

use crate::chain::Chain;
use crate::readiness::get_source_epoch;
use crate::signer::{
    BlockInputs, BlockInputsRequest, KeyList, SignRequest, SignedMessage, Signer, SignerClient,
    SigningPermit, SigningStatus,
};
use crate::votes::LocalSigners;

#[derive(Debug)]
pub struct SignerLink {
    /// It has no key if there is a `remote`.
    pub local: Signer,
    pub remote: Option<SignerClient>,
    /// The number of registered keys, and the local keys, after the last `assign_indices`.
    lookup_inputs: (usize, Arc<KeyList>),
}

impl SignerLink {
    /// Checks `keys` against the registry. `start_time` is when the process started.
    pub fn new(
        chain: &Chain,
        keys: SlashingProtection,
        start_time: Timestamp,
    ) -> Result<Self, KeysError> {
        let registry = chain.get_registry();
        keys.check_registry(|index| registry.get_validator_key(index.into()).copied())?;
        let mut local = Signer::new(chain.get_config().clone(), keys, start_time);
        // Both directories show how long the previous process ran, even if the clock is now slow.
        if let Some((slot, _)) = chain.iter_blocks(1).next_back() {
            local.ignore_signatures_until(slot + 1);
        }
        let mut link = Self { local, remote: None, lookup_inputs: Default::default() };
        link.assign_indices(chain);
        link.update_status(chain, 0);
        Ok(link)
    }

    pub fn get_key_list(&self) -> &Arc<KeyList> {
        self.remote.as_ref().map_or(self.local.get_key_list(), SignerClient::get_key_list)
    }

    pub fn get_status(&self) -> SigningStatus {
        self.remote.as_ref().map_or(self.local.get_status(), SignerClient::get_status)
    }

    /// Gives the pending keys that the registry lists their indices.
    fn assign_indices(&mut self, chain: &Chain) {
        let registered_keys = chain.get_registry().get_validator_keys();
        let (registered_count, key_list) = &self.lookup_inputs;
        if *registered_count != registered_keys.len()
            || !Arc::ptr_eq(key_list, self.local.get_key_list())
        {
            self.local.assign_indices(|key| registered_keys.find(key)?.try_into().ok());
            self.lookup_inputs = (registered_keys.len(), self.local.get_key_list().clone());
        }
    }

    fn update_status(&mut self, chain: &Chain, slot: Slot) {
        if self.local.is_status_outdated(slot) {
            let (state, indices) =
                (chain.get_head_state(), self.local.get_key_list().indices.clone());
            let exited_indices = indices.iter().copied().filter(|index| state.is_retired(*index));
            self.local.update_status(slot, get_source_epoch(chain, slot), exited_indices);
        }
    }

    /// Returns whether `permit` is new.
    pub fn grant_permit(
        &mut self,
        permit: SigningPermit,
        chain: &Chain,
    ) -> Result<bool, StorageError> {
        if self.local.get_permit() == Some(permit) {
            return Ok(false);
        }
        self.finish_source_jobs(chain)?;
        self.local.grant_permit(permit)?;
        self.remote.iter_mut().for_each(|remote| remote.answer_slot = Some(permit.answer_slot));
        Ok(self.has_keys())
    }

    pub fn revoke_permit(&mut self, chain: &Chain) {
        if self.local.get_permit().is_some() {
            self.local.revoke_permit();
            self.remote.iter_mut().for_each(|remote| remote.answer_slot = None);
            self.update_status(chain, 0);
        }
    }

    fn has_keys(&self) -> bool {
        self.remote.is_some() || !self.local.get_keys().is_empty()
    }

    /// Like `Chain::sync_sources`. A record without keys has no source.
    pub fn sync_sources(&self, chain: &Chain, end_epoch: Epoch) -> bool {
        !self.has_keys() || chain.sync_sources(end_epoch)
    }

    /// Makes the blocks that justify the record's sources durable on this thread.
    pub fn finish_source_jobs(&self, chain: &Chain) -> Result<(), StorageError> {
        match self.sync_sources(chain, Epoch::MAX) {
            true => Ok(()),
            false => chain.get_store().finish_jobs(),
        }
    }

    /// Takes the local validators' `messages` that the node has verified since the last call, and
    /// its view at `now`. Call it before `send_request`.
    pub fn observe_network(&mut self, messages: LocalSigners, chain: &Chain, now: Timestamp) {
        if let Some(remote) = &mut self.remote {
            return remote.observe_network(messages, chain, now);
        }
        let slot = chain.get_config().get_slot_at(now);
        self.assign_indices(chain);
        self.local.observe_signatures(messages);
        self.local.advance_to_slot(slot);
        self.update_status(chain, slot);
    }

    pub fn may_sign_slot(&self, slot: Slot) -> bool {
        match &self.remote {
            Some(remote) => remote.answer_slot.is_some() && remote.is_attached(),
            None => self.local.may_sign_slot(slot),
        }
    }

    /// Returns whether a request should name the validator `index`.
    pub fn may_sign(&self, index: ValidatorIndex) -> bool {
        match &self.remote {
            Some(remote) => remote.has_key(index),
            None => self.local.get_keys().may_sign(index),
        }
    }

    /// See `Signer::is_probe_slot`. A separate signer delays the vote itself.
    pub fn is_probe_slot(&mut self, slot: Slot) -> bool {
        self.remote.is_none() && self.local.is_probe_slot(slot)
    }

    pub fn send_request(&mut self, request: SignRequest, clock_slot: Slot) {
        match &mut self.remote {
            Some(remote) => remote.send_request(request),
            // A restart repeats requests, and the status names every other cause of a refusal.
            None => _ = self.local.sign_request(request, clock_slot),
        }
    }

    /// Returns the result of `request` if `take_message` has not yet taken it.
    pub fn find_block_inputs(&self, request: BlockInputsRequest) -> Option<Arc<BlockInputs>> {
        let remote_messages = self.remote.iter().flat_map(SignerClient::iter_messages);
        self.local.iter_messages().chain(remote_messages).find_map(|message| match message {
            SignedMessage::BlockInputs(inputs) if inputs.request == request => Some(inputs.clone()),
            _ => None,
        })
    }

    /// Returns whether a block waits for the local record.
    pub fn has_proposal(&self) -> bool {
        self.local.iter_messages().any(|message| matches!(message, SignedMessage::Proposal(_)))
    }

    pub fn take_message(&mut self) -> Option<SignedMessage> {
        self.local.take_message().or_else(|| self.remote.as_mut()?.take_message())
    }
}
