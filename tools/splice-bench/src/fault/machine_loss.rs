//! Machines that the user destroys or disconnects during a run, by means outside the benchmark.

use std::{net::IpAddr, str::FromStr};

use anyhow::{Context, Result, ensure};
use splice_init::topology::Role;

use super::{FaultRunner, HostLoss, MAX_TIME_S, Targets};
use crate::workload::FaultKind;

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
    /// Announces a crash of the machine's gateway and hosts.
    pub(super) async fn announce_loss(&self, loss: &MachineLoss) {
        let topology = &self.scenario.topology;
        let gateway = topology.list_nodes(Role::Gateway).position(|node| node.ip == loss.ip);
        let hosts = topology.list_nodes(Role::Agent).filter(|node| node.ip == loss.ip);
        let hosts: Vec<String> = hosts.map(|node| node.name.clone()).collect();
        self.clock.sleep_until(loss.from_s).await;
        let targets = Targets { gateways: Vec::from_iter(gateway), ..Targets::default() };
        let record_index =
            gateway.map(|_| self.begin_record(None, FaultKind::GatewayCrash, &targets));
        let end = self.clock.to_instant(loss.until_s);
        let host_loss = HostLoss::new(self, None, FaultKind::HostCrash, &hosts);
        host_loss.follow_services(Vec::new(), end, end).await;
        self.clock.sleep_until(loss.until_s).await;
        record_index.into_iter().for_each(|index| self.end_record(index));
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
