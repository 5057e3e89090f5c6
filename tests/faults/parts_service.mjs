// The parts and breakpoints of parts_service.py. Each read gets a line with the total as third field.

import { appendFileSync, existsSync, renameSync } from "node:fs";

import { serve } from "../../sdk/typescript/dist/src/index.js";

const PART_COUNT = 601;
const directory = process.argv[2];
const parts = new Map();
let [stepCount, total, drainedTotal] = [0, 0, 0];

function passBreakpoint(kind) {
  const event = { kind, time: Number(process.hrtime.bigint()) / 1e9, pid: process.ppid };
  appendFileSync(`${directory}/${process.ppid}.jsonl`, `${JSON.stringify(event)}\n`);
  try {
    renameSync(`${directory}/${kind}.armed`, `${directory}/${kind}.hit`);
  } catch {
    return;
  }
  const cell = new Int32Array(new SharedArrayBuffer(4));
  while (existsSync(`${directory}/${kind}.hit`)) Atomics.wait(cell, 0, 0, 2);
}

const buildPart = (step) => (step % 3 ? String(step).padEnd(1024) : undefined);
const setPart = (key, part) => (part ? parts.set(key, part) : parts.delete(key));

passBreakpoint("start");
await serve((context) => {
  function runSteps() {
    for (let count = stepCount ? 5 : PART_COUNT; count > 0; count--, stepCount++) {
      setPart(stepCount % PART_COUNT, buildPart(stepCount));
      context.markDirty(stepCount % PART_COUNT);
    }
  }

  return {
    listParts: () => parts.keys(),
    snapshotPart: (key) => parts.get(key),
    restorePart(key, part) {
      if (parts.size === 0) passBreakpoint("restore_part");
      setPart(key, part?.toString());
    },
    snapshot: () => JSON.stringify([stepCount, total]),
    restore(snapshot) {
      passBreakpoint("restore");
      [stepCount, total] = JSON.parse(snapshot.toString());
      for (let step = Math.max(0, stepCount - PART_COUNT); step < stepCount; step++) {
        if (parts.get(step % PART_COUNT) !== buildPart(step)) passBreakpoint("stale_parts");
      }
      if (existsSync(`${directory}/fail_restore`)) throw new Error("injected restore failure");
    },
    handleActivate() {
      passBreakpoint("activate");
      context.setTimer(0, 20);
    },
    handleTimer() {
      runSteps();
      context.setTimer(0, 20);
    },
    handleDrain() {
      drainedTotal = total + 2;
    },
    isDrained: () => total >= drainedTotal,
    handleFreeze() {
      runSteps();
      passBreakpoint("freeze");
    },
    handleData: (stream) => context.send(stream, `0 0 ${++total}\n`),
  };
});
