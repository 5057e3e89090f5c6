//! Applies many definitions atomically.

use std::collections::BTreeSet;

use splice_api::{ApiError, ApplyResult, ErrorCode, ServiceSpec};
use splice_proto::{id::ServiceId, listen::ListenTable};

use super::{check_range, service_diff::describe_change, services::validate_spec};
use crate::{Reply, RouteMap, service::ServiceRecord, state::not_found_error};

const MAX_APPLIED_SERVICES: usize = 20_000;

impl RouteMap {
    /// Returns what [`Command::ApplyServices`](crate::Command::ApplyServices) would change.
    pub fn diff_services(&self, specs: &[ServiceSpec]) -> Result<ApplyResult, ApiError> {
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        check_range("the number of services", specs.len(), 1..=MAX_APPLIED_SERVICES)?;
        let mut names = BTreeSet::new();
        let mut result = ApplyResult::default();
        for spec in specs {
            let name = spec.name.as_str();
            if !names.insert(name) {
                let message = format!("service {name} is defined twice");
                return Err(ApiError::new(ErrorCode::InvalidRequest, message));
            }
            let current = self.index.names.get(name).map(|id| &self.services[id].spec);
            validate_spec(spec, self.format_version())
                .and_then(|()| self.check_change(current, spec))
                .and_then(|()| {
                    current.map_or_else(|| self.check_group(spec.group_name()), |_| Ok(()))
                })
                .map_err(|error| ApiError::new(error.code, format!("service {name:?}: {error}")))?;
            match describe_change(current, spec) {
                Some(change) => result.changes.push(change),
                None => result.unchanged_count += 1,
            }
        }
        self.check_final_urls(specs, &names)?;
        Ok(result)
    }

    pub(super) fn apply_services(
        &mut self,
        mut specs: Vec<ServiceSpec>,
    ) -> Result<Reply, ApiError> {
        let result = self.diff_services(&specs)?;
        let changed_names: BTreeSet<_> = result.changes.iter().map(|change| &change.name).collect();
        specs.retain(|spec| changed_names.contains(&spec.name));
        // A service that gains a URL must find the fence of the one that gives it up.
        for spec in &specs {
            if let Ok(service) = self.find_service(&spec.name)
                && service.spec.listen.iter().any(|url| !spec.listen.contains(url))
            {
                self.update_definition(service.id(), |service, _| {
                    service.spec.listen.retain(|url| spec.listen.contains(url));
                });
            }
        }
        for spec in specs {
            match self.find_service(&spec.name) {
                Ok(service) => {
                    let spec = ServiceSpec { host: service.spec.host.clone(), ..spec };
                    self.replace_definition(service.id(), spec);
                }
                Err(_) => {
                    let service_id = ServiceId(self.cluster.random.draw_id());
                    self.add_service(service_id, spec);
                }
            }
        }
        Ok(Reply::Changes(result))
    }

    fn check_group(&self, name: &str) -> Result<(), ApiError> {
        let groups = &self.cluster.groups;
        let is_known = groups.is_empty() || groups.contains_key(name);
        is_known.then_some(()).ok_or_else(|| not_found_error("gateway group", name))
    }

    /// Checks each added URL against the state after the whole batch, so services may swap URLs.
    fn check_final_urls(
        &self,
        specs: &[ServiceSpec],
        names: &BTreeSet<&str>,
    ) -> Result<(), ApiError> {
        let mut batch_urls = ListenTable::default();
        for spec in specs {
            spec.listen.iter().for_each(|url| batch_urls.insert(url, spec.name.as_str()));
        }
        for ServiceSpec { name, listen, .. } in specs {
            let current_urls =
                self.find_service(name).map_or(&[][..], ServiceRecord::get_listen_urls);
            for url in listen.iter().filter(|url| !current_urls.contains(url)) {
                let mut owners = (self.index.listen_urls.list_conflicts(url).into_iter())
                    .map(|id| self.services[id].spec.name.as_str())
                    .filter(|owner| !names.contains(owner))
                    .chain(batch_urls.list_conflicts(url).into_iter().copied());
                if let Some(owner) = owners.find(|owner| owner != name) {
                    let message = format!(
                        "listen URL {url} of service {name} conflicts with service {owner}"
                    );
                    return Err(ApiError::new(ErrorCode::Conflict, message));
                }
            }
        }
        Ok(())
    }
}
