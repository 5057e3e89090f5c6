// What needs whole processes: the exit, the test kit's comparison, and the variables of many clients.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { ServiceTester } from "splice-sdk/testing";

import { Command, Event } from "../src/frames.js";
import { Instance } from "../src/testing/instance.js";
import { waitUntil } from "./adapter-instances.js";
import {
  SOCKET_IO_PATH,
  SOCKET_IO_PRELUDE,
  startDriver,
  startProgram,
  WS_PRELUDE,
  writeProgram,
} from "./programs.js";

const CLIENT_COUNT = 100;

const buildService = (handler: string) => `
  import { serve } from "splice-sdk";
  let count = 0;
  await serve((context) => ({ handleMessage(stream) { ${handler} }, snapshot: () => "", restore() {} }));
  process.exit();`;

test("output that precedes finishService and an exit arrives", async (context) => {
  const handler = `for (const letter of "abc") context.send(stream, letter.repeat(1e6));
    context.finishService();
    process.exit();`;
  const driver = await startDriver(context, buildService(handler));
  await driver.sendMessage(1);
  await waitUntil(() => driver.listOutput(0, [Command.FinishService]).length === 1);
  assert(driver.listOutput(1).join("") === [..."abc"].map((it) => it.repeat(1e6)).join(""));
});

test("an adapter's text that precedes an exit arrives", async (context) => {
  const source = `${WS_PRELUDE}
    wss.on("connection", (socket) => socket.on("message", () => { socket.send("bye"); process.exit(); }));
    await serve();`;
  const command = [process.execPath, await writeProgram(context, source)];
  const tester = await ServiceTester.startProgram(command, { comparesOutput: false });
  const { id } = await tester.connectWebSocket();
  const holder: Instance = Reflect.get(tester, "mover").holder;
  context.after(() => holder.killProgram());
  await holder.sendEvent(Event.TextMessage, id);
  await waitUntil(() => holder.commands.some(({ payload }) => `${payload}` === "bye"));
});

test("the test kit finds a program's incomplete snapshot", async (context) => {
  const { tester } = await startProgram(
    context,
    buildService("context.send(stream, String(++count));"),
    {},
  );
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "");
  await assert.rejects(tester.sendMessage(client, ""), /the snapshot is incomplete/);
});

test("the test kit passes a correct program with ids and asynchronous listeners", async (context) => {
  const source = `${SOCKET_IO_PRELUDE}
    io.on("connection", (socket) => socket.on("id", async () => socket.send(await sleep(50, socket.id))));
    await serve();`;
  const { tester } = await startProgram(context, source, {});
  const client = await tester.connectWebSocket(SOCKET_IO_PATH);
  for (const packet of ["40", '42["id"]']) await tester.sendMessage(client, packet);
  assert.deepEqual([client.messages.length, tester.refusals], [3, []]);
});

for (const [name, declaration, variable] of [
  ["nickname", "let nickname = request.url", "nickname"],
  [
    "players",
    "players.set(socket, { name: request.url, slots: Array(60).fill(0) })",
    "players.get(socket).name",
  ],
]) {
  test(`one client's change of "${name}" is not lost among many clients`, async (context) => {
    const source = `${WS_PRELUDE}
      const players = new Map();
      wss.on("connection", (socket, request) => {
        ${declaration};
        socket.on("message", (data) => socket.send((${variable} = String(data) || ${variable})));
      });
      await serve();`;
    const driver = await startDriver(context, source);
    const streams: number[] = [];
    while (streams.length < CLIENT_COUNT)
      streams.push(await driver.connectWebSocket(`/${streams.length}`));
    await driver.moveService();
    for (const stream of streams) await driver.sendMessage(stream, stream === 75 ? "ann" : "");
    // A target that is too slow to refuse closes the connection, as it does in a forced move.
    await driver.moveService().catch((error) => {
      assert.match(error.message, new RegExp(`the variable "${name}"`));
      return driver.moveService({ isForced: true });
    });
    await driver.holder.waitUntilIdle();
    assert.deepEqual(
      streams.filter((it) => driver.listOutput(it, [Command.Interrupt]).length > 0),
      [75],
    );
  });
}

test("a change in a large captured object is found among many clients", async (context) => {
  const source = `${WS_PRELUDE}
    wss.on("connection", (socket) => {
      const board = Array(1000).fill(0);
      socket.on("message", () => board[900]++);
    });
    await serve();`;
  const driver = await startDriver(context, source);
  for (let index = 0; index < CLIENT_COUNT; index++) await driver.connectWebSocket();
  await driver.sendMessage(75);
  await driver.moveService({ isForced: true });
  await driver.holder.waitUntilIdle();
  const isClosed = (stream: number) => driver.listOutput(stream, [Command.Interrupt]).length > 0;
  assert.deepEqual([74, 75].map(isClosed), [false, true]);
});

test("a forced move that loses a shared field closes the clients that only read it", async (context) => {
  const source = `${WS_PRELUDE}
    const game = { pot: 0, bidders: new Set() };
    wss.on("connection", (socket) => socket.on("message", () => {
      game.bidders.add(socket);
      socket.send(++game.pot);
    }));
    await serve();`;
  const driver = await startDriver(context, source);
  const [bidder, spectator] = [await driver.connectWebSocket(), await driver.connectWebSocket()];
  await driver.sendMessage(bidder);
  await driver.moveService({ isForced: true });
  await driver.holder.waitUntilIdle();
  assert.equal(driver.listOutput(spectator, [Command.Interrupt]).length, 1);
});

test("a module's consumer of a Redis queue starts only in the holder", async (context) => {
  let commands = "";
  const redis = createServer((socket) =>
    socket.on("data", (data) => {
      commands += data;
    }),
  );
  await once(redis.listen(0, "127.0.0.1"), "listening");
  context.after(() => redis.close());
  const source = `${WS_PRELUDE}
    import { connect } from "node:net";
    const { port } = ${JSON.stringify(redis.address())};
    const client = connect(port, "127.0.0.1");
    await new Promise((resolve) => client.write("*1\\r\\n$4\\r\\nPING\\r\\n", resolve));
    client.write("*3\\r\\n$5\\r\\nBLPOP\\r\\n$4\\r\\njobs\\r\\n$1\\r\\n0\\r\\n");
    await serve();`;
  const instance = await Instance.create([process.execPath, await writeProgram(context, source)]);
  context.after(() => instance.killProgram());
  await waitUntil(() => commands.includes("PING"));
  await instance.waitUntilIdle();
  assert.doesNotMatch(commands, /BLPOP/);
  await instance.activateService(1);
  await waitUntil(() => commands.includes("BLPOP"));
});

test("a process that has waited 5 s as a standby keeps no message of a subscription", async (context) => {
  const source = `
    import { serve } from "splice-sdk";
    await serve((context) => {
      const subscription = context.createSubscription("relay", {
        async subscribe() {},
        async unsubscribe() {},
        async publish() {},
        handleMessage: (_, text) => context.send(1, text),
      });
      subscription.addChannel("news");
      subscription.pushMessage("news", "early");
      return { handleMessage: () => subscription.pushMessage("news", "late"), snapshot: () => "", restore() {} };
    });`;
  const standby = await Instance.create([process.execPath, await writeProgram(context, source)]);
  context.after(() => standby.killProgram());
  await standby.waitUntilIdle();
  await sleep(5100);
  await standby.waitUntilIdle();
  await standby.activateService(1);
  await standby.sendEvent(Event.TextMessage, 1);
  await waitUntil(() => standby.commands.length > 0);
  assert.equal(`${standby.commands[0].payload}`, "late");
});
