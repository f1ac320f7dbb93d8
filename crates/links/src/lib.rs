//! A model of the Internet between nodes, without I/O or a clock. One seed gives one result.
//!
//! A datagram waits in its sender's uplink queue, may be lost, takes the delay between the two
//! hosts, and waits in its receiver's downlink queue. Queues drop their tail. All times are
//! durations since an origin that the caller chooses.
//!
//! ```
//! use std::time::Duration;
//!
//! use cassowary_links::{AccessLink, Topology, VirtualLinks};
//!
//! let mut links = VirtualLinks::new(Topology::new_worldwide([AccessLink::DATA_CENTRE; 2], 7));
//! links.send(Duration::ZERO, 0, 1, 1200, "datagram");
//! let mut received = Vec::new();
//! while let Some(now) = links.get_deadline() {
//!     while let Some(delivery) = links.poll_delivery(now) {
//!         received.push((delivery.destination, delivery.datagram));
//!     }
//! }
//! assert_eq!(received, [(1, "datagram")]);
//! ```

mod access;
mod endpoint;
mod region;
mod schedule;
mod topology;
mod virtual_links;

pub use access::{AccessLink, AccessState, HEADER_BYTES, LinkCounters, MAX_DATAGRAM_BYTES};
pub use endpoint::{LinkEndpoint, Path};
pub use region::Region;
pub use topology::{Host, MIN_DELAY, Topology};
pub use virtual_links::{Delivery, VirtualLinks};
