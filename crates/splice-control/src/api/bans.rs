//! Calls on bans.

use splice_api::{
    AddBansRequest, ApiError, Ban, Committed, RemoveBansRequest, parse_client_prefix,
};
use splice_map::{BanCommand, Command};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};

pub(super) async fn list_bans(call: Call, _: NoBody) -> JsonResult<Vec<Ban>> {
    let bans = call.consensus.read_map().await?.list_bans();
    Ok(Json::new(&bans))
}

pub(super) async fn add_bans(
    call: Call,
    AddBansRequest { prefixes, service, duration_ms }: AddBansRequest,
) -> JsonResult<Committed> {
    let prefixes = parse_prefixes(&prefixes)?;
    call.write(Command::Ban(BanCommand::Add { prefixes, service, duration_ms })).await
}

pub(super) async fn remove_bans(
    call: Call,
    RemoveBansRequest { prefixes, service }: RemoveBansRequest,
) -> JsonResult<Committed> {
    let prefixes = parse_prefixes(&prefixes)?;
    call.write(Command::Ban(BanCommand::Remove { prefixes, service })).await
}

fn parse_prefixes(texts: &[String]) -> Result<Vec<splice_api::IpNet>, ApiError> {
    texts.iter().map(|text| parse_client_prefix(text)).collect()
}
