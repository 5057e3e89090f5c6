// Which events reach a service without an adapter, and what its moves wait for.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";

import type { Context, Service } from "splice-sdk";
import { ServiceTester } from "splice-sdk/testing";

import { Command, Event } from "../src/frames.js";
import { encodeJson } from "../src/testing/instance.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

function startService(createHandlers: (context: Context) => Partial<Service>) {
  return ServiceDriver.start((context) => ({
    snapshot: () => "",
    restore() {},
    ...createHandlers(context),
  }));
}

const CLOSES: Record<string, (context: Context) => void> = {
  close: (context) => context.close(1),
  closeWebSocket: (context) => context.closeWebSocket(1, 1008),
  reset: (context) => context.reset(1),
  finishService: (context) => context.finishService(),
};
for (const [name, closeStream] of Object.entries(CLOSES)) {
  test(`${name} discards the queued input, but not the close`, async () => {
    const events: unknown[] = [];
    const driver = await startService((context) => ({
      async handleMessage(_, message) {
        events.push(await setImmediate(message));
        closeStream(context);
      },
      handleClose: () => events.push("close"),
    }));
    for (const text of ["wrong password", "post"]) await driver.sendMessage(1, text);
    await driver.closeStream(1);
    await driver.holder.waitUntilIdle();
    assert.deepEqual(events, ["wrong password", "close"]);
  });
}

test("the streams and datagrams of a refused connection are discarded", async () => {
  const ids: number[] = [];
  const driver = await startService((context) => ({
    handleConnectionOpen: async (id) =>
      (await setImmediate(id === 1)) && context.closeConnection(id),
    handleData: (id) => ids.push(id),
    handleDatagram: (id) => ids.push(id),
  }));
  for (const connection of [1, 3]) {
    await driver.holder.sendEvent(Event.ConnectionOpen, connection, encodeJson({}));
    await driver.holder.sendEvent(Event.Datagram, connection);
    await driver.holder.sendEvent(Event.Open, connection + 1, encodeJson({ connection }));
    await driver.holder.sendEvent(Event.Data, connection + 1);
    await driver.closeStream(connection + 1);
  }
  await driver.holder.waitUntilIdle();
  assert.deepEqual(ids.sort(), [3, 4]);
});

test("a long poll that other code has answered does not wake", async () => {
  const inbox = new EventEmitter();
  let hasWoken = false;
  const driver = await startService((context) => ({
    async handleHttpRequest(stream) {
      await context.waitRestartable(stream, once(inbox, "message"));
      hasWoken = true;
    },
    handleTimer(key) {
      context.respond(key, 204);
      inbox.emit("message");
    },
  }));
  await driver.holder.sendEvent(Event.Timer, await driver.sendRequest());
  await driver.holder.waitUntilIdle();
  assert(!hasWoken);
});

test("a message waits for an upgrade handler that has left waitRestartable", async () => {
  const steps = new EventEmitter();
  const events: string[] = [];
  const driver = await startService((context) => ({
    async handleWebSocketUpgrade(stream) {
      await context.waitRestartable(stream, sleep(1));
      context.acceptWebSocket(stream);
      await once(steps, "loaded");
      events.push("upgrade");
    },
    handleMessage: () => events.push("message"),
  }));
  const stream = await driver.connectWebSocket();
  await waitUntil(() => driver.listOutput(stream, [Command.Respond]).length === 1);
  await driver.sendMessage(stream);
  steps.emit("loaded");
  await driver.holder.waitUntilIdle();
  assert.deepEqual(events, ["upgrade", "message"]);
});

test("the cause of findMoveBlocker refuses an unforced move, also after the drain", async () => {
  const driver = await startService(() => {
    let cause: string | undefined;
    const handleMessage = () => {
      cause = "a payment is running";
    };
    return { handleMessage, findMoveBlocker: () => cause };
  });
  const beforePause = () => driver.sendMessage(1);
  await assert.rejects(driver.moveService({ beforePause }), /Freeze failed: a payment/);
  await assert.rejects(driver.moveService(), /Drain failed: a payment/);
  await driver.moveService({ isForced: true });
});

test("new requests are answered while a move waits for a slow handler", async () => {
  const requests = new EventEmitter();
  const driver = await startService((context) => ({
    async handleHttpRequest(stream, { path }) {
      if (!requests.emit(path)) await once(requests, "/second");
      context.respond(stream, 200);
    },
  }));
  await driver.sendRequest("/first");
  const drain = driver.holder.requestAnswer(Event.Drain, new Map());
  await setImmediate();
  await driver.sendRequest("/second");
  await assert.doesNotReject(drain);
});

test("the test kit finds a markDirty that precedes an await and the change", async () => {
  const tester = await ServiceTester.start((context) => {
    let count = 0;
    return {
      async handleMessage() {
        context.markDirty(1);
        count += await sleep(20, 1);
      },
      listParts: () => [1],
      snapshotPart: () => `${count}`,
      restorePart() {},
      snapshot: () => "",
      restore() {},
    };
  });
  await assert.rejects(
    tester.sendMessage(await tester.connectWebSocket(), ""),
    /part 1 has changed/,
  );
});
