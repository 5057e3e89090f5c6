//! Records the gateway's UDP flows in the map.

use std::time::Duration;

use splice_api::{Committed, FlowReport, path};
use tokio::time::sleep;

use super::Session;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);

impl Session {
    /// Repeats each report until control has committed it. It never returns.
    pub(in crate::control) async fn report_flows(&self) {
        let (data_path, mut flows) = (&self.data_path, Vec::new());
        loop {
            sleep(REPORT_INTERVAL).await;
            if flows.is_empty() {
                flows = data_path.directory.flow_records.take_changes();
            }
            let Some(incarnation) = self.get_incarnation().filter(|_| !flows.is_empty()) else {
                continue;
            };
            let idle_timeout_ms = data_path.config.udp.idle_timeout_ms;
            let report = FlowReport { incarnation, idle_timeout_ms, flows };
            flows = match self.client.post(path::GATEWAY_FLOWS).json(&report).send().await {
                Ok(Committed { .. }) => {
                    data_path.recorder.metrics.udp_flow_records.inc_by(report.flows.len() as u64);
                    Vec::new()
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot report UDP flows");
                    report.flows
                }
            };
        }
    }
}
