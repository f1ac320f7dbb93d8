//! The kinds of scenario.

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Family {
    /// Delay, loss, reordering and duplication, or an epoch of votes at once.
    Links,
    /// Even, uneven, one-way and repeated partitions.
    Partition,
    /// One partition that outlasts the vote window, and on one side the payload retention.
    LongPartition,
    /// Clocks that are wrong by a second, a slot or hours, and pauses.
    Clock,
    /// Kills, power losses and failed writes.
    Crash,
    /// Restarts on old or empty data directories, with current, old or lost keys directories.
    Rollback,
    /// Flipped bits and truncated files in the data directory, with and without a restart.
    Damage,
    /// Every node stops at once.
    Outage,
    /// Nodes join from a checkpoint and backfill among hostile history peers.
    Join,
    /// Byzantine proposers, voters, PTC seats and builders.
    Byzantine,
    /// Several of the above at the same time.
    Mixed,
    /// No fault.
    Baseline,
    /// Balancing attempts for eight epochs.
    Balancing,
    /// Ex-ante reorg attempts for eight epochs.
    ExAnte,
    /// Payloads around the PTC deadline, and a third of the votes late, for eight epochs.
    Flapping,
    /// One node is cut off or offline for an hour, longer than its peers keep payloads.
    Isolation,
    /// Just over a third of the stake is offline until the inactivity leak restores finality.
    Stall,
    /// Several nodes, perhaps the only boot node, are restored or wiped, mostly while cut off.
    SiteRestore,
    /// Restored nodes start beside peers that have been cut off for epochs.
    StalePeers,
    /// Restored nodes start with clocks that are wrong, up to a time before genesis.
    ClockRestore,
    /// Some or all nodes restart within a few slots, also from recent backups.
    QuickRestart,
    /// Up to all nodes lose their signing records, or have keys removed and added.
    LostRecords,
    /// Every node stops, and they return at different times with restored or wiped directories.
    Blackout,
    /// Short partitions across each epoch boundary.
    BoundaryPartition,
    /// Several of the seven families above at the same time, with pauses and lossy links.
    MixedRestore,
    /// A blackout of 4,500 epochs.
    LongOutage,
    /// Nodes return with empty data directories after 270 epochs.
    LongAbsence,
    /// A builder that misuses sealed payloads.
    HostileSeals,
    /// Nodes are restored from backups of a few slots that hide a heal or a change of sides.
    RecentBackup,
    /// The restores of the families above, from copies of the files. No loss is excused.
    FileRestore,
    /// Every restart follows a power loss, mostly of all nodes, and some return with a snapshot that leaves no trace.
    PowerLoss,
    /// Validator keys move to intact nodes that are stale or cut off. No loss is excused.
    MovedKeys,
    /// Two publishers with one key crash, have wrong clocks and a lying node, among partitions.
    Publishing,
    /// The faults of another family, while the chain upgrades to the newest version and users start to send operations.
    Upgrade,
    /// The same under that version, while validators join, exit and withdraw, and a second upgrade passes.
    Staking,
    /// Three nodes share a signer, among forks, rollbacks, power losses and a hostile fourth node.
    Signer,
    /// One of those nodes, or the signer, fails at a time, and the missed duties are counted.
    SignerFailover,
    /// The faults of `upgrade` or `staking`, while one host installs the schedule only after the upgrade.
    LateSchedule,
    /// The faults of a family with restarts or restores, under the newest version, where an answer needs a nonce.
    Nonce,
    /// Nodes are restored on slow clocks beside a peer that replays the gossip of that time, and floods nonces.
    Replay,
    /// A client reads blocks and payloads from a joiner without a share, among identities that pose as holders.
    Reads,
    /// Running nodes delete keys and import them again, among rollbacks, partitions and pauses.
    KeyChanges,
    /// A node returns after six epochs, beside a peer that swaps the proposers' signatures of finalized blocks.
    ForwardSync,
    /// A long partition begins around large activations or exits. 576 seeds cover each slot.
    StakeCuts,
}

impl Family {
    /// The families that seeds cycle through. The others run only when they are named.
    pub const ROTATION: [Self; 22] = [
        Self::Links,
        Self::Partition,
        Self::LongPartition,
        Self::Clock,
        Self::Crash,
        Self::Rollback,
        Self::Damage,
        Self::Outage,
        Self::Join,
        Self::Byzantine,
        Self::Mixed,
        Self::SiteRestore,
        Self::StalePeers,
        Self::ClockRestore,
        Self::QuickRestart,
        Self::LostRecords,
        Self::Blackout,
        Self::BoundaryPartition,
        Self::MixedRestore,
        Self::HostileSeals,
        Self::RecentBackup,
        Self::FileRestore,
    ];

    pub(super) fn has_uneven_hosts(self) -> bool {
        (Self::SiteRestore..=Self::LongAbsence).contains(&self)
            || matches!(
                self,
                Self::RecentBackup
                    | Self::FileRestore
                    | Self::PowerLoss
                    | Self::MovedKeys
                    | Self::Replay
            )
    }

    pub fn from_seed(seed: u64) -> Self {
        Self::ROTATION[(seed % Self::ROTATION.len() as u64) as usize]
    }
}

impl std::fmt::Display for Family {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.to_possible_value().map_or(Ok(()), |value| formatter.pad(value.get_name()))
    }
}
