/** Finds the Redis subscriptions that have no cut, from the commands that any client writes. */

import type { Socket } from "node:net";

import { MARKER_CHANNEL_PREFIX } from "../../subscription.js";

/** The package `redis` writes the name of the command by itself. */
const SUBSCRIBE_COMMAND = /^(\*\d+\r\n\$\d+\r\n)?[ps]?subscribe(\r\n|$)/i;
/** Only the connection that counts as a Socket.IO server sends this before it subscribes. */
const KILL_COMMAND = /^\*4\r\n\$6\r\nclient\r\n\$4\r\nkill\r\n/i;
/** A `Subscription` has the marker. The others are a client's own, for Sentinel and its cache. */
const DECLARING_CHANNELS = [MARKER_CHANNEL_PREFIX, "switch-master", "__redis__:invalidate"];
const HEAD_BYTES = 32;
const COMMAND_NAME_BYTES = "psubscribe".length;
const ARRAY_TAG = "*".charCodeAt(0);

const subscribers = new Set<Socket>();
const declaredSockets = new WeakSet<Socket>();

/** Describes one. A `Subscription` counts too until a move has subscribed to its marker channel. */
export function findUndeclaredSubscriber(): string | undefined {
  const [socket] = subscribers;
  if (!socket) return;
  return `the Redis subscription to ${socket.remoteAddress}:${socket.remotePort} without createRedisSubscription`;
}

export function inspectCommand(socket: Socket, chunk: unknown): void {
  if (typeof chunk !== "string" && !Buffer.isBuffer(chunk)) return;
  if (!subscribers.has(socket)) {
    const firstByte = typeof chunk === "string" ? chunk.charCodeAt(0) : chunk[0];
    if (firstByte !== ARRAY_TAG && chunk.length > COMMAND_NAME_BYTES) return;
    const head = `${chunk.slice(0, HEAD_BYTES)}`;
    if (KILL_COMMAND.test(head)) declaredSockets.add(socket);
    if (!SUBSCRIBE_COMMAND.test(head) || declaredSockets.has(socket) || !socket.remotePort) return;
    subscribers.add(socket.once("close", () => subscribers.delete(socket)));
  }
  if (!DECLARING_CHANNELS.some((channel) => chunk.includes(channel))) return;
  subscribers.delete(socket);
  declaredSockets.add(socket);
}
