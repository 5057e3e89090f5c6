/** Presents a Socket.IO socket to the code that tracks running handlers. */

import { OWNER, Owner } from "../work/owner.js";
import type { InternalSocket } from "./internals.js";

const RESERVED_EVENTS: unknown[] = ["error", "disconnect", "disconnecting"];

export function getOwner(socket: InternalSocket): Owner {
  socket[OWNER] ??= new Owner(socket.conn.owner.work, {
    description: `the socket ${socket.id}`,
    terminate: () => socket.conn.terminate(),
    interrupt: () => socket.conn.interrupt(),
    hasInputListener: () => hasInputListener(socket),
  });
  return socket[OWNER];
}

export function hasInputListener(socket: InternalSocket): boolean {
  const hasNamedListener = socket.eventNames().some((name) => !RESERVED_EVENTS.includes(name));
  return hasNamedListener || socket.fns.length > 0 || Boolean(socket._anyListeners?.length);
}
