//! Requests about accounts and operations.

use cassowary_types::{Account, AccountProof, Encode, PublicKey, SignedOperation};

use super::{ApiClient, ClientError};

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

    pub async fn submit_operation(&self, operation: &SignedOperation) -> Result<(), ClientError> {
        self.post_ssz("/cassowary/v1/operations", operation.as_ssz_bytes().into()).await
    }
}
