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

async function waitForTurns(signal) {
  signal.addEventListener("abort", () => endTurn());
  for (let index = 0; index < 3 && !signal.aborted; index++)
    await new Promise((resolve) => (endTurn = resolve));
}

async function discardBalance() {
  balance -= 1000;
  await waitUntilUnblocked();
}

await serve((context) => ({
  snapshot: () => JSON.stringify([balance, batch]),
  restore(snapshot) {
    [balance, batch] = JSON.parse(snapshot);
  },
  snapshotPart: () => "part",
  restorePart: waitUntilUnblocked,
  handleTimer: discardBalance,
  handleDrain({ signal }) {
    if (scenario === "late_part") context.markDirty(1);
    if (scenario === "slow_drain") return flushBatch();
    if (scenario === "waiting_drain") return waitForTurns(signal);
    if (scenario === "hung_drain") return discardBalance();
  },
  handleFreeze: { slow_freeze: flushBatch, hung_freeze: discardBalance }[scenario],
  async handleData(stream, data) {
    batch += Number(data);
    context.send(stream, `${balance + batch}\n`);
    endTurn();
    if (scenario === "hung_timer") context.setTimer(1, 0);
    if (scenario === "turns") await new Promise((resolve) => (endTurn = resolve));
  },
}));
