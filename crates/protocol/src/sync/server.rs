//! Answers peers' requests for unfinalized blocks, payloads and votes, within a budget per slot.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_storage::StorageError;
use cassowary_types::p2p::{PeerId, Refusal, Topic};
use cassowary_types::{Encode, Root, Slot};

use super::limits::*;
use super::messages::{BlocksRequest, Body, SlotVotes};
use crate::chain::Chain;
use crate::votes::Pools;

#[derive(Clone, Copy, Default)]
struct Usage {
    request_count: usize,
    byte_count: usize,
}

/// What has been served in the current slot.
#[derive(Default)]
pub struct ServingBudget {
    slot: Slot,
    total_byte_count: usize,
    peers: BTreeMap<PeerId, Usage>,
}

impl ServingBudget {
    /// Counts a request of `peer`, and refuses it if the budget of `slot` is used up. A status
    /// request is exempt from the byte limits, so that downloads cannot suppress status exchange.
    pub fn admit(&mut self, peer: PeerId, slot: Slot, is_status: bool) -> Result<(), Refusal> {
        if self.slot != slot {
            *self = Self { slot, ..Self::default() };
        }
        let usage = self.peers.entry(peer).or_default();
        usage.request_count += 1;
        let has_bytes = usage.byte_count < MAX_SERVED_BYTES_PER_PEER_AND_SLOT
            && self.total_byte_count < MAX_SERVED_BYTES_PER_SLOT;
        if usage.request_count <= MAX_SERVED_REQUESTS_PER_PEER_AND_SLOT && (is_status || has_bytes)
        {
            return Ok(());
        }
        metrics::counter!("cassowary_sync_requests_refused_total").increment(1);
        Err(Refusal::Busy)
    }

    pub fn charge(&mut self, peer: PeerId, byte_count: usize) {
        self.peers.entry(peer).or_default().byte_count += byte_count;
        self.total_byte_count += byte_count;
        metrics::counter!("cassowary_sync_served_bytes_total").increment(byte_count as u64);
    }
}

/// Returns the first of `items`, up to the one that reaches `RESPONSE_TARGET_BYTES`.
fn take_prefix<Item: Encode>(items: impl Iterator<Item = Item>) -> Vec<Item> {
    let mut byte_count = 0;
    let mut prefix = Vec::new();
    for item in items {
        byte_count += item.ssz_bytes_len();
        prefix.push(item);
        if byte_count >= RESPONSE_TARGET_BYTES {
            break;
        }
    }
    prefix
}

/// Encodes the list `bodies` in the allocation of the last one, which alone can have 10 MiB.
fn encode_bodies(mut bodies: Vec<Body>) -> Bytes {
    let mut bytes = Vec::from(bodies.last_mut().map(std::mem::take).unwrap_or_default());
    let leading_bytes = bodies.as_ssz_bytes();
    bytes.reserve_exact(leading_bytes.len());
    bytes.splice(..0, leading_bytes);
    bytes.into()
}

/// Treats an item that cannot be read as not stored.
fn discard_error(result: Result<Option<Vec<u8>>, StorageError>) -> Option<Body> {
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot serve stored data"))
        .ok()?
        .map(Body::from)
}

pub fn serve_blocks(chain: &Chain, request: &BlocksRequest) -> Result<Bytes, Refusal> {
    if !chain.has_block(request.target) {
        return Err(Refusal::Unavailable);
    }
    let known_slots = request.known_roots.iter().filter_map(|root| {
        let slot = chain.get_block(*root)?.header.slot;
        (chain.get_ancestor(request.target, slot) == Some(*root)).then_some(slot)
    });
    let roots =
        chain.get_branch(request.target, known_slots.max().unwrap_or(0), MAX_BLOCKS_PER_RESPONSE);
    let read_block = |root| discard_error(chain.get_store().read_block_bytes(root));
    Ok(encode_bodies(take_prefix(roots.into_iter().map_while(read_block))))
}

pub fn serve_payloads(chain: &Chain, roots: &[Root]) -> Bytes {
    let read_payload = |root: &Root| discard_error(chain.get_store().read_payload_bytes(*root));
    encode_bodies(take_prefix(roots.iter().filter_map(read_payload)))
}

pub fn serve_votes(chain: &Chain, pools: &Pools, slots: &[Slot]) -> Bytes {
    let prefix = take_prefix(slots.iter().map(|slot| {
        let mut votes = SlotVotes::default();
        for (topic, body) in pools.get_repair_messages(chain, *slot) {
            _ = match topic {
                Topic::PtcVote => votes.ptc_votes.push(body.into()),
                _ => votes.aggregates.push(body.into()),
            };
        }
        votes
    }));
    prefix.as_ssz_bytes().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bodies_are_encoded_as_a_list_in_the_allocation_of_the_last() {
        let bodies = [vec![1; 3], vec![], vec![2; 5]].map(Body::from);
        for count in 0..=bodies.len() {
            let list = bodies[..count].to_vec();
            assert_eq!(encode_bodies(list.clone()), list.as_ssz_bytes());
        }
        let mut last_body = Vec::with_capacity(64);
        last_body.push(3);
        let address = last_body.as_ptr();
        assert_eq!(encode_bodies(vec![bodies[0].clone(), last_body.into()]).as_ptr(), address);
    }
}
