//! The gateways' reports of their UDP flows.

use splice_api::{Committed, FlowReport};
use splice_map::{Command, FlowCommand};

use super::call::{Call, JsonResult};

/// A repeated report changes nothing, so it takes no idempotency key.
pub(super) async fn record_flows(call: Call, report: FlowReport) -> JsonResult<Committed> {
    let command = FlowCommand::Report { gateway: call.caller.get_name()?, report };
    call.propose_command(Command::Flow(command), None).await
}
