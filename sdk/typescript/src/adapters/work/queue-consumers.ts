/** Keeps a module's consumer of a Redis queue from taking jobs before its process holds the service. */

import type { Socket } from "node:net";

import { sidecarSockets } from "../../runtime.js";
import { getCurrentOwner } from "./owner.js";

/** These commands remove what they return. Each may block, so a startup rarely waits for one. */
const CONSUMING_COMMAND =
  /^\*\d+\r\n\$\d+\r\n(b[lr]pop|brpoplpush|bl(move|mpop)|bz(popmin|popmax|mpop)|xreadgroup)\r\n/i;
const HEAD_BYTES = 32;
/** A module that has not reached the adapter after this long may be awaiting the reply. */
const STARTUP_TIMEOUT_MS = 10_000;

/** Undefined once the process may consume. */
let corkedSockets: Set<Socket> | undefined = new Set();
/** The corked sockets on which another command waits behind that of the consumer. */
const sharedSockets = new Set<Socket>();
let startupTimer: NodeJS.Timeout | undefined;
let hasStarted = false;

/** Call it before each write. It holds `chunk` and all later output of `socket` back. */
export function withholdConsumer(socket: Socket, chunk: unknown): void {
  if (!corkedSockets || sidecarSockets.has(socket)) return;
  if (typeof chunk !== "string" && !Buffer.isBuffer(chunk)) return;
  const head = chunk.slice(0, HEAD_BYTES).toString("latin1");
  if (corkedSockets.has(socket)) {
    if (!head.startsWith("*") || CONSUMING_COMMAND.test(head)) return;
    sharedSockets.add(socket);
    // The activation waits for the restore hook, so the hook cannot wait for the activation.
    const owner = getCurrentOwner();
    if (owner && owner === owner.work.serviceOwner) socket.uncork();
    return;
  }
  if (!CONSUMING_COMMAND.test(head)) return;
  corkedSockets.add(socket);
  socket.cork();
  if (hasStarted) return;
  startupTimer ??= setTimeout(() => {
    console.warn(
      `a queue's consumer starts, as the adapter has not within ${STARTUP_TIMEOUT_MS} ms; ` +
        "start it in handleActivate, or a move's target takes jobs",
    );
    resumeConsumers();
  }, STARTUP_TIMEOUT_MS).unref();
}

/** Records that the modules have reached the adapter, so they wait for no consumer. */
export function finishStartup(): void {
  hasStarted = true;
  clearTimeout(startupTimer);
}

export function isStarting(): boolean {
  return !hasStarted;
}

export function resumeSharedConsumers(): void {
  for (const socket of sharedSockets) socket.uncork();
}

export function resumeConsumers(): void {
  const sockets = corkedSockets ?? [];
  corkedSockets = undefined;
  for (const socket of sockets) socket.uncork();
}
