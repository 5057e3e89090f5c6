// Renders the overview of the cluster, or of one service.

import { renderStalls } from "./charts.js";
import {
  createElement,
  createServiceLink,
  createState,
  formatCount,
  formatStall,
  formatTime,
  getElement,
  renderFigures,
  renderTable,
  renderText,
} from "./elements.js";

const MAX_MOVE_ROWS = 100;
const MAX_HOST_ROWS = 200;
const MAX_ZONE_ROWS = 20;
const SERVICE_KINDS = [
  "bind_error",
  "service_unavailable",
  "service_unreachable",
  "crash_loop",
  "listen_pending",
  "moves_blocked",
  "address_reused",
  "service_unprotected",
  "slow_checkpoints",
  "single_zone",
];

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatMebibytes = (bytes) => `${(bytes / 2 ** 20).toFixed(1)} MiB`;
const formatMicroseconds = (timeUs) => (timeUs == null ? null : formatStall(timeUs / 1000));
const formatInstance = (instance) => instance && `${instance.host} (${instance.private_address})`;
const isAboutService = (problem) => SERVICE_KINDS.includes(problem.kind) && problem.subject !== "";

/** A silent node's figures are those of its last heartbeat. */
const markIfStale = (node, text) =>
  node.is_live || text == null ? text : createState("stale", `${text} (stale)`);

/** Marks a sum over gateways that lacks a current report of one of them. */
function formatTraffic(load, field) {
  const text = formatCount(load?.[field]);
  return load?.is_traffic_partial ? createState("stale", `${text} (partial)`) : text;
}

function formatRevision({ revision, pending_revision, is_pending_revision_failed, is_on_trial }) {
  const text = `${revision}${is_on_trial ? ", on trial" : ""}`;
  if (pending_revision == null) return text;
  const state = is_pending_revision_failed ? "has failed" : "is pending";
  return createState("warning", `${text} (${pending_revision} ${state})`);
}

function createLiveness(node, restriction) {
  if (node.is_live && node.load === null) return "unknown";
  if (!node.is_live) return createState("bad", "silent");
  return createState(restriction ? "warning" : "good", restriction || "live");
}

/** A service's page omits only the problems of other services, since any node's may affect it. */
function renderProblems(problems, serviceName) {
  const isShown = (problem) =>
    !serviceName || !isAboutService(problem) || problem.subject === serviceName;
  const columns = {
    Severity: ({ severity }) => createState(severity === "critical" ? "bad" : "warning", severity),
    Kind: (problem) => problem.kind.replaceAll("_", " "),
    Subject: (problem) =>
      isAboutService(problem) ? createServiceLink(problem.subject) : problem.subject || null,
    Problem: (problem) => problem.message,
  };
  const rows = problems.filter(isShown);
  getElement("problem-kinds").textContent = [...new Set(rows.map(columns.Kind))].join(", ");
  renderTable("problems", rows, columns, createState("good", "None"));
}

function renderClusterFigures(status) {
  const liveGateways = status.gateways.filter((gateway) => gateway.is_live);
  const count = formatCount(sumValues(liveGateways.map(({ load }) => load?.connection_count ?? 0)));
  const isComplete = status.gateways.every((gateway) => gateway.is_live && gateway.load);
  const highlightIf = (isBad, value) => (isBad ? createState("bad", value) : value);
  const unavailableCount = status.unavailable_service_count;
  const unprotectedCount = status.unprotected_service_count;
  const isQuorumReduced = status.problems.some((problem) => problem.kind === "quorum_margin");
  renderFigures({
    Services: formatCount(status.service_count),
    Unavailable: highlightIf(unavailableCount > 0, formatCount(unavailableCount)),
    ...(status.replicated_service_count > 0 && {
      Unprotected: highlightIf(unprotectedCount > 0, formatCount(unprotectedCount)),
    }),
    Connections: isComplete ? count : createState("warning", `≥ ${count}`),
    "Active moves": formatCount(status.active_move_count),
    "Queued moves": formatCount(status.queued_move_count),
    "Quorum margin": highlightIf(isQuorumReduced, status.quorum_margin),
    Leader: status.leader,
  });
}

function renderServiceFigures({ status, services: [service], measurements }) {
  const load = measurements.loads[0];
  renderFigures({
    Host: service?.holder?.host ?? createState("bad", service ? "no holder" : "no such service"),
    Connections: formatTraffic(load, "connection_count"),
    "Messages/s": formatTraffic(load, "messages_per_s"),
    "CPU cores": load?.is_cpu_unknown ? "unknown" : load?.cpu_cores.toFixed(2),
    Revision: service && formatRevision(service),
    Generation: service?.generation,
    Epoch: service?.epoch,
  });
  renderText("last-failure", service?.last_failure ?? "None");
  const counts = new Map(Object.entries(measurements.connection_counts));
  renderTable("connections", status.gateways.filter((gateway) => counts.has(gateway.name)), {
    Gateway: (gateway) => gateway.name,
    Connections: (gateway) => markIfStale(gateway, formatCount(counts.get(gateway.name))),
  });
}

function renderZones(zones) {
  const classNames = { live: "good", degraded: "warning", silent: "bad" };
  const formatNodes = (liveCount, count, restrictedCount, restriction) =>
    `${formatCount(liveCount)} of ${formatCount(count)}` +
    (restrictedCount ? ` (${formatCount(restrictedCount)} ${restriction})` : "");
  const rows = zones.toSorted((left, right) => (left.state === "live") - (right.state === "live"));
  const columns = {
    Zone: (zone) => zone.name,
    State: (zone) => createState(classNames[zone.state], zone.state),
    "Live hosts": (zone) =>
      formatNodes(zone.live_host_count, zone.host_count, zone.cordoned_host_count, "cordoned"),
    "Live gateways": (zone) =>
      formatNodes(zone.live_gateway_count, zone.gateway_count, zone.draining_gateway_count, "draining"),
    "Live voters": (zone) => formatNodes(zone.live_voter_count, zone.voter_count),
    Services: (zone) => formatCount(zone.service_count),
    Instances: (zone) => formatCount(zone.instance_count),
  };
  const omittedCount = rows.length - MAX_ZONE_ROWS;
  const omission = `${formatCount(omittedCount)} more zones are in \`splice zone list\`.`;
  renderText("zones-omitted", omittedCount > 0 ? omission : "");
  renderTable("zones", rows.slice(0, MAX_ZONE_ROWS), columns);
}

function renderNodes({ hosts, gateways, members, zones, leader }) {
  renderZones(zones);
  const sortSilentFirst = (nodes) => nodes.toSorted((left, right) => left.is_live - right.is_live);
  const isUnrestricted = (host) => !host.is_cordoned && !host.quarantine_reason;
  const sortedHosts = hosts.toSorted((left, right) => isUnrestricted(left) - isUnrestricted(right));
  const omittedCount = hosts.length - MAX_HOST_ROWS;
  const omission = `${formatCount(omittedCount)} more hosts are in \`splice host list\`.`;
  renderText("hosts-omitted", omittedCount > 0 ? omission : "");
  renderTable("hosts", sortSilentFirst(sortedHosts).slice(0, MAX_HOST_ROWS), {
    Name: (host) => host.name,
    State: (host) =>
      createLiveness(host, host.is_cordoned ? "cordoned" : host.quarantine_reason && "quarantined"),
    Services: (host) => host.service_count,
    Moves: (host) => host.move_count,
    "Free addresses": (host) => formatCount(host.free_address_count),
    CPU: (host) => markIfStale(host, host.load && `${host.load.cpu_percent}%`),
    Release: (host) => host.load?.release,
    Zone: (host) => host.failure_domain,
  });
  renderTable("gateways", sortSilentFirst(gateways), {
    Name: (gateway) => gateway.name,
    State: (gateway) => createLiveness(gateway, gateway.is_draining && "draining"),
    Group: (gateway) => gateway.group,
    Connections: (gateway) => markIfStale(gateway, formatCount(gateway.load?.connection_count)),
    Buffers: (gateway) =>
      markIfStale(gateway, gateway.load && formatMebibytes(gateway.load.budget_used_bytes)),
    "Map lag": (gateway) => gateway.load && markIfStale(gateway, gateway.map_lag),
    Release: (gateway) => gateway.load?.release,
    Zone: (gateway) => gateway.failure_domain,
  });
  renderTable("members", members, {
    Name: (member) => member.name,
    State: (member) => createLiveness(member),
    Role: (member) => (!member.is_voter ? "learner" : member.name === leader ? "leader" : "voter"),
    Address: (member) => member.address,
    "Log lag": (member) => member.log_lag,
    Release: (member) => member.release,
    Zone: (member) => member.failure_domain,
  });
}

function createOperationState(operation) {
  if (operation.halt_reason) return createState("bad", `halted: ${operation.halt_reason}`);
  if (operation.finished_at_ms == null) return "running";
  if (operation.failed_count || operation.lost_count) return createState("bad", "failed");
  if (operation.state_loss_count) return createState("bad", "state lost");
  if (operation.reset_connection_count) return createState("warning", "clients reset");
  if (operation.cancelled_count) return createState("warning", "cancelled");
  return createState("good", "succeeded");
}

function renderOperations(operations) {
  renderTable("operations", operations, {
    Operation: (operation) => operation.operation_id,
    Kind: (operation) => [operation.kind.replace("_", " "), operation.host].join(" "),
    Started: (operation) => formatTime(operation.started_at_ms),
    Completed: ({ completed_count: value, total_count: max }) => {
      const bar = Object.assign(createElement("progress"), { max, value });
      return createElement("span", bar, ` ${formatCount(value)} of ${formatCount(max)}`);
    },
    Failed: (operation) => operation.failed_count,
    Cancelled: (operation) => operation.cancelled_count,
    "Targets lost": (operation) => operation.lost_count,
    "States lost": (operation) => operation.state_loss_count,
    State: createOperationState,
  });
  const failures = operations.flatMap(({ operation_id, failures, losses }) =>
    [...failures, ...losses].map((failure) => ({ operation_id, ...failure })),
  );
  renderTable("operation-failures", failures, {
    Operation: (failure) => failure.operation_id,
    Service: (failure) => createServiceLink(failure.service),
    Reason: (failure) => failure.reason,
  });
}

function createMoveLoss({ is_state_lost, reset_connection_count: count }) {
  if (is_state_lost) return createState("bad", "state and clients");
  return count ? createState("warning", `${formatCount(count)} clients`) : null;
}

function renderMoves(unfinished, finished) {
  const columns = {
    Move: (move) => move.move_id,
    Service: (move) => createServiceLink(move.service),
    Mode: (move) => move.mode,
    From: (move) => formatInstance(move.source),
    To: (move) => formatInstance(move.target),
  };
  renderTable("moves", unfinished.slice(0, MAX_MOVE_ROWS), {
    ...columns,
    Phase: (move) => move.phase,
    "Waiting for": (move) => move.waiting_for,
  });
  const listNewest = (isCompleted) =>
    finished
      .filter((move) => (move.outcome === "completed") === isCompleted)
      .sort((left, right) => right.finished_at_ms - left.finished_at_ms)
      .slice(0, MAX_MOVE_ROWS);
  const finishedColumns = { Time: (move) => formatTime(move.finished_at_ms), ...columns };
  renderTable("completed-moves", listNewest(true), {
    Time: finishedColumns.Time,
    Loss: createMoveLoss,
    ...finishedColumns,
    Connections: (move) => formatCount(move.statistics?.connection_count),
    "Source's freeze": (move) => formatMicroseconds(move.statistics?.stall_us),
    "Stall at gateways": (move) => formatMicroseconds(move.gateway_stall_us),
  });
  renderTable("failures", listNewest(false), {
    ...finishedColumns,
    "Source's freeze": (move) => formatMicroseconds(move.aborted_stall_us),
    Outcome: (move) => createState("warning", move.outcome),
    Reason: (move) => move.reason,
  });
  renderStalls(finished);
}

function renderFailovers(failovers) {
  renderTable("failovers", failovers.toReversed(), {
    Time: (failover) => formatTime(failover.promoted_at_ms),
    Service: (failover) => createServiceLink(failover.service),
    From: (failover) => failover.source_host,
    To: (failover) => failover.target_host,
    Restore: ({ promoted_at_ms: startMs, activated_at_ms: endMs }) =>
      endMs && formatStall(endMs - startMs),
    "Silence at gateways": (failover) => formatMicroseconds(failover.silence_us),
    Reason: (failover) => failover.reason,
  });
}

/** A service's page shows the losses of gateways too, since they may have had its clients. */
function renderLosses(losses, serviceName) {
  const isGateway = (loss) => loss.kind === "gateway_lost";
  const isShown = (loss) => !serviceName || isGateway(loss) || loss.subject === serviceName;
  const columns = {
    Time: (loss) => formatTime(loss.at_ms),
    Kind: (loss) => createState("bad", loss.kind.replaceAll("_", " ")),
    Subject: (loss) => (isGateway(loss) ? loss.subject : createServiceLink(loss.subject)),
    Loss: (loss) => loss.description,
  };
  renderTable("losses", losses.filter(isShown).reverse(), columns, createState("good", "None"));
}

function renderServices({ services, match_count, page, page_count, measurements }) {
  const loads = new Map(measurements.loads.map((load) => [load.service, load]));
  getElement("page").textContent =
    `${formatCount(match_count)} found, page ${page + 1} of ${page_count}`;
  Object.assign(getElement("previous-page"), { value: page - 1, disabled: page === 0 });
  Object.assign(getElement("next-page"), { value: page + 1, disabled: page + 1 === page_count });
  renderTable("services", services, {
    Name: (service) => createServiceLink(service.name),
    Host: (service) => service.holder?.host,
    Replica: ({ replicas, unprotected_reason: reason }) =>
      reason ? createState("warning", `unprotected: ${reason}`) : replicas[0]?.host,
    "Private address": (service) => service.holder?.private_address,
    Connections: (service) => formatTraffic(loads.get(service.name), "connection_count"),
    "Messages/s": (service) => formatTraffic(loads.get(service.name), "messages_per_s"),
    Revision: formatRevision,
    Listen: (service) => service.listen.join(" "),
    Labels: (service) => Object.entries(service.labels).map((pair) => pair.join("=")).join(" "),
    "Waiting for": ({ waiting_for }) => waiting_for && createState("bad", waiting_for),
  });
}

/** `serviceName` is null for the whole cluster. */
export function renderOverview(overview, serviceName) {
  const { status, finished_moves, operations, audit, measurements } = overview;
  document.body.dataset.view = serviceName ? "service" : "cluster";
  getElement("service-name").textContent = serviceName ? ` / ${serviceName}` : "";
  renderProblems(status.problems, serviceName);
  if (serviceName) renderServiceFigures(overview);
  else renderClusterFigures(status);
  renderNodes(status);
  renderOperations(operations);
  renderServices(overview);
  renderFailovers(status.failovers.filter(({ service }) => !serviceName || service === serviceName));
  renderLosses(overview.losses, serviceName);
  renderMoves(
    status.moves.filter((move) => !serviceName || move.service === serviceName),
    finished_moves,
  );
  const resetColumns = {
    Reason: (reset) => reset.reason,
    "Last 5 minutes": (reset) => formatCount(reset.five_minute_count),
    "Last hour": (reset) => formatCount(reset.hour_count),
  };
  renderTable("resets", measurements.resets, resetColumns, "None");
  const sinceMs = measurements.resets_complete_since_ms;
  getElement("resets-gap").textContent = sinceMs
    ? `Incomplete before the election at ${formatTime(sinceMs)}: a gateway has ended, or has not reported since.`
    : "";
  renderTable("audit", audit.reverse(), {
    Time: (entry) => formatTime(entry.committed_at_ms),
    Version: (entry) => entry.version,
    Actor: (entry) => entry.actor,
    Action: (entry) => entry.action,
  });
  getElement("updated").textContent =
    `Map version ${status.map_version}, updated ${formatTime(Date.now())}`;
}
