//! A hostile history peer. It holds a copy of the real history and every validator's and builder's
//! key. `Forger` makes its responses without any socket; `run_hostile_peer` puts it on the network.

mod behaviour;
mod chunks;
mod forger;
mod keys;
mod periods;
mod process;

pub use behaviour::Behaviour;
pub use forger::{Forger, ForgerOptions, Reply};
pub use process::{HostilePeerOptions, run_hostile_peer};
pub(crate) use process::{
    TICK_INTERVAL, TRICKLE_MBIT_S, UNREAD_MBIT_S, UNREAD_REQUEST_TIMEOUT, UNREAD_REQUESTS_PER_TICK,
};
