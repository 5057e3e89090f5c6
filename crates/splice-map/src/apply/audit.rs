//! The text of audit entries.

use splice_api::MoveMode;

use crate::{Command, Decision};

/// Returns `None` for the routine steps of a move, which its own record describes.
pub(super) fn describe_command(command: &Command) -> Option<String> {
    Some(match command {
        Command::CreateService(spec) => format!("create service {}", spec.name),
        Command::UpdateService { name, .. } => format!("update service {name}"),
        Command::ApplyServices(specs) => format!("apply {} service definitions", specs.len()),
        Command::DeleteService { name, .. } => format!("delete service {name}"),
        Command::RestartService { name } | Command::RestartWithOptions { name, .. } => {
            format!("restart service {name}")
        }
        Command::RequestMove(request) => {
            let target = request.to.as_ref().map(|host| format!(" to host {host}"));
            let force = if request.force { " with force" } else { "" };
            let verb = describe_mode(request.mode);
            format!("{verb} service {}{}{force}", request.service, target.unwrap_or_default())
        }
        Command::RequestBatch(batch) => format!("request a batch of {} moves", batch.moves.len()),
        Command::Reshuffle(request) => format!("reshuffle in mode {}", describe_mode(request.mode)),
        Command::Evacuate { host, .. } => format!("evacuate host {host}"),
        Command::StartRollout(request) => format!("start a rollout of {}", request.selection),
        Command::StartRollback(request) => format!("undo a deployment among {}", request.selection),
        Command::CancelMove(move_id) => format!("cancel move {move_id}"),
        Command::CancelOperation(operation_id) => format!("cancel operation {operation_id}"),
        Command::SetPolicy(update) => match &update.policy {
            Some(policy) => format!(
                "set the reshuffle policy to {} every {} ms",
                describe_mode(policy.mode),
                policy.interval_ms
            ),
            None => "disable the reshuffle policy".to_owned(),
        },
        Command::RegisterHost { name, registration } => {
            format!("register host {name} with pool {}", registration.pool)
        }
        Command::CordonHost { name, is_cordoned: true } => format!("cordon host {name}"),
        Command::CordonHost { name, is_cordoned: false } => format!("uncordon host {name}"),
        Command::RemoveHost { name, .. } => format!("remove host {name}"),
        Command::RegisterGateway { name, .. } => format!("register gateway {name}"),
        Command::DrainGateway { name, close_over_ms: Some(duration_ms), .. } => {
            format!("drain gateway {name}, closing over {duration_ms} ms")
        }
        Command::DrainGateway { name, is_draining: true, .. } => format!("drain gateway {name}"),
        Command::DrainGateway { name, is_draining: false, .. } => {
            format!("uncordon gateway {name}")
        }
        Command::RemoveGateway { name } => format!("remove gateway {name}"),
        Command::AddJoinToken { service, .. } => format!("add a join token to service {service}"),
        Command::RevokeJoinTokens { service } => format!("revoke join tokens of service {service}"),
        Command::Join { host, private_address, .. } => {
            format!("join an instance on {host} at {private_address}")
        }
        Command::Restore { backup } => format!("restore a backup of {} bytes", backup.len()),
        Command::ForceRestore { backup } => {
            format!("restore a backup of {} bytes with force", backup.len())
        }
        Command::Ban(command) => return command.describe_action(),
        Command::NodeToken(command) => command.describe_action(),
        Command::Template(command) => command.describe_action(),
        Command::RecordKey(_)
        | Command::RecordReply { .. }
        | Command::Flow(_)
        | Command::MovableIps(_) => return None,
        Command::UpdateOutbound(update) => crate::outbound::describe_update(update),
        Command::AdmitKey { subject, key_id } => format!("admit key {key_id} of {subject}"),
        Command::RevokeKeys { target, .. } => format!("revoke {target}"),
        Command::RecordAudit { action } => action.clone(),
        Command::Schedule(Decision::SetHostSilent { host, is_silent }) => {
            format!("mark host {host} as {}", if *is_silent { "silent" } else { "live" })
        }
        Command::Schedule(Decision::ExpireGateway { name, .. }) => {
            format!("take silent gateway {name} off the roster")
        }
        Command::Schedule(Decision::Rebalance(relocations)) => {
            format!("move {} services off busy hosts", relocations.len())
        }
        Command::Schedule(Decision::Recover(step)) => return step.describe_action(),
        Command::Schedule(_) | Command::AgentReports { .. } | Command::InstanceReports { .. } => {
            return None;
        }
    })
}

fn describe_mode(mode: MoveMode) -> &'static str {
    match mode {
        MoveMode::Move => "move",
        MoveMode::Readdress => "readdress",
    }
}
