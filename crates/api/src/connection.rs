//! The life of one connection.
//!
//! hyper's buffers take 12 KiB, so it has a connection only from a request's first byte until the
//! response is flushed. An idle connection, an event stream or a download holds little more than its socket.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind::TimedOut};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::header::{CONNECTION, CONTENT_LENGTH};
use axum::http::{HeaderValue, Method, Request, Version};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use futures::StreamExt;
use futures::future::Abortable;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::coop::has_budget_remaining;
use tokio::time::sleep;

use crate::cors::copy_cors_headers;
use crate::envelope_stream::Download;
use crate::error::{ApiError, ApiResult};
use crate::idle::IdleConnections;
use crate::limits::{
    MAX_PIPELINED_BYTES, MAX_REQUEST_HEAD_BYTES, REQUEST_HEAD_TIMEOUT, SMALL_BODY_BYTES,
    UNADMITTED_INPUT_BYTES,
};
use crate::memory::{Account, Admission, MemoryBudget, attach_guard};
use crate::request_body::RequestBody;
use crate::socket::Socket;
use crate::streams::ClientAddress;

/// What happens to a connection once hyper has flushed its response.
enum Continuation {
    AwaitRequest,
    /// hyper has written only the head of this response.
    StreamBody {
        body: Body,
        is_chunked: bool,
    },
    /// The same for a response with a `Content-Length`.
    Download {
        download: Box<Download>,
        is_persistent: bool,
    },
}

/// `None` while hyper needs the connection.
type SharedContinuation = Arc<Mutex<Option<Continuation>>>;

/// Releases the connection when hyper drops the response body that owns it.
struct BodyGuard(SharedContinuation);

impl Drop for BodyGuard {
    fn drop(&mut self) {
        *self.0.lock() = Some(Continuation::AwaitRequest);
    }
}

/// What the connections of one listener share.
pub(crate) struct ConnectionContext {
    pub router: Router,
    pub memory: Arc<MemoryBudget>,
    pub idle_connections: IdleConnections,
}

pub(crate) async fn serve_connection(
    stream: TcpStream,
    address: ClientAddress,
    context: &ConnectionContext,
) -> io::Result<()> {
    let mut socket = Socket::new(stream);
    loop {
        if socket.unparsed_bytes.is_empty() {
            socket.unparsed_bytes =
                wait_for_request(&mut socket.stream, &context.idle_connections).await?;
        }
        if socket.unparsed_bytes.is_empty() {
            return Ok(());
        }
        // Boxed, so that an idle task does not reserve the space of these futures.
        let admission = Box::pin(context.memory.admit_request()).await;
        let admission = admission.map_err(io::Error::other)?;
        socket = match Box::pin(serve_admitted(socket, address, admission, context)).await? {
            Some((socket, Continuation::AwaitRequest)) => socket,
            Some((mut socket, Continuation::Download { download, is_persistent })) => {
                let _registration = context.idle_connections.register_stream();
                let pipelined_bytes = Some(std::mem::take(&mut socket.unparsed_bytes))
                    .filter(|bytes| is_persistent && bytes.len() <= MAX_PIPELINED_BYTES);
                socket.stream = Box::pin(download.send(socket.stream)).await?;
                let Some(bytes) = pipelined_bytes else { return Ok(()) };
                socket.unparsed_bytes = bytes;
                socket
            }
            Some((mut socket, Continuation::StreamBody { body, is_chunked })) => {
                socket.unparsed_bytes = Bytes::new();
                let _registration = context.idle_connections.register_stream();
                return Box::pin(stream_body(socket, body, is_chunked)).await;
            }
            None => return Ok(()),
        };
    }
}

/// Reads the first bytes of a request, without a buffer that an idle connection would hold.
fn poll_first_bytes(stream: &mut TcpStream, context: &mut Context) -> Poll<io::Result<Bytes>> {
    let mut bytes = [0; UNADMITTED_INPUT_BYTES];
    let mut buffer = ReadBuf::new(&mut bytes);
    let result = Pin::new(stream).poll_read(context, &mut buffer);
    result.map_ok(|()| Bytes::copy_from_slice(buffer.filled()))
}

/// Returns the first bytes of the next request, or none at the end of the input. Fails if the
/// connection stays idle too long, or is evicted.
async fn wait_for_request(
    stream: &mut TcpStream,
    idle_connections: &IdleConnections,
) -> io::Result<Bytes> {
    let (_registration, eviction) = idle_connections.register_idle();
    tokio::select! {
        biased;
        // Readiness would not be enough: tokio reports it for every new connection.
        result = poll_fn(|context| poll_first_bytes(stream, context)) => return result,
        _ = eviction => {
            metrics::counter!("cassowary_api_evictions_total", "limit" => "connections").increment(1);
        }
        () = sleep(REQUEST_HEAD_TIMEOUT) => {}
    }
    Err(TimedOut.into())
}

/// Serves requests until no input is buffered. Returns `None` if the connection has ended.
async fn serve_admitted(
    mut socket: Socket<TcpStream>,
    address: ClientAddress,
    Admission { account, charge: _charge, eviction }: Admission,
    context: &ConnectionContext,
) -> io::Result<Option<(Socket<TcpStream>, Continuation)>> {
    socket.account = Some(Arc::clone(&account));
    let serve = async {
        loop {
            match serve_requests(socket, address, context, &account).await? {
                Some((next_socket, Continuation::AwaitRequest))
                    if !next_socket.unparsed_bytes.is_empty() =>
                {
                    socket = next_socket;
                }
                Some((mut socket, next)) => {
                    socket.account = None;
                    return Ok(Some((socket, next)));
                }
                None => return Ok(None),
            }
        }
    };
    let mut serve = pin!(serve);
    let serve = poll_fn(|context| {
        let result = serve.as_mut().poll(context);
        // Without budget, the runtime has forced the task to yield.
        if result.is_pending() && has_budget_remaining() {
            account.record_wait();
        }
        result
    });
    Abortable::new(serve, eviction).await.map_err(io::Error::other)?
}

/// Runs hyper until it no longer needs `socket`. Returns `None` if the connection has ended.
async fn serve_requests(
    socket: Socket<TcpStream>,
    address: ClientAddress,
    context: &ConnectionContext,
    account: &Arc<Account>,
) -> io::Result<Option<(Socket<TcpStream>, Continuation)>> {
    let (is_blocked, continuation) =
        (Arc::clone(&socket.is_blocked), SharedContinuation::default());
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(address);
        *continuation.lock() = None;
        answer_request(context, request, Arc::clone(account), Arc::clone(&continuation))
    });
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        // A client may close its sending side and still read the response.
        .half_close(true)
        .header_read_timeout(REQUEST_HEAD_TIMEOUT)
        .max_buf_size(MAX_REQUEST_HEAD_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    let outcome = poll_fn(|context| match Pin::new(&mut connection).poll(context) {
        Poll::Ready(result) => Poll::Ready(result.map(|()| None)),
        // hyper flushes before it returns, so only a blocked write leaves output behind.
        Poll::Pending if is_blocked.load(Ordering::Relaxed) => Poll::Pending,
        Poll::Pending => {
            continuation.lock().take().map_or(Poll::Pending, |next| Ok(Some(next)).into())
        }
    });
    let Some(next) = outcome.await.map_err(io::Error::other)? else { return Ok(None) };
    let parts = connection.into_parts();
    let mut socket = parts.io.into_inner();
    // A copy, because even an empty `read_buf` would keep hyper's allocation.
    socket.unparsed_bytes = [&parts.read_buf[..], &socket.unparsed_bytes].concat().into();
    Ok(Some((socket, next)))
}

async fn answer_request(
    context: &ConnectionContext,
    mut request: Request<Incoming>,
    account: Arc<Account>,
    continuation: SharedContinuation,
) -> Result<Response, Infallible> {
    account.renew_deadline();
    request.extensions_mut().insert(Arc::clone(&account));
    let is_get = request.method() == Method::GET;
    let is_plain = is_get && request.body().is_end_stream();
    let options = request.headers().get_all(CONNECTION).iter().filter_map(|it| it.to_str().ok());
    let is_last =
        options.flat_map(|it| it.split(',')).any(|it| it.trim().eq_ignore_ascii_case("close"));
    let is_http_11 = request.version() == Version::HTTP_11;
    let is_consumed = Arc::new(AtomicBool::new(request.body().is_end_stream()));
    let request = request.map(|body| RequestBody { body, is_consumed: Arc::clone(&is_consumed) });
    let mut response = TowerToHyperService::new(context.router.clone()).call(request).await?;
    let create_placeholder = || Body::from_stream(futures::stream::pending::<io::Result<Bytes>>());
    if let Some(download) = Download::take_from(&mut response).filter(|_| is_get) {
        let is_persistent =
            is_plain && is_http_11 && !is_last && context.idle_connections.allows_keep_alive();
        if !is_persistent {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        *continuation.lock() =
            Some(Continuation::Download { download: download.into(), is_persistent });
        return Ok(response.map(|_| create_placeholder()));
    }
    match response.body().size_hint().exact() {
        Some(byte_count) if byte_count as usize > SMALL_BODY_BYTES => {
            let result = charge_response(response, byte_count as usize, &account).await;
            response = result.into_response();
        }
        None if is_plain && !response.headers().contains_key(CONTENT_LENGTH) => {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            let body = std::mem::replace(response.body_mut(), create_placeholder());
            *continuation.lock() = Some(Continuation::StreamBody { body, is_chunked: is_http_11 });
            return Ok(response);
        }
        _ => {}
    }
    // Only hyper knows where an unread body ends, and it would keep its buffers while it is idle.
    if !is_consumed.load(Ordering::Relaxed) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        return Ok(response);
    }
    if !context.idle_connections.allows_keep_alive() {
        metrics::counter!("cassowary_api_keep_alive_refusals_total").increment(1);
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        return Ok(response);
    }
    let guard = BodyGuard(continuation);
    Ok(response.map(|body| {
        Body::new(body.map_err(move |error| {
            let _guard = &guard;
            error
        }))
    }))
}

/// Charges the body of `response` to `account` until it has been written.
async fn charge_response(
    response: Response,
    byte_count: usize,
    account: &Arc<Account>,
) -> ApiResult {
    let (parts, body) = response.into_parts();
    let charge = match account.charge_output(byte_count).await {
        Ok(charge) => charge,
        Err(error) => return Ok((copy_cors_headers(&parts.headers), error).into_response()),
    };
    let body = body.collect().await.map_err(|error| ApiError::Internal(error.to_string()))?;
    Ok(Response::from_parts(parts, attach_guard(body.to_bytes(), charge).into()))
}

/// Writes `body` until it ends or the client closes the connection.
async fn stream_body(
    mut socket: Socket<TcpStream>,
    body: Body,
    is_chunked: bool,
) -> io::Result<()> {
    let mut chunks = body.into_data_stream();
    loop {
        let chunk = tokio::select! {
            chunk = chunks.next() => chunk.transpose().map_err(io::Error::other)?,
            result = socket.stream.read_u8() => return result.map(drop),
        };
        // The empty chunk ends the response.
        let bytes = chunk.unwrap_or_default();
        let (size_line, terminator) = match is_chunked {
            true => (format!("{:x}\r\n", bytes.len()), "\r\n"),
            false => (String::new(), ""),
        };
        let mut output = Buf::chain(size_line.as_bytes(), &bytes[..]).chain(terminator.as_bytes());
        socket.write_all_buf(&mut output).await?;
        socket.flush().await?;
        if bytes.is_empty() {
            return Ok(());
        }
    }
}
