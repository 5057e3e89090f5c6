// What an adapter does with a connection's listeners and unfinished work in a rollout.

import assert from "node:assert/strict";
import { on, once } from "node:events";
import { createServer, type Server } from "node:http";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { ServiceTester } from "splice-sdk/testing";
import {
  createWebSocketService,
  isRecovered,
  Parts,
  Timers,
  type WebSocketOptions,
} from "splice-sdk/ws";
import { type WebSocket, WebSocketServer } from "ws";
import { MoveGate } from "../src/adapters/work/move-gate.js";
import { PendingWork } from "../src/adapters/work/pending-work.js";

type Member = WebSocket & { value?: unknown };

function startTester(
  configure: (sockets: WebSocketServer, server: Server) => WebSocketOptions | unknown,
  noServer = false,
) {
  return ServiceTester.start(
    (context) => {
      const server = createServer();
      const sockets = new WebSocketServer(noServer ? { noServer } : { server });
      const options = configure(sockets, server);
      const isOptions = Object.getPrototypeOf(options ?? 0) === Object.prototype;
      return createWebSocketService(context, sockets, {
        server,
        ...(isOptions ? (options as object) : {}),
      });
    },
    { comparesOutput: false, allowsRefusals: true },
  );
}

async function sendMessages(tester: ServiceTester, ...messages: string[]) {
  const client = await tester.connectWebSocket();
  for (const message of messages) await tester.sendMessage(client, message);
  return client;
}

function listenWith(listen: (socket: Member) => unknown) {
  return startTester((sockets) => sockets.on("connection", listen));
}

const echoLater = (socket: WebSocket, data: unknown) =>
  sleep(20).then(() => socket.send(`${data}`));
test("a move waits for the promise of handleEvent", async () => {
  const tester = await listenWith((socket) =>
    socket.addEventListener("message", { handleEvent: ({ data }) => echoLater(socket, data) }),
  );
  const client = await sendMessages(tester, "a", "b");
  assert.deepEqual([client.takeMessages(), tester.refusals], [["a", "b"], []]);
});

test("a property that was deleted from the state stays deleted", async () => {
  const tester = await startTester((sockets) => {
    const state: { prize?: string } = { prize: "gold" };
    sockets.on("connection", (socket) =>
      socket.on("message", () => {
        socket.send(`${state.prize}`);
        delete state.prize;
      }),
    );
    return { state };
  });
  const client = await sendMessages(tester, "", "", "");
  assert.deepEqual(client.takeMessages(), ["gold", "undefined", "undefined"]);
});

test("a connection listener that loops over the messages refuses a rollout, and continues", async () => {
  const tester = await listenWith(async (socket) => {
    for await (const [data] of on(socket, "message")) socket.send(`${data}`);
  });
  const client = await sendMessages(tester, "a");
  assert.deepEqual(client.takeMessages(), ["a"]);
  assert.match(tester.refusals[0], /a listener of "connection" on .* has not finished/);
});

test("a running listener of a closed socket refuses rollouts at any age", async (context) => {
  let endListener = () => {};
  const tester = await listenWith((socket) =>
    socket.on("close", () => new Promise<void>((resolve) => (endListener = resolve))),
  );
  await tester.closeStream(await sendMessages(tester));
  const readClock = performance.now.bind(performance);
  context.mock.method(performance, "now", () => readClock() + 3_600_000);
  tester.refusals.length = 0;
  await tester.moveService();
  assert.match(tester.refusals[0], /a listener of "close" on .* has not finished/);
  endListener();
  await tester.moveService();
  assert.equal(tester.refusals.length, 1);
});

test("a listener that awaits a message of its closed socket refuses no rollout", async () => {
  const tester = await listenWith((socket) => socket.on("close", () => once(socket, "message")));
  await tester.closeStream(await sendMessages(tester));
  await tester.moveService();
  assert.deepEqual(tester.refusals, []);
});

for (const isDeclined of [false, true]) {
  test(`a replay keeps the subprotocol or is refused, with isDeclined=${isDeclined}`, async () => {
    let selectProtocol = (_: Set<string>) => "text.v1";
    const tester = await startTester((sockets, server) => {
      sockets.options.handleProtocols = (offer) => selectProtocol(offer);
      server.on("upgrade", (request, connection, head) =>
        sockets.handleUpgrade(request, connection, head, (socket) =>
          socket.on("message", () => socket.send(socket.protocol)),
        ),
      );
    }, true);
    const headers = { "sec-websocket-protocol": "text.v1, json.v2" };
    const client = await tester.connectWebSocket("/", headers);
    selectProtocol = (offer) => (isDeclined || offer.has("json.v2") ? "json.v2" : "text.v1");
    await tester.moveService();
    await tester.sendMessage(client, "");
    assert.deepEqual(client.takeMessages(), ["text.v1"]);
    assert.match(`${tester.refusals}`, isDeclined ? /subprotocol "text.v1"/ : /^$/);
  });
}

test("a replay offers the token beside the subprotocol", async () => {
  const tester = await startTester((sockets, server) => {
    let user = "";
    sockets.options.handleProtocols = ([protocol, token]) => {
      user = token;
      return protocol;
    };
    server.on("upgrade", (request, connection, head) =>
      sockets.handleUpgrade(request, connection, head, (socket) =>
        socket.on("message", () => socket.send(`${user}`)),
      ),
    );
  }, true);
  const client = await tester.connectWebSocket("/", { "sec-websocket-protocol": "bearer, alice" });
  await tester.sendMessage(client, "");
  assert.deepEqual([client.takeMessages(), tester.refusals], [["alice"], []]);
});

test("the application's upgrade listener runs again, and knows a recovered request", async () => {
  let loginCount = 0;
  const tester = await startTester((sockets, server) => {
    const members = new Set<WebSocket>();
    sockets.on("connection", (socket) => socket.on("message", () => socket.send(members.size)));
    server.on("upgrade", (request, connection, head) => {
      if (!isRecovered(request)) loginCount++;
      sockets.handleUpgrade(request, connection, head, (socket) => {
        members.add(socket);
        sockets.emit("connection", socket, request);
      });
    });
  }, true);
  assert.deepEqual([(await sendMessages(tester, "")).takeMessages(), loginCount], [["1"], 1]);
});

test("a connection listener that skips a moved socket refuses moves", async () => {
  const tester = await listenWith(
    (socket) => isRecovered(socket) || socket.on("message", () => socket.send("served")),
  );
  assert.deepEqual((await sendMessages(tester, "")).takeMessages(), ["served"]);
  assert.match(tester.refusals[0], /gets no listener for its messages/);
});

test("the callback of handleUpgrade runs again, and a refusal of its request refuses the move", async () => {
  let isAllowed = true;
  const tester = await startTester(
    (sockets, server) =>
      server.on("upgrade", (request, connection, head) => {
        if (!isAllowed) return connection.end("HTTP/1.1 401 Unauthorized\r\n\r\n");
        sockets.handleUpgrade(request, connection, head, (socket) =>
          socket.on("message", (data) => socket.send(`${data}`)),
        );
      }),
    true,
  );
  const client = await sendMessages(tester, "a");
  assert.deepEqual([client.takeMessages(), tester.refusals], [["a"], []]);
  isAllowed = false;
  await tester.sendMessage(client, "b");
  assert.deepEqual(client.takeMessages(), ["b"]);
  assert.match(tester.refusals[0], /gets status 401 on the target/);
});

test("a socket with a value that cannot move refuses even a forced rollout", async () => {
  const tester = await listenWith((socket) =>
    socket.on("message", () => Object.assign(socket, { value: new URL("ws://a") })),
  );
  const [blocker, other] = [await sendMessages(tester, ""), await sendMessages(tester)];
  tester.refusals.length = 0;
  await tester.moveService({ isForced: true });
  assert.match(tester.refusals[0], /instance of URL/);
  assert.deepEqual([blocker.isClosed, other.isClosed], [false, false]);
});

test("a streamed response refuses a rollout, and continues", async () => {
  const tester = await startTester((_, server) =>
    server.on("request", (_, response) => response.write("event")),
  );
  const events = await tester.sendRequest("GET", "/events");
  assert.deepEqual([events.messages.join(""), events.isClosed], ["event", false]);
  assert.match(tester.refusals[0], /the response on the GET request/);
});

test("hooks, parts and timers carry state that is not plain data", async () => {
  const tester = await startTester((sockets) => {
    const notes = new Map<string, string>();
    let url = new URL("ws://initial");
    const parts = new Parts<string>({
      list: () => notes.keys(),
      snapshot: (name) => notes.get(name),
      restore: (name, text) => (text ? notes.set(name, text) : notes.delete(name)),
    });
    const timers = new Timers({
      report(label: string) {
        for (const socket of sockets.clients)
          socket.send(`${label} ${url.host} ${[...notes.keys()]}`);
      },
    });
    sockets.on("connection", (socket: Member) =>
      socket.on("message", (data) => {
        const name = `${data}`;
        if (!notes.delete(name)) notes.set(name, "text");
        parts.markDirty(name);
        url = new URL(`ws://${name}`);
        timers.clear(socket.value as number);
        socket.value = timers.set("report", 1000, name);
      }),
    );
    const restore = (text: string) => {
      url = new URL(text);
    };
    return { parts, timers, snapshot: () => url.href, restore };
  });
  const client = await sendMessages(tester, "a", "b", "a");
  await tester.advanceTime(5000);
  assert.deepEqual([client.takeMessages(), tester.refusals], [["a a b"], []]);
});

test("a new program's initial timer runs once, beside the old program's", async () => {
  let isNewProgram = false;
  const tester = await startTester((sockets) => {
    const report = (text: string) => sockets.clients.forEach((it) => void it.send(text));
    const timers = new Timers({ endRound: report, reportIdle: report });
    const state = isNewProgram
      ? {
          cleared: timers.set("reportIdle", 500, "cleared"),
          kept: timers.set("reportIdle", 2000, "idle"),
        }
      : {};
    sockets.on("connection", (socket) =>
      socket.on("message", () =>
        isNewProgram ? timers.clear(state.cleared) : timers.set("endRound", 1000, "round"),
      ),
    );
    return { state, timers };
  });
  const client = await sendMessages(tester, "");
  isNewProgram = true;
  await tester.moveService();
  await tester.sendMessage(client, "");
  await tester.advanceTime(60_000);
  assert.deepEqual([client.takeMessages(), tester.refusals], [["round", "idle"], []]);
});

test("a timer that the new program loads again at its start runs once", async () => {
  let isInDatabase = false;
  const tester = await startTester((sockets) => {
    const timers = new Timers({
      closeAuction: () => sockets.clients.forEach((it) => void it.send("closed")),
    });
    if (isInDatabase) timers.set("closeAuction", 1000);
    sockets.on("connection", (it) => it.on("message", () => timers.set("closeAuction", 1000)));
    return { timers };
  });
  const client = await sendMessages(tester, "");
  isInDatabase = true;
  await tester.moveService();
  await tester.advanceTime(60_000);
  assert.deepEqual([client.takeMessages(), tester.refusals], [["closed"], []]);
});

test("the pause collects again for a callback that was still held at its first collection", async () => {
  const work = new PendingWork();
  const gate = new MoveGate(work, 60_000, true);
  const callbacks = [work.startOperation(work.serviceOwner, "a callback", "callback")];
  let collectionCount = 0;
  const collectAbandoned = work.collectAbandoned.bind(work);
  work.collectAbandoned = () => {
    collectAbandoned();
    collectionCount++;
    callbacks.pop();
  };
  // The clock advances only with the polls, so that load cannot reach the interval of the drain.
  let nowMs = performance.now();
  const clock = mock.method(performance, "now", () => nowMs);
  gate.startPause();
  for (let pollCount = 0; pollCount < 40 && gate.isBusy(); pollCount++, nowMs += 10) await sleep(1);
  clock.mock.restore();
  assert.deepEqual([work.listOperations().length, collectionCount], [0, 2]);
});

test("a send's callback waits for the client, and bufferedAmount counts what waits", async () => {
  const events: unknown[] = [];
  const tester = await listenWith((socket) =>
    socket.on("message", () => {
      socket.send(Buffer.alloc(1 << 20), () => events.push("sent", socket.bufferedAmount));
      events.push(socket.bufferedAmount);
    }),
  );
  await sendMessages(tester, "");
  assert.deepEqual(events, [768 << 10, "sent", 0]);
  assert.match(tester.refusals[0], /a send that waits for its client/);
});

test("an adapter refuses replicas", async () => {
  const start = ServiceTester.start(
    (context) => createWebSocketService(context, new WebSocketServer({ server: createServer() })),
    { failsOver: true },
  );
  await assert.rejects(start, /refuses replicas/);
});

for (const location of ["state", "hook", "part"]) {
  test(`a ${location} that cannot move refuses a rollout`, async () => {
    const tester = await startTester((sockets) => {
      const state: { count: number; value?: unknown } = { count: 0 };
      let value: unknown = 0;
      sockets.on("connection", (socket) =>
        socket.on("message", () => {
          socket.send(++state.count);
          value = new URL("ws://a");
          if (location === "state") state.value = value;
          parts.markDirty("only");
        }),
      );
      const parts = new Parts({
        list: () => ["only"],
        snapshot: () => (location === "part" ? value : 0),
        restore() {},
      });
      const snapshot = () => (location === "hook" ? value : 0);
      return { state, parts, snapshot, restore: (moved: unknown) => assert.equal(moved, 0) };
    });
    const client = await sendMessages(tester, "");
    assert.match(tester.refusals[0], /instance of URL/);
    await tester.sendMessage(client, "");
    assert.deepEqual(client.takeMessages(), ["1", "2"]);
  });
}

test("a connection listener that fails on the target refuses the move", async () => {
  const tester = await listenWith(async (socket) => {
    socket.on("message", () => socket.send("served"));
    if (isRecovered(socket)) throw new Error("no database");
  });
  const client = await sendMessages(tester, "");
  assert.deepEqual(client.takeMessages(), ["served"]);
  assert.match(tester.refusals[0], /fails on the target: Error: no database/);
});
