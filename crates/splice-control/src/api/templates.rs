//! Calls on templates.

use std::collections::BTreeMap;

use splice_api::{
    Committed, CreatedService, ServiceTemplate, TemplateServiceRequest, validate_name,
};
use splice_map::{Command, TemplateCommand};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};

pub(super) async fn list_templates(
    call: Call,
    _: NoBody,
) -> JsonResult<BTreeMap<String, ServiceTemplate>> {
    Ok(Json::new(&call.consensus.read_map().await?.list_templates()))
}

pub(super) async fn set_template(call: Call, template: ServiceTemplate) -> JsonResult<Committed> {
    let (name, template) = (call.parameter.clone(), template.into());
    call.write(Command::Template(TemplateCommand::Set { name, template })).await
}

pub(super) async fn delete_template(call: Call, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::Template(TemplateCommand::Delete { name: call.parameter.clone() })).await
}

pub(super) async fn create_from_template(
    call: Call,
    TemplateServiceRequest { name }: TemplateServiceRequest,
) -> JsonResult<CreatedService> {
    validate_name("service", &name)?;
    let (template, matchmaker) =
        (call.parameter.clone(), call.caller.get_matchmaker().map(str::to_owned));
    call.write(Command::Template(TemplateCommand::CreateService { template, name, matchmaker }))
        .await
}
