//! Machines that the user destroys or disconnects during a run, by means outside the benchmark.

use std::{collections::BTreeSet, net::IpAddr, str::FromStr, time::Duration};

use anyhow::{Context, Result, ensure};
use splice_init::topology::Role;

use super::{FaultRunner, Targets};
use crate::workload::FaultKind;

/// Shorter than a move, so that a target is seen before it can become the holder and be lost.
const INSTANCE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_TIME_S: f64 = 1e7;

/// `IP@FROM_S` or `IP@FROM_S-UNTIL_S`: the machine's gateway and instances count as crashed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct MachineLoss {
    pub ip: IpAddr,
    from_s: f64,
    until_s: f64,
}

impl FromStr for MachineLoss {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (ip, times) =
            text.split_once('@').context("expected IP@FROM_S or IP@FROM_S-UNTIL_S")?;
        let (from_s, until_s) = match times.split_once('-') {
            Some((from_s, until_s)) => (from_s.parse()?, until_s.parse()?),
            None => (times.parse()?, MAX_TIME_S),
        };
        ensure!(from_s < until_s && until_s <= MAX_TIME_S, "{times} is not a range of seconds");
        Ok(Self { ip: ip.parse()?, from_s, until_s })
    }
}

impl FaultRunner<'_> {
    /// Announces a crash of the machine's gateway, and of each service that has an instance on the
    /// machine at any time of the loss.
    pub(super) async fn announce_loss(&self, loss: &MachineLoss) {
        let Some(coordinator) = self.coordinator else { return };
        let topology = &self.scenario.topology;
        let mut record_indices = Vec::new();
        self.clock.sleep_until(loss.from_s).await;
        if let Some(index) = topology.list_nodes(Role::Gateway).position(|node| node.ip == loss.ip)
        {
            let targets = Targets { gateways: vec![index], ..Targets::default() };
            record_indices.push(self.begin_record(None, FaultKind::GatewayCrash, &targets));
        }
        let hosts = topology.list_nodes(Role::Agent).filter(|node| node.ip == loss.ip);
        let hosts: Vec<&String> = hosts.map(|node| &node.name).collect();
        let is_affected = |service: &usize| {
            let instances = coordinator.list_instances(*service);
            instances.iter().any(|instance| hosts.contains(&&instance.host))
        };
        let mut other_services: BTreeSet<usize> = (0..self.scenario.plan.services.len()).collect();
        while !hosts.is_empty() && self.clock.read_seconds() < loss.until_s {
            let services: Vec<usize> = other_services.extract_if(.., is_affected).collect();
            if !services.is_empty() {
                let targets = Targets { services, ..Targets::default() };
                record_indices.push(self.begin_record(None, FaultKind::SourceCrash, &targets));
            }
            tokio::time::sleep(INSTANCE_POLL_INTERVAL).await;
        }
        self.clock.sleep_until(loss.until_s).await;
        record_indices.into_iter().for_each(|index| self.end_record(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn parsed_times_are_finite_and_ordered(times in "([0-9.e-]|inf|NaN){0,8}") {
            if let Ok(loss) = format!("127.0.0.1@{times}").parse::<MachineLoss>() {
                assert!(0.0 <= loss.from_s && loss.from_s < loss.until_s && loss.until_s.is_finite());
            }
        }
    }
}
