// Work without a returned promise that a move awaits, and what a stop or a forced move awaits.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createSocket } from "node:dgram";
import { Resolver } from "node:dns";
import { EventEmitter, on, once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gzip } from "node:zlib";

import { createWebSocketStream, type WebSocket } from "ws";

import type { AdapterService } from "../src/adapters/adapter-service.js";
import { Command, Event } from "../src/frames.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

const DELAY_MS = 200;

const OPERATIONS: Record<
  string,
  (context: TestContext) => Promise<(callback: () => void) => unknown>
> = {
  async "a DNS query"(context) {
    const server = createSocket("udp4").bind(0, "127.0.0.1");
    context.after(() => server.close());
    server.on("message", (query, { port, address }) => {
      // The flags of a name error.
      query.writeUInt16BE(0x8183, 2);
      setTimeout(() => server.send(query, port, address), DELAY_MS);
    });
    await once(server, "listening");
    const resolver = new Resolver({ timeout: 5000, tries: 1 });
    resolver.setServers([`127.0.0.1:${server.address().port}`]);
    return (callback) => resolver.resolve4("example.test", callback);
  },
  async "a compression"() {
    const data = randomBytes(4 << 20);
    return (callback) => gzip(data, { chunkSize: data.length }, callback);
  },
  async "a query on a pooled socket"(context) {
    const server = createServer((socket) =>
      socket.on("data", () => setTimeout(() => socket.end("row"), DELAY_MS)),
    );
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close());
    const pool = connect((server.address() as AddressInfo).port, "127.0.0.1");
    await once(pool, "connect");
    return (callback) => pool.once("data", callback).write("query");
  },
};

for (const [name, prepareOperation] of Object.entries(OPERATIONS)) {
  test(`a move waits for the callback of ${name}`, async (context) => {
    const startOperation = await prepareOperation(context);
    const driver = await ServiceDriver.startWebSockets((sockets) =>
      sockets.on("connection", (socket) =>
        socket.on("message", () => void startOperation(() => socket.send("done"))),
      ),
    );
    const stream = await driver.connectWebSocket();
    await driver.sendMessage(stream);
    await driver.moveService();
    assert.deepEqual(driver.listOutput(stream), ["done"]);
  });
}

const ITERATORS = {
  "events.on": (socket: WebSocket) => on(socket, "message"),
  "a stream": createWebSocketStream,
};
for (const [name, createIterator] of Object.entries(ITERATORS)) {
  test(`a move waits for a promise from a loop over ${name}, but not for the loop's own`, async () => {
    const driver = await ServiceDriver.startWebSockets((sockets) =>
      sockets.on("connection", async (socket) => {
        for await (const _ of createIterator(socket))
          void sleep(DELAY_MS, "done", { ref: false }).then((text) => socket.send(text));
      }),
    );
    const stream = await driver.connectWebSocket();
    const startTime = performance.now();
    await driver.sendMessage(stream, "start");
    const { work } = driver.holder.service as AdapterService<unknown>;
    await driver.moveService();
    assert.deepEqual(driver.listOutput(stream), ["done"]);
    assert(!work.hasPossibleWork(startTime));
  });
}

test("a move waits for a long poll that has taken its message", async () => {
  const inbox = new EventEmitter();
  const driver = await ServiceDriver.startWebSockets((sockets, options, server) => {
    options.callbackTimeoutMs = 2000;
    sockets.on("connection", (socket) =>
      socket.on("message", (data) => inbox.emit("message", data)),
    );
    server.on("request", async (_, response) => {
      const [message] = await once(inbox, "message");
      response.end(await sleep(50, message));
    });
  });
  const [sender, poll] = [await driver.connectWebSocket(), await driver.sendRequest()];
  // The poll must be older than `callbackTimeoutMs`.
  await sleep(2010);
  await driver.moveService({ beforePause: () => driver.sendMessage(sender, "hello") });
  assert.deepEqual(driver.listOutput(poll), ["hello"]);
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
