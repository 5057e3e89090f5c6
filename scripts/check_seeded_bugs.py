"""Put bugs into a copy of the protocol code, and check that the simulator catches each one."""

import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The rarest bug fails about one seed in 600.
SEED_COUNT = 10_000
BATCH_SEED_COUNT = 250
# One build holds all bugs, and this expression selects one of them at run time.
SELECTOR_SOURCE = """{{
    static IS_SELECTED: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var("SEEDED_BUG").unwrap() == "{name}");
    *IS_SELECTED
}}"""


@dataclass(frozen=True)
class Bug:
    """A replacement in one file under crates/, and a pattern of the promises that it may break.

    `IS_ENABLED` in `replacement` stands for whether the bug is selected. Replacements with the same
    `name` form one bug.
    """

    name: str
    file: str
    original: str
    replacement: str
    promise: str
    simulator_options: tuple[str, ...] = ()


BUGS = [
    Bug(
        "skip the identity check",
        "splice-proto/src/upstream/mod.rs",
        "if dialer.placement.instance_id != peer {",
        "if !IS_ENABLED && dialer.placement.instance_id != peer {",
        "P1",
    ),
    Bug(
        "acknowledge while frozen",
        "splice-proto/src/holder/input.rs",
        "let tunnel_id = link.tunnel_id.filter(|_| is_running);",
        """if let Some(cursor) = link.link.receive_cursor.filter(|_| IS_ENABLED && !is_running) {
            link.link.send_message(LinkMessage::Acknowledge(cursor + size as u64));
        }
        let tunnel_id = link.tunnel_id.filter(|_| is_running);""",
        "P2",
    ),
    Bug(
        "activate on a timeout",
        "splice-proto/src/holder/timers.rs",
        "self.expire_links_and_tunnels();",
        """if IS_ENABLED && self.next_tunnel_id > 0 { self.handle_release(self.placement.epoch); }
        self.expire_links_and_tunnels();""",
        "P1",
    ),
    Bug(
        "resume one byte off",
        "splice-proto/src/tunnel/segment_runs.rs",
        "let start_index = std::mem::take(&mut start_index);",
        "let start_index = std::mem::take(&mut start_index).saturating_sub(IS_ENABLED.into());",
        "P2",
    ),
    # The wrong service refuses the stream, so its client is reset instead of misrouted.
    Bug(
        "use a stale service key",
        "splice-gateway-core/src/worker/mod.rs",
        "keys.retain(|other| *other != key);",
        "keys.retain(|other| *other != key || IS_ENABLED);",
        "P2",
    ),
    Bug(
        "use a stale service key",
        "splice-gateway-core/src/worker/mod.rs",
        "self.service_keys.get(&id).cloned().unwrap_or_default()",
        """let keys = self.service_keys.get(&id).into_iter().flatten().copied();
        keys.filter(|&key| self.backends.contains_key(key)).collect()""",
        "P2",
    ),
    Bug(
        "use a stale service key",
        "splice-gateway-core/src/worker/mod.rs",
        "keys.filter(|&key| self.backends[key].class == class).min_by_key(get_rank)",
        """let stale_key = keys.clone().rfind(|&key| !self.backends.contains_key(key));
        let is_match = |backend: &Backend<L>| backend.class == class;
        let keys = keys.filter(|&key| self.backends.get(key).is_some_and(is_match));
        keys.min_by_key(get_rank).or(stale_key)""",
        "P2",
    ),
    Bug(
        "use a stale service key",
        "splice-gateway-core/src/worker/mod.rs",
        "let route = service.get_initial_route()?;",
        """let get_slot = |key: ServiceKey| slotmap::Key::data(&key).as_ffi() as u32;
        let has_slot = |key: &ServiceKey| known_key.map(get_slot) == Some(get_slot(*key));
        if IS_ENABLED && let key @ Some(_) = self.backends.keys().find(has_slot) { return key; }
        let route = service.get_initial_route()?;""",
        "P2",
    ),
    Bug(
        "drop a backend that still has clients",
        "splice-gateway-core/src/worker/mod.rs",
        "if backend.service.has_connections() {",
        "if backend.service.has_connections() { idle_keys.extend(IS_ENABLED.then_some(key));",
        "P2",
    ),
    Bug(
        "fence a holder that a gateway hears",
        "splice-map/src/scheduler/loss.rs",
        "observation.is_heard_by_gateway(service)",
        "!IS_ENABLED && observation.is_heard_by_gateway(service)",
        "P7",
    ),
    Bug(
        "fence although the takeover cannot finish",
        "splice-map/src/scheduler/loss.rs",
        "find_blocker(observation, service, suspect, capacity)",
        "find_blocker(observation, service, suspect, capacity).filter(|_| !IS_ENABLED)",
        "P7",
    ),
    Bug(
        "treat an outage as a crash",
        "splice-map/src/scheduler/loss.rs",
        "if timer.is_outage {",
        "if timer.is_outage && !IS_ENABLED {",
        "P7",
    ),
    Bug(
        "leave a dead host its addresses",
        "splice-map/src/scheduler/replacement.rs",
        "if waiting_count == 0 {",
        "if waiting_count == 0 || IS_ENABLED {",
        "P7",
    ),
    Bug(
        "activate a listen URL before its fence",
        "splice-map/src/apply/ownership.rs",
        "other.id() != service.id()",
        "other.id() != service.id() && !IS_ENABLED",
        "P1",
        ("--change-routes",),
    ),
    Bug(
        "acknowledge relayed refusals without applying them",
        "splice-proto/src/holder/refusals.rs",
        "self.handle_refusals(refusals);",
        "if !IS_ENABLED { self.handle_refusals(refusals); }",
        "P1",
        ("--change-routes",),
    ),
    Bug(
        "give a released URL's clients to a wider URL at once",
        "splice-gateway-core/src/fences.rs",
        "&fence.released_urls,",
        "if !IS_ENABLED { &fence.released_urls } else { &[] },",
        "P1",
        ("--change-routes",),
    ),
    # Invariant 1 of replicas: output commit.
    Bug(
        "send output past the gate",
        "splice-sdk/src/instance/links.rs",
        "let holder = (!self.is_gated).then_some(&mut *holder);",
        "let holder = (!self.is_gated || IS_ENABLED).then_some(&mut *holder);",
        "P[29]",
        ("--replicas",),
    ),
    Bug(
        "release the output of an unacknowledged checkpoint",
        "splice-sdk/src/instance/links.rs",
        "self.released_sequence = sequence;",
        "self.released_sequence = sequence + u64::from(IS_ENABLED);",
        "P[29]",
        ("--replicas",),
    ),
    Bug(
        "issue a tunnel id again after a failover",
        "splice-proto/src/holder/replica.rs",
        "Some((versions, self.next_tunnel_id))",
        "Some((versions, if IS_ENABLED { 0 } else { self.next_tunnel_id }))",
        "P[129]",
        ("--replicas",),
    ),
    # 2: checkpointed log bytes never change.
    Bug(
        "extend a frame that the replica has",
        "splice-proto/src/tunnel/writer.rs",
        "(self.log.end(), None);",
        "(self.log.end(), self.unsent_data.filter(|_| IS_ENABLED));",
        "P[279]",
        ("--replicas",),
    ),
    # 3: checkpoints are atomic.
    Bug(
        "apply a checkpoint before it is complete",
        "splice-sdk/src/transfer/replica.rs",
        "if self.sequence.is_none() =>",
        "if self.sequence.is_none() || IS_ENABLED =>",
        "P[29]",
        ("--replicas",),
    ),
    # 4: the gate closes first.
    Bug(
        "report a replica in sync before its first checkpoint",
        "splice-sdk/src/instance/replication.rs",
        "driver.connect_replica(&replica)?));",
        """driver.connect_replica(&replica)?));
        if IS_ENABLED {
            driver.queue_report(InstanceReport::ReplicaInSync { epoch: replica.epoch });
        }""",
        "P9",
        ("--replicas",),
    ),
    # 5: Raft chooses once.
    Bug(
        "open the gate on a timeout",
        "splice-sdk/src/instance/replication.rs",
        "*next_request_time = Some(now + REQUEST_INTERVAL);",
        """*next_request_time = Some(now + REQUEST_INTERVAL);
        if IS_ENABLED { self.links.open_gate(); }""",
        "P[29]",
        ("--replicas",),
    ),
    Bug(
        "promote a replica that is not in sync",
        "splice-map/src/service/replica/failover.rs",
        ".filter(|_| self.replication.is_in_sync())?;",
        ".filter(|_| self.replication.is_in_sync() || IS_ENABLED)?;",
        "P9",
        ("--replicas",),
    ),
    # 6: of a move's source, target and their replicas, only one continues.
    Bug(
        "reveal a release that the replica has not stored",
        "splice-sdk/src/instance/move_protection.rs",
        "if self.source.is_some() && self.is_gated() {",
        "if self.source.is_some() && self.is_gated() && !IS_ENABLED {",
        "P[129]",
        ("--replicas", "--move-faults"),
    ),
    Bug(
        "stage before the target's replica has the checkpoint",
        "splice-sdk/src/transfer/target.rs",
        "!it.is_answered()",
        "!it.is_answered() && !IS_ENABLED",
        "P9",
        ("--replicas", "--move-faults"),
    ),
    Bug(
        "activate a target with an open gate",
        "splice-sdk/src/instance/handover.rs",
        "self.links.close_gate();",
        "if !IS_ENABLED { self.links.close_gate(); }",
        "P[29]",
        ("--replicas", "--move-faults"),
    ),
    Bug(
        "send a dirty part only to a move's target",
        "splice-sdk/src/context/mod.rs",
        ".chain(&mut self.replica_copier)",
        ".chain(&mut self.replica_copier).take(2 - usize::from(IS_ENABLED))",
        "P[29]",
        ("--replicas", "--move-faults"),
    ),
    Bug(
        "drop the replica of a dead holder at an admission",
        "splice-map/src/service/moves.rs",
        "if !can_keep_replica {",
        "if IS_ENABLED { self.drop_replica(); } else if !can_keep_replica {",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "release the replica of a dead holder without a query",
        "splice-map/src/service/replica/query.rs",
        ".as_mut().filter(|it| it.state == ReplicaState::InSync)",
        ".as_mut().filter(|it| it.state == ReplicaState::InSync && !IS_ENABLED)",
        "P9",
        ("--replicas", "--replica-releases"),
    ),
    Bug(
        "ping no gateway while the release waits for the replica",
        "splice-proto/src/holder/replica.rs",
        "self.select_links(|_| true)",
        "self.select_links(|link| !(IS_ENABLED && link.is_finished))",
        "P[79]",
        ("--replicas", "--move-faults", "--isolated-hosts"),
    ),
    Bug(
        "drop the replica of a holder that reaches no gateway",
        "splice-sdk/src/instance/replica_query.rs",
        "if !is_replica && responder.can_defer {",
        "if !is_replica && responder.can_defer && !IS_ENABLED {",
        "P9",
        ("--replicas", "--move-faults", "--isolated-hosts"),
    ),
    Bug(
        "reuse a relayed part that has changed",
        "splice-sdk/src/transfer/relayed_parts.rs",
        "digest == self.compute_digest(part)",
        "digest == self.compute_digest(part) || IS_ENABLED",
        "P[29]",
        ("--replicas", "--move-faults"),
    ),
    # 7: fences cover the replica.
    Bug(
        "leave a replica out of fences",
        "splice-map/src/service/reports.rs",
        "self.advance_replica(placement.epoch, ReplicaState::Starting, cluster);",
        """self.advance_replica(placement.epoch, ReplicaState::Starting, cluster);
        self.instances.iter_mut().filter(|it| IS_ENABLED && it.id() == instance_id)
            .for_each(|it| it.may_be_active = false);""",
        "P[19]",
        ("--replicas", "--change-routes"),
    ),
    # 8: a slow handler is not a failure.
    Bug(
        "ignore the holder's answers to probes",
        "splice-sdk/src/transfer/replica.rs",
        "driver.take_probe_answer()",
        "driver.take_probe_answer().filter(|_| !IS_ENABLED)",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "drop a replica for a lost segment",
        "splice-sdk/src/transfer/monitor.rs",
        "if self.is_probing()",
        "if !IS_ENABLED && self.is_probing()",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "keep a replica that answers only probes",
        "splice-sdk/src/transfer/monitor.rs",
        "(duration >= timeout + RETRANSMISSION_MARGIN)",
        "(!IS_ENABLED && duration >= timeout + RETRANSMISSION_MARGIN)",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "answer probes for a hung replica",
        "splice-sdk/src/instance/promotion.rs",
        "ProbeResponder::EventLoop",
        "if IS_ENABLED { ProbeResponder::Thread } else { ProbeResponder::EventLoop }",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "replace an instance although both reach control",
        "splice-map/src/service/replica/query.rs",
        "get_or_insert(instance_id) != instance_id",
        "get_or_insert(instance_id) != instance_id && !IS_ENABLED",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "keep fixed timeouts under delay spikes",
        "splice-sdk/src/transfer/delay.rs",
        "if !delay.is_zero()",
        "if !IS_ENABLED && !delay.is_zero()",
        "P9",
        ("--replicas",),
    ),
    # 9: a blocked holder pauses.
    Bug(
        "deliver events without acknowledgements",
        "splice-sdk/src/instance/mod.rs",
        "|| self.is_blocked()",
        "|| self.is_blocked() && !IS_ENABLED",
        "P9",
        ("--replicas",),
    ),
    # 10: failover cannot loop.
    Bug(
        "fail over after every exit",
        "splice-map/src/service/replica/failover.rs",
        "let exited_at_ms = self.replication.exited_at_ms;",
        "let exited_at_ms = self.replication.exited_at_ms.filter(|_| !IS_ENABLED);",
        "P9",
        ("--replicas",),
    ),
    # 11: a checkpoint has what changed.
    Bug(
        "take a checkpoint before the end of the service's turn",
        "splice-sdk/src/transfer/replicator.rs",
        "service.handle_turn_end(context);",
        "if !IS_ENABLED { service.handle_turn_end(context); }",
        "P[29]",
        ("--replicas",),
    ),
    Bug(
        "take a checkpoint without poll_freeze",
        "splice-sdk/src/service.rs",
        "self.poll_freeze(context)",
        "if IS_ENABLED { Poll::Ready(Ok(())) } else { self.poll_freeze(context) }",
        "P9",
        ("--replicas",),
    ),
    Bug(
        "omit bytes that were appended to a backlog",
        "splice-proto/src/tunnel/backlog.rs",
        "self.record_pushed_bytes(bytes.len());",
        "if !IS_ENABLED { self.record_pushed_bytes(bytes.len()); }",
        "P[29]",
        ("--replicas",),
    ),
    Bug(
        "write new output ahead of a client's backlog",
        "splice-gateway-core/src/relay/mod.rs",
        "if self.backlog.is_none() && !staged.is_empty() {",
        "if (IS_ENABLED || self.backlog.is_none()) && !staged.is_empty() {",
        "P2",
    ),
    Bug(
        "pass on output that follows an HTTP response",
        "splice-gateway-core/src/http/exchange.rs",
        "data.split_off(..body_len)",
        "data.split_off(..if IS_ENABLED { data.len() } else { body_len })",
        "P1",
    ),
    Bug(
        "lose a chunk of a backlog in an upgrade",
        "splice-gateway-core/src/relay/transfer.rs",
        "it.list_chunks()",
        "it.list_chunks().skip(IS_ENABLED.into())",
        "P2",
    ),
    Bug(
        "export a link that is still shared",
        "splice-gateway-core/src/worker/transfer.rs",
        "filter(|it| !it.is_exclusive())",
        "filter(|it| !it.is_exclusive() && (!IS_ENABLED || it.iter_users().count() > 1))",
        "P[1-9]",
    ),
    Bug(
        "leave the second channel selected after its messages",
        "splice-proto/src/link_sharing.rs",
        "Control::Select(0).encode(output);",
        "Control::Select(IS_ENABLED.into()).encode(output);",
        "P[1-9]",
    ),
    Bug(
        "confirm a version that a predecessor has not applied",
        "splice-gateway-core/src/upgrade/processes.rs",
        "heartbeat.applied_version = self.limit_version(heartbeat.applied_version);",
        """let version = self.limit_version(heartbeat.applied_version);
        if !IS_ENABLED { heartbeat.applied_version = version; }""",
        "P1",
    ),
    Bug(
        "ignore a commit that is queued at the timeout",
        "splice-gateway-core/src/upgrade/predecessor.rs",
        "Input::Reply(Reply::Commit)) =>",
        "Input::Reply(Reply::Commit)) if !(IS_ENABLED && self.step == Step::Cancelled) =>",
        "P2",
    ),
    Bug(
        "give a former player to the port's next owner",
        "splice-gateway-core/src/udp/admission.rs",
        "if ended_flow.is_some_and(",
        "if !IS_ENABLED && ended_flow.is_some_and(",
        "P1",
        ("--udp",),
    ),
    Bug(
        "drop a flow's queued datagrams in an upgrade",
        "splice-gateway-core/src/udp/transfer.rs",
        "for data in &state.queued_datagrams {",
        "for data in state.queued_datagrams.iter().filter(|_| !IS_ENABLED) {",
        "P2",
        ("--udp",),
    ),
    Bug(
        "let one source fill a gateway",
        "splice-gateway-core/src/admission.rs",
        "if is_under_pressure && held_count",
        "if is_under_pressure && !IS_ENABLED && held_count",
        "P8",
        ("--floods",),
    ),
    Bug(
        "give clients the reserved descriptors",
        "splice-gateway-core/src/admission.rs",
        "descriptor_limit.saturating_sub(reserved_count)",
        "descriptor_limit.saturating_sub(if IS_ENABLED { 0 } else { reserved_count })",
        "P8",
        ("--floods",),
    ),
    Bug(
        "count each address of an IPv6 prefix as a source",
        "splice-gateway-core/src/admission.rs",
        "Ipv6Addr::BITS - IPV6_SOURCE_PREFIX_LEN",
        "Ipv6Addr::BITS - if IS_ENABLED { 64 } else { IPV6_SOURCE_PREFIX_LEN }",
        "P8",
        ("--floods",),
    ),
    Bug(
        "sign a flood's handshakes in arrival order",
        "splice-gateway-core/src/handshake_queue.rs",
        "Class::Normal => Rank::Normal,",
        "Class::Normal => Rank::Normal, Class::LowPriority if IS_ENABLED => Rank::Normal,",
        "P8",
        ("--floods",),
    ),
    Bug(
        "displace another source's handshake before a flood's",
        "splice-gateway-core/src/handshake_queue.rs",
        "get_oldest(Class::LowPriority)",
        "get_oldest(Class::LowPriority).filter(|_| !IS_ENABLED)",
        "P8",
        ("--floods",),
    ),
    Bug(
        "let a flood take every signature",
        "splice-gateway-core/src/handshake_queue.rs",
        "Rank::LowPriority => self.is_mostly_signed(),",
        "Rank::LowPriority => self.is_mostly_signed() && !IS_ENABLED,",
        "P8",
        ("--floods",),
    ),
    Bug(
        "resume a committed batch after a timeout",
        "splice-gateway-core/src/evacuation/source.rs",
        "Some(SourceAction::Resend(self.decision))",
        "Some(if IS_ENABLED { self.abort_batch(id) } else { SourceAction::Resend(self.decision) })",
        "P11",
        ("--evacuations",),
    ),
    Bug(
        "leave an evacuated tunnel with its source",
        "splice-proto/src/holder/input.rs",
        "if owned.owner.name != link.gateway_name {",
        "if !IS_ENABLED && owned.owner.name != link.gateway_name {",
        "P2",
        ("--evacuations",),
    ),
]


def build_simulator(copy_directory: Path) -> Path:
    """Build a copy of the simulator with all bugs, and return the path of its binary."""
    for directory in ["crates", "tools"]:
        shutil.rmtree(copy_directory / directory, ignore_errors=True)
        shutil.copytree(ROOT / directory, copy_directory / directory)
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, copy_directory)
    for bug in BUGS:
        insert_bug(copy_directory / "crates" / bug.file, bug)
    command = ["cargo", "build", "--quiet", "--package=splice-sim", "--target-dir=target"]
    subprocess.run(command, cwd=copy_directory, check=True)
    return copy_directory / "target/debug/splice-sim"


def insert_bug(path: Path, bug: Bug) -> None:
    source = path.read_text()
    if source.count(bug.original) != 1:
        sys.exit(f"{bug.file} must contain {bug.original!r} exactly once")
    replacement = bug.replacement.replace("IS_ENABLED", SELECTOR_SOURCE.format(name=bug.name))
    path.write_text(source.replace(bug.original, replacement))


def find_violation(simulator: Path, bug: Bug) -> str | None:
    """Return the simulator's message about `bug.promise`, if it prints one."""
    command = [str(simulator), "--count", str(BATCH_SEED_COUNT), *bug.simulator_options]
    environment = os.environ | {"SEEDED_BUG": bug.name}
    for seed in range(0, SEED_COUNT, BATCH_SEED_COUNT):
        arguments = [*command, f"--seed={seed}"]
        result = subprocess.run(arguments, env=environment, capture_output=True, check=False)
        if match := re.search(f".*{bug.promise}: .*", result.stderr.decode()):
            return match[0]
    return None


def main() -> int:
    """Return 0 if the simulator catches every bug."""
    simulator = build_simulator(ROOT / "target/seeded-bugs")
    bugs = {bug.name: bug for bug in BUGS}.values()
    violations = [find_violation(simulator, bug) for bug in bugs]
    for bug, violation in zip(bugs, violations, strict=True):
        print(f"{bug.name}: {violation or 'NOT CAUGHT'}")
    return int(None in violations)


if __name__ == "__main__":
    sys.exit(main())
