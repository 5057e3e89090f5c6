// Changes of what a middleware has set on a request, in servers that move after every event.

import assert from "node:assert/strict";
import { createServer, type IncomingMessage } from "node:http";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Server } from "socket.io";
import { createSocketIoService } from "splice-sdk/socket.io";
import { ServiceTester } from "splice-sdk/testing";
import { createWebSocketService } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

class Counter {
  count = 0;
}

class Session extends Counter {
  notice? = "welcome";
  visits = new Counter();
}

type Request = IncomingMessage & { session: Session; user: { count: number }; score: Counter };

function loadSession(request: IncomingMessage): void {
  Object.assign(request, { session: new Session(), user: { count: 0 } });
}

function changeRequest({ session, user, score }: Request): string {
  const { notice = "" } = session;
  delete session.notice;
  return [++session.count, ++session.visits.count, ++user.count, ++score.count, notice].join();
}

/** A session and a plain object continue. The middlewares create any other instance anew. */
const EXPECTED_REPLIES = ["1,1,1,1,welcome", "2,1,2,1,", "3,1,3,1,"];

test("a ws request keeps its unsaved changes", async () => {
  const tester = await ServiceTester.start(
    (context) => {
      const server = createServer().on("upgrade", loadSession);
      const sockets = new WebSocketServer({ server }).on(
        "connection",
        (socket, request: Request) => {
          request.score = new Counter();
          socket.on("message", () => socket.send(changeRequest(request)));
        },
      );
      return createWebSocketService(context, sockets);
    },
    { comparesOutput: false },
  );
  const client = await tester.connectWebSocket();
  for (const _ of EXPECTED_REPLIES) await tester.sendMessage(client, "change");
  assert.deepEqual(client.takeMessages(), EXPECTED_REPLIES);
});

test("a Socket.IO request keeps its unsaved changes", async () => {
  const tester = await ServiceTester.start(
    (context) => {
      const io = new Server(createServer());
      io.engine.use((request: IncomingMessage, _: unknown, next: () => void) => {
        loadSession(Object.assign(request, { score: new Counter() }));
        next();
      });
      io.on("connection", (socket) => {
        socket.on("change", () => socket.emit(changeRequest(socket.request as Request)));
      });
      return createSocketIoService(context, io);
    },
    { comparesOutput: false },
  );
  const client = await tester.connectWebSocket("/socket.io/?EIO=4&transport=websocket");
  await tester.sendMessage(client, "40");
  client.takeMessages();
  for (const _ of EXPECTED_REPLIES) await tester.sendMessage(client, '42["change"]');
  assert.deepEqual(
    client.takeMessages(),
    EXPECTED_REPLIES.map((reply) => `42["${reply}"]`),
  );
});

test("a session that the target cannot load refuses the move", async () => {
  let sessionCount = 0;
  const tester = await ServiceTester.start((context) => {
    const server = createServer().on("upgrade", (request) => {
      loadSession(Object.assign(request, { sessionID: ++sessionCount }));
    });
    return createWebSocketService(context, new WebSocketServer({ server }));
  });
  await assert.rejects(tester.connectWebSocket(), /HTTP session that its request's cookie/);
});

/** Returns the replies to two messages, from a server whose middleware calls `createProperties`. */
async function collectReplies<Properties extends object>(
  createProperties: () => Properties,
  createReply: (request: Properties) => unknown,
) {
  const tester = await ServiceTester.start(
    (context) => {
      const server = createServer().on("upgrade", (it) => Object.assign(it, createProperties()));
      const sockets = new WebSocketServer({ server }).on("connection", (socket, request) => {
        socket.on("message", () => socket.send(`${createReply(request as Properties)}`));
      });
      return createWebSocketService(context, sockets);
    },
    { comparesOutput: false },
  );
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "change");
  await tester.sendMessage(client, "change");
  return client.takeMessages();
}

test("the only request does not overwrite a shared object of the target", async (context) => {
  const script = fileURLToPath(new URL("../../test/shared-request-service.js", import.meta.url));
  const tester = await ServiceTester.startProgram([process.execPath, script]);
  context.after(() => tester.stopService());
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "check");
  assert.deepEqual(client.takeMessages(), ["true"]);
});

test("an instance keeps a new revision's field, and its getter is not called", async () => {
  let revision = 0;
  const createProperties = () => {
    const user = Object.assign(new Counter(), revision++ > 0 ? { role: "member" } : {});
    return { user: Object.defineProperty(user, "token", { enumerable: true, get: assert.fail }) };
  };
  assert.deepEqual(await collectReplies(createProperties, ({ user }) => user.role), [
    "member",
    "member",
  ]);
});

test("an empty session keeps its id", async () => {
  class EmptySession {
    declare id: string;
    constructor(id: string) {
      Object.defineProperty(this, "id", { value: id });
    }
  }
  const sessionStore = {
    createSession: (request: { sessionID: string }) =>
      Object.assign(request, { session: new EmptySession(request.sessionID) }),
  };
  let sessionCount = 0;
  const createProperties = () => {
    const sessionID = `${++sessionCount}`;
    return { sessionID, sessionStore, session: new EmptySession(sessionID) };
  };
  assert.deepEqual(await collectReplies(createProperties, ({ session }) => session.id), ["1", "1"]);
});
