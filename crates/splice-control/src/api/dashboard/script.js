// Renders the overview. All values enter the page as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const PLOT = { left: 64, right: 610, top: 16, bottom: 172 };
const STALL_BOUNDS_MS = [0.5, 1, 2, 5, 10, 25, 50, 100, 250, 1000, Infinity];

const getElement = (id) => document.getElementById(id);
const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString();
const formatStall = (stallMs) => `${Number(stallMs.toPrecision(3))} ms`;
const formatMebibytes = (bytes) => `${(bytes / 2 ** 20).toFixed(1)} MiB`;

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => child ?? "–"));
  return element;
}

function createState(isGood, text) {
  return Object.assign(createElement("span", text), { className: isGood ? "good" : "bad" });
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(text);
  return shape;
}

function createLabel(x, y, text, anchor = "middle") {
  return createShape("text", { x, y, "text-anchor": anchor }, text);
}

/** Renders `rows`. `columns` maps each heading to a function from a row to its cell. */
function renderTable(id, rows, columns) {
  const createRow = (tag, cells) =>
    createElement("tr", ...cells.map((cell) => createElement(tag, cell)));
  const body = rows.map((row) => createRow("td", Object.values(columns).map((get) => get(row))));
  const table = createElement("table", createRow("th", Object.keys(columns)), ...body);
  const content = rows.length ? table : createElement("p", "None");
  // An unchanged table stays, and with it the user's text selection.
  if (!content.isEqualNode(getElement(id).firstChild)) getElement(id).replaceChildren(content);
}

function renderTimeline(samples) {
  const times = samples.map((sample) => sample.timeMs);
  const [firstMs, lastMs] = [Math.min(...times) - 1000, Math.max(...times) + 1000];
  const largestMs = Math.max(0.001, ...samples.map((sample) => sample.stallMs));
  const magnitude = 10 ** Math.floor(Math.log10(largestMs));
  const limitMs = Math.ceil(largestMs / magnitude) * magnitude;
  const getX = (timeMs) =>
    PLOT.left + ((timeMs - firstMs) / (lastMs - firstMs)) * (PLOT.right - PLOT.left);
  const getY = (stallMs) => PLOT.bottom - (stallMs / limitMs) * (PLOT.bottom - PLOT.top);
  getElement("stall-timeline").replaceChildren(
    ...[0, limitMs / 2, limitMs].flatMap((tick) => [
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(tick), y2: getY(tick) }),
      createLabel(PLOT.left - 6, getY(tick) + 4, formatStall(tick), "end"),
    ]),
    createLabel(PLOT.left, PLOT.bottom + 20, formatTime(firstMs), "start"),
    createLabel(PLOT.right, PLOT.bottom + 20, formatTime(lastMs), "end"),
    ...samples.map(({ timeMs, stallMs, service }) => {
      const tooltip = createShape("title", {}, `${service}: ${formatStall(stallMs)}`);
      return createShape("circle", { cx: getX(timeMs), cy: getY(stallMs), r: 3 }, tooltip);
    }),
  );
}

function renderHistogram(stallsMs) {
  const counts = STALL_BOUNDS_MS.map(() => 0);
  for (const stall of stallsMs) counts[STALL_BOUNDS_MS.findIndex((bound) => stall <= bound)]++;
  const width = PLOT.right / counts.length;
  const shapes = counts.flatMap((count, index) => {
    const height = (count / Math.max(...counts)) * (PLOT.bottom - PLOT.top - 8);
    const [x, y, bound] = [index * width, PLOT.bottom - height, STALL_BOUNDS_MS[index]];
    const range = bound < Infinity ? `≤ ${bound}` : `> ${STALL_BOUNDS_MS.at(-2)}`;
    return [
      createShape("rect", { x: x + 3, y, width: width - 6, height }),
      createLabel(x + width / 2, y - 4, count || ""),
      createLabel(x + width / 2, PLOT.bottom + 20, range),
    ];
  });
  const unit = createLabel(PLOT.right + 4, PLOT.bottom + 20, "ms", "start");
  getElement("stall-histogram").replaceChildren(...shapes, unit);
}

function renderStalls(moves) {
  const samples = moves
    .filter((move) => move.mode === "move" && move.statistics)
    .map((move) => ({
      service: move.service,
      timeMs: move.finished_at_ms,
      stallMs: move.statistics.stall_us / 1000,
    }));
  const sorted = samples.map((sample) => sample.stallMs).sort((left, right) => left - right);
  const formatQuantile = (share) => formatStall(sorted[Math.ceil(share * sorted.length) - 1]);
  getElement("stall-percentiles").textContent = sorted.length
    ? `${sorted.length} moves: p50 ${formatQuantile(0.5)}, p99 ${formatQuantile(0.99)}`
    : "No move has completed yet.";
  if (sorted.length) {
    renderTimeline(samples);
    renderHistogram(sorted);
  }
}

function renderSummary(status) {
  const liveGateways = status.gateways.filter((gateway) => gateway.is_live);
  const figures = {
    Services: status.service_count,
    "Without a holder": status.unavailable_service_count,
    Connections: liveGateways.reduce((sum, { load }) => sum + (load?.connection_count ?? 0), 0),
    "Active moves": status.active_move_count,
    "Queued moves": status.queued_move_count,
    Leader: status.leader,
  };
  getElement("summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", createElement("dt", name), createElement("dd", value.toLocaleString())),
    ),
  );
}

function renderNodes({ hosts, gateways, members, leader }) {
  const createLiveness = (node, restriction) =>
    createState(node.is_live && !restriction, node.is_live ? restriction || "live" : "silent");
  renderTable("hosts", hosts, {
    Name: (host) => host.name,
    State: (host) => createLiveness(host, host.is_cordoned && "cordoned"),
    Services: (host) => host.service_count,
    Moves: (host) => host.move_count,
    "Free addresses": (host) => host.free_address_count,
    CPU: ({ load }) => load && `${load.cpu_percent}%`,
  });
  renderTable("gateways", gateways, {
    Name: (gateway) => gateway.name,
    State: (gateway) => createLiveness(gateway, gateway.is_draining && "draining"),
    Group: (gateway) => gateway.group,
    Connections: ({ load }) => load?.connection_count,
    Buffers: ({ load }) => load && formatMebibytes(load.budget_used_bytes),
    "Map lag": (gateway) => gateway.map_lag,
  });
  renderTable("members", members, {
    Name: (member) => member.name,
    Role: (member) => (!member.is_voter ? "learner" : member.name === leader ? "leader" : "voter"),
    Address: (member) => member.address,
    "Log lag": (member) => member.log_lag,
  });
}

function renderMoves(unfinished, finished) {
  renderTable("moves", unfinished, {
    Move: (move) => move.move_id,
    Service: (move) => move.service,
    Mode: (move) => move.mode,
    Phase: (move) => move.phase,
    From: (move) => move.source?.host,
    To: (move) => move.target?.host,
    "Waiting for": (move) => move.waiting_for,
  });
  renderTable("failures", finished.filter((move) => move.outcome !== "completed").reverse(), {
    Time: (move) => formatTime(move.finished_at_ms),
    Service: (move) => move.service,
    Outcome: (move) => move.outcome,
    Reason: (move) => move.reason,
  });
  renderStalls(finished);
}

function renderOverview({ status, services, finished_moves, audit }) {
  renderSummary(status);
  renderNodes(status);
  renderMoves(status.moves, finished_moves);
  getElement("services-title").textContent =
    `Services (${services.length} of ${status.service_count})`;
  renderTable("services", services, {
    Name: (service) => service.name,
    Host: (service) => service.holder?.host ?? createState(false, service.waiting_for),
    "Private address": (service) => service.holder?.private_address,
    Generation: (service) => service.generation,
    Epoch: (service) => service.epoch,
    Listen: (service) => service.listen.join(" "),
    Labels: (service) => Object.entries(service.labels).map((pair) => pair.join("=")).join(" "),
  });
  renderTable("audit", audit.reverse(), {
    Time: (entry) => formatTime(entry.committed_at_ms),
    Version: (entry) => entry.version,
    Actor: (entry) => entry.actor,
    Action: (entry) => entry.action,
  });
  getElement("updated").textContent =
    `Map version ${status.map_version}, updated ${formatTime(Date.now())}`;
}

async function refreshPage() {
  const filter = getElement("filter").value;
  try {
    const response = await fetch(`/dashboard/overview?${encodeURIComponent(filter)}`, {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    if (!response.ok) throw new Error(body.message);
    if (filter === getElement("filter").value) renderOverview(body);
    getElement("error").hidden = true;
  } catch (error) {
    getElement("error").textContent = `This page is out of date: ${error.message}`;
    getElement("error").hidden = false;
  }
}

getElement("filter").addEventListener("input", refreshPage);
while (true) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
