/** Ties running work to the connection whose listener has started it. */

import type { Operation, PendingWork } from "./pending-work.js";

/** The property by which a framework's socket has its owner. */
export const OWNER = Symbol("owner");

export interface Owned {
  [OWNER]?: Owner;
}

export type Listener = (...values: never[]) => unknown;

/** What the shared code needs of a framework's connection or request. */
export interface Connection {
  readonly description: string;
  /** Closes it after an error in its listener. */
  terminate(): void;
  /** Closes it with a code that tells the client to come back. */
  interrupt(): void;
  /** Returns whether the application listens to its messages. */
  hasInputListener?(): boolean;
}

export class Owner {
  isClosed = false;
  /** The operations that end with the connection. */
  connectionOperations?: Set<Operation>;

  constructor(
    readonly work: PendingWork,
    public connection: Connection,
  ) {}
}
