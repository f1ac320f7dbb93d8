//! Hash tree roots of many blocks at once: each field of all blocks is one multi-buffer batch.

use std::ops::Range;

use cassowary_types::constants::{MaxAttestations, MaxCommitteeSize, MaxPayloadAttestations};
use cassowary_types::hash::hash_pair;
use cassowary_types::merkle::{get_zero_root, merkleize_batch, merkleize_containers, pack_u64};
use cassowary_types::{
    BeaconBlockBody, BeaconBlockHeader, ExecutionPayloadBid, Root, SeatBits, Signature,
    SignedBeaconBlock, SyncAggregate, TreeHash,
};
use typenum::Unsigned;

use super::row::{AttestationRow, RowBatch};

/// A block without its signatures and operations, with the nodes that prove its other fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockOutline {
    pub header: BeaconBlockHeader,
    pub bid: ExecutionPayloadBid,
    pub sync_aggregate: SyncAggregate,
    pub nodes: BodyNodes,
}

impl BlockOutline {
    /// Returns the record of one block.
    pub fn from_block(block: &SignedBeaconBlock) -> Self {
        let body = &block.message.body;
        let votes_root = hash_pair(body.attestations.tree_hash_root(), body.compute_last_leaf());
        let operations_root = hash_pair(hash_slashings(body), votes_root);
        build_outlines(std::slice::from_ref(block), &[operations_root]).swap_remove(0)
    }
}

/// The nodes of a body's Merkle tree that prove its bid and its sync aggregate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BodyNodes {
    pub(super) bid_signature_root: Root,
    pub(super) signed_bid_root: Root,
    pub(super) sync_aggregate_root: Root,
    pub(super) randao_and_graffiti_root: Root,
    pub(super) operations_root: Root,
}

impl BodyNodes {
    pub fn get_bid_branch(&self) -> [Root; 4] {
        [
            self.bid_signature_root,
            self.sync_aggregate_root,
            self.randao_and_graffiti_root,
            self.operations_root,
        ]
    }

    pub fn get_sync_aggregate_branch(&self) -> [Root; 3] {
        [self.signed_bid_root, self.randao_and_graffiti_root, self.operations_root]
    }
}

fn hash_signatures<'a>(signatures: impl Iterator<Item = &'a Signature>) -> Vec<Root> {
    let split_signature = |signature: &Signature| bytemuck::cast::<_, [[u8; 32]; 3]>(signature.0.0);
    merkleize_containers(signatures.map(|signature| split_signature(signature).map(Root::new)))
}

fn hash_seat_bits<'a>(bitfields: impl Iterator<Item = &'a SeatBits>) -> Vec<Root> {
    merkleize_batch(bitfields.map(SeatBits::as_slice), 1)
}

/// Returns the root of each attestation's data. The votes of an epoch share their checkpoints, so
/// the subtrees that depend only on those are hashed once for each run of equal pairs.
fn hash_attestation_data(rows: &[AttestationRow]) -> Vec<Root> {
    let get_checkpoints = |row: &AttestationRow| [row.data.source, row.data.target];
    let runs = rows.chunk_by(|left, right| get_checkpoints(left) == get_checkpoints(right));
    let mut lower_halves = Vec::with_capacity(rows.len());
    let mut upper_halves = Vec::with_capacity(rows.len());
    for run in runs {
        let [source, target] = get_checkpoints(&run[0])
            .map(|checkpoint| hash_pair(pack_u64(checkpoint.epoch), checkpoint.root));
        let upper_half = hash_pair(hash_pair(target, Root::ZERO), get_zero_root(1));
        upper_halves.extend(std::iter::repeat_n(upper_half, run.len()));
        lower_halves.extend(run.iter().map(|AttestationRow { data, .. }| {
            [
                pack_u64(data.slot),
                pack_u64(data.payload_present.into()),
                data.beacon_block_root,
                source,
            ]
        }));
    }
    hash_pairs(&merkleize_containers(lower_halves.into_iter()), &upper_halves)
}

fn hash_pairs(left: &[Root], right: &[Root]) -> Vec<Root> {
    merkleize_containers(left.iter().zip(right).map(|(left, right)| [*left, *right]))
}

fn mix_in_lengths(roots: &[Root], lengths: impl Iterator<Item = usize>) -> Vec<Root> {
    merkleize_containers(
        roots.iter().zip(lengths).map(|(root, length)| [*root, pack_u64(length as u64)]),
    )
}

/// Returns the root of each list, which is one of `ranges` of `item_roots`.
fn hash_lists(item_roots: &[Root], ranges: &[Range<usize>], limit: usize) -> Vec<Root> {
    let leaves: Vec<[u8; 32]> = item_roots.iter().map(|root| root.0).collect();
    let lists = ranges.iter().map(|range| leaves[range.clone()].as_flattened());
    mix_in_lengths(&merkleize_batch(lists, limit.ilog2() as usize), ranges.iter().map(Range::len))
}

fn hash_attestations(batch: &RowBatch) -> Vec<Root> {
    let rows = || batch.attestations.iter();
    let bitfields = rows().map(|row| batch.bitfields[row.bitfield.clone()].as_flattened());
    let bitfields = merkleize_batch(bitfields, (MaxCommitteeSize::USIZE / 256).ilog2() as usize);
    let bitfields = mix_in_lengths(&bitfields, rows().map(|row| row.bit_count));
    let data = hash_attestation_data(&batch.attestations);
    let signatures = hash_signatures(rows().map(|row| &row.signature));
    let roots = merkleize_containers(rows().enumerate().map(|(index, row)| {
        [pack_u64(row.first_position), bitfields[index], data[index], signatures[index]]
    }));
    hash_lists(&roots, &batch.attestation_ranges, MaxAttestations::USIZE)
}

fn hash_payload_attestations(batch: &RowBatch) -> Vec<Root> {
    let rows = || batch.payload_attestations.iter();
    let bitfields = hash_seat_bits(rows().map(|row| &row.aggregation_bits));
    let data = merkleize_containers(rows().map(|row| {
        [
            row.data.beacon_block_root,
            pack_u64(row.data.slot),
            pack_u64(row.data.payload_present.into()),
        ]
    }));
    let signatures = hash_signatures(rows().map(|row| &row.signature));
    let roots = merkleize_containers(
        (0..data.len()).map(|index| [bitfields[index], data[index], signatures[index]]),
    );
    hash_lists(&roots, &batch.payload_attestation_ranges, MaxPayloadAttestations::USIZE)
}

fn hash_slashings(body: &BeaconBlockBody) -> Root {
    hash_pair(body.proposer_slashings.tree_hash_root(), body.attester_slashings.tree_hash_root())
}

/// Returns the root of the right half of each block's body, which holds its four operation lists.
pub(super) fn hash_operations(batch: &RowBatch) -> Vec<Root> {
    static NO_SLASHINGS_ROOT: std::sync::LazyLock<Root> =
        std::sync::LazyLock::new(|| hash_slashings(&BeaconBlockBody::default()));
    let mut last_leaves = hash_payload_attestations(batch);
    for (leaf, block) in last_leaves.iter_mut().zip(&batch.blocks) {
        *leaf = block.message.body.combine_last_leaf(*leaf);
    }
    let votes = hash_pairs(&hash_attestations(batch), &last_leaves);
    merkleize_containers(batch.blocks.iter().zip(votes).map(|(block, votes_root)| {
        let body = &block.message.body;
        let is_empty = body.proposer_slashings.is_empty() && body.attester_slashings.is_empty();
        [if is_empty { *NO_SLASHINGS_ROOT } else { hash_slashings(body) }, votes_root]
    }))
}

/// Returns the outline of each of `blocks`, whose operations have `operations_roots`.
pub(super) fn build_outlines(
    blocks: &[SignedBeaconBlock],
    operations_roots: &[Root],
) -> Vec<BlockOutline> {
    let bodies = || blocks.iter().map(|block| &block.message.body);
    let bid_signatures =
        hash_signatures(bodies().map(|body| &body.signed_execution_payload_bid.signature));
    let randao_reveals = hash_signatures(bodies().map(|body| &body.randao_reveal));
    let randao_and_graffiti = merkleize_containers(
        bodies().zip(randao_reveals).map(|(body, root)| [root, body.graffiti]),
    );
    let build_outline = |(index, block): (usize, &SignedBeaconBlock)| BlockOutline {
        header: BeaconBlockHeader {
            slot: block.message.slot,
            proposer_index: block.message.proposer_index,
            parent_root: block.message.parent_root,
            state_root: block.message.state_root,
            body_root: Root::ZERO,
        },
        bid: *block.message.get_bid(),
        sync_aggregate: block.message.body.sync_aggregate.clone(),
        nodes: BodyNodes {
            bid_signature_root: bid_signatures[index],
            randao_and_graffiti_root: randao_and_graffiti[index],
            operations_root: operations_roots[index],
            ..BodyNodes::default()
        },
    };
    hash_outlines(blocks.iter().enumerate().map(build_outline).collect())
}

/// Computes the `signed_bid_root`, `sync_aggregate_root` and `body_root` of each of `outlines`.
pub(super) fn hash_outlines(mut outlines: Vec<BlockOutline>) -> Vec<BlockOutline> {
    let bids = merkleize_containers(outlines.iter().map(|BlockOutline { bid, .. }| {
        [
            bid.parent_block_root,
            bid.parent_payload_hash,
            bid.payload_hash,
            pack_u64(bid.slot),
            pack_u64(bid.builder_index),
            pack_u64(bid.value),
        ]
    }));
    let hash_with_node = |left: &[Root], get_node: fn(&BodyNodes) -> Root| {
        merkleize_containers(
            left.iter().zip(&outlines).map(|(root, it)| [*root, get_node(&it.nodes)]),
        )
    };
    let signed_bids = hash_with_node(&bids, |nodes| nodes.bid_signature_root);
    let aggregates = || outlines.iter().map(|outline| &outline.sync_aggregate);
    let sync_aggregates = hash_pairs(
        &hash_seat_bits(aggregates().map(|aggregate| &aggregate.sync_committee_bits)),
        &hash_signatures(aggregates().map(|aggregate| &aggregate.sync_committee_signature)),
    );
    let fixed_halves = hash_with_node(&hash_pairs(&signed_bids, &sync_aggregates), |nodes| {
        nodes.randao_and_graffiti_root
    });
    let body_roots = hash_with_node(&fixed_halves, |nodes| nodes.operations_root);
    for (index, outline) in outlines.iter_mut().enumerate() {
        outline.header.body_root = body_roots[index];
        outline.nodes.signed_bid_root = signed_bids[index];
        outline.nodes.sync_aggregate_root = sync_aggregates[index];
    }
    outlines
}

pub(super) fn hash_headers<'a>(headers: impl Iterator<Item = &'a BeaconBlockHeader>) -> Vec<Root> {
    merkleize_containers(headers.map(|header| {
        [
            pack_u64(header.slot),
            pack_u64(header.proposer_index),
            header.parent_root,
            header.state_root,
            header.body_root,
        ]
    }))
}
