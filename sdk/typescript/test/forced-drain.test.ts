// What a forced move withholds before its pause, and what it still delivers to running handlers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Event } from "../src/frames.js";
import { decodeFrames } from "../src/testing/instance.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

const STATELESS_SERVICE = { snapshot: () => "", restore() {} };

test("a forced drain withholds no input of a service with only synchronous handlers", async () => {
  const driver = await ServiceDriver.start((context) => ({
    ...STATELESS_SERVICE,
    handleMessage: (stream, message) => context.send(stream, message),
  }));
  await driver.sendMessage(1, "early");
  await driver.holder.copyParts(Event.Prepare, 1);
  await driver.holder.requestAnswer(Event.Drain, new Map());
  await driver.sendMessage(1, "late");
  await driver.holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(driver.listOutput(1), ["early", "late"]);
});

test("a forced drain withholds input although no handler is running", async () => {
  const driver = await ServiceDriver.start((context) => ({
    ...STATELESS_SERVICE,
    handleMessage: async (stream, message) => context.send(stream, message),
  }));
  await driver.sendMessage(2, "early");
  await driver.holder.waitUntilIdle();
  await driver.holder.copyParts(Event.Prepare, 1);
  await driver.holder.requestAnswer(Event.Drain, new Map());
  await driver.sendMessage(1, "late");
  assert.match(`${(await driver.holder.requestAnswer(Event.Freeze, new Map())).payload}`, /late/);
  assert.deepEqual(driver.listOutput(1), []);
});

test("a forced drain withholds the input of an async handler that has never run", async () => {
  const driver = await ServiceDriver.start(() => ({
    ...STATELESS_SERVICE,
    async handleMessage() {},
  }));
  await driver.holder.copyParts(Event.Prepare, 1);
  await driver.holder.requestAnswer(Event.Drain, new Map());
  await driver.sendMessage(1, "late");
  assert.match(`${(await driver.holder.requestAnswer(Event.Freeze, new Map())).payload}`, /late/);
});

for (const hook of ["handleFreeze", "handleTimer"]) {
  test(`${hook} ends a handler's wait in a forced drain`, async () => {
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
    await holder.copyParts(Event.Prepare, 1);
    const drained = holder.requestAnswer(Event.Drain, new Map());
    await sleep(50);
    await driver.sendMessage(2, "late");
    waiters.get(1)?.();
    await sleep(100);
    await holder.sendEvent(Event.Timer, 1);
    await drained;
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
  await holder.requestAnswer(Event.Drain, new Map());
  for (const key of [1, 2, 3]) await holder.sendEvent(Event.Timer, key);
  changeTimers();
  const { payload } = await holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(
    decodeFrames(payload.subarray(0, -8)).map(({ id }) => id),
    [3],
  );
});

test("no client event follows the handleFreeze of a forced drain", async () => {
  const calls: string[] = [];
  let finishHandler = (_?: unknown) => {};
  const driver = await ServiceDriver.start((context) => ({
    ...STATELESS_SERVICE,
    handleMessage: (stream) => {
      context.close(stream);
      return new Promise((resolve) => (finishHandler = resolve));
    },
    handleDrain: () => void setTimeout(() => driver.sendMessage(1)),
    handleFreeze: () => void calls.push("freeze"),
    handleClose: () => void calls.push("close"),
    handleWritable: () => void calls.push("writable"),
    handleConnectionOpen: () => void calls.push("connection open"),
    handleConnectionClose: () => void calls.push("connection close"),
  }));
  const { holder } = driver;
  await driver.sendMessage(9);
  const finishEarlyHandler = finishHandler;
  await holder.copyParts(Event.Prepare, 1);
  const drained = holder.requestAnswer(Event.Drain, new Map());
  await waitUntil(() => finishHandler !== finishEarlyHandler);
  finishEarlyHandler();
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
  await drained;
  const { payload } = await holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(calls, ["freeze"]);
  assert.deepEqual(
    decodeFrames(payload.subarray(0, -8)).map(({ type, id }) => [type, id]),
    events,
  );
  await holder.sendEvent(Event.Resume);
  await waitUntil(() => calls.length === events.length + 1);
});
