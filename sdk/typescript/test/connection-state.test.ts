// What a connection keeps in listeners, loops, streams and its request continues, or refuses moves.

import { testPrograms, WS_PRELUDE } from "./programs.js";

const LOGIN = { messages: ["ann", "bob"], expected: ["ann says bob"] };
const MISSING_LISTENER = /has a listener of "message"/;

const buildLogin = (wrapper: string, firstHandler: string) => `
  const wrap = (socket, handler) => ${wrapper};
  function handleLogin(socket, name) {
    socket.user = String(name);
    socket.removeAllListeners("message").on("message", wrap(socket, handleChat));
  }
  function handleChat(socket, text) { socket.send(socket.user + " says " + text); }
  wss.on("connection", (socket) => socket.on("message", wrap(socket, ${firstHandler})));
  await serve();`;

const buildLoop = (condition: string) => `
  wss.on("connection", async (socket) => {
    const messages = on(socket, "message");
    if (${condition}) socket.user = String((await messages.next()).value[0]);
    for await (const [text] of messages) socket.send(socket.user + " says " + text);
  });
  await serve();`;

const buildWallet = (field: string, create: string, read: string) => ({
  source: `
    class Wallet { ${field} = 100; spend(amount) { return (this.${field} -= amount); } }
    wss.options.verifyClient = ({ req }) => Boolean((req.account = ${create}));
    wss.on("connection", (socket, request) => socket.on("message", (data) => socket.send(${read}.spend(data))));
    await serve();`,
  messages: ["30", "10"],
  expected: ["60"],
  refusal: /"request.account"/,
});

testPrograms(WS_PRELUDE, {
  "a replaced bound listener refuses moves": {
    ...LOGIN,
    source: buildLogin("handler.bind(null, socket)", "handleLogin"),
    refusal: MISSING_LISTENER,
  },
  "a replaced wrapped listener refuses moves": {
    ...LOGIN,
    source: buildLogin("(data) => handler(socket, data)", "handleLogin"),
    refusal: MISSING_LISTENER,
  },
  "a replaced listener that the target chooses too moves": {
    ...LOGIN,
    source: buildLogin("(data) => handler(socket, data)", "socket.user ? handleChat : handleLogin"),
  },
  "a loop that would restart at its login refuses moves": {
    ...LOGIN,
    source: buildLoop("true"),
    refusal: /waits for a message at server.mjs:\d+ again/,
  },
  "a loop that skips its login moves": { ...LOGIN, source: buildLoop("!socket.user") },
  "a changed private field of a request's object refuses moves": buildWallet(
    "#credit",
    "new Wallet()",
    "request.account",
  ),
  "a changed instance in a request's Map refuses moves": buildWallet(
    "credit",
    "new Map([[1, new Wallet()]])",
    "request.account.get(1)",
  ),
});

testPrograms("", {
  "the properties of Fastify's request move": {
    source: `
      import { isRecovered, serveWebSockets } from "splice-sdk/ws";
      import websocket from "@fastify/websocket";
      import Fastify from "fastify";
      const app = Fastify();
      await app.register(websocket);
      app.addHook("preValidation", async (request) => { request.user = { credit: 100 }; });
      app.get("/", { websocket: true }, (socket, request) => {
        if (!isRecovered(request)) socket.send("welcome");
        socket.on("message", (data) => socket.send((request.user.credit -= data)));
      });
      await app.ready();
      await serveWebSockets(app.websocketServer, { server: app.server });
      process.exit();`,
    messages: ["30", "10"],
    expected: ["welcome", "70", "60"],
  },
});
