/** Attributes timers and promises to the connection whose listener has started them. */

import { executionAsyncId, executionAsyncResource } from "node:async_hooks";

import { BLOCKING_AGE_MS } from "../../holds.js";
import type { ListenerSet, RegisteredListener, SetupRecord } from "./listeners.js";
import type { Operation, PendingWork } from "./pending-work.js";
import type { TrackedTimer } from "./timers.js";

/** The property by which an asynchronous resource inherits its owner. */
export const OWNER = Symbol("owner");

/** The property by which a resource inherits that it descends from a connection listener. */
export const IS_OF_SETUP = Symbol("isOfSetup");

export interface Owned {
  [OWNER]?: Owner;
  [IS_OF_SETUP]?: boolean;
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
  /** Returns the application's properties of each object that represents its request. */
  collectRequestValues?(): (object | undefined)[];
}

/**
 * The innermost `callFunction`. A property of the current asynchronous resource would do too, but
 * V8 deoptimizes the callers for each new type of resource, as at the start of a restore.
 */
const currentCall: { owner?: Owner; asyncId: number; isOfSetup: boolean } = {
  owner: undefined,
  asyncId: 0,
  isOfSetup: false,
};

export class Owner {
  /** Whether a listener has had input. Until then, all that happens counts as the setup. */
  hasInput = false;
  /** The messages that this process has delivered. */
  inputCount = 0;
  /** The calls of its listeners, and those of them whose promise is pending. */
  listenerCallCount = 0;
  runningListenerCount = 0;
  /** After a move, closes the connection if it has lost a variable. */
  checkBeforeInput?: () => void;
  hasLostState = false;
  /** Until this time, what descends from a connection listener counts as the setup despite input. */
  setupEndTime = 0;
  /** When another owner's code last resolved a promise of this restartable request. */
  wakeTime = -Infinity;
  isClosed = false;
  /** Whether the target runs this request again, so that its work need not finish. */
  isRestartable = false;
  /** The operations that end with the connection. */
  connectionOperations?: Set<Operation>;
  /** By `id`, the first of the timers that the setup has started, with its duration. */
  setupTimers?: Map<number, [TrackedTimer, durationMs: number]>;
  /** The events that had listeners before the connection listeners ran. */
  middlewareEvents?: string[];
  /** The listeners of the setup, once they have changed. */
  setupListeners?: RegisteredListener[];
  /** On a target, what the source's setup had left. Release 0.2.0 sends none. */
  sourceSetup?: SetupRecord;
  /** Whether a `for await` loop may read the connection. */
  hasIterator = false;
  /** The application's stack at the first and at the latest wait for a message. */
  firstWait?: NodeJS.CallSite[];
  latestWait?: NodeJS.CallSite[];
  /** The promises up to this id, and those of the task `inputTaskId`, are the loop's own. */
  firstInputPromiseId?: number;
  inputTaskId?: number;
  /** The promise by which that loop awaits a message: undefined before its first, and 0 between two. */
  inputPromiseId?: number;
  endLoopIteration?: () => void;

  constructor(
    readonly work: PendingWork,
    public connection: Connection,
  ) {}

  /** Whether the running code belongs to the setup of this connection. */
  get isInSetup(): boolean {
    if (this !== getCurrentOwner()) return false;
    if (!this.hasInput) return true;
    return descendsFromSetup() && !this.latestWait && performance.now() < this.setupEndTime;
  }

  /** Call it before each message. Returns whether to deliver that. */
  acceptInput(): boolean {
    this.hasInput = true;
    this.inputCount++;
    this.checkBeforeInput?.();
    return !this.hasLostState;
  }

  /** Calls `listener`, and owns the asynchronous resources that descend from that call. */
  callFunction<T>(
    listener: (...values: never[]) => T,
    self?: unknown,
    values: unknown[] = [],
    startsSetup = false,
  ): T {
    const { owner, asyncId, isOfSetup } = currentCall;
    if (startsSetup) this.setupEndTime = performance.now() + BLOCKING_AGE_MS;
    currentCall.isOfSetup = startsSetup;
    currentCall.owner = this;
    currentCall.asyncId = executionAsyncId();
    try {
      return Reflect.apply(listener, self, values);
    } finally {
      currentCall.owner = owner;
      currentCall.asyncId = asyncId;
      currentCall.isOfSetup = isOfSetup;
    }
  }
}

export function descendsFromSetup(): boolean {
  if (currentCall.owner && currentCall.asyncId === executionAsyncId()) return currentCall.isOfSetup;
  return (executionAsyncResource() as Owned)[IS_OF_SETUP] ?? false;
}

export function getCurrentOwner(): Owner | undefined {
  if (currentCall.owner && currentCall.asyncId === executionAsyncId()) return currentCall.owner;
  return (executionAsyncResource() as Owned)[OWNER];
}
