// The answers to a stream's requests, and the streams of a refused connection.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Event } from "../src/frames.js";
import type { Context, Service } from "../src/index.js";
import { decodeFrames, encodeJson } from "../src/testing/instance.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

const startService = (createHandlers: (context: Context) => Partial<Service>) =>
  ServiceDriver.start((context) => ({
    snapshot: () => "",
    restore() {},
    ...createHandlers(context),
  }));

test("a handler that awaits handleWritable continues, and later messages keep their order", async () => {
  const emitter = new EventEmitter();
  const driver = await startService((context) => ({
    async handleMessage(stream, message) {
      if (message === "wait") await once(emitter, "writable");
      context.send(stream, message);
    },
    handleWritable: () => emitter.emit("writable"),
  }));
  for (const text of ["wait", "next"]) await driver.sendMessage(1, text);
  await driver.holder.sendEvent(Event.Writable, 1);
  await waitUntil(() => driver.listOutput(1).length === 2);
  assert.deepEqual(driver.listOutput(1), ["wait", "next"]);
});

test("isOutputStopped reports STOP_SENDING from handleWritable until the close", async () => {
  const results: boolean[] = [];
  const driver = await startService((context) => {
    const recordResult = (stream: number) => results.push(context.isOutputStopped(stream));
    return { handleWritable: recordResult, handleClose: recordResult };
  });
  for (const payload of [[], [1]])
    await driver.holder.sendEvent(Event.Writable, 1, Buffer.from(payload));
  await driver.closeStream(1);
  assert.deepEqual(results, [false, true, false]);
});

test("a forced move exports no input of a connection that was refused in its drain", async () => {
  const emitter = new EventEmitter();
  const { holder } = await startService((context) => ({
    async handleConnectionOpen(connection) {
      await once(emitter, `${connection}`);
      context.closeConnection(connection, 401);
    },
  }));
  await holder.sendEvent(Event.ConnectionOpen, 1, encodeJson({}));
  const parts = await holder.copyParts(Event.Prepare, 1);
  const drain = holder.requestAnswer(Event.Drain, parts);
  // The drain waits for the first check, and then withholds input while it waits for the second.
  await sleep(1);
  await holder.sendEvent(Event.ConnectionOpen, 2, encodeJson({}));
  emitter.emit("1");
  await sleep(100);
  await holder.sendEvent(Event.Open, 3, encodeJson({ connection: 2 }));
  await holder.sendEvent(Event.Data, 3, Buffer.from("forged"));
  emitter.emit("2");
  await drain;
  const { payload } = await holder.requestAnswer(Event.Freeze, parts);
  assert(!decodeFrames(payload.subarray(0, -8)).some(({ type }) => type === Event.Data));
});

test("closing a connection discards the queued input of a stream that has moved", async () => {
  const handled: string[] = [];
  const { holder } = await startService((context) => ({
    async handleData(_, data) {
      await sleep(1);
      handled.push(`${data}`);
      context.closeConnection(1, 401);
    },
  }));
  await holder.sendEvent(Event.StreamConnection, 2, Buffer.from([1, 0, 0, 0, 0, 0, 0, 0]));
  for (const text of ["password", "delete"])
    await holder.sendEvent(Event.Data, 2, Buffer.from(text));
  await holder.waitUntilIdle();
  assert.deepEqual(handled, ["password"]);
});

test("the streams of a refused connection run no handler", async () => {
  const handled: number[] = [];
  const driver = await startService((context) => ({
    handleConnectionOpen: (connection) => sleep(1).then(() => context.closeConnection(connection)),
    handleOpen: (stream) => handled.push(stream),
    handleClose: (stream) => handled.push(stream),
  }));
  await driver.holder.sendEvent(Event.ConnectionOpen, 1, encodeJson({}));
  await driver.holder.sendEvent(Event.Open, 2, encodeJson({ connection: 1 }));
  await driver.holder.sendEvent(Event.Open, 4, encodeJson({ connection: 3, is_refused: true }));
  for (const stream of [2, 4]) await driver.closeStream(stream);
  await driver.holder.waitUntilIdle();
  assert.deepEqual(handled, []);
});
