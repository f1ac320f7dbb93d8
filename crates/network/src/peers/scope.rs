//! From where an IP address can be reached.

use std::net::IpAddr;

/// An address means nothing to a node that reaches its sender over a wider scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    Loopback,
    LinkLocal,
    /// Not routed on the internet: private, shared, benchmarking and reserved ranges.
    Private,
    Public,
}

impl From<IpAddr> for Scope {
    fn from(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            ip if ip.is_loopback() => Self::Loopback,
            IpAddr::V4(ip) => match ip.octets() {
                _ if ip.is_link_local() => Self::LinkLocal,
                _ if ip.is_private() => Self::Private,
                [0 | 240.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..] => {
                    Self::Private
                }
                _ => Self::Public,
            },
            IpAddr::V6(ip) if ip.is_unicast_link_local() => Self::LinkLocal,
            // Global unicast addresses are assigned only from 2000::/3.
            IpAddr::V6(ip) if matches!(ip.octets(), [0x20..0x40, ..]) => Self::Public,
            IpAddr::V6(_) => Self::Private,
        }
    }
}
