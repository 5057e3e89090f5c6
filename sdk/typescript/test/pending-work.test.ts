// What an adapter does with a connection's timers, listeners and unfinished work in a move.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { pbkdf2, pbkdf2Sync } from "node:crypto";
import { EventEmitter, on, once } from "node:events";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer, get, type Server, type ServerResponse } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Context } from "splice-sdk";
import { ServiceTester } from "splice-sdk/testing";
import {
  createWebSocketService,
  isRecovered,
  Parts,
  Timers,
  type WebSocketOptions,
} from "splice-sdk/ws";
import { type WebSocket, WebSocketServer } from "ws";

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

async function startBackend(context: TestContext, respond: (response: ServerResponse) => unknown) {
  const server = createServer((_, response) => respond(response)).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const echoLater = (socket: WebSocket, data: unknown) =>
  sleep(20).then(() => socket.send(`${data}`));
const listenerStyles: Record<string, (socket: WebSocket) => unknown> = {
  handleEvent: (socket) =>
    socket.addEventListener("message", { handleEvent: ({ data }) => echoLater(socket, data) }),
  setTimeout: (socket) =>
    socket.on("message", (data) => void setTimeout(() => socket.send(`${data}`), 700)),
  "an unreturned promise": (socket) =>
    socket.on("message", (data) => {
      new Promise((resolve) => setTimeout(resolve, 20).unref()).then(() => socket.send(`${data}`));
    }),
};
for (const [name, listen] of Object.entries(listenerStyles)) {
  test(`a move waits for a listener with ${name}`, async () => {
    const tester = await listenWith(listen);
    const client = await sendMessages(tester, "a", "b");
    assert.deepEqual([client.takeMessages(), tester.refusals], [["a", "b"], []]);
  });
}

test("a timer that the target lacks refuses moves, and a forced one closes its client", async () => {
  const tester = await listenWith((socket) =>
    socket.on("message", () => void setInterval(() => {}, 60_000)),
  );
  const [subscriber, other] = [await sendMessages(tester, "subscribe"), await sendMessages(tester)];
  assert.match(tester.refusals[0], /the timer from pending-work.test.js:\d+ is pending/);
  await tester.moveService({ isForced: true });
  assert.deepEqual([subscriber.closeCode, other.isClosed], [1012, false]);
});

test("the interval of a connection listener keeps its deadline, and stays cleared", async () => {
  const tester = await listenWith((socket) => {
    const timer = setInterval(() => {
      clearInterval(timer);
      socket.send("fired");
    }, 600);
  });
  const client = await sendMessages(tester);
  // If each move started it anew, it would never fire.
  for (let index = 0; index < 30; index++) await sleep(50).then(() => tester.moveService());
  assert.deepEqual([client.takeMessages(), tester.refusals], [["fired"], []]);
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

test("a loop that outlives its client blocks no move", async () => {
  const tester = await listenWith(async (socket) => {
    for await (const [data] of on(socket, "message")) await echoLater(socket, data);
  });
  const client = await sendMessages(tester, "a", "b");
  await tester.closeStream(client);
  assert.deepEqual([client.takeMessages(), tester.refusals], [["a", "b"], []]);
});

test("a timeout that an interval of handleActivate has started refuses moves", async () => {
  const ticks = new EventEmitter();
  const tester = await startTester(() => ({
    handleActivate() {
      setInterval(() => ticks.emit("tick") && setTimeout(() => {}, 60_000), 10);
    },
  }));
  await once(ticks, "tick");
  await tester.moveService();
  assert.match(tester.refusals[0], /the timer from pending-work.test.js/);
});

test("an upgrade runs again only if the callback of handleUpgrade does more than emit", async () => {
  for (const registersSocket of [false, true]) {
    let upgradeCount = 0;
    const tester = await startTester((sockets, server) => {
      const members = new Set<WebSocket>();
      sockets.on("connection", (socket) => socket.on("message", () => socket.send(members.size)));
      server.on("upgrade", (request, connection, head) => {
        upgradeCount++;
        const emitSocket = (socket: Member) => {
          socket.value = 1;
          sockets.emit("connection", socket, request);
        };
        const registerSocket = (socket: Member) => {
          members.add(socket);
          sockets.emit("connection", socket, request);
        };
        sockets.handleUpgrade(
          request,
          connection,
          head,
          registersSocket ? registerSocket : emitSocket,
        );
      });
    }, true);
    assert.deepEqual((await sendMessages(tester, "")).takeMessages(), [
      `${Number(registersSocket)}`,
    ]);
    assert.equal(upgradeCount > 1, registersSocket);
  }
});

test("a replaced onmessage refuses moves", async () => {
  const tester = await listenWith((socket) => {
    socket.onmessage = () => {
      socket.onmessage = () => socket.send("second");
    };
  });
  assert.deepEqual((await sendMessages(tester, "", "")).takeMessages(), ["second"]);
  assert.match(tester.refusals[0], /has a listener of "message"/);
});

test("a connection listener that skips a moved socket refuses moves", async () => {
  const tester = await listenWith(
    (socket) => isRecovered(socket) || socket.on("message", () => socket.send("served")),
  );
  assert.deepEqual((await sendMessages(tester, "")).takeMessages(), ["served"]);
  assert.match(tester.refusals[0], /has a listener of "message"/);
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

test("a forced move closes only the socket with a value that cannot move", async () => {
  const tester = await listenWith((socket) =>
    socket.on("message", () => Object.assign(socket, { value: new URL("ws://a") })),
  );
  const [blocker, other] = [await sendMessages(tester, ""), await sendMessages(tester)];
  assert.match(tester.refusals[0], /instance of URL/);
  await tester.moveService({ isForced: true });
  assert.deepEqual([blocker.closeCode, other.isClosed], [1012, false]);
});

test("a streamed response refuses moves, and a forced one resets it", async () => {
  const tester = await startTester((_, server) =>
    server.on("request", (_, response) => response.write("event")),
  );
  const events = await tester.sendRequest("GET", "/events");
  assert.deepEqual([events.messages.join(""), events.isClosed], ["event", false]);
  assert.match(tester.refusals[0], /the response on the GET request/);
  await tester.moveService({ isForced: true });
  assert(events.isClosed);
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

test("a timer with unref refuses moves too", async () => {
  const tester = await listenWith((socket) =>
    socket.on("message", () => void setTimeout(() => socket.send("late"), 60_000).unref()),
  );
  await sendMessages(tester, "");
  assert.match(tester.refusals[0], /the timer from pending-work.test.js:\d+ is pending/);
});

test("a move waits for a package's debounced call", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "splice-"));
  context.after(() => rm(directory, { recursive: true }));
  const path = join(directory, "node_modules/debounce/index.mjs");
  await mkdir(dirname(path), { recursive: true });
  await writeFile(path, "export default (callback) => () => void setTimeout(callback, 200);");
  const { default: debounce } = await import(path);
  const tester = await listenWith((socket) =>
    socket.on(
      "message",
      debounce(() => socket.send("saved")),
    ),
  );
  assert.deepEqual((await sendMessages(tester, "")).takeMessages(), ["saved"]);
});

test("a move waits for I/O that has only a callback", async (context) => {
  const url = await startBackend(context, (response) => setTimeout(() => response.end(), 200));
  const operations: Record<string, (callback: () => void) => unknown> = {
    child: (callback) => execFile("sleep", ["0.2"], callback),
    hash: (callback) => pbkdf2("", "", 500_000, 32, "sha256", callback),
    get: (callback) => get(url, (response) => response.resume().on("end", callback)),
    // These leave nothing to wait for.
    synchronous: (callback) => pbkdf2Sync("", "", 1, 32, "sha256") && callback(),
    missing: (callback) => execFile("/missing", callback),
  };
  const tester = await listenWith((socket) =>
    socket.on("message", (name) => void operations[`${name}`](() => socket.send(`${name}`))),
  );
  const client = await sendMessages(tester, ...Object.keys(operations));
  assert.deepEqual([client.takeMessages(), tester.refusals], [Object.keys(operations), []]);
});

test("an unreturned fetch refuses moves for as long as it runs", async (context) => {
  const responses = new EventEmitter();
  const url = await startBackend(context, (response) =>
    responses.on("release", () => response.end("answer")),
  );
  const tester = await listenWith((socket) =>
    socket.on("message", () => {
      fetch(url).then(async (response) => {
        socket.send(await response.text());
        responses.emit("sent");
      });
    }),
  );
  const client = await sendMessages(tester, "");
  await tester.moveService();
  assert.match(tester.refusals[1], /an outgoing HTTP request on the WebSocket/);
  responses.emit("release");
  await once(responses, "sent");
  await tester.moveService();
  assert.deepEqual([client.takeMessages(), tester.refusals.length], [["answer"], 2]);
});

test("an unreturned query refuses moves until its answer, and a one-way write does not", async (context) => {
  const responses = new EventEmitter();
  const url = await startBackend(context, (response) =>
    responses.on("release", () => response.end()),
  );
  const database = connect(Number(new URL(url).port), "127.0.0.1");
  context.after(() => database.destroy());
  await once(database, "connect");
  const tester = await listenWith((socket) =>
    socket.on("message", (data) => {
      if (`${data}` === "log") return void database.write("\r\n");
      once(database, "data").then(() => socket.send("answer"));
      database.write("GET / HTTP/1.1\r\nHost: database\r\n\r\n");
    }),
  );
  const client = await sendMessages(tester, "query");
  await tester.moveService();
  assert.match(tester.refusals[1], /a query on the WebSocket/);
  responses.emit("release");
  await once(database, "data");
  await tester.sendMessage(client, "log");
  assert.deepEqual([client.takeMessages(), tester.refusals.length], [["answer"], 2]);
});

for (const location of ["state", "hook", "part"]) {
  test(`a forced move omits a ${location} that cannot move, and closes all clients`, async () => {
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
    await tester.moveService({ isForced: true });
    assert.equal(client.closeCode, 1012);
    assert.deepEqual((await sendMessages(tester, "")).takeMessages(), ["2"]);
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
  await tester.moveService({ isForced: true });
  assert.equal(client.closeCode, 1012);
});

test("a forced move runs no close listener before the target's activation", async () => {
  const activities: boolean[] = [];
  const tester = await startTester((sockets) => ({
    handleStart(context: Context) {
      sockets.on("connection", (socket) => {
        socket.on("close", () => activities.push(context.isActive));
        if (!isRecovered(socket)) socket.on("message", () => {});
      });
    },
  }));
  await sendMessages(tester);
  await tester.moveService({ isForced: true });
  assert.deepEqual(activities, [true]);
});

test("two timers with one text keep their own deadlines in any order", async () => {
  const tester = await listenWith((socket) => {
    const delaysMs = isRecovered(socket) ? [600_000, 300] : [300, 600_000];
    for (const delayMs of delaysMs) {
      const timer = setInterval(() => {
        clearInterval(timer);
        socket.send(delayMs);
      }, delayMs);
    }
  });
  const client = await sendMessages(tester);
  while (client.messages.length === 0) await sleep(50).then(() => tester.moveService());
  assert.equal(client.messages[0], "300");
});
