//! `splice service endpoints`.

use anyhow::Result;
use splice_api::{
    CreatedService, Endpoints, ErrorCode, Service,
    path::{self, fill_parameter},
};

use super::{output::format_table, session::Session};

pub async fn print_endpoints(session: &Session, name: &str) -> Result<()> {
    let request = session.client.get(fill_parameter(path::SERVICE_ENDPOINTS, name));
    session.output.print_response(request, format_endpoints).await
}

/// Adds the current endpoints to `service`, unless control is too old to have them.
pub async fn attach_endpoints(session: &Session, service: Service) -> Result<CreatedService> {
    let request = session.client.get(fill_parameter(path::SERVICE_ENDPOINTS, &service.name));
    let endpoints = match request.send().await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => None,
        result => Some(result?),
    };
    Ok(CreatedService { service, endpoints })
}

fn format_endpoints(endpoints: Endpoints) -> String {
    let rows = endpoints.gateways.into_iter().map(|gateway| {
        let ips: Vec<_> = gateway.public_ips.iter().map(ToString::to_string).collect();
        [gateway.name, ips.join(" "), gateway.urls.join(" ")]
    });
    format_table(["GATEWAY", "PUBLIC IPS", "URLS"], rows)
}
