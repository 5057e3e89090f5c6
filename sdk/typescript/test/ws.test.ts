// A server of the ws package that moves after every event.

import assert from "node:assert/strict";
import { createServer, type RequestListener } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { ServiceTester } from "splice-sdk/testing";
import { createWebSocketService, isRecovered } from "splice-sdk/ws";
import { type ServerOptions, type WebSocket, WebSocketServer } from "ws";

import { Command, Event } from "../src/frames.js";
import type { Instance } from "../src/testing/instance.js";

function startTester(
  handleConnection: (socket: WebSocket & { value?: unknown }) => unknown,
  options: ServerOptions = {},
  handleRequest?: RequestListener,
) {
  return ServiceTester.start(
    (context) => {
      const sockets = new WebSocketServer({ server: createServer(handleRequest), ...options });
      return createWebSocketService(context, sockets.on("connection", handleConnection));
    },
    { comparesOutput: !handleRequest },
  );
}

test("a move waits for asynchronous listeners, and carries the socket's properties", async () => {
  const tester = await startTester(async (socket) => {
    await setTimeout(5);
    socket.on("message", async (data: Buffer, isBinary) => {
      await setTimeout(5);
      socket.value = Buffer.concat([(socket.value as Buffer) ?? Buffer.alloc(0), data]);
      socket.send(socket.value as Buffer, { binary: isBinary });
    });
  });
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "a");
  await tester.sendMessage(client, Buffer.from("b"));
  assert.deepEqual(client.takeMessages(), ["a", Buffer.from("ab")]);
});

test("a class instance aborts the move instead of losing its methods", async () => {
  class Player {}
  const tester = await startTester((socket) => Object.assign(socket, { value: [new Player()] }));
  await assert.rejects(tester.connectWebSocket(), /cannot move "value".*instance of Player/);
});

test("the options of the server apply", async () => {
  const tester = await startTester(
    (socket) =>
      socket.on("pong", () => socket.send(socket.protocol)).on("message", () => socket.ping()),
    {
      path: "/chat",
      maxPayload: 4,
      handleProtocols: (protocols) => [...protocols][1],
      verifyClient: ({ origin }, answer) => answer(!origin, 403),
    },
  );
  assert.equal((await tester.connectWebSocket("/other")).status, 400);
  assert.equal(
    (await tester.connectWebSocket("/chat", { origin: "https://a.example" })).status,
    403,
  );
  const client = await tester.connectWebSocket("/chat", { "Sec-WebSocket-Protocol": "a, b" });
  await tester.sendMessage(client, "1234");
  await tester.sendMessage(client, "12345");
  assert.deepEqual([client.takeMessages(), client.isClosed], [["b"], true]);
});

test("an upgrade listener routes to several servers, or refuses", async () => {
  const tester = await ServiceTester.start((context) => {
    const servers = ["first", "second"].map((name) =>
      new WebSocketServer({ noServer: true }).on("connection", (socket) => {
        socket.on("message", () => socket.send(name));
      }),
    );
    const server = createServer().on("upgrade", (request, socket, head) => {
      const sockets = servers[Number(request.url?.slice(1))];
      if (!sockets) {
        socket.write("HTTP/1.1 401 Unauthorized\r\n\r\n");
        return socket.destroy();
      }
      sockets.handleUpgrade(request, socket, head, (it) => sockets.emit("connection", it, request));
    });
    return createWebSocketService(context, servers, { server });
  });
  assert.equal((await tester.connectWebSocket("/2")).status, 401);
  const client = await tester.connectWebSocket("/1");
  await tester.sendMessage(client, "");
  assert.deepEqual(client.takeMessages(), ["second"]);
});

test("a move waits for the listener of a new connection", async () => {
  const tester = await startTester(async (socket) => {
    if (!isRecovered(socket)) socket.send(await setTimeout(50, "welcome"));
  });
  assert.deepEqual((await tester.connectWebSocket()).takeMessages(), ["welcome"]);
});

test("an error in a listener closes only its connection", async () => {
  const tester = await startTester((socket) =>
    socket.on("message", (data) => JSON.parse(`${data}`)),
  );
  const clients = [await tester.connectWebSocket(), await tester.connectWebSocket()];
  await tester.sendMessage(clients[0], "{");
  assert.deepEqual(
    clients.map((client) => client.isClosed),
    [true, false],
  );
});

test("a move finishes a request, and never repeats one", async () => {
  let requestCount = 0;
  const tester = await startTester(
    () => {},
    {},
    (request, response) => {
      if (request.url === "/echo") text(request).then((body) => response.end(body));
      else setTimeout(700, `slow ${++requestCount}`).then((body) => response.end(body));
    },
  );
  assert.equal((await tester.sendRequest("POST", "/echo", "body")).messages.join(""), "body");
  assert.equal((await tester.sendRequest("POST", "/slow")).messages.join(""), "slow 1");
  assert.equal((await tester.sendRequest("GET", "/poll")).messages.join(""), "slow 2");
});

for (const [kind, reply] of Object.entries({ text: "saved", Blob: new Blob(["saved"]) })) {
  test(`a ${kind} reply precedes the answer to a Close frame of the same read`, async () => {
    const tester = await startTester((socket) => socket.on("message", () => socket.send(reply)));
    const { id } = await tester.connectWebSocket();
    const holder: Instance = Reflect.get(tester, "mover").holder;
    await Promise.all([Event.TextMessage, Event.Finish].map((it) => holder.sendEvent(it, id)));
    await holder.waitUntilIdle();
    assert.deepEqual(
      holder.commands.map(({ type }) => type),
      [kind === "text" ? Command.SendText : Command.SendBinary, Command.Finish],
    );
  });
}
