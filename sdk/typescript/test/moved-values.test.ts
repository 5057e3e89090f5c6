// Declared values are the same after a move, or refuse it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { deserialize } from "node:v8";

import { deserializeValue, serializeValue } from "../src/adapters/serialization.js";
import { type ProgramCase, testPrograms, WS_PRELUDE } from "./programs.js";

const copyValue = <T>(value: T) => deserializeValue<T>(serializeValue(value));

test("the buffer of a moved view has no other value's bytes", () => {
  const value = {
    token: "secret",
    views: [Uint8Array.of(1), Float32Array.of(1), Buffer.from("a")],
  };
  const { views } = copyValue(value);
  assert.deepEqual(views, value.views);
  assert.deepEqual(
    views.map(({ buffer }) => buffer.byteLength),
    [1, 4, 1],
  );
  assert.deepEqual(deserialize(serializeValue(value)), value);
});

test("views of one buffer stay linked", () => {
  const bytes = Buffer.alloc(8);
  const copy = copyValue({ bytes, view: new DataView(bytes.buffer, 4), tail: bytes.subarray(7) });
  copy.view.setUint32(0, 7);
  assert.deepEqual([copy.bytes[7], copy.tail[0]], [7, 7]);
});

test("prototypes and hidden fields move, also beside a deeply nested value", () => {
  for (const depth of [1, 10_000]) {
    const prototypes = [null, { score: 0 }, new Set([1]), [1]];
    const objects = prototypes.map((it) => Object.assign(Object.create(it), { own: 1 }));
    const hidden = Object.defineProperty({} as { owner: object }, "owner", { value: objects[0] });
    const nested = JSON.parse("[".repeat(depth) + "]".repeat(depth));
    const copy = copyValue({ objects, hidden, nested });
    assert.deepEqual(copy.objects.map(Object.getPrototypeOf), prototypes);
    assert.equal(copy.hidden.owner, copy.objects[0]);
    assert.deepEqual(Object.keys(copy.hidden), []);
  }
});

test("a regular expression keeps its lastIndex", () => {
  const expression = /./g;
  expression.exec("pq");
  assert.equal(copyValue({ expression }).expression.exec("pq")?.[0], "q");
});

function buildCase(statements: string, queries: string[], refusal?: RegExp): ProgramCase {
  const source = `
    const state = { settings: {} };
    const rooms = new Map();
    const parts = new Parts({ list: () => rooms.keys(), snapshot: (name) => rooms.get(name), restore: (name, room) => rooms.set(name, room) });
    const USER = Symbol.for("user");
    function addRoom(name, room) {
      rooms.set(name, room);
      parts.markDirty(name);
      return room;
    }
    wss.on("connection", (socket, request) => socket.on("message", (data) => {
      if (String(data) === "set") { ${statements} }
      else for (const result of [${queries}]) socket.send(String(result));
    }));
    await serve({ state, parts });`;
  return { source, messages: ["set", "get", "get"], expected: queries.map(() => "true"), refusal };
}

testPrograms(WS_PRELUDE, {
  "registered symbols, headers and binaryType move": buildCase(
    `socket[USER] = "ann"; socket.binaryType = "arraybuffer";
    request.headers.user = "ann"; state.player = { game: state, [USER]: 1 };`,
    [
      'socket[USER] === "ann"',
      'socket.binaryType === "arraybuffer"',
      'request.headers.user === "ann"',
      "state.player.game === state",
      "state.player[USER] === 1",
    ],
  ),
  "an object of several parts, or of a part and a socket, stays one object": buildCase(
    `const shared = { host: {}, settings: state.settings };
    socket.room = addRoom("a", { ...shared }); addRoom("b", { ...shared });`,
    [
      'socket.room === rooms.get("a")',
      'rooms.get("a").host === rooms.get("b").host',
      'rooms.get("a").settings === state.settings',
    ],
  ),
  "a buffer or date of a part and a socket stays one object": buildCase(
    `Object.assign(socket, addRoom("a", { board: Uint8Array.of(1), start: new Date(5) }));`,
    [
      'socket.board === rooms.get("a").board && socket.board[0] === 1',
      'socket.start === rooms.get("a").start && +socket.start === 5',
    ],
  ),
  "two views of one buffer in a part and a socket refuse a rollout": buildCase(
    `socket.row = addRoom("a", { board: new Uint8Array(8) }).board.subarray(4);`,
    ['socket.row.buffer === rooms.get("a").board.buffer'],
    /through two views/,
  ),
  "an object of several parts stays one object in the instances that restore creates": {
    source: `
      class Table { constructor({ jackpot }) { this.jackpot = jackpot; } }
      const jackpot = { amount: 0 };
      const tables = new Map(["a", "b"].map((name) => [name, new Table({ jackpot })]));
      const parts = new Parts({ list: () => tables.keys(), snapshot: (name) => ({ ...tables.get(name) }), restore: (name, fields) => tables.set(name, new Table(fields)) });
      wss.on("connection", (socket) => socket.on("message", () => {
        socket.send(String(tables.get("a").jackpot === tables.get("b").jackpot));
      }));
      await serve({ parts });`,
    messages: ["get", "get"],
    expected: ["true"],
  },
  "parts that share an object are restored once, before the pause": {
    source: `
      const settings = { start: new Date(5) }, restoreCounts = { a: 0, b: 0 };
      const rooms = new Map(["a", "b"].map((name) => [name, { settings }]));
      const restore = (name, room) => rooms.set(name, room) && restoreCounts[name]++;
      const parts = new Parts({ list: () => rooms.keys(), snapshot: (name) => rooms.get(name), restore });
      wss.on("connection", (socket) => socket.on("message", () => {
        socket.send(String(rooms.get("a").settings === rooms.get("b").settings && restoreCounts.a < 2 && restoreCounts.b < 2));
      }));
      await serve({ parts });`,
    messages: ["get", "get"],
    expected: ["true"],
  },
  "frozen and sealed objects keep their references": buildCase(
    `state.rules = Object.freeze({ game: state });
    socket.limits = Object.seal([1]);
    addRoom("a", { rules: state.rules });
    Object.preventExtensions(state);`,
    [
      "socket.limits[0] === 1",
      'state.rules.game === state && rooms.get("a").rules === state.rules',
    ],
  ),
  "a reference to state stays state without parts": {
    source: `
      const state = { count: 0 };
      state.player = { game: state };
      wss.on("connection", (socket) => {
        socket.game ??= state;
        socket.on("message", () => {
          socket.game.count++;
          state.player.game.count++;
          socket.send(state.count);
        });
      });
      await serve({ state });`,
    messages: ["", ""],
    expected: ["2", "4"],
  },
  "restore may empty state although snapshot has returned it": {
    source: `
      const state = { count: 0 };
      wss.on("connection", (socket) => socket.on("message", () => socket.send(++state.count)));
      await serve({
        state,
        snapshot: () => state,
        restore(value) { for (const key in state) delete state[key]; Object.assign(state, value); },
      });`,
    messages: ["", ""],
    expected: ["1", "2"],
  },
  "the hooks may edit values that the source had frozen": {
    source: `
      const state = { rules: {} };
      let game = { count: 0 };
      wss.on("connection", (socket) => socket.on("message", () => socket.send(++game.count)));
      await serve({
        state,
        snapshot: () => Object.freeze({ ...game }),
        restore(value) { game = Object.assign(value, { version: 2 }); state.rules.version = 2; },
        handleActivate() { Object.freeze(Object.assign(state.rules, { pid: process.pid })); },
      });`,
    messages: ["", ""],
    expected: ["1", "2"],
  },
  "a getter refuses moves": buildCase(
    "state.player = { health: 1, get isDead() { return this.health === 0; } };",
    ["(state.player.health = 0, state.player.isDead)"],
    /cannot move "isDead": it is a getter/,
  ),
});
