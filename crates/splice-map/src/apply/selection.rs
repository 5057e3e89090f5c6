//! Finds the services that a selection names.

use std::collections::BTreeSet;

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
            let spec = &service.spec;
            !service.is_deleted
                && (names.is_empty() || names.contains(&spec.name))
                && selection.host.as_ref().is_none_or(|host| service.is_running_on(host))
                && selection.group.as_ref().is_none_or(|group| group == spec.group_name())
                && selection.labels.iter().all(|(key, value)| spec.labels.get(key) == Some(value))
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
}
