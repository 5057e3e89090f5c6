//! Stores what only the leader has observed, so that it outlasts an election.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splice_api::Move;
use splice_proto::id::{Epoch, InstanceId};

use crate::{GatewayLoss, RouteMap, service::MoveBlocker};

/// An observation of the leader. No transition of the map depends on one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measurement {
    /// The cause that blocks each instance's moves, or `None` if it has ended.
    MoveBlockers(Vec<(InstanceId, Option<String>)>),
    GatewayLoss(GatewayLoss),
    Stalls(Vec<StallSample>),
}

/// The fields of an [`splice_api::EventDetail::Stall`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallSample {
    pub instance_id: InstanceId,
    pub epoch: Epoch,
    pub stall_us: u64,
    pub includes_freeze: bool,
    pub silence_us: Option<u64>,
}

impl RouteMap {
    pub(super) fn record_measurement(&mut self, measurement: Measurement) {
        match measurement {
            Measurement::MoveBlockers(blockers) => {
                for (instance_id, cause) in blockers {
                    self.update_by_instance(instance_id, |service, cluster| {
                        let recorded_at_ms = cluster.time_ms;
                        let blocker = cause.map(|cause| MoveBlocker { cause, recorded_at_ms });
                        if let Some(instance) = service.get_instance_mut(instance_id) {
                            instance.move_blocker = blocker;
                        }
                    });
                }
            }
            Measurement::GatewayLoss(loss) => self.cluster.record_gateway_loss(loss),
            Measurement::Stalls(samples) => self.record_stalls(&samples),
        }
    }

    /// A repeated sample changes nothing, so gateways may send theirs to each new leader.
    fn record_stalls(&mut self, samples: &[StallSample]) {
        let mut pending = BTreeMap::<_, Vec<_>>::new();
        for sample in samples {
            pending.entry((sample.instance_id, sample.epoch)).or_default().push(sample);
        }
        pending.retain(|&(instance_id, epoch), samples| {
            let service_id = self.index.instances.get(&instance_id);
            let Some(service) = service_id.and_then(|id| self.services.get_mut(id)) else {
                return true;
            };
            let mut failovers = self.cluster.failovers.recent.iter_mut();
            if let Some(failover) =
                failovers.rfind(|it| it.epoch == epoch && it.service == service.spec.name)
            {
                let silences_us = samples.iter().filter_map(|sample| sample.silence_us);
                failover.silence_us = silences_us.chain(failover.silence_us).min();
                return false;
            }
            let record = service.find_move_by_epoch(epoch);
            record.map(|record| record_move_stalls(&mut record.status, samples)).is_none()
        });
        for status in self.cluster.history.moves.values_mut().rev() {
            if pending.is_empty() {
                break;
            }
            let target = status.target.as_ref().map(|it| it.instance_id).zip(status.epoch);
            if let Some(samples) = target.and_then(|target| pending.remove(&target)) {
                record_move_stalls(status, &samples);
            }
        }
    }
}

fn record_move_stalls(status: &mut Move, samples: &[&StallSample]) {
    let freeze_us = status.statistics.unwrap_or_default().stall_us;
    let stalls_us = samples.iter().map(|sample| match sample.includes_freeze {
        true => sample.stall_us,
        false => sample.stall_us.saturating_add(freeze_us),
    });
    status.gateway_stall_us = stalls_us.chain(status.gateway_stall_us).max();
}
