// What a rollout, a stop or a forced move awaits.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Command, Event } from "../src/frames.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

test("a rollout waits for a long poll that handleDrain has woken", async () => {
  const inbox = new EventEmitter();
  const driver = await ServiceDriver.startWebSockets((_, options, server) => {
    options.handleDrain = () => inbox.emit("message", "retry");
    server.on("request", async (_, response) => {
      const [message] = await once(inbox, "message");
      response.end(await sleep(50, message));
    });
  });
  const poll = await driver.sendRequest();
  await driver.moveService();
  assert.deepEqual(driver.listOutput(poll), ["retry"]);
});

test("a stop waits for an adapter's listeners", async () => {
  const events: string[] = [];
  const driver = await ServiceDriver.startWebSockets((sockets) =>
    sockets.on("connection", (socket) =>
      socket.on("close", async () => events.push(await sleep(50, "saved"))),
    ),
  );
  await driver.closeStream(await driver.connectWebSocket());
  await driver.holder.stopService("finished");
  assert.deepEqual(events, ["saved"]);
});

test("a forced move waits for a handler that has just started", async () => {
  const driver = await ServiceDriver.start((context) => ({
    handleMessage: async (stream) => context.send(stream, await sleep(600, "done")),
    snapshot: () => "",
    restore() {},
  }));
  await driver.holder.copyParts(Event.Prepare, 1);
  await driver.sendMessage(1);
  await driver.holder.requestAnswer(Event.Quiesce, new Map());
  await driver.holder.requestAnswer(Event.Freeze, new Map());
  assert.deepEqual(driver.listOutput(1, [Command.SendText, Command.Interrupt]), ["done"]);
});

for (const order of ["before", "after"]) {
  test(`a complete forced move answers a message from just ${order} its drain`, async () => {
    const driver = await ServiceDriver.start((context) => ({
      handleMessage: (stream) => sleep(600, "done").then((it) => context.send(stream, it)),
      snapshot: () => "",
      restore() {},
    }));
    if (order === "before") await driver.sendMessage(1);
    const beforePause = () => order === "after" && driver.sendMessage(1);
    await driver.moveService({ isForced: true, beforePause });
    assert.deepEqual(driver.listOutput(1, [Command.SendText, Command.Interrupt]), ["done"]);
  });
}

test("a service continues after an error in handleAbort", async () => {
  const driver = await ServiceDriver.start((context) => ({
    handleMessage: (stream, message) => context.send(stream, message),
    handleAbort: () => assert.fail("an error of the service"),
    snapshot: () => "",
    restore() {},
  }));
  await driver.holder.sendEvent(Event.Resume);
  await driver.sendMessage(1, "served");
  await waitUntil(() => driver.listOutput(1).includes("served"));
});

test("a forced Quiesce withholds new input, and ends the hold of its freeze hook", async () => {
  let isHoldFinished = false;
  const driver = await ServiceDriver.start((context) => ({
    handleMessage: async (stream, message) => context.send(stream, await sleep(300, message)),
    handleFreeze() {
      const hold = context.hold();
      setTimeout(() => {
        isHoldFinished = true;
        hold.release();
      }, 4900).unref();
    },
    snapshot: () => `finished: ${isHoldFinished}`,
    restore() {},
  }));
  const { holder } = driver;
  for (const text of "abcde") await holder.sendEvent(Event.TextMessage, 1, Buffer.from(text));
  await holder.copyParts(Event.Prepare, 1);
  await holder.requestAnswer(Event.Quiesce, new Map());
  await holder.sendEvent(Event.TextMessage, 2, Buffer.from("late"));
  for (const step of [Event.Checkpoint, Event.Freeze]) {
    const { payload } = await holder.requestAnswer(step, new Map());
    assert.match(`${payload}`, /finished: false.*late/s);
  }
  await holder.sendEvent(Event.Resume);
  await waitUntil(() => driver.listOutput(2).includes("late"));
  await holder.waitUntilIdle();
  assert.deepEqual(driver.listOutput(1, [Command.SendText, Command.Interrupt]), [..."abcde"]);
});

test("the pause of a forced move ends a young hold", async () => {
  let isHoldFinished = false;
  let startHold = () => {};
  const { holder } = await ServiceDriver.start((context) => {
    startHold = () => {
      const hold = context.hold();
      setTimeout(() => {
        isHoldFinished = true;
        hold.release();
      }, 4900).unref();
    };
    return { snapshot: () => `finished: ${isHoldFinished}`, restore() {} };
  });
  await holder.copyParts(Event.Prepare, 1);
  await holder.requestAnswer(Event.Quiesce, new Map());
  startHold();
  const { payload } = await holder.requestAnswer(Event.Freeze, new Map());
  assert.match(`${payload}`, /finished: false/);
});
