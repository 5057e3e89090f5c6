// What the client scripts share. tests/differential/driver.py describes their input and output.

import { on, once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { io } from "socket.io-client";
import { WebSocket } from "ws";

const TIMEOUT_MS = 20_000;
const inputLines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

export const address = process.argv.at(-1);

export function recordValues(...values) {
  console.log(JSON.stringify(values));
}

/** Has the server moved, and calls each of `senders` with 0, 1, 2... meanwhile. Returns that count. */
export async function runStep(...senders) {
  let count = 0;
  const sendNext = () => {
    for (const send of senders) send(count);
    count++;
  };
  sendNext();
  const timer = setInterval(sendNext, 3);
  console.log("step");
  await inputLines.next();
  clearInterval(timer);
  sendNext();
  return count;
}

export async function waitUntil(predicate) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!predicate()) {
    if (performance.now() > deadline) throw new Error(`timed out waiting for ${predicate}`);
    await sleep(5);
  }
}

/** Records whether `numbers` becomes 0 to `count` - 1. The count itself differs between runs. */
export async function recordSequence(name, numbers, count) {
  await waitUntil(() => numbers.includes(count - 1));
  const index = numbers.findIndex((number, index) => number !== index);
  recordValues(name, index < 0 ? "complete" : `${numbers[index]} at index ${index}`);
  numbers.length = 0;
}

/** Returns a connected Socket.IO client. `received[name]` lists the first argument of each event. */
export async function connectSocketIo(namespace, options = {}) {
  const socket = io(`http://${address}${namespace}`, {
    forceNew: true,
    reconnection: false,
    ackTimeout: TIMEOUT_MS,
    ...options,
  });
  socket.received = new Proxy(
    {},
    {
      get(lists, name) {
        lists[name] ??= [];
        return lists[name];
      },
    },
  );
  socket.onAny((name, value) => socket.received[name].push(value));
  socket.on("disconnect", (reason) => recordValues("disconnect", namespace, reason));
  await new Promise((resolve, reject) =>
    socket.once("connect", resolve).once("connect_error", reject),
  );
  return socket;
}

/** Returns a WebSocket with the method `receive`, and the promise `closed`. */
export async function connectWebSocket(path, options) {
  const socket = new WebSocket(`ws://${address}${path}`, options);
  const messages = on(socket, "message", { close: ["close"] });
  socket.closed = once(socket, "close").then(([code, reason]) => [code, `${reason}`], String);
  socket.receive = async () => {
    const timeout = sleep(TIMEOUT_MS, { value: ["timeout"] }, { ref: false });
    const { value } = await Promise.race([messages.next(), timeout]);
    return value ? `${value[0]}` : "closed";
  };
  socket.request = (message) => {
    socket.send(message);
    return socket.receive();
  };
  await once(socket, "open");
  return socket;
}
