// A ws server that counts visits in the session store of the package at `packagePath`.

import { createServer } from "node:http";
import { createRequire } from "node:module";

import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const [packagePath, mode] = process.argv.slice(2);
const createMiddleware = createRequire(import.meta.url)(packagePath);
const store = mode === "snapshot" ? new createMiddleware.MemoryStore() : undefined;
const countVisit = createMiddleware(store);

const sockets = new WebSocketServer({ server: createServer() });
sockets.on("connection", (socket) => {
  socket.on("message", (id) => socket.send(`${countVisit(id)}`));
});

const optionsByMode = {
  undeclared: {},
  snapshot: {
    snapshot: () => store.sessions,
    restore: (sessions) => Object.assign(store, { sessions }),
  },
  localVariables: { localVariables: ["new MemoryStore"] },
};
await serveWebSockets(sockets, optionsByMode[mode]);
process.exit();
