//! `splice status`.

use anyhow::Result;
use splice_api::{Problem, Status, ZoneState, path};

use super::{
    cluster::format_members,
    gateway::format_gateways,
    host::format_hosts,
    moves::format_moves,
    operation::format_operations,
    output::{format_table, format_variant},
    replica::{format_failovers, format_unprotected_services},
    reshuffle::format_policy,
    service::format_services,
    session::Session,
    zone::format_zones,
};

const MAX_SECTION_ROWS: usize = 50;
const MAX_LIVE_ZONE_ROWS: usize = 10;

pub async fn print_status(session: &Session) -> Result<()> {
    session.output.print_response(session.client.get(path::STATUS), format_status).await
}

fn format_status(mut status: Status) -> String {
    // The nodes that need attention must survive truncation.
    status.hosts.sort_by_key(|host| (host.is_live, !host.is_cordoned));
    status.gateways.sort_by_key(|gateway| (gateway.is_live, !gateway.is_draining));
    // By default every machine is a zone, and that table would repeat the hosts'.
    let has_many_zones = status.zones.len() > MAX_LIVE_ZONE_ROWS;
    status.zones.retain(|zone| !has_many_zones || zone.state != ZoneState::Live);
    status.failovers.reverse();
    [
        format!("leader: {}\nmap version: {}\n", status.leader, status.map_version),
        format!("quorum margin: {}\n", status.quorum_margin),
        format!(
            "services: {}, of which {} unavailable\n",
            status.service_count, status.unavailable_service_count
        ),
        match (status.replicated_service_count, status.failover_count) {
            (0, 0) => String::new(),
            (count, failover_count) => format!(
                "replicated services: {count}, of which {} unprotected\nfailovers: {failover_count}\n",
                status.unprotected_service_count
            ),
        },
        format!(
            "moves: {} in flight (budget {}), {} queued\n",
            status.active_move_count, status.max_active_moves, status.queued_move_count
        ),
        format_policy(status.reshuffle_policy) + "\n",
        format_problems(status.problems),
        format_section(status.zones, format_zones, "zone list"),
        format_section(status.members, format_members, "member list"),
        format_section(status.gateways, format_gateways, "gateway list"),
        format_section(status.hosts, format_hosts, "host list"),
        format_section(status.unavailable_services, format_services, "service list"),
        format_section(status.unprotected_services, format_unprotected_services, "service list --json"),
        format_section(status.failovers, format_failovers, "audit"),
        format_section(status.operations, format_operations, "operation list"),
        format_section(status.moves, format_moves, "moves list --unfinished"),
    ]
    .concat()
}

fn format_problems(problems: Vec<Problem>) -> String {
    if problems.is_empty() {
        return "problems: none\n".to_owned();
    }
    let rows = (problems.into_iter())
        .map(|it| [format_variant(it.severity), format_variant(it.kind), it.message]);
    format!("\n{}", format_table(["SEVERITY", "KIND", "PROBLEM"], rows))
}

fn format_section<T>(mut rows: Vec<T>, format_rows: fn(Vec<T>) -> String, command: &str) -> String {
    if rows.is_empty() {
        return String::new();
    }
    let is_truncated = rows.len() > MAX_SECTION_ROWS;
    rows.truncate(MAX_SECTION_ROWS);
    let footer = is_truncated.then(|| format!("... see `splice {command}` for the rest\n"));
    format!("\n{}{}", format_rows(rows), footer.unwrap_or_default())
}
