//! A run on several machines.
//!
//! `prepare` writes a directory that the user copies to every machine. Each machine then runs
//! `machine`, and one runs `driver`. Each writes a result file, and `merge` makes the report.

pub mod driver;
pub mod machine;
pub mod merge;
pub mod prepare;

mod channel;

use std::{net::IpAddr, path::Path};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splice_init::topology::Topology;
use splice_lab::files;

use crate::{
    binaries::Binaries,
    driver::Steering,
    scenario::Scenario,
    workload::{SizeName, Workload},
};

const FLEET_PLAN_FILE: &str = "benchmark.json";
const FLEET_PLAN_FORMAT_VERSION: u32 = 1;
const DRIVER_RESULT_FILE: &str = "driver.json";
const MACHINE_RESULT_PREFIX: &str = "machine-";
const CHANNEL_PORT: u16 = 7397;
const COORDINATOR_PORT: u16 = 7398;

/// What runs on which machine.
#[derive(Debug, Serialize, Deserialize)]
struct FleetPlan {
    format_version: u32,
    workload: Workload,
    size_name: SizeName,
    topology: Topology,
    driver_ip: IpAddr,
    /// The machine of each client process.
    client_process_ips: Vec<IpAddr>,
    #[serde(default)]
    binaries: Binaries,
    #[serde(default)]
    steering: Steering,
}

impl FleetPlan {
    fn load(prepared_directory: &Path) -> Result<Self> {
        files::read_json(&prepared_directory.join(FLEET_PLAN_FILE), FLEET_PLAN_FORMAT_VERSION)
    }

    fn create_scenario(&self, prepared_directory: &Path, seed: u64) -> Result<Scenario> {
        let mut scenario = Scenario::new(
            &self.workload,
            self.size_name,
            seed,
            &self.topology,
            prepared_directory,
        )?;
        scenario.spec.client_process_count = self.client_process_ips.len();
        scenario.binaries = self.binaries.clone();
        scenario.steering = self.steering;
        Ok(scenario)
    }

    /// Returns the IP of each machine that runs nodes or clients.
    fn list_machine_ips(&self) -> Vec<IpAddr> {
        let node_ips = self.topology.nodes.iter().map(|node| node.ip);
        let mut ips: Vec<IpAddr> = node_ips.chain(self.client_process_ips.clone()).collect();
        ips.sort();
        ips.dedup();
        ips
    }
}
