//! What a gateway tells the map of its UDP flows, and what it learns of all others' former flows.
//! See `journal/bugs/udp-former-owner.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    net::{Ipv4Addr, SocketAddr},
};

use parking_lot::{Mutex, RwLock};
use splice_api::{
    FlowBinding, FlowRecord, FlowStatus, FormerFlow, FormerFlowChanges, MAX_FLOW_REPORT_LEN,
};
use splice_proto::{
    id::{Incarnation, ServiceId},
    listen::to_wildcard,
};

use crate::{
    UrlChange,
    udp::{FlowPath, decrement_count},
};

/// For each queue: the changes that may wait, and those in one report. Anyone can cause those of
/// unconfirmed flows, so they get few. A renewal replaces a change that was dropped.
const QUEUE_LIMITS: [(usize, usize); 2] = [(1024, 128), (200_000, MAX_FLOW_REPORT_LEN / 2)];

/// The flow records of one process, shared by its threads.
#[derive(Default)]
pub struct FlowRecords {
    former_flows: RwLock<FormerFlows>,
    /// The unreported changes of unconfirmed flows, and of all others.
    queues: Mutex<[VecDeque<(FlowBinding, FlowStatus)>; 2]>,
}

#[derive(Default)]
struct FormerFlows {
    /// Ordered by client address. The value is [`FormerFlow::is_wildcard`].
    records: BTreeMap<FlowRecord, bool>,
    /// The number of records of each listen address.
    address_counts: BTreeMap<SocketAddr, usize>,
    /// The flow tables know these flows better than the map does.
    own_incarnation: Incarnation,
}

impl FlowRecords {
    /// Returns the changes for the next report.
    pub fn take_changes(&self) -> Vec<(FlowBinding, FlowStatus)> {
        let mut changes = BTreeMap::new();
        for (queue, (_, max_count)) in self.queues.lock().iter_mut().zip(QUEUE_LIMITS) {
            changes.extend(queue.drain(..max_count.min(queue.len())));
        }
        changes.into_iter().collect()
    }

    pub fn count_former_flows(&self) -> usize {
        self.former_flows.read().records.len()
    }

    pub(crate) fn queue_change(&self, binding: FlowBinding, status: FlowStatus, is_trusted: bool) {
        let (index, mut queues) = (usize::from(is_trusted), self.queues.lock());
        if queues[index].len() >= QUEUE_LIMITS[index].0 {
            queues[index].pop_front();
        }
        queues[index].push_back((binding, status));
    }

    /// Returns a service other than `owner_id` to which another gateway, or an earlier incarnation
    /// of this one, has bound the client of `path`.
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
            .filter(|(record, _)| record.incarnation != flows.own_incarnation)
            .filter(|&(record, &it)| listen_addresses.contains(&get_listen_address(record, it)))
            .map(|(record, _)| record.binding.service_id)
            .find(|&service_id| Some(service_id) != owner_id)
    }

    pub(crate) fn list_former_flows(&self) -> Vec<FormerFlow> {
        let describe_flow = |(&record, &is_wildcard)| FormerFlow { record, is_wildcard };
        self.former_flows.read().records.iter().map(describe_flow).collect()
    }

    /// Appends to `url_changes` each address that gets its first former flow, or loses its last.
    pub(crate) fn apply_changes(
        &self,
        FormerFlowChanges { is_complete, added, mut removed }: FormerFlowChanges,
        own_incarnation: Incarnation,
        url_changes: &mut Vec<UrlChange>,
    ) {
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
