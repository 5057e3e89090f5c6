// The service of tests/test_http.py, and the counterpart of tests/http_service.py.

import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { type ConnectionInfo, serve } from "splice-sdk";

let state: Record<string, number[]> = { polls: [], events: [], left: [], posts: [] };
const sessions: ConnectionInfo[] = [];
const publications = new EventEmitter();

await serve((context) => ({
  async handleWebSocketUpgrade(stream, request) {
    await sleep(10);
    if (request.path === "/deferred") state.polls.push(stream);
    else if (request.headers.authorization === "Bearer valid") {
      context.acceptWebSocket(stream, request.subprotocols.at(-1), {
        "Set-Cookie": ["a=1", "b=2"],
      });
    } else context.respond(stream, 401, "no token", { "WWW-Authenticate": "Bearer" });
  },
  async handleHttpRequest(stream, { method, path }, body) {
    switch (path) {
      case "/echo":
        await sleep(2);
        state.posts.push(stream);
        return context.respond(stream, 201, body.length ? body : "empty", { "X-Method": method });
      case "/state": {
        const waiters = publications.listenerCount("message");
        return context.respond(stream, 200, JSON.stringify({ ...state, sessions, waiters }));
      }
      case "/poll":
        return state.polls.push(stream);
      case "/wait": {
        const [message] = await context.waitRestartable(stream, once(publications, "message"));
        return context.respond(stream, 200, message);
      }
      case "/events":
        state.events.push(stream);
        context.startResponse(stream, 200);
        return context.send(stream, "first ");
      case "/publish":
        publications.emit("message", body);
        context.respond(state.polls[0], 200, body);
        context.acceptWebSocket(state.polls[1], "v2");
        context.broadcast(state.events, body);
        context.finish(state.events[0]);
        return context.respond(stream, 204);
      default:
        return { status: 404 };
    }
  },
  handleHttpClose: (stream, { name }) => name === "client_reset" && state.left.push(stream),
  handleOpen: (stream, info) => context.send(stream, JSON.stringify(info.request)),
  handleMessage: (stream, message) => context.send(stream, message),
  handleConnectionOpen: (_, info) => sessions.push(info),
  snapshot: () => JSON.stringify(state),
  restore(snapshot) {
    state = JSON.parse(snapshot.toString());
  },
}));
