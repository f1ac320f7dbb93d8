//! A process's access link in a scenario.

use anyhow::ensure;
use cassowary_links::AccessLink;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LinkName {
    DataCentre,
    Home,
    SlowHome,
    Uniform,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected \"data-centre\", \"home\", \"slow-home\", \"uniform\", or a table with \
                 down_mbit, up_mbit and optionally loss_percent and queue_ms"
)]
pub enum LinkSetting {
    Named(LinkName),
    Custom { down_mbit: f64, up_mbit: f64, loss_percent: Option<f64>, queue_ms: Option<u64> },
}

impl LinkSetting {
    pub fn get_link(self) -> AccessLink {
        match self {
            Self::Named(LinkName::DataCentre) => AccessLink::DATA_CENTRE,
            Self::Named(LinkName::Home) => AccessLink::HOME,
            Self::Named(LinkName::SlowHome) => AccessLink::SLOW_HOME,
            Self::Named(LinkName::Uniform) => AccessLink::UNIFORM,
            Self::Custom { down_mbit, up_mbit, loss_percent, queue_ms } => {
                let link = AccessLink::new(down_mbit, up_mbit, loss_percent.unwrap_or(0.0));
                AccessLink { queue_ms: queue_ms.unwrap_or(link.queue_ms), ..link }
            }
        }
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        let AccessLink { down_mbit, up_mbit, loss_percent, queue_ms } = self.get_link();
        for (name, value, min, max) in [
            ("down_mbit", down_mbit, 0.1, 1e6),
            ("up_mbit", up_mbit, 0.1, 1e6),
            ("loss_percent", loss_percent, 0.0, 50.0),
            ("queue_ms", queue_ms as f64, 1.0, 10_000.0),
        ] {
            ensure!(
                (min..=max).contains(&value),
                "links: {name} is {value}, expected {min} to {max}"
            );
        }
        Ok(())
    }
}
