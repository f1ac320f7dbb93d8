//! Requests about accounts and operations.

use cassowary_types::{Account, AccountProof, Encode, PublicKey, Role, SignedOperation};

use super::{ApiClient, ClientError};
use crate::BlockId;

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

    /// Returns the index of the validator or builder `key` in the head's state, if it has one. A builder that
    /// has exited has none.
    pub async fn find_index(
        &self,
        role: Role,
        key: &PublicKey,
    ) -> Result<Option<u64>, ClientError> {
        #[derive(serde::Deserialize)]
        struct Entry {
            #[serde(with = "serde_utils::quoted_u64")]
            index: u64,
        }
        if role == Role::Builder {
            let slot = self.get_header(BlockId::Head).await?.header.message.slot;
            return Ok(self.get_builder_terms(key, slot).await?.builder.map(|it| it.index));
        }
        let path = format!("/eth/v1/beacon/states/head/validators/{}", key.0);
        Ok(convert_not_found(self.get_data::<Entry>(&path).await)?.map(|entry| entry.index))
    }

    pub async fn submit_operation(&self, operation: &SignedOperation) -> Result<(), ClientError> {
        self.post_ssz("/cassowary/v1/operations", operation.as_ssz_bytes().into()).await
    }
}
