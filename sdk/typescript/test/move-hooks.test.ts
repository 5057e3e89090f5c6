// The order of `handleFreeze`, `handleAbort`, client events and snapshots.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Event } from "../src/frames.js";
import { decodeFrames } from "../src/testing/instance.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

const STATELESS_SERVICE = { snapshot: () => "", restore() {} };

test("the close of a stream that its handler closed does not follow handleFreeze", async () => {
  let finishHandler = (_?: unknown) => {};
  const driver = await ServiceDriver.start((context) => ({
    ...STATELESS_SERVICE,
    handleMessage(stream) {
      context.close(stream);
      return new Promise((resolve) => (finishHandler = resolve));
    },
    handleFreeze: () => finishHandler(),
  }));
  await driver.sendMessage(1);
  await driver.sendMessage(1, "discarded");
  await driver.closeStream(1);
  await driver.holder.copyParts(Event.Prepare, 0);
  const { payload } = await driver.holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(
    decodeFrames(payload.subarray(0, -8)).map(({ type }) => type),
    [Event.Close],
  );
});

test("queued events wait for an asynchronous handleAbort", async () => {
  const calls: string[] = [];
  let finishHandler = (_?: unknown) => {};
  const driver = await ServiceDriver.start(() => ({
    ...STATELESS_SERVICE,
    handleMessage(_, message) {
      calls.push(`${message}`);
      if (message === "running") return new Promise((resolve) => (finishHandler = resolve));
    },
    handleFreeze: () => finishHandler(),
    handleAbort: () => sleep(20).then(() => calls.push("abort")),
  }));
  await driver.sendMessage(1, "running");
  await driver.sendMessage(1, "queued");
  await driver.holder.copyParts(Event.Prepare, 0);
  await driver.holder.requestAnswer(Event.Freeze, new Map());
  await driver.holder.sendEvent(Event.Resume);
  await driver.sendMessage(2, "later");
  assert.deepEqual(calls, ["running", "abort", "queued", "later"]);
});

for (const hasReplica of [false, true]) {
  test(`a snapshot waits for an aborted handleFreeze, hasReplica=${hasReplica}`, async () => {
    let [callCount, finishedCount] = [0, 0];
    const driver = await ServiceDriver.start(() => ({
      ...STATELESS_SERVICE,
      snapshot: () => `finished ${finishedCount}`,
      async handleFreeze() {
        if (++callCount === 1) await sleep(800);
        finishedCount++;
      },
    }));
    const { holder } = driver;
    await driver.setTimeouts({ freeze_hook_ms: 310 });
    if (hasReplica) await holder.copyParts(Event.Track, 1);
    await holder.copyParts(Event.Prepare, 0);
    await holder.requestAnswer(Event.Drain, new Map());
    const aborted = assert.rejects(holder.requestAnswer(Event.Freeze, new Map()), /aborted/);
    await waitUntil(() => callCount === 1);
    await holder.sendEvent(Event.Resume);
    await aborted;
    await holder.copyParts(Event.Prepare, 0);
    assert.match(`${(await holder.requestAnswer(Event.Freeze, new Map())).payload}`, /finished 2/);
  });
}

test("an open that waits for its connection does not follow handleFreeze", async () => {
  const calls: string[] = [];
  let finishHandler = (_?: unknown) => {};
  const { holder } = await ServiceDriver.start(() => ({
    ...STATELESS_SERVICE,
    handleConnectionOpen: () => new Promise((resolve) => (finishHandler = resolve)),
    handleOpen: () => void calls.push("open"),
    handleData: () => void calls.push("data"),
    handleFreeze: () => finishHandler(),
  }));
  await holder.sendEvent(Event.ConnectionOpen, 1, Buffer.from("{}"));
  await holder.sendEvent(Event.Open, 2, Buffer.from('{"connection": 1}'));
  await holder.sendEvent(Event.Data, 2, Buffer.from("a"));
  await holder.copyParts(Event.Prepare, 0);
  const { payload } = await holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(
    decodeFrames(payload.subarray(0, -8)).map(({ type }) => type),
    [Event.Open, Event.Data],
  );
  await holder.sendEvent(Event.Resume);
  await holder.waitUntilIdle();
  assert.deepEqual(calls, ["open", "data"]);
});

test("a handleFreeze that never settles refuses the later moves by name", async () => {
  let callCount = 0;
  const driver = await ServiceDriver.start(() => ({
    ...STATELESS_SERVICE,
    handleFreeze: () => ++callCount === 1 && new Promise(() => {}),
  }));
  const { holder } = driver;
  await driver.setTimeouts({ freeze_hook_ms: 20, refusal_age_ms: 10 });
  await holder.copyParts(Event.Prepare, 0);
  const aborted = assert.rejects(holder.requestAnswer(Event.Freeze, new Map()), /aborted/);
  await waitUntil(() => callCount === 1);
  await holder.sendEvent(Event.Resume);
  await aborted;
  await assert.rejects(driver.moveService(), { isRefusal: true, message: /handleFreeze has not/ });
  assert.equal(callCount, 1);
});
