//! Changes of listen URLs, and the check that what a client dials has one owner at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use splice_api::{ListenUrl, Service, ServiceSpec, ServiceUpdate};
use splice_map::Command;
use splice_proto::{
    frame::AbortReason,
    id::{MapVersion, ServiceId},
};

use crate::{
    environment::Environment,
    world::{SERVICE_COUNT, World, build_service_spec},
};

/// The URLs that the services contend for, from the least specific to the most.
const URLS: [&str; 6] = [
    "ws://0.0.0.0:90",
    "ws://0.0.0.0:90/match",
    "ws://0.0.0.0:90?server_name=*.test",
    "ws://0.0.0.0:90?server_name=a.test.",
    "ws://0.0.0.0:90/match/1?server_name=a.test",
    "ws://[::ffff:127.0.0.2]:90/match",
];

/// What clients dial. Each lists the URLs that match it, so the check needs no matcher.
pub const REQUESTS: [Request; 6] = [
    Request { ip: [127, 0, 0, 1], host: "other", path: "/", url_indexes: &[0] },
    Request { ip: [127, 0, 0, 1], host: "test", path: "/match/1", url_indexes: &[0, 1] },
    Request { ip: [127, 0, 0, 2], host: "b.test", path: "/matches", url_indexes: &[0, 2] },
    Request {
        ip: [127, 0, 0, 1],
        host: "A.test:90",
        path: "/match/12",
        url_indexes: &[0, 1, 2, 3],
    },
    Request {
        ip: [127, 0, 0, 1],
        host: "a.test.",
        path: "/match/1",
        url_indexes: &[0, 1, 2, 3, 4],
    },
    Request { ip: [127, 0, 0, 2], host: "b.test", path: "/match", url_indexes: &[0, 1, 2, 5] },
];

pub struct Request {
    ip: [u8; 4],
    pub host: &'static str,
    pub path: &'static str,
    url_indexes: &'static [usize],
}

#[derive(Default)]
pub struct RouteChecker {
    histories: [History; REQUESTS.len()],
    /// By connection index: the request's index, and its `effective_index` when it was dialled.
    dials: BTreeMap<usize, (usize, usize)>,
    /// By connection index: the version of the map that routed it.
    pub map_versions: BTreeMap<usize, MapVersion>,
    last_change_version: MapVersion,
    deleted_services: BTreeSet<ServiceId>,
    backup: Option<Vec<u8>>,
}

/// The successive owners of one request, by the services' definitions.
#[derive(Default)]
struct History {
    owners: Vec<Option<(ServiceId, usize)>>,
    /// The latest owner that has served the request, or whose new URL control reported in effect.
    effective_index: usize,
}

impl Request {
    pub fn get_address(&self) -> SocketAddr {
        (self.ip, 90).into()
    }
}

impl RouteChecker {
    /// Call it after every commit.
    pub fn record_services(&mut self, services: &[Service]) {
        let urls = URLS.map(parse_url);
        for (request, history) in REQUESTS.iter().zip(&mut self.histories) {
            let winner = request.url_indexes.iter().rev().find_map(|&index| {
                Some((services.iter().find(|it| it.listen.contains(&urls[index]))?, index))
            });
            let owner = winner.map(|(service, index)| (service.service_id, index));
            if history.owners.last() != Some(&owner) {
                history.owners.push(owner);
            }
            // A less specific URL inherits the clients of a released one without being pending.
            let mut recent_owners = history.owners[history.effective_index..].iter().flatten();
            if let Some((service, index)) = winner
                && !service.pending_listen.contains(&urls[index])
                && recent_owners.all(|&(_, earlier_index)| earlier_index <= index)
            {
                history.effective_index = history.owners.len() - 1;
            }
        }
    }

    pub fn record_dial(&mut self, connection_index: usize, request_index: usize) {
        let effective_index = self.histories[request_index].effective_index;
        self.dials.insert(connection_index, (request_index, effective_index));
    }

    pub fn check_delivery(&mut self, connection_index: usize, service_id: ServiceId) {
        let Some(&(request_index, first_index)) = self.dials.get(&connection_index) else { return };
        let history = &mut self.histories[request_index];
        let offset = (history.owners[first_index..].iter())
            .position(|owner| owner.is_some_and(|(id, _)| id == service_id))
            .unwrap_or_else(|| {
                panic!("P1: request {request_index} reached its former owner {service_id}")
            });
        history.effective_index = history.effective_index.max(first_index + offset);
    }

    /// Returns whether a change of routes explains the reset of a connection to `service_id`.
    pub fn is_reset_allowed(
        &self,
        index: usize,
        service_id: ServiceId,
        reason: AbortReason,
    ) -> bool {
        match reason {
            AbortReason::WrongService => self.map_versions[&index] < self.last_change_version,
            AbortReason::ServiceDeleted => self.deleted_services.contains(&service_id),
            _ => false,
        }
    }
}

impl World {
    /// Replaces a service's URLs, deletes and creates it, or takes or restores a backup.
    pub fn change_routes(&mut self) {
        if self.environment.draw_bool(0.2) {
            self.cut_off_control();
        }
        let environment = &mut self.environment;
        let index = environment.draw_index(SERVICE_COUNT);
        let ServiceSpec { name, listen, .. } = draw_spec(index, environment);
        let (should_delete, should_restore) =
            (environment.draw_bool(0.1), environment.draw_bool(0.2));
        let mut commands = Vec::new();
        if should_delete {
            let service_id = environment.control.map.list_services()[index].service_id;
            environment.routes.deleted_services.insert(service_id);
            self.disturbed_services.insert(service_id);
            environment.count_event("deletions");
            commands.push(Command::DeleteService { name, expected_version: None });
        } else if !should_restore {
            let update = ServiceUpdate { listen: Some(listen), ..ServiceUpdate::default() };
            commands.push(Command::UpdateService { name, update });
        }
        if should_restore {
            let backup =
                environment.routes.backup.replace(environment.control.map.encode_snapshot());
            commands.extend(backup.map(|backup| Command::Restore { backup }));
        }
        for command in commands {
            environment.commit_command(command).expect("the change is valid");
        }
        if environment.control.map.list_services().len() < SERVICE_COUNT {
            let command = Command::CreateService(draw_spec(index, environment));
            environment.commit_command(command).expect("the URLs are free");
        }
        environment.routes.last_change_version = environment.control.map.version();
    }

    /// Cuts a gateway, and some hosts with their instances, off from control. Their links work.
    fn cut_off_control(&mut self) {
        let Self { environment, gateways, agents, instances, disturbed_services, .. } = self;
        let until_ms = environment.now_ms + environment.draw_index(8_000) as u64;
        let gateway_index = environment.draw_index(gateways.len());
        gateways[gateway_index].health.control_cut_until_ms = until_ms;
        for agent in agents.iter_mut().filter(|_| environment.draw_bool(0.4)) {
            agent.health.control_cut_until_ms = until_ms;
            for instance in instances.values_mut().filter(|it| it.launch.host == agent.host) {
                instance.health.control_cut_until_ms = until_ms;
                disturbed_services.insert(instance.launch.service_id);
            }
        }
    }
}

/// Returns the definition of service `index`, with some of the URLs that no other service has.
fn draw_spec(index: usize, environment: &mut Environment) -> ServiceSpec {
    let (mut spec, services) =
        (build_service_spec(index, environment.options), environment.control.map.list_services());
    for url in URLS.map(parse_url) {
        let is_free = services.iter().all(|it| it.name == spec.name || !it.listen.contains(&url));
        if is_free && environment.draw_bool(0.5) {
            spec.listen.push(url);
        }
    }
    spec
}

fn parse_url(text: &str) -> ListenUrl {
    text.parse().expect("valid URL")
}
