//! A builder whose messages the load submits. In each slot the first submission is new to the node,
//! and the others repeat it, as any client can.

use anyhow::Context;
use bytes::Bytes;
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_node::builder::{PayloadPlan, PayloadSigner, RevealMode};
use cassowary_types::{Encode, Slot, TreeHash, read_system_time};
use tokio::sync::watch;

use crate::bench::light_clients::sleep_until;

const BID_ROUTE: &str = "POST /eth/v1/beacon/execution_payload_bids";
const ENVELOPE_ROUTE: &str = "POST /eth/v1/beacon/execution_payload_envelopes";
const SEALED_PAYLOAD_ROUTE: &str = "POST /cassowary/v1/builder/sealed_payloads";
const SEAL_KEY_ROUTE: &str = "POST /cassowary/v1/builder/seal_keys";
pub const SUBMISSION_ROUTES: [&str; 4] =
    [BID_ROUTE, ENVELOPE_ROUTE, SEALED_PAYLOAD_ROUTE, SEAL_KEY_ROUTE];

pub struct Builder<'a> {
    pub client: &'a ApiClient,
    pub signer: &'a PayloadSigner,
    pub payload_bytes: usize,
    /// The builder submits the messages of the other routes itself.
    pub timed_route: &'static str,
    /// Receives each message of `timed_route`.
    pub messages: watch::Sender<Bytes>,
}

impl Builder<'_> {
    /// Returns once `messages` has no receiver and the last bid is revealed.
    pub async fn run_slots(&self) -> anyhow::Result<()> {
        let config = &self.signer.config;
        let plan = PayloadPlan {
            byte_count: self.payload_bytes,
            is_compressible: true,
            bid_value: 1,
            reveal_offset: None,
            reveal_mode: RevealMode::Plain,
        };
        let (content, step) =
            (self.signer.generate_content(0, &plan), config.get_slot_duration() / 4);
        loop {
            let slot = config.get_slot_at(read_system_time() - step) + 1;
            sleep_until(config.get_slot_start(slot) + step).await;
            self.reveal_payload(slot, content.clone()).await?;
            if self.messages.is_closed() {
                return Ok(());
            }
            sleep_until(config.get_slot_start(slot) + 3 * step).await;
            let bid_slot = config.get_slot_at(read_system_time()) + 1;
            for parent in self.client.get_bid_parents(bid_slot).await? {
                let bid = self.signer.sign_bid(
                    bid_slot,
                    parent,
                    self.signer.key.builder_index,
                    plan.bid_value,
                    content.clone(),
                );
                let bid = bid.context("the payload exceeds MAX_PAYLOAD_BYTES")?;
                if self.timed_route == BID_ROUTE {
                    self.messages.send_replace(bid.as_ssz_bytes().into());
                    break;
                }
                self.client.submit_bid(&bid).await?;
            }
        }
    }

    /// Does nothing unless the head is a block of `slot` with this builder's bid.
    async fn reveal_payload(&self, slot: Slot, content: Bytes) -> anyhow::Result<()> {
        let (client, config) = (self.client, &self.signer.config);
        let block = client.get_block(BlockId::Head).await?.message;
        let envelope = self.signer.sign_envelope(block.tree_hash_root(), block.get_bid(), content);
        let Some(envelope) = envelope.filter(|_| block.slot == slot) else { return Ok(()) };
        let is_timed = !self.messages.is_closed();
        let seal_envelope =
            || self.signer.seal_envelope(&envelope, 0).context("cannot seal the envelope");
        match self.timed_route {
            ENVELOPE_ROUTE if is_timed => _ = self.messages.send_replace(envelope.encode().into()),
            SEALED_PAYLOAD_ROUTE if is_timed => {
                let sealed = seal_envelope()?;
                self.messages.send_replace(sealed.body.clone());
                sleep_until(config.get_slot_start(slot) + config.get_slot_duration() / 2).await;
                // At a low rate, the load has not submitted it yet.
                client.submit_sealed_payload(sealed.body).await?;
                client.submit_seal_key(&sealed.key).await?;
            }
            SEAL_KEY_ROUTE if is_timed => {
                let sealed = seal_envelope()?;
                client.submit_sealed_payload(sealed.body).await?;
                self.messages.send_replace(sealed.key.as_ssz_bytes().into());
            }
            _ => client.submit_envelope(envelope.encode().into()).await?,
        }
        Ok(())
    }
}
