//! The gateways' reports of their UDP flows.

use splice_api::{AccountedFlowReport, Committed};
use splice_map::{Command, FlowCommand};

use super::call::{Call, JsonResult};

/// A repeated report changes nothing, so it takes no idempotency key.
pub(super) async fn record_flows(call: Call, body: AccountedFlowReport) -> JsonResult<Committed> {
    let (gateway, AccountedFlowReport { report, account }) = (call.caller.get_name()?, body);
    let command = match account {
        Some(account) => FlowCommand::Account { gateway, report, account },
        None => FlowCommand::Report { gateway, report },
    };
    call.propose_command(Command::Flow(command), None).await
}
