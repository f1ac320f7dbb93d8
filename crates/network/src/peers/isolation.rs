//! Tells the operator why a node has no peer.

use std::time::Duration;

use cassowary_types::{Backoff, Timestamp};

use super::{DialFailure, PeerManager};

const FIRST_WARNING_DELAY: Duration = Duration::from_secs(20);
const MAX_WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// What has happened since the node last had a peer.
#[derive(Default)]
pub(super) struct Isolation {
    warnings: Backoff,
    /// A failure that is not a timeout takes precedence, since it shows that UDP passes.
    failure: Option<DialFailure>,
    was_refused: bool,
}

impl Isolation {
    pub fn record_failure(&mut self, cause: DialFailure) {
        self.failure = self.failure.filter(|_| cause == DialFailure::Timeout).or(Some(cause));
    }

    pub fn record_refusal(&mut self) {
        self.was_refused = true;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IsolationCause {
    #[error("it knows no other node; add one with --peer or to boot_nodes, or let others dial it")]
    NoAddress,
    #[error("the host name of a boot node does not resolve")]
    UnresolvedName,
    #[error(
        "no node has answered over UDP; check that firewalls allow UDP to and from the peer \
         ports, and that the boot nodes are running a release after 0.3.0, which used TCP"
    )]
    NoAnswer,
    #[error("the nodes that answer refuse it: they are full or have banned it")]
    Refused,
    #[error("a dial failed: {0}")]
    Handshake(DialFailure),
}

impl PeerManager {
    /// Returns `None` if the node has a peer, or none of its dials has ended yet.
    pub fn get_isolation_cause(&self) -> Option<IsolationCause> {
        let has_failed = |host| self.names.get(host).is_some_and(|name| name.has_failed);
        match self.isolation.failure {
            _ if !self.connections.is_empty() => None,
            _ if self.isolation.was_refused => Some(IsolationCause::Refused),
            Some(DialFailure::Timeout) => Some(IsolationCause::NoAnswer),
            Some(cause) => Some(IsolationCause::Handshake(cause)),
            None if !self.dials.is_empty() => None,
            None if self.config.boot_nodes.iter().any(|address| has_failed(&address.host)) => {
                Some(IsolationCause::UnresolvedName)
            }
            None => Some(IsolationCause::NoAddress),
        }
    }

    pub(super) fn warn_if_isolated(&mut self, now: Timestamp) {
        if !self.connections.is_empty() {
            self.isolation = Isolation::default();
        } else if self.isolation.warnings.is_due(now) {
            let mut warnings = self.isolation.warnings;
            if warnings.get_failure_count() > 0 {
                let Some(cause) = self.get_isolation_cause() else { return };
                tracing::warn!("the node has no peer: {cause}");
            }
            let delays = FIRST_WARNING_DELAY..=MAX_WARNING_INTERVAL;
            warnings.record_failure(delays, now, &mut self.random);
            self.isolation.warnings = warnings;
        }
    }
}
