// Which undeclared variables refuse a move. tests/test_node_variables.py has those of many clients.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { ServiceTester } from "splice-sdk/testing";

import { DisposableFinder } from "../src/adapters/variables/disposable.js";
import { listChangedFields } from "../src/adapters/variables/instance-fields.js";
import { selectSample } from "../src/adapters/variables/sample.js";
import { runSteps } from "../src/adapters/variables/steps.js";

const MAP = "const x = new Map();";
const loadUser = (name: string) =>
  `if (!${name}.has(id)) ${name}.set(id, await client.load(id)); send(${name}.get(id));`;
const record = new Map([["a", { turn: 0 }]]);

/** Each has the kind of its first variable, and may have that variable's value. */
const PROGRAMS: [kind: string | undefined, source: string, value?: unknown][] = [
  ["cache", `const userCache = new Map(); ${loadUser("userCache")} send([...userCache]);`],
  ["cache", `const x = new LRUCache(); ${loadUser("x")}`, new (class LRUCache {})()],
  ["cache", `const rowCache = new Map(); ${loadUser("rowCache")}`, new Map([["a", [1]]])],
  ["cache", "let cachedJson; cachedJson ??= JSON.stringify(state); send(cachedJson);"],
  [
    "cache",
    "let cachedRates; if (!cachedRates || isOld()) cachedRates = await load(); f(cachedRates);",
  ],
  ["cache", "let cachedAt = 0; if (Date.now() - cachedAt > 9) cachedAt = Date.now();"],
  [undefined, "const messageCache = []; messageCache.push(text); send(messageCache);", []],
  [undefined, "const nameCache = new Map(); nameCache.set(id, name); send(nameCache.get(id));"],
  [undefined, "const x = new LRUCache(); x.set(id, user); x.get(id);", new (class LRUCache {})()],
  [undefined, "const cache = new Map(); cache.set(ip, (cache.get(ip) ?? 0) + 1);"],
  [undefined, "const cache = new Map(); if (cache.has(id)) return;\ncache.set(id, true);"],
  [
    undefined,
    `const cache = new Map(); ${loadUser("cache")} cache.get(id).push(text);`,
    new Map([["a", [1]]]),
  ],
  [undefined, "let cachedName; cachedName ??= data.toString(); send(cachedName);"],
  [undefined, "const metrics = {}; metrics.votes++; socket.send(metrics);"],
  [undefined, "let x = 0; function resetPong() { x = 0; } send(++x); socket.close();"],
  [undefined, "let lastEdit = Date.now(); on(() => { lastEdit = Date.now(); }); send(lastEdit);"],
  ["cache", `${MAP} if (!x.has(id)) x.set(id, await load(id)); send(x.get(id));`, record],
  [
    "cache",
    `${MAP} let html = x.get(text);\nif (!html) { html = render(text); x.set(text, html); }`,
  ],
  ["cache", `${MAP} if (x.has(n)) return x.get(n);\nconst y = fib(n - 1) + 1;\nx.set(n, y);`],
  ["cache", "const x = {}; x[key] ??= key.toUpperCase(); send(x[key]);"],
  [
    "cache",
    `${MAP} const hit = x.get(id);\nif (hit && hit.at > 1) return hit.row;\nconst row = await query("q", [id]);\nx.set(id, { row, at: Date.now() });`,
  ],
  ["cache", 'let x; x ??= readFileSync("page.html"); send(x);'],
  ["cache", "let x = null; if (!x) x = await loadConfig(CONFIG_PATH); send(x);"],
  ["cache", `${MAP} if (!x.has(n)) x.set(n, n * n); send(x.get(n));`],
  [
    "cache",
    `${MAP} const key = JSON.stringify(args);\nif (x.has(key)) return x.get(key);\nconst y = fn(...args);\nx.set(key, y);`,
  ],
  ["cache", "const x = new A(); send(await x.fetch(1));", { [Symbol.toStringTag]: "LRUCache" }],
  [
    "heartbeat",
    "let x = true; on(() => { x = true; }); tick(() => { if (!x) ws.terminate(); x = false; });",
  ],
  [undefined, "let x = false; on(() => { x = true; }); tick(() => { if (!x) ws.close(); });"],
  [undefined, "let x = null; if (!x) x = data.toString(); send(x);"],
  [undefined, `${MAP} if (!x.has(room)) x.set(room, claim(room, user)); send(x.get(room));`],
  [undefined, `${MAP} if (x.has(id)) return;\nx.set(id, true);`],
  [
    undefined,
    `${MAP} const add = () => ++state.id;\nif (!x.has(key)) x.set(key, add(key)); x.get(key);`,
  ],
  ["metric", "let x = 0; const point = { x: 1 }; on(() => { x++; child.info({ x }); });"],
  ["metric", "const metrics = {}; metrics.sent++; res.end(JSON.stringify(metrics));"],
  [
    "metric",
    "const metrics = {}; export { metrics }; import { a, metrics } from 'b'; metrics.n++;",
  ],
  ["metric", "let x = 0; on(() => { x++; }); tick(() => { console.log(f(x), 1); x = 0; });"],
  ["metric", "const x = { sent: 0 }\nsend(1)\nx.sent += 1\nlogger.info(x)"],
  ["metric", "let x = 0; on(() => console.log('message', ++x));"],
  ["metric", "let x = 0; const id = ++x; on(() => console.log(id));"],
  [undefined, "let x = 0; const id = ++x; on(() => send(id));"],
  ["heartbeat", 'let x = true; ws.on("pong", () => (x = true)); if (!x) end(); x = false;'],
  ["heartbeat", "let x = true; ws.on('pong', function () {\n  x = true;\n}); if (!x) end();"],
  ["heartbeat", "let x = true; const heartbeat = () => { x = true; }; if (!x) end();"],
  ["heartbeat", 'let x = 0; if (type === "pong") x = 0; if (x++ > 2) end();'],
  [
    "heartbeat",
    'const x = new WeakSet(); ws.on("pong", () => x.add(ws)); if (!x.delete(ws)) end();',
  ],
  [
    "heartbeat",
    "let lastSeen = Date.now(); on(() => { lastSeen = Date.now(); }); if (isOld(lastSeen)) end();",
  ],

  [undefined, "let x = 0; send(++x);"],
  [undefined, "let x = 0; const next = () => x++; console.log(x);"],
  [undefined, "let x = 0; send(\n  x++,\n); console.log(x);"],
  [undefined, "let x = 0; function next() { return x++; }"],
  [undefined, "let x = 0; send(`$" + "{x++}`);"],
  [undefined, "export let x = 0; function add() { x++; }"],
  [undefined, 'let alive = true; on("hit", () => { alive = false; }); send(alive);'],
  [undefined, 'let x = 0; ws.on("pong", () => {}); on("reset", () => { x = 0; }); send(x++);'],
  [undefined, "let lastShot = 0; if (Date.now() - lastShot > 9) lastShot = Date.now();"],
  [undefined, `${MAP} if (!x.has(room)) x.set(room, new Set()); x.get(room).add(ws);`],
  [undefined, `${MAP} if (!x.has(id)) x.set(id, create(id)); x.get(id).turn++;`, record],
  [undefined, `${MAP} if (!x.has(name)) x.set(name, user); send(x.get(name));`],
  [undefined, `${MAP} if (!x.has(id)) x.set(id, sign(id, randomUUID())); send(x.get(id));`],
  [undefined, `${MAP} x.set(id, (x.get(id) ?? 0) + 1);`],
  [undefined, `${MAP} const old = x.get(id) ?? 0;\nif (old) warn();\nx.set(id, add(id, old));`],
  [undefined, `${MAP} x.set(key, parse(key, value)); send(x.get(key));`],
  [undefined, `${MAP} if (!x.has(id)) x.set(id, join(id)); send([...x.keys()], x.size);`],
  [undefined, "let x; if (!x) x = getName(socket); send(x);"],
  [undefined, "let x; x ??= randomUUID(); send(x);"],
];

test("only caches, metrics and heartbeat flags may start anew", () => {
  const misclassified = PROGRAMS.filter(([kind, source, value]) => {
    const name = /(?:let|const) (\w+)/.exec(source)?.[1] as string;
    return new DisposableFinder(source).findKind(name, [value]) !== kind;
  });
  assert.deepEqual(misclassified, []);
});

test("only the fields of caches, metrics and heartbeats may start anew", () => {
  const source = `clients.set(ws, { connectedAt: Date.now(), lastSeen: Date.now(), lastShot: 0, joinedAt: Date.now() });
    ws.on("pong", () => { client.isAlive = true; });
    ws.on("message", () => { client.lastSeen = Date.now(); client.lastShot = Date.now(); client.score++; });
    ${loadUser("this.pageCache")} room.messageCache.push(text); send(room.messageCache);
    ws.on("pong", () => { client.lastOnline = Date.now(); }); send(client.lastOnline);
    if (!client.isAlive || isOld(client.lastSeen)) ws.terminate(); console.log(client.connectedAt);`;
  assert.deepEqual(Object.fromEntries(new DisposableFinder(source).listDisposableFields()), {
    connectedAt: "metric",
    lastSeen: "heartbeat",
    isAlive: "heartbeat",
    pageCache: "cache",
  });
});

test("a listener's changes of its instance are found through methods", () => {
  const source = `class Client {
    lines = [];
    constructor(socket, room) { this.room = room; this.nick = socket.nick; }
    handleMessage(data) { this.room.history.push(data); this.#record(data); this.socket.nick = data; this.nick = data; }
    #record(data) { this.lines.push(data); this.name = data; this.timer = setTimeout(f); }
    handleClose() { this.isClosed = true; }
  }`;
  assert.deepEqual(listChangedFields("(it) => this.handleMessage(it)", source), ["name", "lines"]);
});

test("a sample has the one candidate whose value differs, among distinct names", () => {
  const createFeatures = (index: number) =>
    new Map([
      [1, 1000 + index],
      [2, index === 700 ? 11 : 10],
    ]);
  const candidates = new Map(Array.from({ length: 900 }, (_, it) => [it, createFeatures(it)]));
  const sample = runSteps(selectSample(candidates, 8));
  assert.equal(sample.size, 8);
  assert.ok(sample.has(700));
});

for (const [command, cause] of [
  ["closure", /variable "lines"/],
  ["module", /variable "lostCount" of blocking-service.js/],
] as const) {
  test(`the test kit reports the refusal of a program's ${command} variable`, async (context) => {
    const script = fileURLToPath(new URL("../../test/blocking-service.js", import.meta.url));
    const options = { allowsRefusals: true };
    const tester = await ServiceTester.startProgram([process.execPath, script, "ws"], options);
    context.after(() => tester.stopService());
    const client = await tester.connectWebSocket();
    await tester.sendMessage(client, "count");
    assert.equal(tester.refusals.length, 0);
    await tester.sendMessage(client, command);
    assert.match(tester.refusals.join(), cause);
    await tester.moveService({ isForced: true });
    assert.deepEqual(client.takeMessages(), ["count 1", "count 2"]);
    assert.equal(client.closeCode, 1012);
  });
}

test("the test kit reports a program that exits at its start", async () => {
  const command = [process.execPath, "--eval", "process.exit(3)"];
  await assert.rejects(ServiceTester.startProgram(command), /exited with status 3/);
});
