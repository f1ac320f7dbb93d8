//! Requests and responses. Each request has its own task and, unless it is small, its own stream.

mod client;
mod framing;
mod inline;
mod pause;
mod rate;
mod server;
mod streams;
#[cfg(test)]
mod tests;

pub(crate) use self::client::{Client, PeerChannel};
pub(crate) use self::inline::{InlineFrame, InlineRequests};
pub(crate) use self::pause::HistoryPause;
pub(crate) use self::rate::RateLimiter;
pub(crate) use self::server::{Server, ServerEvent};
pub(crate) use self::streams::{
    InboundStream, OpenRequest, Protocol, Streams, format_protocol_name,
};
