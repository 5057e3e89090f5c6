// The stock client against a Socket.IO server that moves after every request and message.

import assert from "node:assert/strict";
import { createServer, type IncomingMessage } from "node:http";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Server, type ServerOptions } from "socket.io";
import { io as connect, type Socket } from "socket.io-client";
import { createSocketIoService } from "splice-sdk/socket.io";
import { ServiceTester } from "splice-sdk/testing";

import { MovingProxy } from "./moving-proxy.js";

const HANDSHAKE_PATH = "/socket.io/?EIO=4&transport=";

function startTester(configure: (io: Server) => void, options: Partial<ServerOptions> = {}) {
  return ServiceTester.start(
    (context) => {
      const io = new Server(options);
      configure(io);
      return createSocketIoService(context, io);
    },
    { comparesOutput: false },
  );
}

async function startServer(context: TestContext, configure: (io: Server) => void) {
  const { url } = await new MovingProxy(await startTester(configure)).startServer(context);
  return (namespace = "/", options: Parameters<typeof connect>[1] = {}) => {
    const socket = connect(url + namespace, options);
    context.after(() => socket.disconnect());
    return socket;
  };
}

function waitForEvent(socket: Socket, name: string): Promise<unknown> {
  return new Promise((resolve) => socket.once(name, resolve));
}

for (const transports of [undefined, ["polling"], ["websocket"]]) {
  test(`id, rooms, data and binary events move, with transports ${transports}`, async (context) => {
    const connectClient = await startServer(context, (io) => {
      io.on("connection", (socket) => {
        socket.on("append", (bytes, room, acknowledge) => {
          socket.data.chunks = [...(socket.data.chunks ?? []), bytes];
          socket.leave(`${room - 1}`);
          socket.join(`${room}`);
          acknowledge([
            [...socket.rooms],
            Buffer.concat(socket.data.chunks),
            socket.handshake.auth,
          ]);
        });
      });
    });
    const socket = connectClient("/", { auth: { token: "a" }, ...(transports && { transports }) });
    const expectedTransport = transports?.[0] ?? "websocket";
    const bytes: number[] = [];
    while (bytes.length < 5 || socket.io.engine.transport.name !== expectedTransport) {
      const index = bytes.push(bytes.length);
      const answer = await socket.emitWithAck("append", Buffer.of(index - 1), index);
      assert.deepEqual(answer, [[socket.id, `${index}`], Buffer.from(bytes), { token: "a" }]);
    }
  });
}

test("a room keeps the order of its members, and reports each join once", async (context) => {
  let joinCount = 0;
  const connectClient = await startServer(context, (io) => {
    const { adapter } = io.of("/");
    adapter.on("join-room", (room) => room === "table" && joinCount++);
    io.on("connection", (socket) => {
      socket.on("join", (acknowledge) => {
        socket.join("table");
        acknowledge([...(adapter.rooms.get("table") ?? [])]);
      });
    });
  });
  const first = connectClient();
  await waitForEvent(first, "connect");
  const second = connectClient();
  for (const socket of [second, first]) await socket.emitWithAck("join");
  assert.deepEqual(await first.emitWithAck("join"), [second.id, first.id]);
  assert.equal(joinCount, 2);
});

test("namespaces move, and their middlewares run once", async (context) => {
  let middlewareCount = 0;
  const connectClient = await startServer(context, (io) => {
    const dynamic = io.of((name, _, next) => next(null, name === "/dynamic"));
    for (const namespace of [io.of("/static"), io.of(/^\/match-\d$/), dynamic]) {
      namespace.use((socket, next) => {
        middlewareCount++;
        Reflect.set(socket, "user", socket.handshake.auth.user);
        setTimeout(5).then(() =>
          next(socket.handshake.auth.user ? undefined : new Error("no user")),
        );
      });
      namespace.on("connection", (socket) => {
        socket.on("describe", (answer) => answer([socket.nsp.name, Reflect.get(socket, "user")]));
      });
    }
  });
  for (const name of ["/static", "/match-1", "/dynamic"]) {
    const socket = connectClient(name, { auth: { user: "ann" } });
    assert.deepEqual(await socket.emitWithAck("describe"), [name, "ann"]);
  }
  assert.match(`${await waitForEvent(connectClient("/static"), "connect_error")}`, /no user/);
  assert.equal(middlewareCount, 4);
});

test("an acknowledgement that the client awaits completes or fails visibly", async (context) => {
  const connectClient = await startServer(context, (io) => {
    io.on("connection", (socket) => {
      socket.on("async", async (acknowledge) => acknowledge(await setTimeout(600, "async")));
      socket.on("timer", (acknowledge) => void setTimeout(20, "timer").then(acknowledge));
      socket.on("never", () => {});
    });
  });
  const socket = connectClient();
  assert.equal(await socket.emitWithAck("async"), "async");
  assert.equal(await socket.emitWithAck("timer"), "timer");
  await assert.rejects(socket.emitWithAck("never"), /disconnected/);
});

test("an acknowledgement that the server awaits fails visibly", async (context) => {
  const connectClient = await startServer(context, (io) => {
    io.on("connection", (socket) => {
      const report = (error: Error) => socket.emit("result", error?.name);
      socket.on("error", report);
      socket.on("callback", () => socket.emit("question", () => assert.fail("it was answered")));
      socket.on("timeout", () => socket.timeout(60_000).emit("question", report));
      socket.on("promise", () => socket.emitWithAck("question").catch(report));
      socket.on("broadcast", () => io.timeout(60_000).emitWithAck("question").catch(report));
    });
  });
  const socket = connectClient().on("question", (acknowledge) => acknowledge());
  socket.on("disconnect", (reason) => assert.doesNotMatch(reason, /server/));
  for (const form of ["callback", "timeout", "promise", "broadcast"]) {
    assert.equal(await waitForEvent(socket.emit(form), "result"), "AcknowledgementError", form);
  }
});

test("a polling client gets its last events before the server's disconnect", async (context) => {
  const connectClient = await startServer(context, (io) => {
    io.on("connection", (socket) => {
      socket.on("leave", () => socket.send("a").send("b").disconnect(true));
    });
  });
  const messages: string[] = [];
  const socket = connectClient("/", { transports: ["polling"] });
  socket.on("message", (message) => messages.push(message)).emit("leave");
  assert.equal(await waitForEvent(socket, "disconnect"), "io server disconnect");
  assert.deepEqual(messages, ["a", "b"]);
});

test("heartbeats keep their schedule, and close a silent client", async () => {
  const reasons: string[] = [];
  const tester = await startTester((io) => {
    io.on("connection", (socket) => socket.on("disconnect", (reason) => reasons.push(reason)));
  });
  const client = await tester.connectWebSocket(`${HANDSHAKE_PATH}websocket`);
  await tester.sendMessage(client, "40");
  client.takeMessages();
  await tester.advanceTime(25_000);
  await tester.sendMessage(client, "3");
  await tester.advanceTime(44_999);
  assert.deepEqual([client.takeMessages(), reasons], [["2", "2"], []]);
  await tester.advanceTime(1);
  assert.deepEqual([client.isClosed, reasons], [true, ["ping timeout"]]);
});

test("credentials that are too deep to serialize cannot block moves", async () => {
  const tester = await startTester(() => {});
  const client = await tester.connectWebSocket(`${HANDSHAKE_PATH}websocket`);
  await tester.sendMessage(client, `40{"a":${"[".repeat(100_000)}${"]".repeat(100_000)}}`);
  assert(client.isClosed);
});

test("the server's own checks and middlewares decide each request", async () => {
  const tester = await startTester(
    (io) => {
      io.attach(createServer());
      io.engine.use((request: IncomingMessage, _: unknown, next: (error?: Error) => void) => {
        next(request.headers.banned ? new Error("banned") : undefined);
      });
    },
    { allowRequest: (request, answer) => answer(null, !request.headers.origin) },
  );
  for (const [path, headers, expectedStatus] of [
    [`${HANDSHAKE_PATH}polling`, {}, 200],
    [`${HANDSHAKE_PATH}polling`, { origin: "https://other.example" }, 403],
    [`${HANDSHAKE_PATH}polling`, { banned: "1" }, 400],
    [`${HANDSHAKE_PATH}polling&sid=__proto__`, {}, 400],
    ["/socket.io/?EIO=3&transport=polling", {}, 400],
    ["/socket.io/socket.io.min.js", {}, 200],
  ] as const) {
    assert.equal((await tester.sendRequest("GET", path, "", headers)).status, expectedStatus, path);
  }
});
