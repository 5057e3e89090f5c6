// State in a Fastify decorator, which a plugin changes through its own instance.

import websocket from "@fastify/websocket";
import Fastify from "fastify";
import { serveWebSockets } from "splice-sdk/ws";

const app = Fastify();
app.decorate("history", []);
await app.register(websocket);
app.register(async (plugin) => {
  plugin.get("/", { websocket: true }, (socket) => {
    socket.on("message", (data) => socket.send(`${plugin.history.push(`${data}`)}`));
  });
});

if (process.env.PORT) await app.listen({ port: Number(process.env.PORT), host: "127.0.0.1" });
else {
  await app.ready();
  await serveWebSockets(app.websocketServer, { server: app.server });
  process.exit();
}
