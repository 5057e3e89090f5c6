//! Operators' calls on services.

use splice_api::{
    ApplyRequest, ApplyResult, Committed, CreatedService, ErrorCode, Gateway, GatewayHeartbeat,
    RestartQuery, Service, ServiceSpec, ServiceUpdate, VersionQuery, WaitQuery,
};
use splice_map::{Command, TemplateCommand, Topic};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};
use crate::leader_request::LeaderRequest;

pub(super) async fn list_services(call: Call, _: NoBody) -> JsonResult<Vec<Service>> {
    let Some(matchmaker) = call.caller.get_matchmaker().map(str::to_owned) else {
        return call.read_list(|map, _| map.list_services()).await;
    };
    call.consensus.wait_for_barrier().await?;
    let reading = call.consensus.replica.read_in_background(move |map| {
        let mut services = Vec::new();
        for service in map.list_services() {
            match map.check_matchmaker(&matchmaker, &service.name) {
                Err(error) if error.code == ErrorCode::Forbidden => {}
                result => services.push(result.map(|()| service)?),
            }
        }
        Ok(Json::new(&services))
    });
    reading.await
}

pub(super) async fn list_service_gateways(call: Call, _: NoBody) -> JsonResult<Vec<Gateway>> {
    let service = call.get_service(&*call.consensus.read_map().await?)?;
    let mut gateways: Vec<Gateway> =
        call.call_leader(LeaderRequest::ListGateways).await?.decode()?;
    gateways.retain(|gateway| gateway.group == service.group);
    for load in gateways.iter_mut().filter_map(|gateway| gateway.load.as_mut()) {
        let GatewayHeartbeat { applied_version, mut listen_errors, .. } = std::mem::take(load);
        listen_errors.retain(|error| error.service_id == service.service_id);
        (load.applied_version, load.listen_errors) = (applied_version, listen_errors);
    }
    Ok(Json::new(&gateways))
}

pub(super) async fn create_service(call: Call, spec: ServiceSpec) -> JsonResult<CreatedService> {
    call.write(Command::CreateService(spec)).await
}

pub(super) async fn apply_services(call: Call, request: ApplyRequest) -> JsonResult<ApplyResult> {
    let ApplyRequest { services, dry_run } = request;
    if !dry_run {
        return call.write(Command::ApplyServices(services)).await;
    }
    call.consensus.wait_for_barrier().await?;
    let result = call.consensus.replica.read_in_background(move |map| map.diff_services(&services));
    Ok(Json::new(&result.await?))
}

pub(super) async fn get_service(call: Call<WaitQuery>, _: NoBody) -> JsonResult<Service> {
    call.poll_value(
        |map| call.get_service(map),
        |service| {
            let is_waiting = service.holder.is_none() || !service.pending_listen.is_empty();
            is_waiting.then_some(Topic::Service(service.service_id))
        },
    )
    .await
}

pub(super) async fn update_service(call: Call, update: ServiceUpdate) -> JsonResult<Service> {
    call.write(Command::UpdateService { name: call.parameter.clone(), update }).await
}

pub(super) async fn delete_service(call: Call<VersionQuery>, _: NoBody) -> JsonResult<Committed> {
    let expected_version = call.query.expected_version;
    let name = call.parameter.clone();
    let command = match call.caller.get_matchmaker().map(str::to_owned) {
        Some(matchmaker) => {
            Command::Template(TemplateCommand::DeleteService { name, expected_version, matchmaker })
        }
        None => Command::DeleteService { name, expected_version },
    };
    call.write(command).await
}

pub(super) async fn restart_service(call: Call<RestartQuery>, _: NoBody) -> JsonResult<Service> {
    let (name, RestartQuery { keep_revision, discard_state }) =
        (call.parameter.clone(), call.query);
    let command = match keep_revision || discard_state {
        true => Command::RestartWithOptions { name, keep_revision, discard_state },
        false => Command::RestartService { name },
    };
    call.write(command).await
}
