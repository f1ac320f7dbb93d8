//! Proves finality and the contents of finalized blocks. It believes no answer of a node.

use anyhow::{Context, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, FollowClock, FollowError};
use cassowary_light_client::{Follower, TrustError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Account, BeaconBlock, BeaconBlockHeader, NetworkConfig, Parameters, PublicKey, Root, Rules,
    Slot, TreeHash, get_epoch, read_system_time,
};

use super::journal::ProvenRoot;
use super::nodes::{Node, Nodes, OtherStateProof, Turn};

#[derive(clap::Args)]
pub struct TrustArguments {
    /// A recent finalized block root from a source that you trust. [default: the newest root that this
    /// wallet has proven, or else the genesis block's]
    #[arg(long, value_name = "ROOT")]
    pub trusted_root: Option<Root>,
    /// Starts from that root even if it is older than the trust period.
    #[arg(long)]
    accept_old_checkpoint: bool,
}

pub struct ProvenChain {
    config: NetworkConfig,
    trusted_root: Root,
    follower: Follower,
    /// Those of a finalized state, from which the schedule yields all later ones.
    rules: Option<Rules>,
}

impl ProvenChain {
    /// Starts from the `stored` root, unless the user's root is not the one that it descends from. The
    /// caller must call `check_trust` next.
    pub async fn start(
        nodes: &Nodes,
        config: &NetworkConfig,
        arguments: &TrustArguments,
        stored: Option<ProvenRoot>,
    ) -> anyhow::Result<Self> {
        let given_root = arguments.trusted_root;
        let stored = stored.filter(|it| given_root.is_none_or(|root| root == it.trusted_root));
        let trusted_root =
            given_root.or(stored.map(|it| it.trusted_root)).unwrap_or(config.genesis_block_root);
        let root = stored.map_or(trusted_root, |stored| stored.root);
        let start_follower = async |Node { client, .. }: &Node| {
            let follower = Follower::new(config.clone(), root, client.get_bootstrap(root).await?)?;
            let mut follower = follower.with_majority_finality();
            client.prove_rules(&mut follower).await?;
            Ok(Turn::Done(follower))
        };
        let mut follower = nodes.poll_until_done(start_follower).await.with_context(|| {
            format!(
                "cannot prove finality from the block {root}; a node without its history needs a \
                 recent --trusted-root"
            )
        })?;
        if arguments.accept_old_checkpoint {
            follower.accept_old_checkpoint(read_system_time());
        }
        Ok(Self { config: config.clone(), trusted_root, follower, rules: None })
    }

    /// Fails if the root is beyond the trust period.
    pub fn check_trust(&mut self) -> Result<(), TrustError> {
        self.follower.renew_trust(read_system_time())
    }

    /// Returns the parameters of the clock's epoch. An unproven fee could take the whole balance.
    pub async fn prove_parameters(&mut self, client: &ApiClient) -> anyhow::Result<Parameters> {
        let summary = self.follower.get_rules_summary().ok_or(TrustError::Unproven)?;
        let rules = match self.rules {
            Some(rules) => rules,
            // Such a summary is all zero, and matches any parameters.
            None if summary.version == 0 => Rules::VERSION_1,
            None => Some(client.get_finalized_rules().await?)
                .filter(|rules| summary.matches(rules))
                .ok_or(OtherStateProof("the rules"))?,
        };
        self.rules = Some(rules);
        let epoch = get_epoch(self.config.get_slot_at(read_system_time()));
        Ok(self.config.schedule.advance_rules(rules, epoch).parameters)
    }

    /// Returns the finalized account of `key`, or `None` if the node claims that there is none.
    pub async fn prove_account(
        &self,
        client: &ApiClient,
        key: &PublicKey,
    ) -> anyhow::Result<Option<Account>> {
        let Some(proof) = client.get_finalized_account_proof(key).await? else { return Ok(None) };
        let account = proof.verify(key, self.get_finalized_header().state_root);
        Ok(Some(account.ok_or(OtherStateProof("the account"))?))
    }

    pub fn get_finalized_header(&self) -> BeaconBlockHeader {
        self.follower.get_finalized_header()
    }

    pub fn get_proven_root(&self) -> ProvenRoot {
        let header = self.get_finalized_header();
        let (root, slot) = (header.tree_hash_root(), header.slot);
        ProvenRoot { trusted_root: self.trusted_root, root, slot }
    }

    /// Applies the node's light-client updates.
    pub async fn advance_finality(&mut self, client: &ApiClient) -> anyhow::Result<()> {
        loop {
            let current_slot = self.config.get_slot_at(read_system_time());
            let clock =
                FollowClock { current_slot, max_signature_slot: current_slot + SLOTS_PER_EPOCH };
            match client.advance_follower(&mut self.follower, clock, |_| {}).await {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                // A young network has no update yet.
                Err(FollowError::Request(error)) if error.is_not_found() => return Ok(()),
                Err(FollowError::Request(error)) => return Err(error.into()),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Calls `visit` with every finalized block after `checked_slot` and up to `last_slot`, newest first.
    /// `last_slot` must not be after the finalized header's.
    pub async fn visit_blocks(
        &self,
        client: &ApiClient,
        checked_slot: Slot,
        last_slot: Slot,
        mut visit: impl FnMut(&BeaconBlock),
    ) -> anyhow::Result<()> {
        let mut header = self.get_finalized_header();
        if last_slot < header.slot {
            let root = header.tree_hash_root();
            let record = client.get_history_record(last_slot, Some(root)).await?;
            record.verify(last_slot, root)?;
            header = record.header;
        }
        let (mut expected_root, mut slot) = (header.tree_hash_root(), header.slot);
        // Only the first block at or before `checked_slot` proves that the slots after it are skipped.
        while slot > checked_slot {
            let block = loop {
                match client.get_block(BlockId::Slot(slot)).await {
                    Err(error) if error.is_not_found() && slot > 0 => slot -= 1,
                    result => break result?.message,
                }
            };
            ensure!(
                block.tree_hash_root() == expected_root,
                "the node's block of slot {slot} is not the finalized block {expected_root}"
            );
            if block.slot > checked_slot {
                visit(&block);
            }
            (expected_root, slot) = (block.parent_root, block.slot.saturating_sub(1));
        }
        Ok(())
    }
}
