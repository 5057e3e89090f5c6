// The server of y-websocket. Each document is a part, which is copied ahead of a move's pause.

import { createServer } from "node:http";

import { docs, getYDoc, setContentInitializor, setupWSConnection } from "@y/websocket-server/utils";
import { Parts, serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";
import * as Y from "yjs";

const server = createServer();
const sockets = new WebSocketServer({ noServer: true });
server.on("upgrade", (request, connection, head) => {
  sockets.handleUpgrade(request, connection, head, (socket) =>
    sockets.emit("connection", socket, request),
  );
});

sockets.on("connection", (socket, request) => {
  setupWSConnection(socket, request);
  // The awareness states that end with this socket. As its property, the set moves.
  socket.clientIds ??= new Set();
  getYDoc(request.url.slice(1).split("?")[0]).conns.set(socket, socket.clientIds);
});

const parts = new Parts({
  list: () => docs.keys(),
  snapshot(name) {
    const doc = docs.get(name);
    return (
      doc && {
        update: Y.encodeStateAsUpdate(doc),
        states: doc.awareness.states,
        meta: doc.awareness.meta,
      }
    );
  },
  restore(name, part) {
    if (!part) return docs.delete(name);
    const doc = getYDoc(name);
    Y.applyUpdate(doc, part.update);
    Object.assign(doc.awareness, { states: part.states, meta: part.meta });
  },
});
setContentInitializor(async (doc) => {
  for (const emitter of [doc, doc.awareness]) emitter.on("update", () => parts.markDirty(doc.name));
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveWebSockets(sockets, { server, parts, allowsRollouts: true });
  process.exit();
}
