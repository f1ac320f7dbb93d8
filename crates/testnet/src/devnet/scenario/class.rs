//! A class of processes with the same settings.

use anyhow::ensure;
use cassowary_links::{AccessLink, Region};
use serde::{Deserialize, Serialize};

use super::link::LinkSetting;
use super::load::LightClientLoad;
use crate::hostile::builder::BuilderBehaviour;
use crate::hostile::history::Behaviour;
use crate::hostile::live::Flood;
use crate::hostile::relay::RelayBehaviour;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Starts at the generated history's tip.
    #[default]
    Node,
    /// Starts from a checkpoint with an empty data directory.
    Joiner,
    Builder,
    Hostile,
    /// Follows the chain like a node, but withholds or changes what it should forward.
    Relay,
    /// Has the keys of its stake, and signs for the nodes whose class names it.
    Signer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeClass {
    /// Prefix of the process names. Defaults to the role.
    pub name: Option<String>,
    pub role: Role,
    pub count: usize,
    /// Weight of the class in the division of the validators.
    pub stake: f64,
    /// The member of rank `r` hosts validators in proportion to `r ^ -stake_exponent`.
    pub stake_exponent: f64,
    /// An earlier class whose keys the members also run, which makes those validators Byzantine.
    pub duplicates_keys_of: Option<String>,
    /// An earlier class with the role signer. The members use its members, in rotation.
    pub signer: Option<String>,
    /// Whether a builder bids the maximum value and never reveals.
    pub withholds_all_payloads: bool,
    /// A builder with these bids the maximum value, and applies the next one in every third slot.
    pub builder_behaviours: Vec<BuilderBehaviour>,
    /// Whether a node starts with the history, or a joiner backfills it.
    pub has_history: bool,
    /// Run slots over which the members start. Zero starts them before the run, or a joiner with it.
    pub start_slots: [u64; 2],
    /// The epochs from the first member's checkpoint to the last finalized one.
    pub checkpoint_age_epochs: u64,
    /// The other members' checkpoints are up to this many epochs older.
    pub checkpoint_spread_epochs: u64,
    /// The members' emulated access links, assigned in rotation.
    pub links: Vec<LinkSetting>,
    /// The members' regions, assigned in rotation. By default they are drawn worldwide.
    pub regions: Vec<Region>,
    pub upload_mbit: Option<u64>,
    pub download_mbit: Option<u64>,
    pub accepts_inbound: bool,
    /// Whether `keys accept-copy` precedes the first start, which a joiner needs while finality stalls.
    pub accepts_copy: bool,
    /// Limit of each member's peak resident memory (P7). It defaults to that of the validator count.
    pub memory_limit_mib: Option<u64>,
    /// The traffic on each member's API.
    pub light_clients: LightClientLoad,
    /// The run slot from which a client reads every block and payload from each member.
    pub read_back_slot: Option<u64>,
    /// The behaviours of hostile members, assigned in rotation.
    pub behaviours: Vec<Behaviour>,
    /// Replaces `behaviours` with floods of the live chain, which sign for the class's `stake`.
    pub floods: Vec<Flood>,
    /// The behaviours of members with the role relay, assigned in rotation.
    pub relay_behaviours: Vec<RelayBehaviour>,
    /// First and last index of the hosts that run the members. Defaults to all hosts.
    pub hosts: Option<[usize; 2]>,
    /// Further command-line arguments of each member.
    pub arguments: Vec<String>,
}

fn get_in_rotation<T: Copy>(values: &[T], member_index: usize) -> Option<T> {
    Some(values[member_index.checked_rem(values.len())?])
}

impl Default for NodeClass {
    fn default() -> Self {
        Self::new(Role::Node, 1)
    }
}

impl NodeClass {
    pub fn new(role: Role, count: usize) -> Self {
        Self {
            name: None,
            role,
            count,
            stake: 0.0,
            stake_exponent: 0.8,
            duplicates_keys_of: None,
            signer: None,
            withholds_all_payloads: false,
            builder_behaviours: Vec::new(),
            has_history: true,
            start_slots: [0, 0],
            checkpoint_age_epochs: 0,
            checkpoint_spread_epochs: 0,
            links: Vec::new(),
            regions: Vec::new(),
            upload_mbit: None,
            download_mbit: None,
            accepts_inbound: true,
            accepts_copy: false,
            memory_limit_mib: None,
            light_clients: LightClientLoad::default(),
            read_back_slot: None,
            behaviours: vec![Behaviour::FakeHistory],
            floods: Vec::new(),
            relay_behaviours: Vec::new(),
            hosts: None,
            arguments: Vec::new(),
        }
    }

    pub fn get_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| format!("{:?}", self.role).to_lowercase())
    }

    /// Returns the slots that the members backfill. Only in a test network does `--history-slots` limit them.
    pub fn get_history_limit(&self) -> u64 {
        let words = Vec::from_iter(self.arguments.iter().flat_map(|word| word.splitn(2, '=')));
        match words.windows(2).rfind(|pair| pair[0] == "--history-slots") {
            Some(pair) => pair[1].parse().unwrap_or(u64::MAX),
            None if self.has_history => u64::MAX,
            None => 0,
        }
    }

    pub fn get_behaviour(&self, member_index: usize) -> Behaviour {
        self.behaviours[member_index % self.behaviours.len()]
    }

    pub fn get_flood(&self, member_index: usize) -> Option<Flood> {
        get_in_rotation(&self.floods, member_index)
    }

    pub fn get_relay_behaviour(&self, member_index: usize) -> Option<RelayBehaviour> {
        get_in_rotation(&self.relay_behaviours, member_index)
    }

    pub fn get_link(&self, member_index: usize) -> AccessLink {
        get_in_rotation(&self.links, member_index)
            .map_or(AccessLink::DATA_CENTRE, LinkSetting::get_link)
    }

    pub fn get_region(&self, member_index: usize) -> Option<Region> {
        get_in_rotation(&self.regions, member_index)
    }

    pub(super) fn validate(&self, run_slots: u64) -> anyhow::Result<()> {
        let is_name_character = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
        let name = self.get_name();
        ensure!(
            !name.is_empty() && name != "all" && name.bytes().all(is_name_character),
            "name must consist of letters, digits and underscores, and must not be \"all\""
        );
        ensure!((0.0..=1e9).contains(&self.stake), "stake is {}, expected 0 to 1e9", self.stake);
        ensure!((0.0..=4.0).contains(&self.stake_exponent), "stake_exponent must be 0 to 4");
        ensure!(
            self.floods.is_empty() || (self.role == Role::Hostile && self.stake > 0.0),
            "floods needs the role hostile and a stake"
        );
        ensure!(
            self.stake == 0.0
                || matches!(self.role, Role::Node | Role::Signer)
                || !self.floods.is_empty(),
            "only the roles node and signer, or a class with floods, can have stake"
        );
        ensure!(self.role != Role::Signer || self.stake > 0.0, "the role signer needs a stake");
        ensure!(
            self.signer.is_none()
                || (self.role == Role::Node
                    && self.stake == 0.0
                    && self.duplicates_keys_of.is_none()),
            "signer needs the role node, and neither stake nor duplicates_keys_of"
        );
        ensure!(
            self.duplicates_keys_of.is_none() || (self.role == Role::Node && self.stake == 0.0),
            "duplicates_keys_of needs the role node and no stake"
        );
        ensure!(
            self.relay_behaviours.is_empty() != (self.role == Role::Relay),
            "the role relay needs relay_behaviours, and no other role has them"
        );
        ensure!(
            !self.withholds_all_payloads || self.role == Role::Builder,
            "withholds_all_payloads needs the role builder"
        );
        ensure!(
            self.builder_behaviours.is_empty() || self.role == Role::Builder,
            "builder_behaviours needs the role builder"
        );
        ensure!(!self.behaviours.is_empty(), "behaviours is empty");
        let [first_slot, last_slot] = self.start_slots;
        ensure!(
            self.count == 0 || (first_slot <= last_slot && last_slot < run_slots),
            "start_slots is {:?}, expected an increasing pair below slots ({run_slots})",
            self.start_slots
        );
        ensure!(
            self.read_back_slot.is_none_or(
                |slot| slot < run_slots && matches!(self.role, Role::Node | Role::Joiner)
            ),
            "read_back_slot needs the role node or joiner, and must be below slots ({run_slots})"
        );
        self.links.iter().try_for_each(LinkSetting::validate)?;
        self.light_clients.validate()
    }
}
