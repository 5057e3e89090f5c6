//! What a gateway tells the map of its UDP flows, and what it learns of all others' former flows.
//! See `journal/bugs/udp-former-owner.md`.

mod accounts;
mod evacuation;
mod reports;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    time::Instant,
};

use parking_lot::{Mutex, RwLock};
use splice_api::{FlowBinding, FlowRecord, FormerFlow, FormerFlowChanges};
use splice_proto::{
    id::{Incarnation, MapVersion, ServiceId},
    listen::to_wildcard,
};

pub(crate) use self::accounts::Block;
pub use self::reports::{PendingReport, PortMarks};
use crate::{
    UrlChange,
    udp::{FlowPath, decrement_count},
};

/// The flow records of one process, shared by its threads.
#[derive(Default)]
pub struct FlowRecords {
    former_flows: RwLock<FormerFlows>,
    /// It is locked before `reports`.
    owner_changes: RwLock<accounts::OwnerChanges>,
    reports: Mutex<reports::Reports>,
}

#[derive(Default)]
struct FormerFlows {
    /// Ordered by client address. The value is [`FormerFlow::is_wildcard`].
    records: BTreeMap<FlowRecord, bool>,
    /// The number of records of each listen address.
    address_counts: BTreeMap<SocketAddr, usize>,
    /// The flow tables know these flows better than the map does, at their own public address.
    own_incarnation: Incarnation,
}

impl FlowRecords {
    pub fn count_former_flows(&self) -> usize {
        self.former_flows.read().records.len()
    }

    /// Returns why `owner_id` gets no new flow at the public `address`.
    pub(crate) fn find_block(
        &self,
        address: SocketAddr,
        owner_id: Option<ServiceId>,
        now: Instant,
    ) -> Option<Block> {
        self.owner_changes.read().find_block(address, owner_id, now)
    }

    /// Returns the version of the last restore, after which all flows must be reported again.
    pub(crate) fn get_record_epoch(&self) -> MapVersion {
        self.owner_changes.read().record_epoch.unwrap_or_default()
    }

    /// Returns a service other than `owner_id` to which a flow that the tables lack has bound the
    /// client of `path`.
    pub(crate) fn find_former_owner(
        &self,
        FlowPath { client_address, public_address }: FlowPath,
        owner_id: Option<ServiceId>,
    ) -> Option<ServiceId> {
        let lowest_address = (Ipv4Addr::UNSPECIFIED, 0).into();
        let binding = FlowBinding {
            client_address,
            public_address: lowest_address,
            service_id: ServiceId(0),
        }
        .to_canonical();
        let flows = self.former_flows.read();
        let listen_addresses = [public_address, to_wildcard(public_address)];
        (flows.records.range(FlowRecord { binding, incarnation: Incarnation(0) }..))
            .take_while(|(record, _)| record.binding.client_address == binding.client_address)
            .filter(|(record, _)| {
                let address = record.binding.public_address;
                record.incarnation != flows.own_incarnation || address.ip() != public_address.ip()
            })
            .filter(|&(record, &it)| listen_addresses.contains(&get_listen_address(record, it)))
            .map(|(record, _)| record.binding.service_id)
            .find(|&service_id| Some(service_id) != owner_id)
    }

    /// Returns the view that a successor process continues.
    pub(crate) fn build_snapshot(&self) -> FormerFlowChanges {
        let describe_flow = |(&record, &is_wildcard)| FormerFlow { record, is_wildcard };
        let added = self.former_flows.read().records.iter().map(describe_flow).collect();
        let changes = self.owner_changes.read();
        let incarnation = self.reports.lock().get_announced_incarnation();
        let running = incarnation.or(changes.running_incarnation);
        FormerFlowChanges {
            added,
            record_epoch: changes.record_epoch,
            running_incarnations: (running.iter().map(|&it| (changes.gateway_name.clone(), it)))
                .collect(),
            owner_changes: changes.entries.values().map(|it| it.change.clone()).collect(),
            ..FormerFlowChanges::default()
        }
    }

    /// Appends to `url_changes` each address that gets its first former flow, or loses its last.
    pub(crate) fn apply_changes(
        &self,
        changes: FormerFlowChanges,
        own_incarnation: Incarnation,
        url_changes: &mut Vec<UrlChange>,
    ) {
        let FormerFlowChanges { is_complete, ref added, .. } = changes;
        let mut removed = changes.removed.clone();
        self.former_flows.write().own_incarnation = own_incarnation;
        let added: BTreeMap<_, _> = added.iter().map(|it| (it.record, it.is_wildcard)).collect();
        if is_complete {
            let flows = self.former_flows.read();
            removed.extend(flows.records.keys().filter(|record| !added.contains_key(record)));
        }
        // A lock for each record never holds up a worker for long.
        for (record, is_wildcard) in added {
            self.former_flows.write().set_record(record, Some(is_wildcard), url_changes);
        }
        // The end of a change follows the records that replace it.
        let socket_changes = self.owner_changes.write().apply_changes(&changes);
        for (address, is_present) in socket_changes {
            url_changes.push(UrlChange::FormerFlows { address, is_present });
        }
        for record in removed {
            self.former_flows.write().set_record(record, None, url_changes);
        }
    }
}

impl FormerFlows {
    /// Removes the record if `is_wildcard` is `None`.
    fn set_record(
        &mut self,
        record: FlowRecord,
        is_wildcard: Option<bool>,
        url_changes: &mut Vec<UrlChange>,
    ) {
        let previous = self.records.remove(&record);
        if let Some(is_wildcard) = is_wildcard {
            self.records.insert(record, is_wildcard);
            let address = get_listen_address(&record, is_wildcard);
            *self.address_counts.entry(address).or_insert_with(|| {
                url_changes.push(UrlChange::FormerFlows { address, is_present: true });
                0
            }) += 1;
        }
        if let Some(address) = previous.map(|it| get_listen_address(&record, it))
            && decrement_count(&mut self.address_counts, address)
        {
            url_changes.push(UrlChange::FormerFlows { address, is_present: false });
        }
    }
}

fn get_listen_address(record: &FlowRecord, is_wildcard: bool) -> SocketAddr {
    let address = record.binding.public_address;
    if is_wildcard { to_wildcard(address) } else { address }
}
