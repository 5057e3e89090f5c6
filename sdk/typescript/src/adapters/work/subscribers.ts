/** Finds the subscriptions that have no cut, from the commands that any client writes. */

import type { Socket } from "node:net";

import { sidecarSockets } from "../../runtime.js";
import { MARKER_CHANNEL_PREFIX } from "../../subscription.js";

/** The package `redis` writes the name of the command by itself. */
const SUBSCRIBE_COMMAND = /^(\*\d+\r\n\$\d+\r\n)?[ps]?subscribe(\r\n|$)/i;
/** As a simple query, or in an unnamed or named Parse message. */
const LISTEN_COMMAND = /^(Q.{4}|P.{4}\w*\0)\s*listen\s/is;
/** A request has a subscription too, for its answer. */
const NATS_COMMAND = /^SUB (?!_INBOX\.)/m;
/** Only the connection that counts as a Socket.IO server sends this before it subscribes. */
const KILL_COMMAND = /^\*4\r\n\$6\r\nclient\r\n\$4\r\nkill\r\n/i;
/** A `Subscription` has the marker. The others are a client's own, for Sentinel and its cache. */
const DECLARING_CHANNELS = [MARKER_CHANNEL_PREFIX, "switch-master", "__redis__:invalidate"];
const HEAD_BYTES = 48;

/** With the name of each one's broker. */
const subscribers = new Map<Socket, string>();
const natsSockets = new WeakSet<Socket>();
const declaredSockets = new WeakSet<Socket>();

/** Describes one. A `Subscription` counts too until a move has subscribed to its marker channel. */
export function findUndeclaredSubscriber(
  isIgnored: (description: string) => boolean,
): string | undefined {
  for (const [{ remoteAddress, remotePort }, broker] of subscribers) {
    const method = broker === "Redis" ? "createRedisSubscription" : "createSubscription";
    const description = `the ${broker} subscription to ${remoteAddress}:${remotePort} without ${method}`;
    if (!isIgnored(description)) return description;
  }
}

export function isDeclaredSocket(socket: Socket): boolean {
  return declaredSockets.has(socket);
}

export function inspectCommand(socket: Socket, data: unknown): void {
  if (typeof data !== "string" && !(data instanceof Uint8Array)) return;
  if (sidecarSockets.has(socket) || declaredSockets.has(socket)) return;
  const chunk =
    typeof data === "string" ? data : Buffer.from(data.buffer, data.byteOffset, data.length);
  if (!subscribers.has(socket)) {
    const broker = findSubscribedBroker(socket, chunk);
    if (!broker || !socket.remotePort) return;
    subscribers.set(socket, broker);
    socket.once("close", () => subscribers.delete(socket));
  }
  if (!DECLARING_CHANNELS.some((channel) => chunk.includes(channel))) return;
  subscribers.delete(socket);
  declaredSockets.add(socket);
}

function findSubscribedBroker(socket: Socket, chunk: string | Buffer): string | undefined {
  const head = chunk.slice(0, HEAD_BYTES).toString("latin1");
  if (KILL_COMMAND.test(head)) declaredSockets.add(socket);
  if (head.startsWith("CONNECT {")) natsSockets.add(socket);
  if (SUBSCRIBE_COMMAND.test(head)) return "Redis";
  if (LISTEN_COMMAND.test(head)) return "Postgres";
  if (natsSockets.has(socket) && NATS_COMMAND.test(chunk.toString("latin1"))) return "NATS";
}
