//! Operators' calls on services.

use splice_api::{
    ApplyRequest, ApplyResult, Committed, CreatedService, Service, ServiceSpec, ServiceUpdate,
    VersionQuery, WaitQuery,
};
use splice_map::{Command, Topic};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};

pub(super) async fn list_services(call: Call, _: NoBody) -> JsonResult<Vec<Service>> {
    call.read_list(|map, _| map.list_services()).await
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
        |map| map.get_service(&call.parameter),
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
    call.write(Command::DeleteService { name: call.parameter.clone(), expected_version }).await
}

pub(super) async fn restart_service(call: Call, _: NoBody) -> JsonResult<Service> {
    call.write(Command::RestartService { name: call.parameter.clone() }).await
}
