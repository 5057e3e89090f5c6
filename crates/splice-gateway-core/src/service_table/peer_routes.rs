//! Lets a gateway without control learn from its peers where a service has moved.
//!
//! An answer has the effect of the source's redirect, which may be gone: it names a holder that control
//! has committed, in the same generation. The map's version stays, so it confirms no fence.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use splice_api::GatewayGroup;
use splice_proto::{
    id::{Epoch, Generation, ServiceId},
    route::{Placement, Route},
};

use super::{MapUpdate, ServiceTable, is_answering};
use crate::bans::BanSet;

/// Asks for a holder of `generation` with a higher epoch than `epoch`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct HolderQuery {
    service_id: ServiceId,
    generation: Generation,
    epoch: Epoch,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct HolderAnswer {
    service_id: ServiceId,
    generation: Generation,
    holder: Placement,
}

impl ServiceTable {
    pub fn get_group(&self) -> Option<&GatewayGroup> {
        self.group.as_ref()
    }

    /// Returns a query for each service that has clients and a silent holder.
    pub fn list_holder_queries(&self, ping_interval: Duration, now: Instant) -> Vec<HolderQuery> {
        (self.iter_services())
            .filter(|it| it.has_connections() && !is_answering(it, ping_interval, now))
            .filter_map(|service| {
                let Route { service_id, generation, holder, .. } = service.get_initial_route()?;
                Some(HolderQuery { service_id, generation, epoch: holder?.epoch })
            })
            .collect()
    }

    /// Answers only with what control has sent to this gateway.
    pub fn answer_holder_queries(&self, queries: &[HolderQuery]) -> Vec<HolderAnswer> {
        let answer_query = |&HolderQuery { service_id, generation, epoch }| {
            let route = &self.services.get(&service_id)?.1.route;
            let holder =
                route.holder.filter(|it| route.generation == generation && it.epoch > epoch)?;
            Some(HolderAnswer { service_id, generation, holder })
        };
        queries.iter().filter_map(answer_query).collect()
    }

    /// Returns the update for the workers, unless every answer is outdated.
    pub fn apply_holder_answers(&mut self, answers: &[HolderAnswer]) -> Option<Arc<MapUpdate>> {
        let apply_answer = |&HolderAnswer { service_id, generation, holder }| {
            let service = &self.services.get(&service_id)?.0;
            let route = service.get_route().filter(|it| it.generation == generation)?;
            route.holder.filter(|it| it.epoch < holder.epoch)?;
            let pending = route.pending.filter(|it| it.target.epoch > holder.epoch);
            service.set_route(Some(Route { holder: Some(holder), pending, ..route }));
            // The next view from control may be older than the answer.
            service.record_followed_holder(generation, holder);
            Some(service_id)
        };
        let ids: Vec<_> = answers.iter().filter_map(apply_answer).collect();
        (!ids.is_empty()).then(|| self.build_update(ids, BanSet::default()))
    }
}

#[test]
fn answer_only_advances_the_holder_within_its_generation() {
    use splice_proto::id::{Incarnation, MapVersion};

    use super::tests::create_table;
    use crate::test_support::create_route;

    let mut table = create_table(create_route(1, 2, 5));
    let mut apply_route = |generation, epoch| {
        let route = create_route(1, generation, epoch);
        let query = HolderQuery {
            service_id: route.service_id,
            generation: route.generation,
            epoch: Epoch(0),
        };
        let answers = create_table(route).answer_holder_queries(&[query]);
        assert_eq!(answers.len(), 1);
        table.apply_holder_answers(&answers).map(|it| (it.version, it.incarnation))
    };
    assert_eq!([(1, 9), (3, 9), (2, 4), (2, 5)].map(|it| apply_route(it.0, it.1)), [None; 4]);
    assert_eq!(apply_route(2, 7), Some((MapVersion(1), Incarnation(1))));
    assert_eq!([6, 7].map(|epoch| apply_route(2, epoch)), [None; 2]);
    let route = table.iter_services().next().unwrap().get_route().unwrap();
    assert_eq!(route.holder, create_route(1, 2, 7).holder);
    assert_eq!(table.build_snapshot().services[0].route, create_route(1, 2, 5));
}
