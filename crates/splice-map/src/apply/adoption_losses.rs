//! Finds the live instances that an adoption would stop, and whose state would then be lost.

use std::collections::BTreeSet;

use splice_api::Directive;
use splice_proto::{id::InstanceId, route::Route};

use crate::{
    RouteMap,
    state::{Adoption, iter_placements},
};

impl RouteMap {
    /// Finishes the adoption in a copy of the map, and describes what that would destroy.
    pub(super) fn list_adoption_losses(&self) -> Vec<String> {
        let adoption = self.cluster.adoption.as_deref();
        let Some(adoption) = adoption.filter(|it| self.cluster.is_version_3() && !it.is_forced)
        else {
            return Vec::new();
        };
        let mut result = self.copy_map();
        result.adopt_services();
        let routes = adoption.resolve_routes();
        let live_ids: BTreeSet<_> = adoption.iter_live_instances().collect();
        let is_lost = |&id: &InstanceId| {
            let known_route = adoption.get_service_id(id).and_then(|it| routes.get(&it).copied());
            if result.find_instance(id).is_some_and(|(_, it)| it.directive == Directive::Run) {
                return known_route.is_some_and(|route| has_later_address(adoption, id, route));
            }
            let service = adoption.get_service_id(id).and_then(|it| result.services.get(&it));
            let has_live_holder = service.is_some_and(|service| {
                service.iter_placements().any(|it| live_ids.contains(&it.instance_id))
            });
            !has_live_holder && !self.has_no_state(adoption, id, known_route)
        };
        let lost_ids = live_ids.iter().copied().filter(is_lost);
        let mut losses: Vec<_> = lost_ids.map(|id| describe_loss(adoption, id)).collect();
        if self.cluster.is_version_4() {
            // A holder that is cut off from control may still serve the gateways that route to it.
            for entry in adoption.views.values().flat_map(|view| &view.services) {
                if let Some(id) = routes[&entry.route.service_id].holder.map(|it| it.instance_id)
                    && !(live_ids.contains(&id) || adoption.has_ended(id))
                    && result.find_instance(id).is_none()
                {
                    losses.push(format!(
                        "stop the holder {id} of service {:?}, which may be live although its host \
                         has not answered",
                        entry.name
                    ));
                }
            }
            losses.extend(result.services.values().filter_map(|service| {
                let (name, host) = (&service.spec.name, &service.get_replica()?.host);
                Some(format!(
                    "let the replica of service {name:?} on host {host:?} replace a holder that has \
                     not answered, although its state is old if the lost cluster had dropped it"
                ))
            }));
        }
        losses
    }

    /// Returns whether the instance has answered, and has never held its service, is known as
    /// fenced, or is known as deleted.
    fn has_no_state(
        &self,
        adoption: &Adoption,
        id: InstanceId,
        known_route: Option<&Route>,
    ) -> bool {
        let Some((_, answer)) = adoption.answers.get(&id) else { return false };
        let Some(route) = answer.route.as_ref().filter(|route| route.holder.is_some()) else {
            return known_route
                .is_none_or(|known| iter_placements(known).all(|it| it.instance_id != id));
        };
        match known_route {
            Some(known) => known.generation > route.generation,
            // The service may be in a gateway group, or a cluster, that no inventory describes.
            None if self.cluster.is_version_4() => {
                adoption.services.contains_key(&route.service_id)
            }
            // A map that is later than its route lacks the service.
            None => {
                let get_version = |group| adoption.views.get(group).map(|view| view.version);
                let oldest_version = self.cluster.groups.keys().map(get_version).min().flatten();
                adoption.services.contains_key(&route.service_id)
                    || route.version <= oldest_version.unwrap_or(adoption.backup_version)
            }
        }
    }
}

/// An instance of release 0.2.0 does not answer, and only it knows the secret of a later address.
fn has_later_address(adoption: &Adoption, id: InstanceId, route: &Route) -> bool {
    let epoch = adoption.instances.get(&id).and_then(|(_, listed)| listed.epoch);
    epoch > iter_placements(route).map(|placement| placement.epoch).max()
}

fn describe_loss(adoption: &Adoption, id: InstanceId) -> String {
    let answer = adoption.answers.get(&id).map(|(_, answer)| answer);
    let service = answer.map(|it| format!(" of service {:?}", it.service_name)).unwrap_or_default();
    let host = adoption.instances.get(&id).map(|(host, _)| host).or(answer.map(|it| &it.host));
    let host = host.map(|host| format!(" on host {host:?}")).unwrap_or_default();
    format!("stop the live instance {id}{service}{host}, whose route or command nobody knows")
}
