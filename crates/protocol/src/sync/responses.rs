//! Imports the responses to this node's fetches.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_history::decompress_blocks;
use cassowary_history::download::{self, PayloadEntry, verify_payload_piece};
use cassowary_state::AuthenticatedBlock;
use cassowary_storage::StorageError;
use cassowary_types::p2p::*;
use cassowary_types::{
    Decode, DecodeError, Root, SignedBeaconBlock, Timestamp, TreeHash, get_start_slot,
};

use super::Sync;
use super::fetch_class::{Encoding, FetchClass, FetchRequest};
use super::fetches::Fetch;
use super::limits::{BLOCKS_PER_QUEUE_WEIGHT, MAX_BLOCKS_PER_REQUEST, RESPONSE_TARGET_BYTES};
use super::messages::{Body, Leaf, PayloadPieceRequest};
use crate::chain::{BranchScan, Chain, ImportOutcome, ScanOutcome};
use crate::import::{Admission, Context, Dependency, Importer, Source};

/// Why a response did not fulfil its request.
#[derive(Debug)]
pub(super) enum Failure {
    Request(RequestError),
    /// The response has no item.
    Empty,
    /// An honest peer can have sent it: the block is not due, extends no imported block, or exceeds a
    /// limit of the chain.
    BlockNotImported,
    Invalid(String),
    /// The result says nothing about the peer's claims.
    Obsolete,
    Storage(StorageError),
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        Self::Invalid(format!("undecodable response: {error:?}"))
    }
}

/// A response whose blocks wait for their import.
pub struct BlockResponse {
    pub fetch: Fetch,
    /// See `BLOCKS_PER_QUEUE_WEIGHT`.
    pub queue_weight: usize,
    pub bodies: VecDeque<Body>,
    new_count: usize,
    /// The last block that is imported.
    last_block: Option<Leaf>,
    /// Its blocks, if a limit has refused the first and only later ones can endorse it.
    scan: Option<BranchScan>,
}

/// An empty item takes eight times its encoding in memory, so the count is checked first.
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
pub(super) fn decode_items<Item: Decode>(
    response: &[u8],
    fetch: &Fetch,
) -> Result<Vec<Item>, Failure> {
    let max_count = fetch.subject.count_items();
    let items: Vec<Item> = ssz::decode_list_of_variable_length_items(response, Some(max_count))?;
    if items.is_empty() { Err(Failure::Empty) } else { Ok(items) }
}

/// Returns the blocks of `response`, and the slot and root of the last.
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
fn decode_blocks(response: &[u8], fetch: &Fetch) -> Result<(Vec<Body>, Leaf), Failure> {
    let bodies: Vec<Body> = decode_items(response, fetch)?;
    let block = SignedBeaconBlock::from_ssz_bytes(bodies.last().ok_or(Failure::Empty)?)?.message;
    Ok((bodies, Leaf { slot: block.slot, root: block.compute_header().tree_hash_root() }))
}

fn count_imported(outcomes: Vec<ImportOutcome>) -> Result<usize, Failure> {
    outcomes.into_iter().try_fold(0, |count, outcome| match outcome {
        ImportOutcome::Invalid(reason) => Err(Failure::Invalid(reason.to_string())),
        outcome => Ok(count + usize::from(outcome == ImportOutcome::Imported)),
    })
}

impl Sync {
    pub(super) fn handle_fetch_response(
        &mut self,
        fetch: Fetch,
        result: Result<Bytes, RequestError>,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let result = match (result, &fetch.subject) {
            (
                Err(RequestError::Unsupported),
                FetchRequest::Payloads(_) | FetchRequest::PayloadPiece(_),
            ) if fetch.encoding != Encoding::Legacy => {
                self.fetches.mark_legacy(fetch.peer, context.now);
                self.fetches.end_fetch(&fetch, Some(download::Failure::Obsolete), context.now);
                return Ok(());
            }
            // A peer that lacks this payload may have the others that are searched for.
            (
                Err(RequestError::Refused(Refusal::Unavailable)),
                FetchRequest::PayloadPiece(piece),
            ) if fetch.class == FetchClass::OtherPayloads => {
                let claims = self.claims.entry(fetch.peer);
                claims.and_modify(|claims| claims.record_unavailable_payloads(&[piece.root]));
                Err(Failure::Obsolete)
            }
            (Err(error), FetchRequest::FinalizedBlocks(_)) => {
                self.fetches.survey.record_error(fetch.peer, error);
                let is_legacy =
                    fetch.encoding == Encoding::Compressed && error == RequestError::Unsupported;
                Err(if is_legacy { Failure::Obsolete } else { Failure::Request(error) })
            }
            (Err(error), _) => Err(Failure::Request(error)),
            (Ok(body), FetchRequest::Payloads(roots)) => {
                self.import_payloads(&fetch, roots, body, importer)
            }
            (Ok(body), FetchRequest::PayloadPiece(piece)) => {
                self.import_piece(&fetch, *piece, body, importer)
            }
            (Ok(body), FetchRequest::Votes(slots)) => match self.decode_votes(&fetch, slots, &body)
            {
                Ok(votes) => {
                    self.queue_votes(fetch, votes);
                    return self.import_queued_votes(importer, context);
                }
                Err(failure) => Err(failure),
            },
            (Ok(body), FetchRequest::Blocks(_) | FetchRequest::FinalizedBlocks(_)) => {
                match self.queue_blocks(&fetch, body, &mut importer.chain, context.now) {
                    Ok(()) => return Ok(()),
                    Err(failure) => Err(failure),
                }
            }
        };
        self.conclude_fetch(&fetch, result, context)
    }

    fn queue_blocks(
        &mut self,
        fetch: &Fetch,
        mut response: Bytes,
        chain: &mut Chain,
        now: Timestamp,
    ) -> Result<(), Failure> {
        if fetch.encoding == Encoding::Compressed {
            let describe = |error| Failure::Invalid(format!("blocks do not decompress: {error}"));
            response = decompress_blocks(&response).map_err(describe)?.into();
        }
        let (mut bodies, last_block) = decode_blocks(&response, fetch)?;
        self.fetches.record_item_count(fetch, bodies.len());
        let claims =
            self.claims.get_mut(&fetch.peer).filter(|_| fetch.class == FetchClass::HeadBlocks);
        if let Some(scan) = claims.and_then(|claims| claims.scan.take()) {
            let blocks = bodies.iter().map(|body| Decode::from_ssz_bytes(body));
            let blocks = blocks.collect::<Result<Vec<_>, _>>()?;
            // A peer could otherwise take a round trip for each block. Its finalized ones can end anywhere.
            let is_full = blocks.len() == MAX_BLOCKS_PER_REQUEST
                || response.len() >= RESPONSE_TARGET_BYTES
                || self.claims[&fetch.peer].has_finalized_block(last_block);
            return Err(match chain.continue_scan(scan, &blocks) {
                ScanOutcome::Endorsed => Failure::Obsolete,
                ScanOutcome::Unfinished(scan) if is_full => self.store_scan(fetch.peer, scan),
                _ => Failure::BlockNotImported,
            });
        }
        if self.is_probe(fetch) {
            self.record_gap_proof(fetch, &bodies, chain, now);
        } else {
            bodies.drain(..self.count_repeated_blocks(fetch.class, &bodies));
            if bodies.is_empty() {
                return Err(Failure::Obsolete);
            }
            self.last_blocks[fetch.class as usize] = Some(last_block);
        }
        let queue_weight = (response.len().div_ceil(RESPONSE_TARGET_BYTES))
            .max(bodies.len().div_ceil(BLOCKS_PER_QUEUE_WEIGHT));
        let (fetch, bodies) = (fetch.clone(), bodies.into());
        let response = BlockResponse {
            fetch,
            queue_weight,
            bodies,
            new_count: 0,
            last_block: None,
            scan: None,
        };
        self.block_responses.push_back(response);
        Ok(())
    }

    /// Lets the next request to `peer` continue `scan`, unless that has reached its head. Returns the fetch's result.
    fn store_scan(&mut self, peer: PeerId, scan: BranchScan) -> Failure {
        match self.claims.get_mut(&peer).filter(|it| scan.last_block.0 < it.get_head_slot()) {
            Some(claims) => {
                claims.scan = Some(scan);
                Failure::Obsolete
            }
            None => Failure::BlockNotImported,
        }
    }

    /// Returns how many of the first `bodies` the queue has had, as after a hedged request. The head's blocks
    /// are authenticated as one chain, which a repeated block would end.
    fn count_repeated_blocks(&self, class: FetchClass, bodies: &[Body]) -> usize {
        let responses = (self.block_responses.iter())
            .filter(|it| class == FetchClass::HeadBlocks && it.fetch.class == class);
        let mut queued_bodies = responses.flat_map(|response| &response.bodies);
        let last_queued_body = queued_bodies.clone().next_back();
        match bodies.iter().position(|body| Some(body) == last_queued_body) {
            Some(index) => index + 1,
            None if queued_bodies.any(|body| Some(body) == bodies.last()) => bodies.len(),
            None => 0,
        }
    }

    fn import_payloads(
        &mut self,
        fetch: &Fetch,
        roots: &[Root],
        response: Bytes,
        importer: &mut Importer,
    ) -> Result<usize, Failure> {
        if let Some(claims) = self.claims.get_mut(&fetch.peer).filter(|_| response.is_empty()) {
            claims.record_unavailable_payloads(roots);
        }
        let entries = decode_items::<PayloadEntry>(&response, fetch)?;
        drop(response);
        let mut encodings = Vec::new();
        for entry in entries {
            match entry {
                PayloadEntry::Envelope(encoding) => encodings.push(encoding.0),
                PayloadEntry::Header(header) if header.transaction_bytes == 0 => {
                    return Err(Failure::Invalid("the header of a payload without pieces".into()));
                }
                PayloadEntry::Header(header) => {
                    let root = header.envelope.message.beacon_block_root;
                    let outcome = importer.chain.verify_payload_header(&header);
                    if count_imported(vec![outcome])? > 0 && roots.contains(&root) {
                        let assemblies = self.fetches.get_assemblies(fetch.class);
                        if assemblies.add_header(root, header) {
                            self.fetches.cancel_whole_fetches(fetch, root);
                        } else if assemblies.get(&root).is_none() {
                            return Err(Failure::Obsolete);
                        }
                    }
                }
            }
        }
        self.fetches.record_item_count(fetch, encodings.len());
        let new_count = count_imported(importer.chain.import_payloads(encodings)?)?;
        let assemblies = self.fetches.get_assemblies(fetch.class);
        let is_absent = |root: &Root| {
            importer.chain.get_missing_payload(*root).is_some() && assemblies.get(root).is_none()
        };
        if roots.iter().all(is_absent) { Err(Failure::Empty) } else { Ok(new_count) }
    }

    fn import_piece(
        &mut self,
        fetch: &Fetch,
        PayloadPieceRequest { root, index }: PayloadPieceRequest,
        response: Bytes,
        importer: &mut Importer,
    ) -> Result<usize, Failure> {
        let assemblies = self.fetches.get_assemblies(fetch.class);
        let Some(assembly) = assemblies.get(&root) else { return Err(Failure::Obsolete) };
        let piece =
            verify_payload_piece(assembly.get_header(), index, response).ok_or_else(|| {
                Failure::Invalid(format!("piece {index} of the payload of block {root} is forged"))
            })?;
        let envelope = assemblies.add_piece(&root, piece);
        self.fetches.cancel_whole_fetches(fetch, root);
        match envelope {
            Some(envelope) => count_imported(importer.chain.import_payloads([envelope])?),
            None => Ok(1),
        }
    }

    /// Imports the next blocks of the oldest response in the first class that has one. Returns how many are new.
    pub(super) fn import_queued_blocks(
        &mut self,
        importer: &mut Importer,
        context: &mut Context,
    ) -> Result<usize, StorageError> {
        let max_counts = self.step_sizes.each_mut().map(|it| it.update_block_count(context.now));
        let are_fetches_due = std::mem::take(&mut self.are_fetches_due);
        let is_head = |response: &BlockResponse| response.fetch.class == FetchClass::HeadBlocks;
        let head_bodies =
            self.block_responses.iter().filter(|it| is_head(it)).flat_map(|it| &it.bodies);
        let latest_slot = importer.get_latest_block_slot(context.now);
        self.authentication.poll(head_bodies, &mut importer.chain, latest_slot)?;
        let responses = (self.block_responses.iter().enumerate())
            .filter(|(_, it)| !(is_head(it) && self.authentication.is_pending()));
        let Some((index, _)) = responses.min_by_key(|(_, it)| it.fetch.class) else {
            return Ok(0);
        };
        self.is_poll_due = true;
        if are_fetches_due {
            return Ok(0);
        }
        let response = &mut self.block_responses[index];
        let (previous_count, body_count) = (response.new_count, response.bodies.len());
        let authenticated = if is_head(response) { self.authentication.get_blocks() } else { &[] };
        let step_kind = usize::from(!authenticated.is_empty());
        let result =
            response.import_next_blocks(max_counts[step_kind], authenticated, importer, context);
        let step_count = response.new_count - previous_count;
        self.step_sizes[step_kind].record_step(context.now, step_count);
        match result {
            _ if !is_head(response) => {}
            Ok(()) => self.authentication.remove_blocks(body_count - response.bodies.len()),
            Err(_) => self.authentication.discard_results(),
        }
        if (result.is_err() || response.bodies.is_empty())
            && let Some(BlockResponse { fetch, new_count, last_block, scan, .. }) =
                self.block_responses.remove(index)
        {
            let result = scan.map_or(result, |scan| Err(self.store_scan(fetch.peer, scan)));
            // The votes that endorse a response's last blocks are in the next one.
            let is_truncated = matches!(result, Err(Failure::BlockNotImported)) && new_count > 0;
            let result = if is_truncated { Ok(()) } else { result }.and_then(|()| {
                let last_block = last_block.ok_or(Failure::Empty)?;
                let claims = self.claims.get_mut(&fetch.peer);
                let has_advanced =
                    claims.is_some_and(|it| it.record_last_block(fetch.class, last_block));
                let is_complete =
                    matches!(&fetch.subject, FetchRequest::Blocks(it) if it.target == last_block.root);
                let is_progress = new_count > 0
                    || has_advanced
                    || (is_complete && importer.chain.has_block(last_block.root));
                is_progress.then_some(new_count).ok_or(Failure::BlockNotImported)
            });
            if is_truncated || (result.is_err() && !self.is_probe(&fetch)) {
                self.last_blocks[fetch.class as usize] = None;
                self.discard_continuations(fetch.class, &importer.chain, context.now);
            }
            let claims = self.claims.get(&fetch.peer).filter(|_| new_count > 0);
            if fetch.class == FetchClass::OtherBlocks
                && claims.is_some_and(|claims| claims.needs_leaf_page(&importer.chain))
            {
                self.exchange.request_status(fetch.peer, context.now);
            }
            self.conclude_fetch(&fetch, result, context)?;
        }
        Ok(step_count)
    }

    /// Drops the queued responses of `class`, unless the first extends an imported block. They were requested
    /// after the blocks of one that has failed, so their peers have made no false claim.
    fn discard_continuations(&mut self, class: FetchClass, chain: &Chain, now: Timestamp) {
        let is_in_class = |response: &BlockResponse| response.fetch.class == class;
        let first = self.block_responses.iter().find(|it| is_in_class(it));
        let first_blocks = first.and_then(|it| it.decode_next_blocks(1).ok()).unwrap_or_default();
        if class == FetchClass::HeadBlocks
            && first_blocks.iter().any(|block| !chain.has_block(block.message.parent_root))
        {
            for response in self.block_responses.iter().filter(|it| is_in_class(it)) {
                self.fetches.end_fetch(&response.fetch, Some(download::Failure::Obsolete), now);
            }
            self.block_responses.retain(|it| !is_in_class(it));
            self.authentication.discard_results();
        }
    }

    /// `result` has the number of new items.
    pub(super) fn conclude_fetch(
        &mut self,
        fetch: &Fetch,
        result: Result<usize, Failure>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let Fetch { peer, class, ref subject, .. } = *fetch;
        tracing::trace!(%peer, ?class, ?result, "a fetch ended");
        let failure = result.as_ref().err().map(|failure| match failure {
            Failure::Request(error) => download::Failure::from(*error),
            Failure::Empty | Failure::BlockNotImported => download::Failure::Unavailable,
            Failure::Invalid(_) => download::Failure::NoResponse,
            Failure::Obsolete | Failure::Storage(_) => download::Failure::Obsolete,
        });
        let retry_time = self.fetches.end_fetch(fetch, failure, context.now);
        if let Ok(1..) = result {
            self.establish_peer(peer);
            let head_slot = self.claims.get(&peer).map_or(0, |claims| claims.get_head_slot());
            self.source_head_slot = self.source_head_slot.max(head_slot);
            if class != FetchClass::Votes {
                self.exchange.request_announcement(context.now);
            }
        }
        let Some(failure) = result.err().filter(|it| !matches!(it, Failure::Obsolete)) else {
            return Ok(());
        };
        let is_probe = self.is_probe(fetch);
        let is_probe_due = self.advance_start_search(fetch, &failure, context.now);
        if is_probe_due {
            self.fetches.get_tracker(class).skip_backoff(peer);
            if is_probe {
                return Ok(());
            }
        }
        let is_timeout = matches!(failure, Failure::Request(RequestError::Timeout));
        if is_timeout {
            // A timeout lasts as long as the longest backoff.
            self.fetches.get_tracker(class).skip_backoff(peer);
        }
        // The request may have been lost in a partition that has healed since.
        let is_outdated = is_timeout && fetch.has_later_offer && class.is_claim_reliable();
        let is_claim_refuted = !is_outdated && !is_probe_due;
        if let Some(claims) = self.claims.get_mut(&peer) {
            if is_claim_refuted {
                claims.record_failure(class, subject);
            }
            if class == FetchClass::HeadPayloads {
                // The peer may still have the rest.
                self.fetches.add_offer(
                    peer,
                    FetchClass::OtherPayloads,
                    self.exchange.estimate_round_trip(peer, context.now),
                    context.now,
                );
            }
            match (subject, &failure) {
                (_, Failure::Request(RequestError::Refused(Refusal::Busy))) => {}
                (FetchRequest::FinalizedBlocks(request), Failure::Request(error)) => {
                    // Recent blocks are on every node with history, and old ones in shares.
                    context.commands.push(NetworkCommand::FindHistoryPeers);
                    context.commands.push(NetworkCommand::FindHolders { slot: request.start_slot });
                    if matches!(error, RequestError::Refused(_))
                        && self.history_gap.record_refusal(request.start_slot, context.now)
                    {
                        tracing::warn!(
                            start_slot = request.start_slot,
                            "peers claim later finality, but no holder of the blocks from \
                             start_slot is found; add a peer that has them, or give a recent --checkpoint"
                        );
                    }
                }
                (FetchRequest::FinalizedBlocks(request), _) => {
                    claims.rewind_finalized_blocks(request.start_slot)
                }
                _ => {}
            }
        }
        if class.is_claim_reliable() && is_claim_refuted {
            self.exchange.request_status(peer, if is_timeout { context.now } else { retry_time });
        }
        match failure {
            Failure::Storage(error) => return Err(error),
            Failure::Invalid(reason) => context.report_peer(peer, Offense::InvalidData, reason),
            Failure::Empty if class.is_claim_reliable() => {
                let reason = format!("did not deliver the {} of its status", subject.get_name());
                context.report_peer(peer, Offense::BrokenClaim, reason);
            }
            Failure::Request(_)
            | Failure::Empty
            | Failure::BlockNotImported
            | Failure::Obsolete => {}
        }
        Ok(())
    }
}

impl BlockResponse {
    fn decode_next_blocks(
        &self,
        max_count: usize,
    ) -> Result<Vec<Arc<SignedBeaconBlock>>, DecodeError> {
        self.bodies.iter().take(max_count).map(|body| Decode::from_ssz_bytes(body)).collect()
    }

    /// Returns whether votes or sync committee seats have endorsed the next block, which a limit has refused.
    fn endorse_next_blocks(&mut self, importer: &mut Importer) -> Result<bool, Failure> {
        let blocks = self.decode_next_blocks(usize::MAX)?;
        if importer.endorse_blocks(&blocks, self.fetch.peer)? {
            return Ok(true);
        }
        match (self.fetch.class == FetchClass::HeadBlocks)
            .then(|| importer.chain.begin_scan(&blocks))
        {
            Some(ScanOutcome::Endorsed) => return Ok(true),
            // After new blocks, the next response begins with the refused one, and usually has its votes.
            Some(ScanOutcome::Unfinished(scan)) if self.new_count == 0 => self.scan = Some(scan),
            _ => {}
        }
        Ok(false)
    }

    /// `authenticated` has the next blocks, or none.
    fn import_next_blocks(
        &mut self,
        max_count: usize,
        authenticated: &[AuthenticatedBlock],
        importer: &mut Importer,
        context: &Context,
    ) -> Result<(), Failure> {
        let mut is_past_finality = false;
        let source = match self.fetch.class {
            FetchClass::OtherBlocks => Source::ForkResponse(self.fetch.peer),
            _ => Source::Response(self.fetch.peer),
        };
        let authenticated =
            &authenticated[..authenticated.len().min(max_count).min(self.bodies.len())];
        let blocks = match authenticated {
            [] => self.decode_next_blocks(max_count)?,
            _ => authenticated.iter().map(|it| it.get_block().clone()).collect(),
        };
        for (index, block) in blocks.iter().enumerate() {
            let next_blocks = (&blocks[index..], authenticated.get(index..).unwrap_or_default());
            importer.chain.verify_ahead(next_blocks, importer.get_latest_block_slot(context.now));
            let slot = block.message.slot;
            let has_child = self.bodies.len() > 1;
            let mut import = importer.import_block(block.clone(), source, has_child, context)?;
            if import.needs_endorsement && self.endorse_next_blocks(importer)? {
                import = importer.import_block(block.clone(), source, has_child, context)?;
            }
            if let Admission::Invalid(reason) = import.admission {
                return Err(Failure::Invalid(reason));
            }
            if let Admission::Deferred(Dependency::Slot(_)) = import.admission {
                importer.future_chain.record_blocks(
                    &importer.chain,
                    self.bodies.make_contiguous(),
                    context.now,
                );
            }
            if let FetchRequest::FinalizedBlocks(_) = self.fetch.subject {
                importer.expect_finality(import.root);
            }
            self.bodies.pop_front();
            self.new_count += usize::from(import.admission == Admission::Accepted);
            // Finality can have passed the first blocks since the request.
            let finalized = importer.chain.get_fork_choice().get_finalized();
            is_past_finality |= slot > get_start_slot(finalized.epoch);
            if is_past_finality && !importer.chain.has_block(import.root) {
                return Err(Failure::BlockNotImported);
            }
            self.last_block = Some(Leaf { slot, root: import.root });
        }
        Ok(())
    }
}
