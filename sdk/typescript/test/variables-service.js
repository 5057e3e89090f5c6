// A ws server with much undeclared data. It counts what the adapter reads while clients wait.

import { createServer } from "node:http";
import { Session } from "node:inspector";

import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const probe = { context: undefined, isRestoring: false, recordCount: 0, inspectorCallCount: 0 };
const isPaused = () => probe.isRestoring || probe.context?.isActive === false;

const { post } = Session.prototype;
Session.prototype.post = function (...values) {
  if (isPaused()) probe.inspectorCallCount++;
  return post.apply(this, values);
};

class Table extends Map {
  *entries() {
    // The scan reads the tables after all other variables.
    if (probe.changesStock) stock[7]++;
    for (const entry of super.entries()) {
      if (isPaused()) probe.recordCount++;
      yield entry;
    }
  }
}

const fillTable = (table, count) => {
  for (let index = 0; index < count; index++) table.set(`${index}`, { index, price: 1 });
  return table;
};
const products = fillTable(new Table(), 20_000);
const orders = new Table();
const players = new Map();
const rooms = new Map();
const stock = Array(1000).fill(0);
const stats = { count: 0 };
let globalCount = 0;
const counters = Array.from({ length: 300 }, () => {
  let tickCount = 0;
  return () => ++tickCount;
});

const server = createServer((_, response) => response.end(JSON.stringify(stats)));
const sockets = new WebSocketServer({ server });
sockets.on("connection", (socket, request) => {
  const session = { name: request.url, messageCount: 0 };
  players.set(socket, { name: request.url, score: 0, position: Array(32).fill(0) });
  rooms.set("lobby", (rooms.get("lobby") ?? new Set()).add(socket));
  const commands = {
    name: () => session.name,
    closure: () => ++session.messageCount,
    entry: () => ++players.get(socket).score,
    room: () => rooms.set("game", new Set([socket])).size,
    global: () => ++globalCount,
    factory: () => counters[250](),
    table: () => ++products.get("12345").price,
    late: () => Object.assign(probe, { changesStock: true }) && stock[7],
    report() {
      stats.count++;
    },
    growth: () => fillTable(orders, 20_000).size,
    reads: () => JSON.stringify([probe.recordCount, probe.inspectorCallCount]),
  };
  socket.on("message", (data) => socket.send(`${commands[data]()}`));
  socket.on("close", () => {
    players.delete(socket);
    for (const [name, members] of rooms) {
      if (members.delete(socket) && members.size === 0) rooms.delete(name);
    }
  });
});

await serveWebSockets(sockets, {
  localVariables: ["probe"],
  restore() {
    probe.isRestoring = true;
  },
  handleActivate(context) {
    probe.context = context;
    setImmediate(() => Object.assign(probe, { isRestoring: false }));
  },
});
process.exit();
