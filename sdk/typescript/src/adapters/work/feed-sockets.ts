/** Finds feeds whose client takes a callback or is iterated, by the output that their input causes. */

import { executionAsyncResource } from "node:async_hooks";
import { Socket } from "node:net";

import { sidecarSockets } from "../../runtime.js";
import type { Feed } from "./feed-listeners.js";
import { getCurrentOwner } from "./owner.js";
import { isDeclaredSocket } from "./subscribers.js";

const feeds = new Map<Socket, Feed>();
/** For each socket, its writes minus its reads that have caused output. */
const requestCounts = new WeakMap<Socket, number>();
/** The socket whose input the process is handling, until that causes output. */
let inputSocket: Socket | undefined;
let isResetQueued = false;

export function observeReads(): void {
  const { push } = Socket.prototype;
  Socket.prototype.push = function (this: Socket, chunk, encoding) {
    inputSocket = sidecarSockets.has(this) ? undefined : this;
    if (inputSocket && !isResetQueued) {
      isResetQueued = true;
      setImmediate(() => {
        isResetQueued = false;
        ignoreCurrentInput();
      });
    }
    return push.call(this, chunk, encoding);
  };
}

export function countRequest(socket: Socket): void {
  requestCounts.set(socket, (requestCounts.get(socket) ?? 0) + 1);
}

export function ignoreCurrentInput(): void {
  inputSocket = undefined;
}

/** Call it for each message to a client. Its cause is a feed unless it answers a listener's request. */
export function attributeOutput(): void {
  const socket = inputSocket;
  if (!socket) return;
  inputSocket = undefined;
  if (feeds.has(socket) || "_onImmediate" in executionAsyncResource()) return;
  const owner = getCurrentOwner();
  if (owner) {
    const requestCount = requestCounts.get(socket) ?? 0;
    requestCounts.set(socket, Math.max(0, requestCount - 1));
    if (requestCount > 0 || owner.work.hasTask(owner)) return;
  }
  const source = socket.remotePort ? `${socket.remoteAddress}:${socket.remotePort}` : "a pipe";
  feeds.set(socket, { description: `the feed from ${source}`, startTime: performance.now() });
}

export function listSocketFeeds(): Feed[] {
  for (const socket of feeds.keys()) {
    if (socket.destroyed || isDeclaredSocket(socket)) feeds.delete(socket);
  }
  return [...feeds.values()];
}
