// Changes of what a middleware has set on a request, in servers that move after every event.

import assert from "node:assert/strict";
import { createServer, type IncomingMessage } from "node:http";
import { test } from "node:test";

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

const EXPECTED_REPLIES = ["1,1,1,1,welcome", "2,2,2,2,", "3,3,3,3,"];

test("a ws request keeps its unsaved changes", async () => {
  const tester = await ServiceTester.start((context) => {
    const server = createServer().on("upgrade", loadSession);
    const sockets = new WebSocketServer({ server }).on("connection", (socket, request: Request) => {
      request.score = new Counter();
      socket.on("message", () => socket.send(changeRequest(request)));
    });
    return createWebSocketService(context, sockets);
  });
  const client = await tester.connectWebSocket();
  for (const _ of EXPECTED_REPLIES) await tester.sendMessage(client, "change");
  assert.deepEqual(client.takeMessages(), EXPECTED_REPLIES);
});

test("a Socket.IO request keeps its unsaved changes", async () => {
  const tester = await ServiceTester.start((context) => {
    const io = new Server(createServer());
    io.engine.use((request: IncomingMessage, _: unknown, next: () => void) => {
      loadSession(Object.assign(request, { score: new Counter() }));
      next();
    });
    io.on("connection", (socket) => {
      socket.on("change", () => socket.emit(changeRequest(socket.request as Request)));
    });
    return createSocketIoService(context, io);
  });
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
