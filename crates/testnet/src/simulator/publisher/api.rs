//! The part of a node's HTTP API that a publisher uses, and a server that lies.

use anyhow::{Context, Result};
use cassowary_api::BlockId;
use cassowary_api::schema::{BidParent, BuilderFunds, BuilderTerms};
use cassowary_node::builder::machine::{BlockSummary, Event as MachineEvent, Request, Response};
use cassowary_protocol::get_bid_parents;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    BeaconBlock, Encode, Root, SignedExecutionPayloadBid, SignedExecutionPayloadEnvelope,
    SignedPayloadSeal, TreeHash,
};
use rand::RngExt;

use super::{BUILDER_INDEX, HONEST_NODE_COUNT, MAX_REQUEST_DELAY, Publisher, PublisherInput};
use crate::simulator::SLOT_DURATION;
use crate::simulator::host::{Host, World};
use crate::simulator::network::{Event, Input};

/// How far ahead the lying node's false announcements are.
const FALSE_LEAD_SLOTS: u64 = 1000;

/// Knows each bid once it is signed, and accepts every submission without passing it on.
#[derive(Default)]
pub(super) struct Liar {
    pub last_bid: Option<SignedExecutionPayloadBid>,
    invented_block: Option<BeaconBlock>,
}

fn read_from_node(host: &mut Host, request: &Request, publisher: &Publisher) -> Result<Response> {
    let history = host.get_node_process().context("the node is down")?.history_reader.clone();
    let chain = host.get_synced_node().context("the node is not synced")?.get_chain_mut();
    let read_block = |root| chain.get_store().read_block(root)?.context("the block is unknown");
    Ok(match *request {
        Request::GetParents(slot) => {
            let convert_parent = |it: cassowary_protocol::BidParent| BidParent {
                parent_block_root: it.parent_block_root,
                parent_payload_hash: it.parent_payload_hash,
            };
            let head_slot = chain.get_head().slot;
            anyhow::ensure!(slot.abs_diff(head_slot) < 256, "the slot is far from the head");
            let parents = get_bid_parents(chain, slot)?.into_iter().map(convert_parent).collect();
            let config = &publisher.signer.config;
            let key = config.signature_scheme.derive_public_key(&publisher.signer.key.secret_key);
            let terms = BuilderTerms::new(chain.get_head_state(), config, &key, slot);
            Response::Parents(parents, Some(terms))
        }
        Request::GetBlock(BlockId::Root(root)) => {
            Response::Block(BlockSummary::new(&read_block(root)?.message))
        }
        Request::GetBlock(_) => {
            Response::Block(BlockSummary::new(&read_block(chain.get_head().root)?.message))
        }
        Request::FindBlock(root) => read_block(root).map(|_| Response::Accepted)?,
        Request::GetRecords { first_slot, count, trusted_root } => {
            Response::Records(history.get_records(first_slot, count, Some(trusted_root))?)
        }
        _ => Response::Accepted,
    })
}

/// Returns what the API answers once the node has processed the submission `request`.
pub(super) fn check_submission(host: &mut Host, request: &Request) -> Result<Response, String> {
    let store = host.get_synced_node().ok_or("the node is not synced")?.get_chain().get_store();
    let is_accepted = match request {
        Request::SubmitCiphertext(body) => SignedPayloadSeal::split_sealed_payload(body)
            .is_some_and(|it| store.get_slot_and_parent(it.0.message.beacon_block_root).is_some()),
        Request::SubmitKey(key) => store.has_payload(key.seal.message.beacon_block_root),
        Request::SubmitEnvelope(body) => SignedExecutionPayloadEnvelope::decode_prefix(body)
            .is_ok_and(|it| store.has_payload(it.message.beacon_block_root)),
        _ => true,
    };
    is_accepted.then_some(Response::Accepted).ok_or_else(|| "the node lacks the payload".into())
}

impl Publisher {
    pub(super) fn answer_request(
        &mut self,
        id: u64,
        node: usize,
        request: Request,
        hosts: &mut [Host],
        world: &mut World,
    ) -> Result<()> {
        let host = self.hosts[node % HONEST_NODE_COUNT];
        let mut result =
            read_from_node(&mut hosts[host], &request, self).map_err(|it| it.to_string());
        let submission = match &request {
            Request::SubmitBid(bid) => Some((Topic::Bid, bid.as_ssz_bytes().into())),
            Request::SubmitCiphertext(body) => Some((Topic::SealedPayload, body.clone())),
            Request::SubmitKey(key) => Some((Topic::SealKey, key.as_ssz_bytes().into())),
            Request::SubmitEnvelope(body) => Some((Topic::Payload, body.clone())),
            _ => None,
        };
        self.checker.check_request(&request, &self.stored_progress, world)?;
        let mut delay = world.network.draw_delay(MAX_REQUEST_DELAY);
        if node == HONEST_NODE_COUNT {
            result = self.falsify_response(&request, result, world);
        } else if let Some((topic, body)) = submission.filter(|_| result.is_ok()) {
            let input = Input::Submit { topic, body, is_forwarded: true };
            world.network.schedule_event(delay, Event::Input { host, process_id: None, input });
            let input = PublisherInput::Submitted { id, host, request };
            self.schedule_input(delay + MAX_REQUEST_DELAY, input, &mut world.network);
            if let Some(downtime) = self.pending_crash.take_if(|_| topic == Topic::Bid) {
                self.stop_process(downtime, &mut world.network);
            }
            return Ok(());
        }
        if result.is_err() && (hosts[host].is_paused() || world.network.draw_percent(10)) {
            delay = SLOT_DURATION;
        }
        let input = PublisherInput::Machine(MachineEvent::Response { id, result });
        self.schedule_input(delay, input, &mut world.network);
        Ok(())
    }

    fn falsify_response(
        &mut self,
        request: &Request,
        result: Result<Response, String>,
        world: &mut World,
    ) -> Result<Response, String> {
        let network = &mut world.network;
        let invented_block = self.liar.invented_block.as_ref();
        let is_lie = network.draw_percent(60);
        network.counters.add("lies_to_publishers", is_lie.into());
        Ok(match (request, result) {
            (Request::GetBlock(BlockId::Root(root)), _)
                if let Some(block) = invented_block.filter(|it| it.tree_hash_root() == *root) =>
            {
                Response::Block(BlockSummary::new(block))
            }
            (Request::GetParents(_), Ok(Response::Parents(mut parents, mut terms))) if is_lie => {
                // The newest bid has won and its payload is included.
                parents.extend(invented_block.map(|block| BidParent {
                    parent_block_root: block.tree_hash_root(),
                    parent_payload_hash: block.get_bid().payload_hash,
                }));
                if let Some((parent, bid)) = parents.first_mut().zip(self.liar.last_bid) {
                    parent.parent_payload_hash = bid.message.payload_hash;
                }
                if let Some(terms) = terms.as_mut().filter(|_| network.draw_percent(30)) {
                    let index = network.random.random_range(0..=BUILDER_INDEX);
                    terms.builder = Some(BuilderFunds { index, max_bid_value: u64::MAX });
                    terms.max_payload_bytes = network.random.random_range(0..100);
                }
                Response::Parents(parents, terms)
            }
            (Request::GetBlock(_), _) if is_lie => {
                Response::Block(BlockSummary::new(invented_block.ok_or("no block")?))
            }
            (_, Ok(Response::Records(mut records))) if is_lie => {
                for record in &mut records {
                    record.payload_included = record.payload_included.map(|it| !it);
                }
                Response::Records(records)
            }
            (
                Request::GetParents(_) | Request::GetBlock(_) | Request::GetRecords { .. },
                result,
            ) => result?,
            _ => Response::Accepted,
        })
    }

    /// Appends what has happened to the nodes since the last call.
    pub(super) fn collect_announcements(
        &mut self,
        hosts: &mut [Host],
        world: &mut World,
        events: &mut Vec<MachineEvent>,
    ) {
        let Some(process) = &mut self.process else { return };
        if let Some(bid) = self.liar.last_bid.filter(|_| world.network.draw_percent(5)) {
            let state_root = Root::new(world.network.random.random());
            let mut block =
                BeaconBlock { slot: bid.message.slot, state_root, ..Default::default() };
            block.body.signed_execution_payload_bid = bid;
            self.liar.invented_block = Some(block);
        }
        if world.network.draw_percent(5) {
            let slot = self.signer.config.get_slot_at(world.network.now) + FALSE_LEAD_SLOTS;
            let (node, root, builder_index) = (HONEST_NODE_COUNT, Root::ZERO, 0);
            events.push(MachineEvent::BlockAnnounced { node, slot, root, builder_index });
        }
        for (node, announced_root) in process.announced_roots.iter_mut().enumerate() {
            let head = match self.hosts.get(node) {
                None => self.liar.invented_block.as_ref().map(|it| (it.tree_hash_root(), it)),
                Some(host) => hosts[*host].get_synced_node().and_then(|node| {
                    let update = node.get_snapshot()?.finality_update.clone();
                    if let Some(update) = update {
                        events.push(MachineEvent::Finalized(update.finalized_header.beacon));
                        events.push(MachineEvent::Attested(update.attested_header.beacon));
                    }
                    let known = world.checker.ledger.get_block(node.get_chain().get_head().root);
                    known.ok().map(|known| (known.root, &known.block.message))
                }),
            };
            match (std::mem::replace(announced_root, head.map(|(root, _)| root)), head) {
                (None, Some(_)) => events.push(MachineEvent::StreamOpened { node }),
                (Some(earlier_root), Some((root, block))) if earlier_root != root => {
                    let (slot, builder_index) = (block.slot, block.get_bid().builder_index);
                    events.push(MachineEvent::BlockAnnounced { node, slot, root, builder_index });
                }
                _ => {}
            }
        }
    }
}
