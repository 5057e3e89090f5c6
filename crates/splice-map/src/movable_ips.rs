//! The owner of each address that evacuations move. See `journal/movable-address-owners.md`.
//!
//! The owner says which gateway brings a lost address back. It never justifies a hook by itself:
//! `add` needs every other gateway's recent word, and `remove` needs the other holder's recent `add`.

mod plan;

use std::{collections::BTreeMap, net::IpAddr};

use serde::{Deserialize, Serialize};
use splice_api::{ApiError, ErrorCode, MovableIpClaim};
use splice_proto::id::MapVersion;

pub(crate) use self::plan::has_ip;
use crate::{Command, RouteMap};

/// A step that orders a hook must follow the previous step within this time.
const MAX_STEP_AGE_MS: u64 = 5_000;

/// The records by group and address.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct MovableIps(BTreeMap<(String, IpAddr), Record>);

#[derive(Serialize, Deserialize)]
struct Record {
    ownership: Ownership,
    /// The version and the time of the last change.
    version: MapVersion,
    time_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Ownership {
    owner: String,
    phase: Phase,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Settled,
    /// The owner's `add` has yet to succeed.
    Unrouted,
    /// Two gateways have the address, and the network may send its packets to either.
    Contested,
    /// The named holder has no connection on it, so the owner may run `add`.
    Yielded(String),
    /// The owner has been told to run `add`.
    Routing(String),
    /// The owner's `add` has succeeded, so the named holder may run `remove`.
    Routed(String),
}

/// Changes records of one group. It fails as a whole if one has changed since it was planned.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovableIpCommand {
    group: String,
    changes: Vec<Change>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Change {
    ip: IpAddr,
    expected_version: Option<MapVersion>,
    /// It orders a hook, so the record must be younger than [`MAX_STEP_AGE_MS`].
    needs_recent_record: bool,
    /// `None` deletes the record.
    ownership: Option<Ownership>,
}

impl MovableIps {
    /// Yields the group, the address and the owner of each record.
    pub fn iter_owners(&self) -> impl Iterator<Item = (&str, IpAddr, &str)> {
        self.0.iter().map(|((group, ip), it)| (group.as_str(), *ip, it.ownership.owner.as_str()))
    }

    pub fn remove_owner(&mut self, name: &str) {
        self.0.retain(|_, record| record.ownership.owner != name);
    }

    fn get_record(&self, group: &str, ip: IpAddr) -> Option<&Record> {
        self.0.get(&(group.to_owned(), ip))
    }
}

impl Record {
    /// The leader's clock may have been stepped back.
    fn is_recent(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.time_ms) <= MAX_STEP_AGE_MS
    }
}

impl RouteMap {
    /// Returns the command that makes the gateway `name` the owner of the claimed addresses.
    pub fn build_ip_claim(&self, name: &str, claim: &MovableIpClaim) -> Result<Command, ApiError> {
        let group = self.get_gateway_group(name)?;
        let phase = if claim.is_routed { Phase::Settled } else { Phase::Unrouted };
        let build_change = |&ip| Change {
            ip,
            expected_version: self.cluster.movable_ips.get_record(group, ip).map(|it| it.version),
            needs_recent_record: false,
            ownership: Some(Ownership { owner: name.to_owned(), phase: phase.clone() }),
        };
        let changes = claim.ips.iter().map(build_change).collect();
        Ok(Command::MovableIps(MovableIpCommand { group: group.to_owned(), changes }))
    }

    pub(crate) fn change_movable_ips(&mut self, command: MovableIpCommand) -> Result<(), ApiError> {
        let MovableIpCommand { group, changes } = command;
        let (version, time_ms, records) =
            (self.version(), self.time_ms(), &mut self.cluster.movable_ips);
        for Change { ip, expected_version, needs_recent_record, .. } in &changes {
            let record = records.get_record(&group, *ip);
            if record.map(|it| it.version) != *expected_version
                || *needs_recent_record && !record.is_some_and(|it| it.is_recent(time_ms))
            {
                let message = format!("the record of address {ip} has changed or is too old");
                return Err(ApiError::new(ErrorCode::Conflict, message));
            }
        }
        for Change { ip, ownership, .. } in changes {
            let key = (group.clone(), ip);
            match ownership {
                Some(ownership) => records.0.insert(key, Record { ownership, version, time_ms }),
                None => records.0.remove(&key),
            };
        }
        Ok(())
    }
}
