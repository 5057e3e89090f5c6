//! Records the gateway's UDP flows in the map.

use std::time::{Duration, Instant};

use splice_api::{AccountedFlowReport, Committed, FlowReport, path};
use splice_gateway_core::PendingReport;
use splice_identity::Identity;
use splice_proto::id::Incarnation;
use tokio::time::{sleep, timeout};

use super::{STOP_TIMEOUT, Session};
use crate::udp::port_marks::SharedPortMarks;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Owner changes wait for a gateway only from its first report on, so that one is prompt.
const REGISTRATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Session {
    /// Call it before the first map is applied.
    pub(in crate::control) fn open_port_marks(&self, lock_id: u64) {
        let Identity::Gateway { name } = self.data_path.credentials.identity() else { return };
        let marks = SharedPortMarks::open(lock_id).inspect_err(|error| {
            tracing::warn!(%error, "cannot use /dev/shm: UDP ports pass on slowly after a crash");
        });
        let marks = marks.ok().map(|marks| Box::new(marks) as _);
        self.data_path.directory.flow_records.set_gateway(name.clone(), marks);
    }

    /// Repeats each report until control has committed it. It never returns.
    pub(in crate::control) async fn report_flows(&self) {
        let send_reports = async {
            loop {
                let Some(incarnation) = self.get_incarnation() else {
                    sleep(REGISTRATION_POLL_INTERVAL).await;
                    continue;
                };
                self.send_flow_report(incarnation, false).await;
                sleep(REPORT_INTERVAL).await;
            }
        };
        let advance_time = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                if self.incarnation.get().is_some() {
                    let records = &self.data_path.directory.flow_records;
                    records.advance_time(self.get_flow_idle_timeout(), Instant::now());
                }
            }
        };
        tokio::join!(send_reports, advance_time);
    }

    /// Reports what is left after the workers have ended, so that no port waits for this gateway.
    pub(in crate::control) async fn send_final_account(&self, lock_id: u64) {
        let Some(incarnation) = self.get_incarnation() else { return };
        let send_reports = async {
            while let Some(report) = self.send_flow_report(incarnation, true).await {
                if report.account.is_some_and(|it| it.is_final) {
                    return SharedPortMarks::remove(lock_id);
                }
            }
        };
        let _ = timeout(STOP_TIMEOUT, send_reports).await;
    }

    /// Returns the report that control has committed, if there was one to send and it has.
    async fn send_flow_report(
        &self,
        incarnation: Incarnation,
        is_stopping: bool,
    ) -> Option<PendingReport> {
        let (data_path, records) = (&self.data_path, &self.data_path.directory.flow_records);
        let (version, idle_timeout) =
            (data_path.applied_versions.get_lowest(), self.get_flow_idle_timeout());
        let pending = records.build_report(
            incarnation,
            version,
            idle_timeout,
            is_stopping,
            Instant::now(),
        )?;
        let idle_timeout_ms = data_path.config.udp.idle_timeout_ms;
        let report = FlowReport { incarnation, idle_timeout_ms, flows: pending.flows.clone() };
        let body = AccountedFlowReport { report, account: pending.account.clone() };
        let request = self.client.post(path::GATEWAY_FLOWS).json(&body);
        let committed = (request.send::<Committed>().await)
            .inspect_err(|error| tracing::debug!(%error, "cannot report UDP flows"))
            .ok()?;
        records.confirm_report(committed.version, Instant::now());
        data_path.recorder.metrics.udp_flow_records.inc_by(pending.flows.len() as u64);
        Some(pending)
    }

    fn get_flow_idle_timeout(&self) -> Duration {
        Duration::from_millis(self.data_path.config.udp.idle_timeout_ms)
    }
}
