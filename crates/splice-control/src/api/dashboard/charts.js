// Draws the stalls of finished moves.

import { formatStall, formatTime, getElement } from "./elements.js";

const PLOT = { left: 64, right: 610, top: 16, bottom: 172 };
const STALL_BOUNDS_MS = [0.5, 1, 2, 5, 10, 25, 50, 100, 250, 1000, Infinity];

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(text);
  return shape;
}

function createLabel(x, y, text, anchor = "middle") {
  return createShape("text", { x, y, "text-anchor": anchor }, text);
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
    ...samples.map(({ timeMs, stallMs, service, isMeasured }) => {
      const tooltip = createShape("title", {}, `${service}: ${formatStall(stallMs)}`);
      const style = { r: 3, class: isMeasured ? "measured" : "unmeasured" };
      return createShape("circle", { cx: getX(timeMs), cy: getY(stallMs), ...style }, tooltip);
    }),
  );
}

function renderHistogram(stallsMs) {
  const counts = STALL_BOUNDS_MS.map(() => 0);
  for (const stall of stallsMs) counts[STALL_BOUNDS_MS.findIndex((bound) => stall <= bound)]++;
  const width = PLOT.right / counts.length;
  const shapes = counts.flatMap((count, index) => {
    const height = (count / Math.max(1, ...counts)) * (PLOT.bottom - PLOT.top - 8);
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

export function renderStalls(moves) {
  const samples = moves
    .flatMap((move) => {
      const releaseUs = move.gateway_stall_us ?? move.statistics?.stall_us;
      const isMeasured = move.gateway_stall_us != null;
      return [
        { move, stallUs: move.mode === "move" ? releaseUs : null, isMeasured },
        { move, stallUs: move.aborted_stall_us, isAborted: true },
      ];
    })
    .filter((sample) => sample.stallUs != null)
    .map(({ move, stallUs, ...flags }) => ({
      service: move.service,
      timeMs: move.finished_at_ms,
      stallMs: stallUs / 1000,
      ...flags,
    }));
  // No gateway measures an aborted attempt.
  const sorted = samples
    .filter((sample) => sample.isMeasured || sample.isAborted)
    .map((sample) => sample.stallMs)
    .sort((left, right) => left - right);
  const formatQuantile = (share) => formatStall(sorted[Math.ceil(share * sorted.length) - 1]);
  getElement("stall-percentiles").textContent = sorted.length
    ? `Measured moves: ${sorted.length}, p50 ${formatQuantile(0.5)}, ` +
      `p99 ${formatQuantile(0.99)}, max ${formatQuantile(1)}`
    : "No gateway has measured a move yet.";
  getElement("stalls").hidden = !samples.length;
  if (samples.length) {
    renderTimeline(samples);
    renderHistogram(sorted);
  }
}
