// The stock client against a Socket.IO server that moves after every request and message.

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Server, type ServerOptions, type Socket as ServerSocket } from "socket.io";
import { Adapter } from "socket.io-adapter";
import { io as connect, type Socket } from "socket.io-client";
import { createSocketIoService } from "splice-sdk/socket.io";
import { ServiceTester, type TesterOptions } from "splice-sdk/testing";

import { RedisRelay } from "../src/adapters/socket-io/redis-relay.js";
import { MovingProxy } from "./moving-proxy.js";

type Callback = (error: Error | null, isAllowed: boolean) => void;

const HANDSHAKE_PATH = "/socket.io/?EIO=4&transport=";

function startTester(
  configure: (io: Server) => void,
  options: Partial<ServerOptions> = {},
  testerOptions: TesterOptions = { comparesOutput: false, allowsRefusals: true },
) {
  return ServiceTester.start((context) => {
    const io = new Server(options);
    configure(io);
    return createSocketIoService(context, io);
  }, testerOptions);
}

async function startServer(context: TestContext, configure: (io: Server) => void) {
  const tester = await startTester(configure, {}, { comparesOutput: false });
  const { url } = await new MovingProxy(tester).startServer(context);
  return (namespace = "/", options: Parameters<typeof connect>[1] = {}) => {
    const socket = connect(url + namespace, options);
    context.after(() => socket.disconnect());
    return socket;
  };
}

/** Returns a WebSocket that has joined `namespace`. */
async function joinNamespace(tester: ServiceTester, namespace = "", auth = "") {
  const client = await tester.connectWebSocket(`${HANDSHAKE_PATH}websocket`);
  await tester.sendMessage(client, `40${namespace && `${namespace},`}${auth}`);
  client.takeMessages();
  return client;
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

test("an acknowledgement that the client awaits completes", async (context) => {
  const connectClient = await startServer(context, (io) => {
    io.on("connection", (socket) => {
      socket.on("async", async (acknowledge) => acknowledge(await setTimeout(600, "async")));
      socket.on("timer", (acknowledge) => void setTimeout(20, "timer").then(acknowledge));
      socket.on("rest", (...values) => void setTimeout(700, "rest").then(values[0]));
      socket.on("ignore", () => {});
    });
  });
  const socket = connectClient();
  assert.equal(await socket.emitWithAck("async"), "async");
  assert.equal(await socket.emitWithAck("timer"), "timer");
  assert.equal(await socket.timeout(30_000).emitWithAck("rest"), "rest");
  // A listener that drops the callback never calls it.
  socket.emit("ignore", () => {});
  assert.equal(await socket.emitWithAck("timer"), "timer");
});

test("a session keeps the heartbeat interval of its handshake", async () => {
  let pingInterval = 1000;
  const tester = await ServiceTester.start(
    (context) => createSocketIoService(context, new Server({ pingInterval })),
    { comparesOutput: false },
  );
  const client = await joinNamespace(tester);
  pingInterval = 600_000;
  await tester.moveService();
  for (let index = 0; index < 2; index++) {
    await tester.advanceTime(1500);
    assert.deepEqual(client.takeMessages(), ["2"]);
    await tester.sendMessage(client, "3");
  }
});

test("an aborted rollout keeps a client that awaits an acknowledgement", async () => {
  const tester = await startTester((io) => {
    io.on("connection", (socket) => {
      socket.on("wait", (acknowledge) => socket.once("release", () => acknowledge("released")));
    });
  });
  const client = await joinNamespace(tester);
  await tester.sendMessage(client, '421["wait"]');
  assert.match(`${tester.refusals}`, /that the client awaits/);
  await tester.sendMessage(client, '42["release"]');
  assert.equal(client.takeMessages().at(-1), '431["released"]');
});

test("an acknowledgement that the server awaits refuses moves until it arrives", async () => {
  const tester = await startTester((io) => {
    io.on("connection", (socket) => {
      const report = (...values: unknown[]) => socket.emit("result", `${values.at(-1)}`);
      socket.on("callback", () => socket.emit("question", report));
      socket.on("timeout", () => socket.timeout(60_000).emit("question", report));
      socket.on("promise", () => socket.emitWithAck("question").then(report));
      socket.on("broadcast", () => io.timeout(60_000).emitWithAck("question").then(report));
    });
  });
  const client = await joinNamespace(tester);
  for (const [id, form] of ["callback", "timeout", "promise", "broadcast"].entries()) {
    await tester.sendMessage(client, `42["${form}"]`);
    assert.match(`${tester.refusals.pop()}`, /has not finished/, form);
    await tester.sendMessage(client, `43${id}["answer"]`);
    assert.deepEqual(
      [client.takeMessages().at(-1), tester.refusals],
      ['42["result","answer"]', []],
    );
  }
});

test("the test kit finds a counter that a move resets", async () => {
  const runCounter = async (getState: (socket: ServerSocket) => { count?: number }) => {
    const configure = (io: Server) =>
      io.on("connection", (socket) => {
        const state = getState(socket);
        socket.on("count", () => {
          state.count = (state.count ?? 0) + 1;
          socket.emit("count", socket.id, state.count);
        });
      });
    const tester = await startTester(configure, {}, {});
    const client = await joinNamespace(tester);
    for (let index = 0; index < 2; index++) await tester.sendMessage(client, '42["count"]');
  };
  await runCounter((socket) => socket.data);
  await assert.rejects(
    runCounter(() => ({})),
    /a rollout resets state that the program does not declare/,
  );
});

test("a socket that has lost its only listener refuses moves, unless the target adds it", async () => {
  for (const addsAgain of [false, true]) {
    const tester = await startTester((io) => {
      io.on("connection", (socket) => {
        if (addsAgain || !socket.recovered) socket.onAny((name) => socket.emit(name));
      });
    });
    const client = await joinNamespace(tester);
    await tester.sendMessage(client, '42["echo"]');
    assert.deepEqual(client.takeMessages(), ['42["echo"]']);
    assert.deepEqual(
      tester.refusals.map((cause) => cause.includes("gets no listener")),
      addsAgain ? [] : [true, true],
    );
  }
});

test("a dynamic namespace is found by its matcher, in whichever order they are declared", async () => {
  let instanceCount = 0;
  const tester = await startTester((io) => {
    const matchers = [
      ["admin", /^\/admin/],
      ["player", /^\/match/],
      ["guest", (name: string, _: unknown, next: Callback) => next(null, name === "/lobby")],
      ["staff", (name: string, _: unknown, next: Callback) => next(null, name === "/desk")],
    ] as const;
    for (const [role, matcher] of instanceCount++ % 2 ? [...matchers].reverse() : matchers) {
      io.of(matcher).on("connection", (socket) => socket.on("role", () => socket.emit(role)));
    }
  });
  for (const [namespace, role] of [
    ["/match-1", "player"],
    ["/lobby", "guest"],
  ]) {
    const client = await joinNamespace(tester, namespace);
    for (let index = 0; index < 2; index++) {
      await tester.sendMessage(client, `42${namespace},["role"]`);
      assert.deepEqual(client.takeMessages(), [`42${namespace},["${role}"]`]);
    }
  }
  assert.deepEqual(tester.refusals, []);
});

test("an adapter for several servers that has no cut starts, and refuses moves", async () => {
  class ShardedAdapter extends Adapter {
    override serverSideEmit(): void {}
  }
  const tester = await startTester(() => {}, { adapter: ShardedAdapter });
  await joinNamespace(tester);
  assert.match(`${tester.refusals.pop()}`, /input from other servers \(ShardedAdapter\)/);
});

test("a rollout waits for the broadcasts that Redis has not confirmed", async () => {
  const events: string[] = [];
  const tester = await ServiceTester.start(
    (context) => {
      const state = {
        get isRead() {
          return events.push("snapshot") > 0;
        },
      };
      const service = createSocketIoService(context, new Server(), { state });
      const pubClient = { ping: () => setTimeout(20).then(() => events.push("confirmed")) };
      const flushPublications = RedisRelay.prototype.flushPublications.bind({
        main: { pubClient },
      });
      const ignore = () => {};
      const redisRelay = new Proxy(
        { flushPublications, problem: undefined },
        { get: (relay, name) => (name in relay ? Reflect.get(relay, name) : ignore) },
      );
      return Object.assign(service, { redisRelay });
    },
    { comparesOutput: false },
  );
  await tester.moveService();
  assert.deepEqual(events.slice(0, 2), ["confirmed", "snapshot"]);
});

test("a Redis adapter that cannot unsubscribe starts, and refuses moves", async () => {
  // Like socket.io-redis, it has its own copy of the base class and no `serverSideEmit`.
  class BaseAdapter extends EventEmitter {
    constructor(namespace: unknown) {
      super();
      Object.assign(this, new Adapter(namespace));
    }
  }
  Object.defineProperties(
    BaseAdapter.prototype,
    Object.getOwnPropertyDescriptors(Adapter.prototype),
  );
  class LegacyAdapter extends BaseAdapter {
    channel = "socket.io#/#";
    pubClient = new EventEmitter();
    subClient = new EventEmitter();
    onmessage(): void {}
    onrequest(): void {}
  }
  const tester = await startTester(() => {}, { adapter: LegacyAdapter as never });
  await joinNamespace(tester);
  assert.match(`${tester.refusals.pop()}`, /other servers \(LegacyAdapter; .*redis-adapter 8.2/);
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

test("credentials of any depth move", async () => {
  const tester = await startTester((io) => {
    io.on("connection", (socket) =>
      socket.on("depth", () => {
        let depth = 0;
        for (let value = socket.handshake.auth.a; value; value = value[0]) depth++;
        socket.emit("depth", depth);
      }),
    );
  });
  const client = await joinNamespace(
    tester,
    "",
    `{"a":${"[".repeat(20_000)}${"]".repeat(20_000)}}`,
  );
  await tester.sendMessage(client, '42["depth"]');
  assert.deepEqual([client.takeMessages(), tester.refusals], [['42["depth",20000]'], []]);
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
