//! The `[small]` and `[fleet]` tables: cluster size, groups, moves, surges and faults.

use std::num::NonZeroUsize;

use anyhow::bail;
use serde::{Deserialize, Serialize};

use super::Distribution;

/// The cluster, the population and the scripted events of one run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Size {
    pub ramp_s: f64,
    pub duration_s: f64,
    pub drain_s: f64,
    pub gateways: usize,
    pub hosts: usize,
    pub control_nodes: usize,
    /// The number of failure domains, which the nodes of each role join in turn.
    #[serde(default, skip_serializing_if = "is_default")]
    pub zones: Option<NonZeroUsize>,
    pub services: usize,
    pub instances: Option<usize>,
    pub connections: usize,
    /// Private addresses beyond one per instance. If omitted, the pools are not restricted.
    pub spare_addresses: Option<usize>,
    /// If omitted, gateways use their default budget.
    pub gateway_buffer_mib: Option<u64>,
    /// 0 disables probes.
    #[serde(default)]
    pub probe_share: f64,
    #[serde(default)]
    pub probe_interval_ms: f64,
    pub groups: Vec<Group>,
    #[serde(default)]
    pub moves: Vec<MoveEntry>,
    #[serde(default)]
    pub surges: Vec<Surge>,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

impl Size {
    pub fn has_evacuations(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind == FaultKind::GatewayEvacuate)
    }

    /// Returns whether a run on one machine needs the namespace lab, which alone can drop the resets
    /// of killed processes, and move a public address.
    pub fn needs_lab(&self) -> bool {
        self.has_evacuations() || self.faults.iter().any(|fault| fault.kind == FaultKind::ZoneCrash)
    }
}

/// Services that share a profile.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub profile: String,
    pub services: usize,
    pub connections: usize,
    #[serde(default)]
    pub zipf: f64,
    /// Omitted if 0, because the test service of release 0.2.0 refuses unknown fields.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replicas: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub runtime: ServiceRuntime,
}

/// How the test service of a group runs.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceRuntime {
    #[default]
    Sdk,
    /// A plain server under `sidecar --forward`, which moves as a process image.
    Forward,
}

/// One entry of `moves`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoveEntry {
    pub at_s: f64,
    pub select: Selection,
    /// If omitted, everything that `select` matches.
    pub count: Option<usize>,
    pub deadline_s: Option<f64>,
    #[serde(default)]
    pub spread_s: f64,
    #[serde(default = "get_default_count")]
    pub repeat: usize,
    #[serde(default)]
    pub every_s: f64,
    /// If omitted, the scheduler draws the address.
    pub address: Option<AddressChoice>,
    #[serde(default)]
    pub mode: MoveMode,
}

/// Which services a `moves` entry moves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Selection {
    All,
    Busiest,
    Random,
    Group(String),
    Hosts,
}

impl TryFrom<String> for Selection {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        Ok(match (text.as_str(), text.strip_prefix("group:")) {
            (_, Some(name)) => Self::Group(name.to_owned()),
            ("all", _) => Self::All,
            ("busiest", _) => Self::Busiest,
            ("random", _) => Self::Random,
            ("hosts", _) => Self::Hosts,
            _ => bail!("select is {text:?}, expected all, busiest, random, hosts or group:NAME"),
        })
    }
}

impl From<Selection> for String {
    fn from(selection: Selection) -> Self {
        match selection {
            Selection::All => "all".to_owned(),
            Selection::Busiest => "busiest".to_owned(),
            Selection::Random => "random".to_owned(),
            Selection::Group(name) => format!("group:{name}"),
            Selection::Hosts => "hosts".to_owned(),
        }
    }
}

/// Which private address a move's target gets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AddressChoice {
    Fresh,
    Reuse,
    Return,
}

/// Whether a `moves` entry changes the process or only its address.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveMode {
    #[default]
    Move,
    Readdress,
}

/// One entry of `surges`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    pub kind: SurgeKind,
    pub at_s: f64,
    #[serde(default)]
    pub for_s: f64,
    /// If omitted, every group.
    pub group: Option<String>,
    pub factor: Option<f64>,
    pub connections: Option<usize>,
    pub bytes: Option<Distribution>,
}

impl Surge {
    /// Returns whether this is a surge of `kind` on `group`.
    pub fn applies_to(&self, kind: SurgeKind, group: &Group) -> bool {
        self.kind == kind && self.group.as_ref().is_none_or(|name| *name == group.name)
    }
}

/// What a surge adds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SurgeKind {
    Rate,
    Join,
    Push,
}

/// One entry of `faults`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub at_s: f64,
    /// If omitted, the fault is never undone.
    pub for_s: Option<f64>,
    /// If omitted, one target; for `service_read_stop`, the whole group.
    pub count: Option<usize>,
    pub on: Option<HandoverPhase>,
    pub group: Option<String>,
    #[serde(default)]
    pub share: f64,
    #[serde(default)]
    pub delay_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss: f64,
    #[serde(default)]
    pub reorder: f64,
    #[serde(default)]
    pub duplicate: f64,
}

/// What a fault does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    GatewayCrash,
    GatewayPause,
    MapDelay,
    ControlPartition,
    BackendCut,
    LinkNoise,
    SourceCrash,
    SourcePause,
    DestinationCrash,
    ServiceReadStop,
    ControlCrash,
    Rebind,
    GatewayUpgrade,
    HostCrash,
    HostPause,
    ZoneCrash,
    ZonePause,
    GatewayEvacuate,
}

/// The step of a handover that triggers a fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HandoverPhase {
    Export,
    Import,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn get_default_count() -> usize {
    1
}
