//! `splice zone evacuate`: one evacuation for each host, and then the gateways.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde::Serialize;
use splice_api::{
    Committed, EvacuateRequest, Gateway, GatewayEvacuationRequest, Host, Operation, OperationId,
    OperationPlan,
    path::{self, fill_parameter},
};

use super::{ZoneName, ZoneNodes, list_nodes};
use crate::operator::{
    gateway::{count_connections, evacuation::evacuate_gateways, run_drains},
    host::cancel_evacuations,
    loss::print_completion,
    operation::{OperationOptions, format_dry_run, format_operation},
    output::ProgressReporter,
    parse::parse_seconds,
    session::{Progress, Session},
};

#[derive(Args)]
pub struct EvacuationArguments {
    #[command(flatten)]
    zone: ZoneName,
    #[command(flatten)]
    options: OperationOptions,
    /// Close the gateways' connections evenly over this time, instead of waiting until they end.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    close_over: Option<Duration>,
}

/// The JSON document of the command.
#[derive(Default, Serialize)]
struct Evacuation {
    /// The plan of each host in a dry run.
    plans: BTreeMap<String, OperationPlan>,
    operations: Vec<Operation>,
    gateways: Vec<Gateway>,
}

pub async fn evacuate_zone(session: &Session, arguments: EvacuationArguments) -> Result<()> {
    let EvacuationArguments { zone: ZoneName { name }, options, close_over } = arguments;
    let nodes = list_nodes(session, &name).await?;
    check_remaining_nodes(&name, &nodes)?;
    let ZoneNodes { hosts, gateways, .. } = nodes;
    let request = EvacuateRequest {
        force: options.force,
        max_concurrent_moves: options.concurrency,
        dry_run: true,
        ..EvacuateRequest::default()
    };
    // This also finds an invalid option before the first cordon.
    let plans = request_evacuations(session, &hosts, &request).await?;
    if options.dry_run {
        let evacuation = Evacuation { plans, gateways, ..Evacuation::default() };
        let gateways = &evacuation.gateways;
        session.output.print(&evacuation, |it| format_plans(it, close_over))?;
        return pass_connections(session, gateways, close_over, true).await;
    }
    let request = EvacuateRequest { dry_run: false, ..request };
    let operations = tokio::select! {
        operations = evacuate_hosts(session, &hosts, &request) => operations?,
        Ok(()) = tokio::signal::ctrl_c() => {
            let is_member = |name: &str| hosts.iter().any(|host| host.name == name);
            cancel_evacuations(session, is_member).await.context("cannot cancel")?;
            bail!("interrupted: moves that were not yet released are cancelled");
        }
    };
    let notable = operations.iter().filter(|it| !it.has_succeeded() || !it.losses.is_empty());
    let details: String = notable.map(|it| format!("\n{}", format_operation(it))).collect();
    let failure_count = operations.iter().filter(|it| !it.has_succeeded()).count();
    if failure_count > 0 {
        session.output.print_if_json(&Evacuation { operations, gateways, ..Default::default() })?;
        bail!(
            "{failure_count} hosts of zone {name} are not empty; no gateway was drained{details}"
        );
    }
    // The handler of SIGINT stays installed, so the signal no longer ends the process by itself.
    let gateways = tokio::select! {
        gateways = empty_gateways(session, gateways, close_over) => gateways?,
        Ok(()) = tokio::signal::ctrl_c() => {
            bail!("interrupted: only the evacuations and drains of gateways that have begun continue");
        }
    };
    let (host_count, gateway_count) = (hosts.len(), gateways.len());
    let text =
        format!("emptied {host_count} hosts and {gateway_count} gateways of zone {name}{details}");
    let has_loss = operations.iter().any(|operation| !operation.losses.is_empty());
    let evacuation = Evacuation { operations, gateways, ..Evacuation::default() };
    print_completion(&session.output, &evacuation, text, has_loss)
}

/// Refuses an evacuation that would leave the zone's services or clients no node.
fn check_remaining_nodes(name: &str, nodes: &ZoneNodes) -> Result<()> {
    ensure!(
        nodes.hosts.iter().all(|host| host.service_count == 0)
            || nodes.other_hosts.iter().any(|host| host.is_live && !host.is_cordoned),
        "no live, uncordoned host is outside zone {name}"
    );
    for Gateway { group, .. } in nodes.gateways.iter().filter(|it| it.is_live && !it.is_draining) {
        ensure!(
            nodes
                .other_gateways
                .iter()
                .any(|it| it.group == *group && it.is_live && !it.is_draining),
            "no gateway of group {group} accepts clients outside zone {name}"
        );
    }
    Ok(())
}

async fn request_evacuations(
    session: &Session,
    hosts: &[Host],
    request: &EvacuateRequest,
) -> Result<BTreeMap<String, OperationPlan>> {
    let mut plans = BTreeMap::new();
    for Host { name, .. } in hosts {
        let call = session.client.post(fill_parameter(path::HOST_EVACUATE, name)).json(request);
        plans.insert(name.clone(), call.send().await?);
    }
    Ok(plans)
}

async fn evacuate_hosts(
    session: &Session,
    hosts: &[Host],
    request: &EvacuateRequest,
) -> Result<Vec<Operation>> {
    // All are cordoned before the first move, so that no service moves within the zone.
    for Host { name, .. } in hosts.iter().filter(|host| !host.is_cordoned) {
        session.client.put(fill_parameter(path::HOST_CORDON, name)).send::<Committed>().await?;
    }
    // The history holds 1,000 operations, so the results are collected while later ones start.
    let mut operations = BTreeMap::<OperationId, Option<Operation>>::new();
    for batch in hosts.chunks(100) {
        let plans = request_evacuations(session, batch, request).await?;
        operations.extend(plans.values().filter_map(|plan| Some((plan.operation_id?, None))));
        update_operations(session, &mut operations).await?;
    }
    let mut progress = ProgressReporter::new();
    let poll = async || {
        update_operations(session, &mut operations).await?;
        let known = operations.values().flatten();
        let [done_count, total_count] =
            [Operation::finished_count, |it: &Operation| it.total_count]
                .map(|get_count| u64::from(known.clone().map(get_count).sum::<u32>()));
        progress.update(done_count, total_count, "moves");
        Ok(match known.clone().filter(|it| it.finished_at_ms.is_none()).count() {
            0 => Progress::Done(known.cloned().collect()),
            count => Progress::WaitingFor(format!(
                "{count} hosts, whose evacuation continues until `splice zone uncordon`"
            )),
        })
    };
    session.wait_until(poll).await
}

/// Reads the current state of each of `operations` that is not known to have finished.
async fn update_operations(
    session: &Session,
    operations: &mut BTreeMap<OperationId, Option<Operation>>,
) -> Result<()> {
    let listed: Vec<Operation> = session.client.get(path::OPERATIONS).send().await?;
    let mut listed: BTreeMap<_, _> = listed.into_iter().map(|it| (it.operation_id, it)).collect();
    for (id, operation) in operations {
        if operation.as_ref().is_none_or(|it| it.finished_at_ms.is_none()) {
            let current = listed.remove(id);
            *operation = Some(current.with_context(|| format!("operation {id} is not listed"))?);
        }
    }
    Ok(())
}

/// Returns once no gateway of `gateways` has a connection. Without `close_over`, those that can pass
/// theirs to another zone do so.
async fn empty_gateways(
    session: &Session,
    gateways: Vec<Gateway>,
    close_over: Option<Duration>,
) -> Result<Vec<Gateway>> {
    pass_connections(session, &gateways, close_over, false).await?;
    run_drains(session, &gateways, close_over, true).await
}

fn should_evacuate(gateway: &Gateway, close_over: Option<Duration>) -> bool {
    let has_peer_port = gateway.load.as_ref().is_some_and(|load| load.peer_address.is_some());
    has_peer_port && gateway.is_live && close_over.is_none()
}

/// Evacuates those of `gateways` that are set up for it to gateways that are not among them.
async fn pass_connections(
    session: &Session,
    gateways: &[Gateway],
    close_over: Option<Duration>,
    dry_run: bool,
) -> Result<()> {
    let sources = gateways.iter().filter(|gateway| should_evacuate(gateway, close_over));
    let names = Vec::from_iter(sources.map(|gateway| gateway.name.clone()));
    let excluded_gateways = gateways.iter().map(|gateway| gateway.name.clone()).collect();
    let request = GatewayEvacuationRequest { to: None, excluded_gateways, dry_run };
    let result = evacuate_gateways(session, &names, &request).await;
    result.map(drop).context("cannot pass the connections on (--close-over would close them)")
}

fn format_plans(
    Evacuation { plans, gateways, .. }: &Evacuation,
    close_over: Option<Duration>,
) -> String {
    let mut plans = plans.values().cloned();
    let merged = plans.next().map(|mut merged| {
        merged.moves.extend(plans.flat_map(|plan| plan.moves));
        format_dry_run(&merged)
    });
    let (evacuated, drained): (Vec<_>, _) =
        gateways.iter().partition(|gateway| should_evacuate(gateway, close_over));
    let groups = [(evacuated, "pass on"), (drained, "drain")];
    let lines =
        groups.iter().filter(|(gateways, _)| !gateways.is_empty()).map(|(gateways, verb)| {
            let count: u64 = gateways.iter().copied().map(count_connections).sum();
            format!("dry run: {} gateways would {verb} {count} connections", gateways.len())
        });
    Vec::from_iter(merged.into_iter().chain(lines)).join("\n")
}
