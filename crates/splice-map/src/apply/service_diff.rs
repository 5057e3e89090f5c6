//! Describes a change of a definition without the values of its environment, which may be secrets.

use std::collections::BTreeSet;

use splice_api::{ServiceChange, ServiceSpec};

use crate::service::Revision;

/// Returns `None` if the definitions have the same effect.
pub(super) fn describe_change(
    current: Option<&ServiceSpec>,
    next: &ServiceSpec,
) -> Option<ServiceChange> {
    let (old_lines, new_lines) = (current.map(list_lines).unwrap_or_default(), list_lines(next));
    let mut diff: Vec<_> =
        old_lines.difference(&new_lines).map(|line| format!("- {line}")).collect();
    diff.extend(new_lines.difference(&old_lines).map(|line| format!("+ {line}")));
    for (key, value) in current.iter().flat_map(|spec| &spec.environment) {
        if next.environment.get(key).is_some_and(|next_value| next_value != value) {
            diff.push(format!("~ environment {key:?}"));
        }
    }
    diff.sort_by(|first, second| first.split(' ').nth(1).cmp(&second.split(' ').nth(1)));
    (!diff.is_empty()).then(|| ServiceChange {
        name: next.name.clone(),
        is_created: current.is_none(),
        changes_revision: current
            .is_some_and(|it| Revision::from_spec(it) != Revision::from_spec(next)),
        diff,
    })
}

/// Quotes users' text, so that it cannot pass for another line or a terminal's control sequence.
fn list_lines(spec: &ServiceSpec) -> BTreeSet<String> {
    let ServiceSpec {
        listen,
        command,
        environment,
        labels,
        working_directory,
        replicas,
        outbound,
        name: _,
        group: _,
        host: _,
    } = spec;
    let mut lines = BTreeSet::from([format!("group {}", spec.group_name())]);
    lines.extend(listen.iter().map(|url| format!("listen {url}")));
    lines.extend((!command.is_empty()).then(|| format!("command {command:?}")));
    lines.extend(environment.keys().map(|key| format!("environment {key:?}")));
    lines.extend(labels.iter().map(|(key, value)| format!("label {key:?} = {value:?}")));
    lines.extend(working_directory.iter().map(|path| format!("working_directory {path:?}")));
    lines.extend((*replicas > 0).then(|| format!("replicas {replicas}")));
    lines.extend(outbound.destinations.iter().map(|it| format!("outbound.destination {it}")));
    lines.extend(outbound.resettable.iter().map(|it| format!("outbound.resettable {it}")));
    lines.extend(outbound.max_connections.map(|it| format!("outbound.max_connections {it}")));
    lines
}
