/** Observes the timers and promises that listeners start and do not return. */

import { createHook, executionAsyncId, executionAsyncResource } from "node:async_hooks";

import { getFileOrigin } from "../origin.js";
import { getSource } from "../variables/inspector.js";
import { describeCaller, isInApplication, listCallers } from "./callers.js";
import { type Continuation, createContinuation, oldContinuations } from "./continuations.js";
import { observeFeedListeners } from "./feed-listeners.js";
import { countRequest, observeReads } from "./feed-sockets.js";
import { getFunctionKey, NATIVE_KEY } from "./function-key.js";
import { finishIo, trackIo } from "./io.js";
import {
  descendsFromSetup,
  getCurrentOwner,
  IS_OF_SETUP,
  OWNER,
  type Owned,
  type Owner,
} from "./owner.js";
import { observeWrites, trackWrite } from "./queries.js";
import { isStarting, withholdConsumer } from "./queue-consumers.js";
import { recordSettlement, trackSetupPromise } from "./setup-promises.js";
import { inspectCommand } from "./subscribers.js";
import { extendLineage, inheritLineage, recordResolution } from "./timer-lineage.js";
import { type InternalTimeout, TrackedTimer } from "./timers.js";

const TIMER_INTERNALS = /^node:(internal\/)?(async_hooks|timers)/;
const PROMISE_INTERNALS = /^node:internal\/(async_hooks|promise_hooks|util)$/;
const ITERATOR_MODULES = ["node:events", "node:internal/streams/readable"];
/** These packages delay a call of the application's function. */
const DELAYING_CALLER = /debounce|throttle/i;
const MAX_TIMER_FRAME_COUNT = 32;
/** A package may have a callback with the same shorter text. */
const MIN_DISTINCT_SOURCE_LENGTH = 40;
const MIN_PURGE_COUNT = 1024;
/** A woken request's timer that ends later than this after the wake belongs to its next wait. */
const MAX_WOKEN_TIMER_MS = 400;

/** By asynchronous id, oldest first. */
export const pendingPromises = new Map<
  number,
  { owner: Owner; startTime: number; continuation?: Continuation }
>();
const timers = new Map<InternalTimeout, TrackedTimer>();
/** By the key of a callback, where the application first started a timer with it. */
const applicationLocations = new Map<number, [location: string, isDistinct: boolean]>();
let nextPurgeCount = MIN_PURGE_COUNT;
let isObserving = false;

const hook = createHook({
  init: handleResource,
  before: finishIo,
  promiseResolve: handleResolution,
});

export function observeResources(): void {
  if (isObserving) return;
  isObserving = true;
  hook.enable();
  observeWrites(trackWrite);
}

// A module that imports an adapter starts its own intervals before it calls the adapter.
if (process.env.SPLICE_SIDECAR_SOCKET) {
  observeResources();
  observeWrites((socket, chunk) => {
    inspectCommand(socket, chunk);
    withholdConsumer(socket, chunk);
    countRequest(socket);
  });
  observeReads();
  observeFeedListeners();
}

/** Returns the timers that have not fired or been cleared. */
export function listPendingTimers(): Iterable<TrackedTimer> {
  for (const timer of timers.keys()) if (timer._destroyed) timers.delete(timer);
  nextPurgeCount = MIN_PURGE_COUNT + 2 * timers.size;
  return timers.values();
}

function handleResource(id: number, type: string, triggerId: number, resource: Owned): void {
  const owner = getCurrentOwner();
  if (isBackground(owner)) inheritLineage(resource, type);
  if (type === "Timeout") trackTimer(resource as InternalTimeout, owner);
  // Only the promise of an `await` or `then` has another trigger.
  const hasParent = type === "PROMISE" && triggerId !== executionAsyncId();
  if (type === "PROMISE" && !hasParent) {
    const isOfSetup = owner ? owner.inputCount === 0 && descendsFromSetup() : isStarting();
    if (isOfSetup) trackSetupPromise(id, resource);
  }
  if (!owner) return;
  resource[OWNER] = owner;
  if (owner === owner.work.backgroundOwner) return;
  if (type !== "Timeout" && descendsFromSetup()) resource[IS_OF_SETUP] = true;
  if (type !== "PROMISE") return void trackIo(id, type, resource, owner, isCalledByApplication);
  if (owner.inputPromiseId && owner.inputTaskId === executionAsyncId()) return;
  // The target repeats those of a setup.
  const isContinuation = hasParent && owner !== owner.work.serviceOwner && !resource[IS_OF_SETUP];
  const startTime = performance.now();
  const continuation = isContinuation ? createContinuation(resource, startTime) : undefined;
  pendingPromises.set(id, { owner, startTime, continuation });
  if (owner.hasIterator && !owner.inputPromiseId && isAwaitingInput(owner, id)) {
    owner.inputPromiseId = id;
    owner.firstInputPromiseId ??= id;
    owner.inputTaskId = executionAsyncId();
    owner.endLoopIteration?.();
  }
}

function isBackground(owner?: Owner): boolean {
  return !owner || owner === owner.work.backgroundOwner;
}

function isHandlingInput(): boolean {
  const owner = getCurrentOwner();
  if (!owner || isBackground(owner) || owner === owner.work.serviceOwner) return false;
  return !descendsFromSetup();
}

function handleResolution(id: number): void {
  recordResolution(id);
  recordSettlement(id, isHandlingInput);
  const owner = pendingPromises.get(id)?.owner;
  if (!owner) return void oldContinuations.delete(id);
  pendingPromises.delete(id);
  if (owner.isRestartable && (getCurrentOwner() ?? findTimerOwner(owner)) !== owner)
    owner.wakeTime = performance.now();
  if (owner.inputPromiseId !== id) return;
  owner.inputPromiseId = 0;
  if (owner.hasIterator && !owner.isClosed)
    owner.endLoopIteration = owner.work.startOperation(owner, "a loop's body");
}

/** Without an owner, the running code is a module's timer, or else the answer to a query of `owner`. */
function findTimerOwner(owner: Owner): Owner {
  return timers.has(executionAsyncResource() as InternalTimeout)
    ? owner.work.backgroundOwner
    : owner;
}

/** Returns whether the promise `id`, which is being created, is that of an iterator's `next`. */
function isAwaitingInput(owner: Owner, id: number): boolean {
  const callers = listCallers(handleResource, PROMISE_INTERNALS);
  const isNext =
    ITERATOR_MODULES.includes(callers[0]?.getFileName() ?? "") &&
    /^(next|createAsyncIterator)$/.test(callers[0].getFunctionName() ?? "");
  if (!isNext) return false;
  // A stream's iterator is a generator, whose `next` has just created a promise of its own.
  if (callers[0].getFunctionName() !== "next" && pendingPromises.get(id - 1)?.owner === owner)
    pendingPromises.delete(id - 1);
  const frames = callers.filter((it) => isInApplication(it) && (!it.isAsync() || !owner.firstWait));
  if (frames.length > 0) {
    owner.firstWait ??= frames;
    owner.latestWait = frames;
  }
  return true;
}

function isCalledByApplication(): boolean {
  return isInApplication(listCallers(handleResource, /^node:/)[0]);
}

function trackTimer(timer: InternalTimeout, owner?: Owner): void {
  const key = getFunctionKey(timer._onTimeout);
  const previous = timers.get(executionAsyncResource() as InternalTimeout);
  const isRestart = previous?.key === key;
  // The source's record tells that a setup's timer is the application's, whatever its text.
  const isOfSourceSetup = owner?.sourceSetup?.timers?.some((it) => it[0] === key);
  const [knownLocation, isDistinct] = applicationLocations.get(key) ?? [];
  const location = (isDistinct || (isOfSourceSetup && !owner?.hasInput)) && knownLocation;
  const tracked = location
    ? new TrackedTimer(timer, key, location, timer._repeat !== null || isRestart, owner)
    : classifyTimer(timer, key, previous, owner);
  if (!tracked) return;
  timers.set(timer, tracked);
  if (timers.size > nextPurgeCount) listPendingTimers();
  const { id } = tracked;
  if (!owner || isBackground(owner)) {
    tracked.lineage = extendLineage(timer, id || tracked.location, timer._repeat !== null);
    return;
  }
  tracked.followsWake =
    performance.now() + timer._idleTimeout < owner.wakeTime + MAX_WOKEN_TIMER_MS;
  tracked.isOfSetup = owner.isInSetup;
  owner.work.handleTimerStart?.(tracked);
  if (!tracked.isOfSetup || owner.setupTimers?.has(id)) return;
  owner.setupTimers = (owner.setupTimers ?? new Map()).set(id, [tracked, timer._idleTimeout]);
  if (tracked.location) owner.work.setupTimerIds.add(id);
  owner.connection.markDirty?.();
}

/** Reads the call stack. Returns undefined for a timer that no move concerns. */
function classifyTimer(
  timer: InternalTimeout,
  key: number,
  previous?: TrackedTimer,
  owner?: Owner,
) {
  const callers = listCallers(handleResource, TIMER_INTERNALS, MAX_TIMER_FRAME_COUNT);
  const [caller] = callers;
  const origin = getFileOrigin(caller?.getFileName() ?? "node:");
  if (origin === "node" || origin === "library") return;
  const isApplication = origin === "application";
  if (!owner && !isApplication) return;
  const isRestart = previous?.key === key;
  const isDelayedCall =
    !isApplication &&
    timer._repeat === null &&
    (isRestart ? previous.location !== "" : callers.slice(0, 3).some(isDelayingCaller));
  const isRepeating = timer._repeat !== null || (isRestart && !isDelayedCall);
  const location = isApplication || isDelayedCall ? describeCaller(caller) : "";
  if (isApplication && key !== NATIVE_KEY) {
    const isDistinct = getSource(timer._onTimeout).length >= MIN_DISTINCT_SOURCE_LENGTH;
    applicationLocations.set(key, [location, isDistinct]);
  }
  const tracked = new TrackedTimer(timer, key, location, isRepeating, owner);
  // Housekeeping is mostly started by the package's own events, and has no caller in the application.
  const hasApplicationCaller = () => callers.some((it) => !it.isAsync() && isInApplication(it));
  if (!location && (previous?.packageLocation || hasApplicationCaller())) {
    tracked.packageLocation = describeCaller(caller);
  }
  return tracked;
}

function isDelayingCaller(caller: NodeJS.CallSite): boolean {
  const packagePath = caller.getFileName()?.split("/node_modules/").slice(1).at(-1);
  return DELAYING_CALLER.test(packagePath ? `${packagePath} ${caller.getFunctionName()}` : "");
}
