//! Payloads, votes, link delay and API traffic.

use anyhow::ensure;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use serde::{Deserialize, Serialize};

const MAX_LIGHT_CLIENT_COUNT: usize = 100_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PayloadLoad {
    pub median_bytes: usize,
    pub p99_bytes: usize,
    /// Share of payloads that have `large_bytes` instead of a log-normal size.
    pub large_share: f64,
    pub large_bytes: usize,
    /// Whether payloads compress to half.
    pub compressible: bool,
    /// Share of payloads revealed after the PTC deadline.
    pub late_share: f64,
    pub withheld_share: f64,
    /// Share of payloads whose ciphertext spreads before the reveal.
    pub sealed_share: f64,
    /// Share of the other payloads that are revealed as plain envelopes, without parity.
    pub plain_share: f64,
    /// Bounds of the uniform reveal time, in twelfths of a slot after its start.
    pub on_time_twelfths: [f64; 2],
    pub late_twelfths: [f64; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct VoteLoad {
    /// Share of validators that no node hosts. They miss their blocks and votes.
    pub offline_share: f64,
    /// Share of published committee and PTC vote messages that are delayed, which reorders them.
    pub late_share: f64,
    /// Bounds of the uniform delay, in twelfths of a slot.
    pub delay_twelfths: [f64; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sites {
    pub count: usize,
    pub round_trip_ms: u64,
    pub local_round_trip_ms: u64,
    /// The hosts' network has these delays, so the nodes do not emulate them.
    pub external: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LightClientLoad {
    /// Clients that request the optimistic update together, once a slot.
    pub pollers: usize,
    /// Clients that subscribe to the light-client events.
    pub streams: usize,
    pub history_requests_per_s: u32,
    /// The slot of rank `r` is requested in proportion to `r ^ -zipf_exponent`.
    pub zipf_exponent: f64,
    pub old_reads: Vec<OldReadLoad>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OldReadKind {
    #[default]
    Block,
    Payload,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldReadLoad {
    pub kind: OldReadKind,
    pub per_s: f64,
    /// The first and the last of the generated slots that are read.
    pub slots: [u64; 2],
    /// Without it the reads are cold: no slot is repeated before all have been read.
    pub zipf_exponent: Option<f64>,
    /// The run slot of the first read.
    #[serde(default)]
    pub start_slot: u64,
}

impl Default for PayloadLoad {
    fn default() -> Self {
        Self {
            median_bytes: 130_000,
            p99_bytes: 600_000,
            large_share: 0.0,
            large_bytes: 2_000_000,
            compressible: true,
            late_share: 0.03,
            withheld_share: 0.01,
            sealed_share: 1.0,
            plain_share: 0.0,
            on_time_twelfths: [3.0, 4.5],
            late_twelfths: [6.5, 11.0],
        }
    }
}

impl Default for VoteLoad {
    fn default() -> Self {
        Self { offline_share: 0.0, late_share: 0.0, delay_twelfths: [1.0, 12.0] }
    }
}

impl Default for Sites {
    fn default() -> Self {
        Self { count: 1, round_trip_ms: 0, local_round_trip_ms: 0, external: false }
    }
}

impl Default for LightClientLoad {
    fn default() -> Self {
        Self {
            pollers: 0,
            streams: 0,
            history_requests_per_s: 0,
            zipf_exponent: 1.0,
            old_reads: Vec::new(),
        }
    }
}

fn validate_share(name: &str, share: f64) -> anyhow::Result<()> {
    ensure!((0.0..=1.0).contains(&share), "{name} is {share}, expected 0 to 1");
    Ok(())
}

fn validate_twelfths(name: &str, [first, last]: [f64; 2]) -> anyhow::Result<()> {
    ensure!(
        0.0 <= first && first <= last && last <= 480.0,
        "{name} is [{first}, {last}], expected an increasing pair within 0 to 480"
    );
    Ok(())
}

impl PayloadLoad {
    pub(super) fn validate(&self) -> anyhow::Result<()> {
        let Self { median_bytes, p99_bytes, large_bytes, .. } = *self;
        ensure!(
            0 < median_bytes && median_bytes <= p99_bytes && p99_bytes <= MAX_PAYLOAD_BYTES,
            "expected 0 < median_bytes <= p99_bytes <= {MAX_PAYLOAD_BYTES}"
        );
        ensure!(large_bytes <= MAX_PAYLOAD_BYTES, "large_bytes exceeds {MAX_PAYLOAD_BYTES}");
        validate_twelfths("on_time_twelfths", self.on_time_twelfths)?;
        validate_twelfths("late_twelfths", self.late_twelfths)?;
        validate_share("large_share", self.large_share)?;
        validate_share("late_share", self.late_share)?;
        validate_share("sealed_share", self.sealed_share)?;
        validate_share("plain_share", self.plain_share)?;
        validate_share("withheld_share", self.withheld_share)?;
        validate_share("late_share + withheld_share", self.late_share + self.withheld_share)
    }
}

impl VoteLoad {
    pub(super) fn validate(&self) -> anyhow::Result<()> {
        validate_share("offline_share", self.offline_share)?;
        validate_share("late_share", self.late_share)?;
        validate_twelfths("delay_twelfths", self.delay_twelfths)
    }
}

impl Sites {
    pub fn has_emulated_delay(&self) -> bool {
        !self.external && self.round_trip_ms.max(self.local_round_trip_ms) > 0
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        ensure!((1..=1000).contains(&self.count), "count must be 1 to 1000");
        ensure!(
            self.round_trip_ms.max(self.local_round_trip_ms) <= 60_000,
            "round_trip_ms and local_round_trip_ms must be at most 60000"
        );
        Ok(())
    }
}

impl LightClientLoad {
    pub fn is_empty(&self) -> bool {
        self.pollers == 0
            && self.streams == 0
            && self.history_requests_per_s == 0
            && self.old_reads.is_empty()
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        let counts = [self.pollers, self.streams, self.history_requests_per_s as usize];
        ensure!(
            counts.iter().all(|count| *count <= MAX_LIGHT_CLIENT_COUNT),
            "light_clients: each count must be at most {MAX_LIGHT_CLIENT_COUNT}"
        );
        let exponents = self.old_reads.iter().filter_map(|load| load.zipf_exponent);
        ensure!(
            exponents.chain([self.zipf_exponent]).all(|it| (0.0..=4.0).contains(&it)),
            "zipf_exponent must be 0 to 4"
        );
        for OldReadLoad { per_s, slots: [first_slot, last_slot], start_slot, .. } in &self.old_reads
        {
            ensure!((0.001..=10_000.0).contains(per_s), "old_reads: per_s must be 0.001 to 10000");
            ensure!(
                first_slot <= last_slot && *last_slot.max(start_slot) <= u32::MAX.into(),
                "old_reads: slots must be an increasing pair, and like start_slot below 2^32"
            );
        }
        Ok(())
    }
}
