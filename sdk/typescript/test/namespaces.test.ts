// No move removes a check of Socket.IO, or repeats the creation of a namespace.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  checkRefusals,
  SOCKET_IO_PATH,
  SOCKET_IO_PRELUDE,
  startProgram,
  testPrograms,
} from "./programs.js";

const buildPrivateGame = (options: string) => `
  const state = {};
  const createGame = () => io.of("/game").use((socket, next) => next(new Error("wrong password")));
  io.use((socket, next) => next()).on("connection", (socket) => socket.on("create", () => {
    state.hasGame = true;
    createGame();
  }));
  await serve({ state, handleActivate: () => void io.use((_, next) => next()), ${options} });`;
const PRIVATE_GAME = {
  messages: ["40", '42["create"]', "40/game,"],
  expected: ['44/game,{"message":"wrong password"}'],
};

testPrograms(SOCKET_IO_PRELUDE, {
  "a namespace's middleware that the target lacks refuses moves": {
    ...PRIVATE_GAME,
    source: buildPrivateGame(""),
    refusal: /the namespace \/game has a middleware/,
  },
  "a namespace that restore creates again moves": {
    ...PRIVATE_GAME,
    source: buildPrivateGame("restore() { if (state.hasGame) createGame(); }"),
  },
  "a listener of new_namespace does not reset the state": {
    source: `
      const state = { games: new Map() };
      io.on("new_namespace", ({ name }) => state.games.set(name, { score: 0 }));
      io.of(/game/).on("connection", (socket) =>
        socket.on("hit", () => socket.send(++state.games.get(socket.nsp.name).score)));
      await serve({ state });`,
    messages: ["40/game,", '42/game,["hit"]', '42/game,["hit"]'],
    expected: ['42/game,["message",2]'],
  },
});

test("a new revision drops no packet middleware of a namespace's middleware", async (context) => {
  const source = `${SOCKET_IO_PRELUDE}
    io.use((socket, next) => next(void socket.use(() => {})));
    io.on("connection", (socket) => socket.on("ban", () => socket.send("executed")));
    await serve();`;
  const { tester } = await startProgram(context, source);
  await tester.sendMessage(await tester.connectWebSocket(SOCKET_IO_PATH), "40");
  await tester.moveService();
  checkRefusals(tester, /has a middleware of socket.use/);
  assert.equal(tester.refusals.length, 2);
});
