// Requests and sockets behave as they do on the stock frameworks.

import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { once } from "node:events";
import type { RequestListener } from "node:http";
import { Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Server } from "socket.io";
import { createSocketIoService } from "splice-sdk/socket.io";

import { Command, Event } from "../src/frames.js";
import { encodeJson } from "../src/testing/instance.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";
import { SOCKET_IO_PATH } from "./programs.js";

const END_COMMANDS = [Command.Respond, Command.Finish, Command.Reset];

/** Returns the JSON of the response's head, followed by its body. */
async function fetchResponse(
  listener: RequestListener,
  ...request: Parameters<ServiceDriver["sendRequest"]>
) {
  const driver = await ServiceDriver.startWebSockets((_sockets, _options, server) =>
    server
      .on("request", listener)
      .on("checkContinue", (_, response) => response.writeHead(403).end()),
  );
  const stream = await driver.sendRequest(...request);
  await waitUntil(() => driver.listOutput(stream, END_COMMANDS).length > 0);
  return driver
    .listOutput(stream, [Command.Respond, Command.StartResponse, Command.SendBinary])
    .join("");
}

test("a store of AsyncLocalStorage stays with its connection", async () => {
  const storage = new AsyncLocalStorage<string>();
  const stores: unknown[] = [];
  const logIn = (name = "") => {
    stores.push(storage.getStore());
    storage.enterWith(name);
  };
  const driver = await ServiceDriver.startWebSockets((sockets, _, server) => {
    sockets.on("connection", (socket, { url }) => {
      logIn(url);
      socket.on("message", () => logIn(url));
    });
    server.on("request", ({ url }, response) => response.end(logIn(url)));
  });
  // The events of one read from the sidecar are handled in one task.
  const streams = await Promise.all(["/ann", "/bob"].map((it) => driver.connectWebSocket(it)));
  await Promise.all(streams.map((stream) => driver.sendMessage(stream)));
  const sendRequests = () => Promise.all(["/cy", "/dan"].map((it) => driver.sendRequest(it)));
  await sendRequests();
  await driver.moveService({ beforePause: sendRequests });
  assert.deepEqual(stores, Array(10).fill(undefined));
});

test("a server can copy any request header into its response", async () => {
  const echoHeader: RequestListener = (request, response) =>
    response
      .setHeader("room", `${request.headers.room}`)
      .end(Buffer.from(`${request.headersDistinct.room?.length}`));
  const expected = Buffer.from("€ città").toString("latin1");
  assert.match(
    await fetchResponse(echoHeader, "/", [["room", "€ città"]]),
    new RegExp(`"${expected}".*1$`),
  );
  assert.match(await fetchResponse(echoHeader, "/€"), /"status":400/);
  assert.match(await fetchResponse(echoHeader, "/", [["expect", "100-continue"]]), /"status":403/);
});

const RESPONSES: Record<string, RequestListener> = {
  async "a pipe after a drain"(_, response) {
    if (!response.write(Buffer.alloc(70_000, "a"))) await once(response, "drain");
    Readable.from(["end"]).pipe(response);
  },
  "a timeout": (_, response) => response.setTimeout(10, () => response.end("end")),
  "a Trailer header": (_, response) => response.setHeader("Trailer", "Server-Timing").end("end"),
};
for (const [name, listener] of Object.entries(RESPONSES)) {
  test(`a response with ${name} completes`, async () =>
    assert.match(await fetchResponse(listener), /"status":200.*end$/));
}

test("a request whose body nobody reads emits close", async () => {
  let closeCount = 0;
  await fetchResponse(
    (request, response) => request.on("close", () => closeCount++) && response.end(),
  );
  await waitUntil(() => closeCount === 1);
});

test("a Blob keeps its order, and the close listener gets the status of close", async () => {
  const codes: number[] = [];
  const driver = await ServiceDriver.startWebSockets((sockets) =>
    sockets.on("connection", (socket, { url }) => {
      socket.on("close", (code) => codes.push(code));
      for (const message of url === "/blob" ? [new Blob(["a"]), "b"] : []) socket.send(message);
      socket.close(4000);
    }),
  );
  await driver.closeStream(await driver.connectWebSocket(), 1006);
  assert.deepEqual(codes, [4000]);
  const stream = await driver.connectWebSocket("/blob");
  await driver.holder.waitUntilIdle();
  const output = driver.listOutput(stream, [
    Command.SendBinary,
    Command.SendText,
    Command.CloseWebSocket,
  ]);
  assert.deepEqual([output.slice(0, 2), output.length], [["a", "b"], 3]);
});

async function startClosingServer(events: string[], closeTimeout?: number) {
  const driver = await ServiceDriver.startWebSockets((sockets) => {
    Object.assign(sockets.options, { closeTimeout });
    sockets.on("connection", (socket) => {
      events.push("connection");
      socket.on("message", (data) => events.push(`${data}`));
      socket.on("close", (code) => events.push(`${code}`));
      socket.close(4000);
    });
  });
  await driver.setTimeouts({});
  return { driver, stream: await driver.connectWebSocket() };
}

test("a close that the client does not answer ends after closeTimeout", async () => {
  const { driver, stream } = await startClosingServer([], 1);
  assert.equal(driver.listOutput(stream, [Command.Finish]).length, 1);
  await waitUntil(() => driver.listOutput(stream, [Command.CloseWebSocket]).length === 1);
});

test("a client that has not answered a close does not reach the target", async () => {
  const events: string[] = [];
  const { driver, stream } = await startClosingServer(events);
  await driver.moveService({ beforePause: () => driver.sendMessage(stream, "early") });
  await driver.sendMessage(stream, "late");
  assert.deepEqual(events, ["connection", "early", "4000"]);
});

test("a request whose client leaves while a move holds it back is handled", async () => {
  const bodies: string[] = [];
  const driver = await ServiceDriver.startWebSockets((_, __, server) =>
    server.on("request", async (request, response) => {
      await sleep(1);
      bodies.push(await text(request));
      response.end();
    }),
  );
  const beforePause = async () => {
    const stream = await driver.sendRequest("/", [["content-length", "6"]], "beacon");
    await sleep(200);
    await driver.holder.sendEvent(Event.HttpClose, stream, encodeJson({ name: "client_reset" }));
  };
  await driver.moveService({ beforePause });
  assert.deepEqual(bodies, ["beacon"]);
});

test("a Socket.IO session that is closed during its CONNECT blocks no move", async () => {
  const driver = await ServiceDriver.start((context) =>
    createSocketIoService(context, new Server()),
  );
  const path = "/socket.io/?EIO=4&transport=polling";
  for (const [suffix, body] of [[""], ["&sid=session-1", '40\x1e42["early"]']]) {
    const stream = await driver.sendRequest(path + suffix, [], body);
    await waitUntil(() => /"status":200/.test(driver.listOutput(stream, END_COMMANDS)[0]));
  }
  await assert.doesNotReject(driver.moveService());
});

test("a change of a Socket.IO handshake just before the pause moves", async () => {
  const tokens: unknown[] = [];
  const driver = await ServiceDriver.start((context) => {
    const io = new Server();
    io.on("connection", (socket) => {
      tokens.push(socket.handshake.auth.token);
      socket.on("refresh", (token) => Object.assign(socket.handshake.auth, { token }));
    });
    return createSocketIoService(context, io);
  });
  const stream = await driver.connectWebSocket(SOCKET_IO_PATH);
  await waitUntil(() => driver.listOutput(stream).length === 1);
  await driver.sendMessage(stream, '40{"token":1}');
  await waitUntil(() => tokens.length === 1);
  await driver.moveService({ beforePause: () => driver.sendMessage(stream, '42["refresh",2]') });
  assert.deepEqual(tokens, [1, 2]);
});
