/** Presents a Socket.IO socket to the code that tracks listeners and unfinished work. */

import { type Listener, type ListenerSet, listStringEvents } from "../work/listeners.js";
import { type Connection, OWNER, Owner } from "../work/owner.js";
import type { InternalSocket } from "./internals.js";

/** The listeners that are not those of one event, by the method that adds them. */
const LISTENER_ARRAYS = new Map<string, "_anyListeners" | "_anyOutgoingListeners" | "fns">([
  ["onAny()", "_anyListeners"],
  ["onAnyOutgoing()", "_anyOutgoingListeners"],
  ["use()", "fns"],
]);

export function getOwner(socket: InternalSocket): Owner {
  socket[OWNER] ??= new Owner(socket.conn.owner.work, new SocketConnection(socket));
  return socket[OWNER];
}

class SocketConnection implements Connection, ListenerSet {
  readonly listenerSet = this;

  constructor(readonly socket: InternalSocket) {}

  get key(): string {
    return this.socket.id;
  }

  get description(): string {
    return `the socket ${this.socket.id}`;
  }

  terminate(): void {
    this.socket.conn.terminate();
  }

  interrupt(): void {
    this.socket.conn.interrupt();
  }

  markDirty(): void {
    this.socket.conn.markDirty();
  }

  collectRequestValues(): (object | undefined)[] {
    return this.socket.conn.connection.collectRequestValues();
  }

  listEvents(): string[] {
    const names = [...LISTENER_ARRAYS.keys()].filter((name) => this.getListeners(name).length > 0);
    return [...listStringEvents(this.socket), ...names];
  }

  getListeners(event: string): Listener[] {
    const field = LISTENER_ARRAYS.get(event);
    return field
      ? [...(this.socket[field] ?? [])]
      : (this.socket.rawListeners(event) as Listener[]);
  }

  countListeners(event: string): number {
    return LISTENER_ARRAYS.has(event)
      ? this.getListeners(event).length
      : this.socket.listenerCount(event);
  }

  removeListener(event: string, listener: Listener): void {
    if (event === "onAny()") this.socket.offAny(listener);
    else if (event === "onAnyOutgoing()") this.socket.offAnyOutgoing(listener);
    else this.socket.removeListener(event, listener as () => void);
  }
}
