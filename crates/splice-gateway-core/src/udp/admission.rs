//! Decides whether a datagram may open a flow. Its source may be forged, so a refusal stores nothing.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use splice_api::Scheme;
use splice_proto::id::ServiceId;

use super::{
    DropReason, FlowPath, FlowResources,
    flow::{Flow, FlowKey, ReturnPath},
};
use crate::{
    Destination, Service,
    admission::{Source, check_source_share},
    flow_records::Block,
    prefix_limits::PrefixPermit,
    rate::Rate,
};

const BURST_DURATION: Duration = Duration::from_secs(10);
/// Sources whose hashes collide share a rate.
const SOURCE_RATE_COUNT: usize = 4096;

/// One worker's limits on new flows.
pub(super) struct FlowAdmission {
    resources: Arc<FlowResources>,
    /// By service and public port.
    groups: FxHashMap<(ServiceId, u16), Group>,
    /// Empty until the first flow.
    source_rates: Vec<Rate>,
    hasher: RandomState,
}

/// The permission to open a flow.
pub(super) struct Grant {
    pub service: Arc<Service>,
    pub destination: Destination,
    /// The flow that must be removed for it.
    pub evicted_key: Option<FlowKey>,
    pub prefix_permit: Option<Box<PrefixPermit>>,
}

/// Why a datagram opens no flow.
pub(super) enum Denial {
    Drop(DropReason),
    /// The map binds its client to this earlier owner of the address.
    FormerOwner(ServiceId),
}

impl From<DropReason> for Denial {
    fn from(reason: DropReason) -> Self {
        Self::Drop(reason)
    }
}

/// The flows of one service on one port.
#[derive(Default)]
struct Group {
    flow_count: usize,
    /// By start time.
    unconfirmed_flows: BTreeSet<(Instant, FlowKey)>,
    rate: Rate,
}

impl FlowAdmission {
    pub fn new(resources: Arc<FlowResources>) -> Self {
        let (groups, source_rates, hasher) = Default::default();
        Self { resources, groups, source_rates, hasher }
    }

    /// Makes every check of a datagram that has no open flow. `ended_flow` is its earlier one.
    pub fn admit_flow(
        &mut self,
        path: FlowPath,
        ended_flow: Option<&Flow>,
        now: Instant,
    ) -> Result<Grant, Denial> {
        let FlowPath { client_address, public_address } = path;
        let FlowResources { options, directory, admission, flows, .. } = &*self.resources;
        let is_unicast = |ip: IpAddr| !(ip.is_unspecified() || ip.is_multicast());
        if client_address.port() == 0
            || client_address == public_address
            || !(is_unicast(client_address.ip()) && is_unicast(public_address.ip()))
        {
            return Err(DropReason::InvalidSource.into());
        }
        let mut destination = Destination::from_address(Scheme::Udp, public_address);
        let service = directory.route_destination(&mut destination).ok().map(|it| it.service);
        let owner_id = service.as_ref().map(|it| it.id);
        if ended_flow.is_some_and(|it| Some(it.service_id) != owner_id) {
            return Err(DropReason::FormerOwner.into());
        }
        if ended_flow.is_none()
            && let Some(service_id) = directory.flow_records.find_former_owner(path, owner_id)
        {
            return Err(Denial::FormerOwner(service_id));
        }
        match directory.flow_records.find_block(public_address, owner_id, now) {
            Some(Block::Quarantine(service_id)) if ended_flow.is_none() => {
                return Err(Denial::FormerOwner(service_id));
            }
            Some(_) if ended_flow.is_none() => return Err(DropReason::NoService.into()),
            _ => {}
        }
        let service = service.ok_or(DropReason::NoService)?;
        if directory.bans.is_banned(client_address.ip(), Some(service.id)) {
            return Err(DropReason::Banned.into());
        }
        if !admission.is_accepting() || !directory.flow_records.resume_admission() {
            return Err(DropReason::Draining.into());
        }

        let (group_key, empty_group) = ((service.id, public_address.port()), Group::default());
        let group = self.groups.get(&group_key).unwrap_or(&empty_group);
        let service_rate = group
            .rate
            .add_event(options.new_flows_per_s, BURST_DURATION, now)
            .ok_or(DropReason::ServiceRate)?;
        // Near the limit, a large service only replaces its flows, so that others keep some space.
        let free_count = options.max_flows.saturating_sub(flows.get_count());
        let has_space = free_count > 0
            && group.unconfirmed_flows.len() < options.max_unconfirmed_flows
            && check_source_share(group.flow_count, free_count, options.max_flows).is_ok();
        let evicted_key = match has_space || ended_flow.is_some_and(Flow::is_current) {
            true => None,
            false => Some(group.unconfirmed_flows.first().ok_or(DropReason::FlowLimit)?.1),
        };
        let rate_per_s = options.new_flows_per_source_per_s;
        let mut source_rate = *self.get_source_rate(path, service.id);
        if ended_flow.is_none_or(|flow| flow.return_path != ReturnPath::Confirmed) {
            source_rate = (source_rate.add_event(rate_per_s, BURST_DURATION, now))
                .ok_or(DropReason::SourceRate)?;
        }
        let prefix_permit = (self.resources.admission.admit_flow(client_address.ip(), now))
            .map_err(|_| DropReason::PrefixLimit)?;
        *self.get_source_rate(path, service.id) = source_rate;
        self.groups.entry(group_key).or_default().rate = service_rate;
        Ok(Grant { service, destination, evicted_key, prefix_permit })
    }

    /// Only current flows count in their group.
    pub fn add_flow(&mut self, key: FlowKey, flow: &Flow) {
        if !flow.is_current() {
            return;
        }
        let group = self.groups.entry(get_group_key(flow)).or_default();
        group.flow_count += 1;
        if flow.return_path != ReturnPath::Confirmed {
            group.unconfirmed_flows.insert((flow.start_time, key));
        }
    }

    /// Protects `flow` from eviction, and returns its charge to its source.
    pub fn confirm_flow(&mut self, key: FlowKey, flow: &Flow) {
        if let Some(group) = self.groups.get_mut(&get_group_key(flow)) {
            group.unconfirmed_flows.remove(&(flow.start_time, key));
        }
        let interval = Duration::from_secs(1) / self.resources.options.new_flows_per_source_per_s;
        let rate = self.get_source_rate(flow.path, flow.service_id);
        rate.0 = rate.0.and_then(|time| time.checked_sub(interval));
    }

    pub fn remove_flow(&mut self, key: FlowKey, flow: &Flow) {
        let group = self.groups.get_mut(&get_group_key(flow)).filter(|_| flow.is_current());
        let Some(group) = group else { return };
        group.unconfirmed_flows.remove(&(flow.start_time, key));
        group.flow_count -= 1;
        if group.flow_count == 0 {
            self.groups.remove(&get_group_key(flow));
        }
    }

    fn get_source_rate(&mut self, path: FlowPath, service_id: ServiceId) -> &mut Rate {
        self.source_rates.resize(SOURCE_RATE_COUNT, Rate::default());
        let hash = self.hasher.hash_one((Source::from(path.client_address.ip()), service_id));
        &mut self.source_rates[hash as usize % SOURCE_RATE_COUNT]
    }
}

fn get_group_key(flow: &Flow) -> (ServiceId, u16) {
    (flow.service_id, flow.path.public_address.port())
}
