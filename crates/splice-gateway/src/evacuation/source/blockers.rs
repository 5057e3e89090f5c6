//! Names everything that an evacuation could not move, before it changes anything.

use std::{
    net::IpAddr,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use tokio::time::sleep;

use super::{Plan, link};
use crate::{
    evacuation::{
        Resources, outbound,
        worker::{Survey, run_survey},
    },
    quic::TRANSFER_FORMAT,
};

/// How long holders have to confirm that they can reassign a tunnel.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_LISTED_SERVICE_COUNT: usize = 10;

/// Fills in the plan's addresses and the target's boot id. Returns the blockers.
pub(super) async fn complete_plan(plan: &mut Plan, resources: &Resources) -> Vec<String> {
    let Resources { data_path, options, helper, shared, .. } = resources;
    let own_ips = options.list_own_ips().map(|ips| plan.public_ips = ips);
    let deadline = Instant::now() + PROBE_TIMEOUT;
    let mut survey = run_survey(data_path).await;
    while !survey.core.unconfirmed_services.is_empty() && Instant::now() < deadline {
        sleep(PROBE_INTERVAL).await;
        survey = run_survey(data_path).await;
    }
    let mut blockers = list_unmovable_connections(&survey, &plan.public_ips, resources);
    blockers.extend(describe_unconfirmed_services(&survey));
    if data_path.config.dns.is_enabled() {
        blockers.push("it serves DNS on its public address, and that cannot move yet".into());
    }
    if shared.is_some() && !data_path.activity.shared.is_attached() {
        let error = data_path.activity.shared.get_error().unwrap_or_default();
        blockers.push(format!("it does not steer evacuation.shared_networks yet: {error}"));
    }
    let greeting = link::check_target(plan, resources).await;
    let quic_count = data_path.admission.count_quic_clients();
    if quic_count > 0
        && greeting.as_ref().is_ok_and(|it| !it.extensions.contains(&TRANSFER_FORMAT.into()))
    {
        blockers.push(format!(
            "the release of gateway {} cannot import {quic_count} QUIC connections",
            plan.target
        ));
    }
    let target = greeting.map(|welcome| {
        (plan.target_boot_id, plan.target_outbound_address) =
            (welcome.boot_id, welcome.outbound_address);
    });
    let errors = [own_ips, helper.check_helper().await, target].into_iter().filter_map(Result::err);
    blockers.extend(errors.map(|error| format!("{error:#}")));
    blockers
}

pub(super) fn list_unmovable_connections(
    survey: &Survey,
    ips: &[IpAddr],
    resources: &Resources,
) -> Vec<String> {
    let data_path = &resources.data_path;
    let is_moving = |ip| ips.contains(ip) || resources.options.is_shared(ip);
    let by_address = survey.client_counts.iter().filter(|(ip, _)| !is_moving(*ip)).map(|(ip, count)| {
        format!("{count} connections use {ip}, which is neither an address of this machine in evacuation.public_networks nor in shared_networks")
    });
    let mut blockers = Vec::from_iter(by_address);
    blockers.extend(outbound::list_blockers(resources, ips));
    if data_path.activity.has_predecessors.load(Relaxed) {
        blockers.push("a process that an upgrade has replaced still serves connections".into());
    }
    blockers
}

pub(super) fn describe_unconfirmed_services(survey: &Survey) -> Option<String> {
    let mut names = survey.core.unconfirmed_services.clone();
    names.sort_unstable();
    names.dedup();
    let omitted_count = names.len().saturating_sub(MAX_LISTED_SERVICE_COUNT);
    names.truncate(MAX_LISTED_SERVICE_COUNT);
    names.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    (!names.is_empty()).then(|| {
        format!(
            "the instances of these services run release 0.4.0 or do not answer: {}",
            names.join(", ")
        )
    })
}
