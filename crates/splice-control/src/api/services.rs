//! Operators' calls on services.

use splice_api::{
    Committed, CreatedService, Service, ServiceSpec, ServiceUpdate, VersionQuery, WaitQuery,
};
use splice_map::{Command, Topic};

use super::{
    body::NoBody,
    call::{Call, JsonResult},
};

pub(super) async fn list_services(call: Call, _: NoBody) -> JsonResult<Vec<Service>> {
    call.read_list(|map, _| map.list_services()).await
}

pub(super) async fn create_service(call: Call, spec: ServiceSpec) -> JsonResult<CreatedService> {
    call.write(Command::CreateService(spec)).await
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
