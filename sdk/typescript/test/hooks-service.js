// The bank of tests/hooks_service.py.

import { existsSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

import { serve } from "splice-sdk";

const [scenario, directory] = process.argv.slice(2);
let [balance, batch, endTurn] = [0, 0, () => {}];

async function waitUntilUnblocked() {
  while (!existsSync(`${directory}/continue`)) {
    writeFileSync(`${directory}/blocked-${process.ppid}`, "");
    await setTimeout(10);
  }
}

async function flushBatch() {
  const amount = batch;
  batch = 0;
  await waitUntilUnblocked();
  balance += amount;
}

await serve((context) => ({
  snapshot: () => JSON.stringify([balance, batch]),
  restore(snapshot) {
    [balance, batch] = JSON.parse(snapshot);
  },
  snapshotPart: () => "part",
  restorePart: waitUntilUnblocked,
  handleDrain() {
    if (scenario === "late_part") context.markDirty(1);
    if (scenario === "slow_drain") return flushBatch();
  },
  handleFreeze: scenario === "slow_freeze" ? flushBatch : undefined,
  async handleData(stream, data) {
    batch += Number(data);
    context.send(stream, `${balance + batch}\n`);
    endTurn();
    if (scenario === "turns") await new Promise((resolve) => (endTurn = resolve));
  },
}));
