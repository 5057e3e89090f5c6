// State that is no plain data refuses a move: functions, promises, signals and references.

import { type ProgramCase, SOCKET_IO_PRELUDE, testPrograms, WS_PRELUDE } from "./programs.js";

/** `expression` changes the state for the first message, and is the reply to the second. */
function buildCase(
  moduleCode: string,
  connectionCode: string,
  expression: string,
  expected: string,
  variable?: string,
): ProgramCase {
  return {
    source: `
      const options = {};
      ${moduleCode}
      wss.on("connection", (socket) => {
        ${connectionCode}
        socket.on("message", async (data) => socket.send(String(${expression})));
      });
      await serve(options);`,
    messages: ["first", ""],
    expected: [expected],
    refusal: variable ? new RegExp(`the variable "${variable}"`) : undefined,
  };
}

const PHASES = 'let handle = () => { handle = () => "play"; return "lobby"; };';
const PROMISE = "const gate = {}; const started = new Promise((it) => { gate.open = it; });";
const AWAIT_PROMISE = "(data.length > 0 && gate.open(1), await started)";
const ROOMS = 'const lobby = { name: "lobby" }, arena = { name: "arena" };';
const ENTER_ROOM = "(room = data.length > 0 ? arena : room).name";

testPrograms(WS_PRELUDE, {
  "a module's replaced function": buildCase(PHASES, "", "handle()", "play", "handle"),
  "a connection's replaced function": buildCase("", PHASES, "handle()", "play", "handle"),
  "a module's resolved promise": buildCase(PROMISE, "", AWAIT_PROMISE, "1", "started"),
  "a connection's resolved promise": buildCase("", PROMISE, AWAIT_PROMISE, "1", "started"),
  "a promise that the target resolves again moves": buildCase(
    "",
    `${PROMISE} if (isRecovered(socket)) gate.open(1);`,
    AWAIT_PROMISE,
    "1",
  ),
  "a promise that a module's timer resolves moves": buildCase(
    "const ready = new Promise((it) => setTimeout(() => it(1), 1));",
    "",
    "await ready",
    "1",
  ),
  "an aborted controller": buildCase(
    "const match = new AbortController();",
    "",
    "[match.signal.aborted, match.abort()][0]",
    "true",
    "match",
  ),
  "a static private field": buildCase(
    "class Ticket { static #id = 0; static createId() { return ++Ticket.#id; } }",
    "",
    "Ticket.createId()",
    "2",
    "Ticket",
  ),
  "a reference to another object of a module": buildCase(
    ROOMS,
    "let room = lobby;",
    ENTER_ROOM,
    "arena",
    "room",
  ),
  "a reference that the target sets again moves": buildCase(
    ROOMS,
    "let room = isRecovered(socket) && socket.isPlaying ? arena : lobby;",
    `(socket.isPlaying = true) && ${ENTER_ROOM}`,
    "arena",
  ),
});

const TARGETS = {
  "adapter.rooms": 'io.sockets.adapter.rooms.get("match")',
  "socket.nsp": "socket.nsp",
  "socket.client": "socket.client",
  "socket.conn": "socket.conn",
};

testPrograms(
  SOCKET_IO_PRELUDE,
  Object.fromEntries(
    Object.entries(TARGETS).map(([name, target]) => [
      `a property on ${name}`,
      {
        source: `
          io.on("connection", (socket) => socket.on("say", () => {
            socket.join("match");
            const target = ${target};
            socket.send((target.score = (target.score ?? 0) + 1));
          }));
          await serve();`,
        messages: ["40", '42["say"]', '42["say"]'],
        expected: ['42["message",2]'],
        refusal: new RegExp(`the variable "${name}"`),
      },
    ]),
  ),
);
