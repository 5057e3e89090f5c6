// @fastify/websocket with route parameters, an authentication hook and plain routes.

import { setTimeout as sleep } from "node:timers/promises";

import websocket from "@fastify/websocket";
import Fastify from "fastify";
import { isRecovered, serveWebSockets } from "splice-sdk/ws";

const state = { lineCount: 0 };
const app = Fastify();
await app.register(websocket);

app.decorateRequest("user", null);
app.addHook("preValidation", async (request, reply) => {
  await sleep(1);
  if (request.query.token) request.user = request.query.token.toUpperCase();
  else await reply.code(401).send("not authenticated");
});

app.get("/rooms/:room", { websocket: true }, (socket, request) => {
  socket.room = request.params.room;
  if (!isRecovered(socket)) socket.send(`welcome to ${socket.room}`);
  socket.on("message", (data) => {
    if (`${data}` === "name") return socket.send(`${request.user} in ${request.params.room}`);
    state.lineCount++;
    for (const client of app.websocketServer.clients) {
      if (client !== socket && client.room === socket.room) client.send(`${data}`);
    }
  });
});
app.get("/echo", { websocket: true }, async (socket) => {
  await sleep(5);
  socket.on("message", (data) => socket.send(data));
  if (!isRecovered(socket)) socket.send("ready");
});
app.post("/count", async ({ body }) => ({ isEqual: body.lineCount === state.lineCount }));

if (process.env.PORT) await app.listen({ port: Number(process.env.PORT), host: "127.0.0.1" });
else {
  await app.ready();
  await serveWebSockets(app.websocketServer, { server: app.server, state, allowsRollouts: true });
  process.exit();
}
