//! Requests about accounts and operations.

use cassowary_state::RegistrationProof;
use cassowary_types::{Account, AccountProof, Encode, PublicKey, Role, Rules, SignedOperation};

use super::{ApiClient, ClientError};
use crate::BlockId;
use crate::schema::ChainRules;

fn convert_not_found<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

impl ApiClient {
    /// Returns the account of `key` in the head's state, if it has one.
    pub async fn get_account(&self, key: &PublicKey) -> Result<Option<Account>, ClientError> {
        convert_not_found(self.get_data(&format!("/cassowary/v1/accounts/{}", key.0)).await)
    }

    /// Returns the account of `key` in the finalized state, if it has one.
    pub async fn get_finalized_account_proof(
        &self,
        key: &PublicKey,
    ) -> Result<Option<AccountProof>, ClientError> {
        let path = format!("/cassowary/v1/accounts/{}/proof?state_id=finalized", key.0);
        convert_not_found(self.get_data(&path).await)
    }

    /// Returns the index and the owner of the validator or builder `key`, if the state has it.
    pub async fn get_registration(
        &self,
        role: Role,
        key: &PublicKey,
        state_id: BlockId,
    ) -> Result<Option<RegistrationProof>, ClientError> {
        let path = format!("/cassowary/v1/registrations/{}?role={role}&state_id={state_id}", key.0);
        self.get_data(&path).await
    }

    /// Returns the unproven rules of the node's finalized state.
    pub async fn get_finalized_rules(&self) -> Result<Rules, ClientError> {
        Ok(self.get_data::<ChainRules>("/cassowary/v1/rules?state_id=finalized").await?.rules)
    }

    pub async fn submit_operation(&self, operation: &SignedOperation) -> Result<(), ClientError> {
        self.post_ssz("/cassowary/v1/operations", operation.as_ssz_bytes().into()).await
    }
}
