// Stock clients of the example chat servers, which check every line that they receive.
//
// Usage: chat-clients.js ws|socket.io|tcp HOST:PORT OPTIONS_JSON
// It prints a line when all clients have joined, and a report for each line of input. At the end of
// the input it waits until every message has arrived, and exits. Any fault ends it with an error.

import assert from "node:assert/strict";
import { connect } from "node:net";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";

import { io } from "socket.io-client";
import { WebSocket } from "ws";

const TIMEOUT_MS = 60_000;

interface Options {
  clientCount: number;
  roomSize: number;
  /** The clients that send, each with `windowSize` messages in flight. */
  senderCount: number;
  windowSize: number;
  /** Whether further clients keep connecting, sending and leaving. */
  hasVisitors?: boolean;
}

interface Transport {
  sendText(text: string): void;
  close(): void;
  isSettled?(): boolean;
}

const [kind, address, optionsJson] = process.argv.slice(2);
const options: Options = JSON.parse(optionsJson);
const report = { messageCount: 0, visitorCount: 0, maxGapMs: 0 };
let lastEchoTime = performance.now();

const connectors: Record<string, (client: Client) => Transport> = {
  ws(client) {
    const socket = new WebSocket(`ws://${address}/?name=${client.name}&room=${client.room}`);
    socket.on("message", (line) => client.handleLine(`${line}`)).on("close", client.handleClose);
    return { sendText: (text) => socket.send(text), close: () => socket.close() };
  },
  tcp(client) {
    const [host, port] = address.split(":");
    const socket = connect({ host, port: Number(port), noDelay: true });
    socket.on("close", client.handleClose).write(`${client.name} ${client.room}\n`);
    createInterface(socket).on("line", (line) => client.handleLine(line));
    return { sendText: (text) => socket.write(`${text}\n`), close: () => socket.end() };
  },
  "socket.io"(client) {
    const socket = io(`http://${address}/?name=${client.name}&room=${client.room}`);
    socket.on("line", (line) => client.handleLine(line));
    socket.on("disconnect", client.handleClose).on("connect_error", assert.fail);
    let unacknowledgedCount = 0;
    return {
      sendText(text) {
        unacknowledgedCount++;
        socket.emit("say", text, (id: string) => {
          assert.equal(id, socket.id);
          unacknowledgedCount--;
        });
      },
      close: () => socket.disconnect(),
      isSettled: () => unacknowledgedCount === 0 && socket.io.engine.transport.name === "websocket",
    };
  },
};

class Client {
  lineNumber = 0;
  messageLimit = Infinity;
  #sentCount = 0;
  #messageCounts = new Map<string, number>();
  #isLeaving = false;
  #transport!: Transport;

  constructor(
    readonly name: string,
    readonly room: string,
  ) {}

  async joinRoom(): Promise<this> {
    this.#transport = connectors[kind](this);
    await waitUntil(() => this.lineNumber > 0, `the first line of ${this.name}`);
    return this;
  }

  sendMessages(count: number): void {
    for (let index = 0; index < count && this.#sentCount < this.messageLimit; index++) {
      this.#transport.sendText(buildText(++this.#sentCount));
    }
  }

  waitForEchoes(): Promise<void> {
    const hasEchoes = () => this.#messageCounts.get(this.name) === this.#sentCount;
    const isSettled = this.#transport.isSettled ?? (() => true);
    return waitUntil(() => hasEchoes() && isSettled(), `the messages of ${this.name}`);
  }

  leaveRoom(): void {
    this.#isLeaving = true;
    this.#transport.close();
  }

  handleClose = (reason: unknown) => assert(this.#isLeaving, `${this.name} was closed: ${reason}`);

  handleLine(line: string): void {
    const [number, sender, count, text] = line.split(" ");
    const previousCount = this.#messageCounts.get(sender);
    const isMessage = text !== "joined" && text !== "left";
    const isInOrder =
      this.lineNumber > 0 ? +number === this.lineNumber + 1 : sender === this.name && !isMessage;
    const isNext =
      previousCount === undefined || (text !== "joined" && +count === previousCount + +isMessage);
    if (!isInOrder || !isNext || (isMessage && text !== buildText(+count))) {
      assert.fail(`${this.name} got "${line}" after line ${this.lineNumber}`);
    }
    this.lineNumber = +number;
    this.#messageCounts.set(sender, +count);
    if (sender !== this.name || !isMessage) return;
    const now = performance.now();
    report.messageCount++;
    report.maxGapMs = Math.max(report.maxGapMs, now - lastEchoTime);
    lastEchoTime = now;
    this.sendMessages(1);
  }
}

/** Each process has rooms of its own. */
function getRoomName(clientIndex: number): string {
  return `${process.pid}-${Math.floor(clientIndex / options.roomSize)}`;
}

function buildText(count: number): string {
  return `é${count}`.padEnd(count % 16 === 0 ? 400 : 40, "x");
}

async function waitUntil(predicate: () => boolean, description: string): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!predicate()) {
    assert(performance.now() < deadline, `timed out waiting for ${description}`);
    await setTimeout(1);
  }
}

async function runVisitors(): Promise<void> {
  for (let index = 0; options.hasVisitors; index++) {
    const visitor = await new Client(`visitor${index}`, getRoomName(0)).joinRoom();
    visitor.messageLimit = 3;
    visitor.sendMessages(3);
    await visitor.waitForEchoes();
    visitor.leaveRoom();
    report.visitorCount++;
  }
}

const clients: Client[] = [];
while (clients.length < options.clientCount) {
  const batch = Array.from(
    { length: Math.min(50, options.clientCount - clients.length) },
    (_, offset) => {
      const index = clients.length + offset;
      return new Client(`client${index}`, getRoomName(index)).joinRoom();
    },
  );
  clients.push(...(await Promise.all(batch)));
}
for (const client of clients) await client.waitForEchoes();
for (const client of clients.slice(0, options.senderCount)) client.sendMessages(options.windowSize);
const visitors = runVisitors();
console.log("joined");
for await (const _ of createInterface(process.stdin)) {
  console.log(JSON.stringify(report));
  Object.assign(report, { messageCount: 0, visitorCount: 0, maxGapMs: 0 });
}
options.hasVisitors = false;
await visitors;
for (const client of clients) client.messageLimit = 0;
for (const client of clients) await client.waitForEchoes();
const getFirstMember = (index: number) => clients[index - (index % options.roomSize)];
await waitUntil(
  () => clients.every((client, index) => client.lineNumber === getFirstMember(index).lineNumber),
  "the last line of each room",
);
process.exit();
