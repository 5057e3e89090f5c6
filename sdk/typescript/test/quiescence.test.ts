// What a forced move withholds before its pause, and what it still delivers to running handlers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Command, Event } from "../src/frames.js";
import { decodeFrames } from "../src/testing/instance.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

const STATELESS_SERVICE = { snapshot: () => "", restore() {} };

for (const needsInput of [false, true]) {
  test(`a forced Quiesce gives up only a handler that needs input, ${needsInput}`, async () => {
    let endTurn = (_?: unknown) => {};
    const driver = await ServiceDriver.start(() => ({
      ...STATELESS_SERVICE,
      handleMessage() {
        endTurn();
        return needsInput ? new Promise((resolve) => (endTurn = resolve)) : sleep(1500);
      },
    }));
    await driver.setTimeouts({ blocking_age_ms: 3_600_000 });
    await driver.sendMessage(1);
    await driver.holder.copyParts(Event.Prepare, 1);
    const quiesced = driver.holder.requestAnswer(Event.Quiesce, new Map());
    await sleep(50);
    await driver.sendMessage(2);
    await quiesced;
    await driver.holder.requestAnswer(Event.Freeze, new Map());
    const interruptCounts = [1, 2].map((it) => driver.listOutput(it, [Command.Interrupt]).length);
    assert.deepEqual(interruptCounts, [0, Number(needsInput)]);
  });
}

test("a forced Quiesce withholds input although no handler is running", async () => {
  const driver = await ServiceDriver.start((context) => ({
    ...STATELESS_SERVICE,
    handleMessage: async (stream, message) => context.send(stream, message),
  }));
  await driver.sendMessage(2, "early");
  await driver.holder.waitUntilIdle();
  await driver.holder.copyParts(Event.Prepare, 1);
  await driver.holder.requestAnswer(Event.Quiesce, new Map());
  await driver.sendMessage(1, "late");
  assert.match(`${(await driver.holder.requestAnswer(Event.Freeze, new Map())).payload}`, /late/);
  assert.deepEqual(driver.listOutput(1), []);
});

test("a forced Quiesce withholds the input of an async handler that has never run", async () => {
  const driver = await ServiceDriver.start(() => ({
    ...STATELESS_SERVICE,
    async handleMessage() {},
  }));
  await driver.holder.copyParts(Event.Prepare, 1);
  await driver.holder.requestAnswer(Event.Quiesce, new Map());
  await driver.sendMessage(1, "late");
  assert.match(`${(await driver.holder.requestAnswer(Event.Freeze, new Map())).payload}`, /late/);
});

for (const hook of ["handleFreeze", "handleTimer"]) {
  test(`${hook} ends a handler's wait in a forced Quiesce`, async () => {
    const waiters = new Map<number, (value?: unknown) => void>();
    let callCount = 0;
    const driver = await ServiceDriver.start((context) => ({
      ...STATELESS_SERVICE,
      async handleMessage(stream, message) {
        await new Promise((resolve) => waiters.set(stream, resolve));
        context.send(stream, message);
      },
      [hook]() {
        callCount++;
        waiters.get(2)?.();
      },
    }));
    const { holder } = driver;
    await driver.sendMessage(1, "early");
    await driver.sendMessage(2, "late");
    await holder.copyParts(Event.Prepare, 1);
    const quiesced = holder.requestAnswer(Event.Quiesce, new Map());
    waiters.get(1)?.();
    await sleep(100);
    await holder.sendEvent(Event.Timer, 1);
    await quiesced;
    assert.deepEqual(driver.listOutput(2), ["late"]);
    await holder.requestAnswer(Event.Freeze, new Map());
    assert.equal(callCount, 1);
  });
}

test("a withheld timer does not fire after its cancellation or replacement", async () => {
  let changeTimers = () => {};
  const driver = await ServiceDriver.start((context) => {
    changeTimers = () => {
      context.cancelTimer(1);
      context.setTimer(2, 60_000);
    };
    return { ...STATELESS_SERVICE, async handleTimer() {} };
  });
  const { holder } = driver;
  await holder.sendEvent(Event.Timer, 4);
  await holder.copyParts(Event.Prepare, 1);
  await holder.requestAnswer(Event.Quiesce, new Map());
  for (const key of [1, 2, 3]) await holder.sendEvent(Event.Timer, key);
  changeTimers();
  const { payload } = await holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(
    decodeFrames(payload.subarray(0, -8)).map(({ id }) => id),
    [3],
  );
});

test("no client event follows the handleFreeze of a forced Quiesce", async () => {
  const calls: string[] = [];
  let finishHandler = (_?: unknown) => {};
  const driver = await ServiceDriver.start((context) => ({
    ...STATELESS_SERVICE,
    handleMessage: (stream) => {
      context.close(stream);
      return new Promise((resolve) => (finishHandler = resolve));
    },
    handleFreeze: () => void calls.push("freeze"),
    handleClose: () => void calls.push("close"),
    handleWritable: () => void calls.push("writable"),
    handleConnectionOpen: () => void calls.push("connection open"),
    handleConnectionClose: () => void calls.push("connection close"),
  }));
  const { holder } = driver;
  await driver.sendMessage(1);
  await holder.copyParts(Event.Prepare, 1);
  const quiesced = holder.requestAnswer(Event.Quiesce, new Map());
  await waitUntil(() => calls.length > 0);
  const events = [
    [Event.Close, 1],
    [Event.Close, 2],
    [Event.Writable, 3],
    [Event.ConnectionOpen, 4],
    [Event.ConnectionClose, 4],
  ];
  for (const [type, id] of events) await holder.sendEvent(type, id, Buffer.from("{}"));
  finishHandler();
  await quiesced;
  const { payload } = await holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(calls, ["freeze"]);
  assert.deepEqual(
    decodeFrames(payload.subarray(0, -8)).map(({ type, id }) => [type, id]),
    events,
  );
  await holder.sendEvent(Event.Resume);
  await waitUntil(() => calls.length === events.length + 1);
});
