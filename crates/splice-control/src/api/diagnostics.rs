//! Calls about instances' logs and gateways' events.

use splice_api::{
    GatewayEventReport, LogAnswer, LogPage, LogQuery, LogRequest, WaitQuery, validate_name,
};

use super::{
    body::Json,
    call::{Call, JsonResult},
};
use crate::diagnostics::DiagnosticRequest;

/// The service need not exist, since its logs outlast it.
pub(super) async fn read_logs(call: Call, request: LogRequest) -> JsonResult<LogPage> {
    validate_name("service", &call.parameter)?;
    let request = DiagnosticRequest::ReadLogs { service: call.parameter, request };
    call.consensus.call_diagnostics(&request).await.map(Json::from_text)
}

pub(super) async fn poll_log_queries(
    call: Call<WaitQuery>,
    answer: LogAnswer,
) -> JsonResult<Option<LogQuery>> {
    let (host, wait_ms) = (call.caller.get_name()?, call.query.wait_ms);
    let request = DiagnosticRequest::PollLogQueries { host, answer, wait_ms };
    call.consensus.call_diagnostics(&request).await.map(Json::from_text)
}

pub(super) async fn record_gateway_events(
    call: Call,
    report: GatewayEventReport,
) -> JsonResult<u64> {
    let request = DiagnosticRequest::RecordEvents { gateway: call.caller.get_name()?, report };
    call.consensus.call_diagnostics(&request).await.map(Json::from_text)
}
