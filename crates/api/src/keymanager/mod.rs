//! The Keymanager API's keystore and exit routes, on a listener of their own and behind a token. See `docs/validators.md`.

mod key_changes;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use cassowary_protocol::signer::Signer;
use cassowary_storage::{KeyFile, StorageError};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Epoch, NetworkConfig, PublicKey, Root, Timestamp, get_epoch};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, oneshot};

use crate::error::{ApiError, ApiResult};
use crate::listener::accept_connections;
use crate::memory::MemoryBudget;
use crate::parameters::{PathText, QueryString, parse_parameter};

const MAX_CONNECTION_COUNT: usize = 64;
/// A keystore with its password and history takes about 1.2 KB.
const MAX_BODY_BYTES: usize = 64 << 20;
/// Only a client with the token gets a large response.
const MAX_RESPONSE_MEMORY_BYTES: usize = 512 << 20;
/// A node has no signer until it has its checkpoint.
const FIRST_TASK_TIMEOUT: Duration = Duration::from_secs(10);

/// Work for the thread that owns the signer, which passes its clock. An error stops the process.
pub type SignerTask = Box<dyn FnOnce(&mut Signer, Timestamp) -> Result<(), StorageError> + Send>;

pub struct Keymanager {
    config: NetworkConfig,
    /// Comparing hashes reveals no prefix of the token through timing.
    token_hash: Root,
    /// Its lock orders the imports and deletions.
    key_file: Mutex<KeyFile>,
    decryption_lock: Mutex<()>,
    tasks: mpsc::Sender<SignerTask>,
}

type SharedKeymanager = State<Arc<Keymanager>>;

impl Keymanager {
    /// `key_file` has the keys of the signer that runs `tasks`.
    pub fn new(
        config: NetworkConfig,
        token: &[u8],
        key_file: KeyFile,
        tasks: mpsc::Sender<SignerTask>,
    ) -> Self {
        Self {
            config,
            token_hash: hash_parts(&[token]),
            key_file: key_file.into(),
            decryption_lock: Mutex::default(),
            tasks,
        }
    }

    /// Serves the routes until the future is dropped. Key derivations run on the runtime's blocking threads.
    pub async fn serve(self, listener: TcpListener) {
        let keymanager = Arc::new(self);
        let keystore_routes =
            get(list_keys).post(key_changes::import_keystores).delete(key_changes::delete_keys);
        let router = Router::new()
            .route("/eth/v1/keystores", keystore_routes)
            .route("/eth/v1/validator/{pubkey}/voluntary_exit", post(sign_exit))
            .fallback(async || ApiError::NotFound("no such route".into()))
            .method_not_allowed_fallback(async || ApiError::MethodNotAllowed)
            .layer(from_fn_with_state(Arc::clone(&keymanager), check_token))
            .with_state(keymanager);
        let memory = MemoryBudget::new(MAX_RESPONSE_MEMORY_BYTES);
        accept_connections(listener, router, MAX_CONNECTION_COUNT, memory).await;
    }

    async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Signer, Timestamp) -> Result<T, StorageError> + Send + 'static,
    ) -> ApiResult<T> {
        let (reply, result) = oneshot::channel();
        let task = move |signer: &mut Signer, now| task(signer, now).map(|it| _ = reply.send(it));
        _ = self.tasks.send(Box::new(task)).await;
        result.await.map_err(|_| ApiError::Internal("the signer has stopped".into()))
    }

    /// Like `run_task` for a task that changes nothing, so that a timeout may abandon it.
    async fn read_signer<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Signer, Timestamp) -> T + Send + 'static,
    ) -> ApiResult<T> {
        let result = self.run_task(move |signer, now| Ok(read(signer, now)));
        tokio::time::timeout(FIRST_TASK_TIMEOUT, result).await.unwrap_or(Err(ApiError::Syncing))
    }
}

async fn check_token(
    State(keymanager): SharedKeymanager,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
    let (_, token) = (header.and_then(|text| text.split_once(' ')))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or(ApiError::NoToken)?;
    match hash_parts(&[token.trim().as_bytes()]) == keymanager.token_hash {
        true => Ok(next.run(request).await),
        false => Err(ApiError::WrongToken),
    }
}

/// The error omits the message of `serde_json`, which can quote a password.
async fn read_body<T: DeserializeOwned>(request: Request, expected: &str) -> ApiResult<T> {
    let bytes = axum::body::to_bytes(request.into_body(), MAX_BODY_BYTES).await;
    let bytes = bytes.map_err(|_| ApiError::BodyTooLarge(MAX_BODY_BYTES))?;
    let json_bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    serde_json::from_slice(json_bytes).map_err(|error| {
        let (line, column) = (error.line(), error.column());
        ApiError::BadRequest(format!(
            "invalid body at line {line} column {column}: expected {expected}"
        ))
    })
}

/// The response to a request for keys. As a `Value`, it would take ten times the size of its text.
#[derive(Serialize)]
struct KeyResponse<Entry> {
    data: Vec<Entry>,
    #[serde(skip_serializing_if = "Option::is_none")]
    slashing_protection: Option<String>,
}

#[derive(Serialize)]
struct ListedKey {
    validating_pubkey: PublicKey,
    readonly: bool,
}

async fn list_keys(State(keymanager): SharedKeymanager) -> ApiResult<Json<KeyResponse<ListedKey>>> {
    let list_public_keys =
        |signer: &Signer, _| Vec::from_iter(signer.get_keys().iter_keys().map(|(key, ..)| key));
    let keys = keymanager.read_signer(list_public_keys).await?.into_iter();
    let data =
        keys.map(|validating_pubkey| ListedKey { validating_pubkey, readonly: false }).collect();
    Ok(Json(KeyResponse { data, slashing_protection: None }))
}

async fn sign_exit(
    State(keymanager): SharedKeymanager,
    PathText(key): PathText,
    query: QueryString,
) -> ApiResult<Json<Value>> {
    let key = PublicKey(parse_parameter("pubkey", &key)?);
    let epoch = query.parse_optional::<Epoch>("epoch")?;
    let sign = move |signer: &Signer, now| {
        let clock_epoch = get_epoch(signer.get_config().get_slot_at(now));
        let epoch = epoch.unwrap_or(clock_epoch);
        // Whoever has the signature could make the validator exit before that epoch.
        if epoch > clock_epoch {
            let message = format!(
                "epoch is {epoch}, expected at most {clock_epoch}: this chain cannot delay an exit"
            );
            return Err(ApiError::BadRequest(message));
        }
        let message = format!("{} is no local key with a validator index", key.0);
        signer.sign_exit(&key, epoch, now).ok_or(ApiError::NotFound(message))
    };
    let exit = keymanager.read_signer(sign).await??;
    tracing::info!(validator_index = exit.message.validator_index, "signed a voluntary exit");
    Ok(Json(json!({ "data": exit })))
}
