//! The workload file format. docs/contributing/workloads.md defines each field.

mod profile;
mod size;
mod validation;

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
pub use profile::*;
use serde::{Deserialize, Serialize};
pub use size::*;

/// A workload file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub about: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub goal: Goal,
    #[serde(rename = "profile")]
    pub profiles: BTreeMap<String, Profile>,
    pub small: Option<Size>,
    pub fleet: Option<Size>,
}

/// Limits on the measured figures. An omitted limit is not checked.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Goal {
    pub stall_p99_ms: Option<f64>,
    pub stall_p999_ms: Option<f64>,
    pub bystander_p99_ms: Option<f64>,
    pub connect_p99_ms: Option<f64>,
    pub datagram_loss: Option<f64>,
    pub upgrade_stall_p99_ms: Option<f64>,
    pub recovery_p99_ms: Option<f64>,
    pub failover_p99_ms: Option<f64>,
    pub needless_failover_count: Option<f64>,
    pub unprotected_max_s: Option<f64>,
}

/// Selects one of a workload's size tables.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum SizeName {
    /// One 32-core machine.
    Small,
    /// Many machines.
    Fleet,
}

impl Workload {
    /// Reads and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read workload file {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid workload file {}", path.display()))
    }

    /// Parses and validates the contents of a workload file.
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        workload.validate()?;
        Ok(workload)
    }

    /// Returns the size table `name`, or an error if the file has none.
    pub fn get_size(&self, name: SizeName) -> Result<&Size> {
        match name {
            SizeName::Small => self.small.as_ref().context("the workload has no [small] table"),
            SizeName::Fleet => self.fleet.as_ref().context("the workload has no [fleet] table"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const WORKLOAD_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

    fn read_storm() -> String {
        std::fs::read_to_string(format!("{WORKLOAD_DIRECTORY}/storm.toml")).unwrap()
    }

    #[test]
    fn shipped_workloads_are_valid_also_with_bom_and_crlf() {
        for entry in std::fs::read_dir(WORKLOAD_DIRECTORY).unwrap() {
            Workload::load(entry.unwrap().path()).unwrap();
        }
        Workload::parse(&format!("\u{feff}{}", read_storm().replace('\n', "\r\n"))).unwrap();
    }

    #[test]
    fn errors_name_the_field() {
        for (valid, invalid, expected) in [
            ("room_size", "roomsize", "unknown field `roomsize`"),
            ("share = 0.02", "share = 2", "slow.share is 2, expected 0 to 1"),
            ("min = 32, max", "min = 300, max", "in flows[0]: bytes.min is 300"),
            ("min = 32, max", "low = 32, max", "expected a number"),
            ("wss = 0.6", "wss = 0.1", "shares of protocols add up to 0.5"),
            ("services = 175", "services = 170", "services is 200, but the groups add up to 195"),
            ("group:hot", "group:cold", "group \"cold\" is not defined"),
            ("ramp_s = 15", "ramp_s = nan", "ramp_s is NaN"),
        ] {
            let error = Workload::parse(&read_storm().replace(valid, invalid)).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }

    proptest! {
        #[test]
        fn edited_files_do_not_panic(index: prop::sample::Index, replacement in "[-0-9e.\"{}=, ]{0,4}") {
            let mut text = read_storm();
            let index = index.index(text.len());
            text.replace_range(index..=index, &replacement);
            let _ = Workload::parse(&text);
        }
    }
}
