//! Finds the services that a selection names, and orders their moves.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{ApiError, ErrorCode, MoveRequest, Selection};

use crate::{
    RouteMap,
    service::{MoveGoal, ServiceRecord},
};

impl RouteMap {
    /// Refuses an unknown host or service, and filters that match nothing.
    pub(super) fn check_selection(&self, selection: &Selection) -> Result<(), ApiError> {
        self.check_selected_names(selection)?;
        if !self.cluster.is_version_1()
            && *selection != Selection::default()
            && self.select_services(selection).is_empty()
        {
            let message = format!("the selection of {selection} matches no service");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        Ok(())
    }

    pub(super) fn check_selected_names(&self, selection: &Selection) -> Result<(), ApiError> {
        selection.host.iter().try_for_each(|host| self.cluster.get_host(host).map(drop))?;
        selection.services.iter().try_for_each(|name| self.find_service(name).map(drop))
    }

    /// Returns the selected services in order of id.
    pub(super) fn select_services(&self, selection: &Selection) -> Vec<&ServiceRecord> {
        let names: BTreeSet<_> = selection.services.iter().collect();
        let is_selected = |service: &&ServiceRecord| {
            (names.is_empty() || names.contains(&service.spec.name))
                && matches_filters(service, selection)
        };
        self.services.values().map(Box::as_ref).filter(is_selected).collect()
    }

    /// Returns the move that `plan` gives for each selected service, in random order.
    pub(super) fn build_requests(
        &mut self,
        selection: &Selection,
        plan: impl Fn(&ServiceRecord) -> Option<(MoveRequest, MoveGoal)>,
    ) -> Vec<(MoveRequest, MoveGoal)> {
        let requests: Vec<_> = (self.select_services(selection).into_iter())
            .filter_map(|service| {
                let (template, goal) = plan(service)?;
                Some((MoveRequest { service: service.spec.name.clone(), ..template }, goal))
            })
            .collect();
        let mut keyed: Vec<_> =
            requests.into_iter().map(|it| (self.cluster.random.draw_below(u64::MAX), it)).collect();
        keyed.sort_by_key(|(key, _)| *key);
        keyed.into_iter().map(|(_, request)| request).collect()
    }

    /// Returns each move's index in the pacing of its operation. The moves from one machine keep
    /// their order and are evenly spaced, so that their checkpoints do not share its uplink.
    pub(super) fn interleave_departures(&self, requests: &[(MoveRequest, MoveGoal)]) -> Vec<u64> {
        let find_machine = |request: &MoveRequest| {
            let holder = self.find_service(&request.service).ok()?.get_holder()?;
            let origin = self.cluster.hosts.get(&holder.host)?.registration.origin;
            let machine = origin.map_or((0, &*holder.host), |origin| (origin.machine_id, ""));
            (!self.cluster.is_version_1()).then_some(machine)
        };
        let mut departures = BTreeMap::<_, Vec<_>>::new();
        for (index, (request, _)) in requests.iter().enumerate() {
            departures.entry(find_machine(request)).or_default().push(index);
        }
        let mut departures: Vec<_> = departures.into_values().collect();
        departures.sort_unstable();
        let mut times = Vec::new();
        for (rank, moves) in departures.iter().enumerate() {
            let phase = ((rank as u64) << 32) / departures.len() as u64;
            let get_time = |count: u64| ((count << 32) + phase) / moves.len() as u64;
            times.extend((0..).map(get_time).zip(moves));
        }
        times.sort_unstable();
        let mut positions = vec![0; requests.len()];
        (0..).zip(times).for_each(|(position, (_, &index))| positions[index] = position);
        positions
    }
}

/// Returns whether `service` matches every part of `selection` other than its names.
pub(super) fn matches_filters(service: &ServiceRecord, selection: &Selection) -> bool {
    let spec = &service.spec;
    !service.is_deleted
        && selection.host.as_ref().is_none_or(|host| service.is_running_on(host))
        && selection.group.as_ref().is_none_or(|group| group == spec.group_name())
        && selection.labels.iter().all(|(key, value)| spec.labels.get(key) == Some(value))
}
