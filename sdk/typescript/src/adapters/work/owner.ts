/** Attributes timers and promises to the connection whose listener has started them. */

import { executionAsyncId, executionAsyncResource } from "node:async_hooks";

import type { ListenerEntry, ListenerSet, SetupRecord } from "./listeners.js";
import type { Operation, PendingWork } from "./pending-work.js";

/** The property by which an asynchronous resource inherits its owner. */
export const OWNER = Symbol("owner");

export interface Owned {
  [OWNER]?: Owner;
}

/** What the shared code needs of a framework's connection or request. */
export interface Connection {
  /** Identifies the connection across moves. */
  readonly key: number | string;
  readonly description: string;
  /** The object by which the application knows it. */
  readonly socket?: object;
  readonly listenerSet?: ListenerSet;
  /** Closes it after an error in its listener. */
  terminate(): void;
  /** Closes it for a forced move, with a code that tells the client to come back. */
  interrupt(): void;
  markDirty?(): unknown;
}

/**
 * The innermost `callFunction`. A property of the current asynchronous resource would do too, but
 * V8 deoptimizes the callers for each new type of resource, as at the start of a restore.
 */
const currentCall: { owner?: Owner; asyncId: number } = { owner: undefined, asyncId: 0 };

export class Owner {
  /** Whether a listener has had input. Until then, all that happens counts as the setup. */
  hasInput = false;
  /** The messages that this process has delivered. */
  inputCount = 0;
  /** After a forced move, closes the connection if it has lost a variable. */
  checkBeforeInput?: () => void;
  hasLostState = false;
  isClosed = false;
  /** Whether the target runs this request again, so that its work need not finish. */
  isRestartable = false;
  /** The operations that end with the connection. */
  connectionOperations?: Set<Operation>;
  /** By key, the first of the timers that the setup has started. */
  setupTimers?: Map<number, NodeJS.Timeout>;
  /** The listeners of the setup, once they have changed. */
  setupListeners?: ListenerEntry[];
  /** On a target, what the source's setup had left. Release 0.2.0 sends none. */
  sourceSetup?: SetupRecord;
  /** Whether a `for await` loop may read the connection. */
  hasIterator = false;
  /** Where the application has that loop. */
  loopSite?: NodeJS.CallSite;
  /** The promise by which that loop awaits a message: undefined before its first, and 0 between two. */
  inputPromiseId?: number;
  endLoopIteration?: () => void;

  constructor(
    readonly work: PendingWork,
    public connection: Connection,
  ) {}

  /** Call it before each message. Returns whether to deliver that. */
  acceptInput(): boolean {
    this.hasInput = true;
    this.inputCount++;
    this.checkBeforeInput?.();
    return !this.hasLostState;
  }

  /** Calls `listener`, and owns the asynchronous resources that descend from that call. */
  callFunction<T>(listener: (...values: never[]) => T, self?: unknown, values: unknown[] = []): T {
    const { owner, asyncId } = currentCall;
    currentCall.owner = this;
    currentCall.asyncId = executionAsyncId();
    try {
      return Reflect.apply(listener, self, values);
    } finally {
      currentCall.owner = owner;
      currentCall.asyncId = asyncId;
    }
  }
}

export function getCurrentOwner(): Owner | undefined {
  if (currentCall.owner && currentCall.asyncId === executionAsyncId()) return currentCall.owner;
  return (executionAsyncResource() as Owned)[OWNER];
}
