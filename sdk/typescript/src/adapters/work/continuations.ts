/**
 * Tells the old promises that the application's code still waits for from those that never settle.
 * A promise can settle only while something refers to it, which a garbage collection shows.
 */

import { setImmediate } from "node:timers/promises";

import { collectGarbage } from "../variables/inspector.js";
import { describeCaller, isInApplication, readFrames, recordStack } from "./callers.js";
import { canContinueCaller } from "./captures.js";
import { NATIVE_KEY } from "./function-key.js";
import { OWNER, type Owned, type Owner } from "./owner.js";
import type { Operation, PendingWork } from "./pending-work.js";

/** Those of the promise hooks, those of `then` and `finally`, and their caller. */
const FRAME_COUNT = 12;
const HOOK_FILES =
  /^node:internal\/(async_hooks|promise_hooks)$|\/work\/(callers|continuations|resources)\.js$/;
const RACE_METHODS = ["race", "any"];
/** The promises that a race is started with are at most this much older. */
const MAX_RACE_DELAY_MS = 100;
/** A stack takes about 5 µs. The limit ends once a promise without one has become old. */
const STACKS_PER_SECOND = 5000;
/** An older promise without a stack counts as a package's own loop. */
const MAX_UNATTRIBUTED_AGE_MS = 60_000;

/** The promise of an `await` or `then`, with the unformatted stack of its creation. */
export interface Continuation {
  promise: Owned;
  /** Undefined beyond `STACKS_PER_SECOND`. */
  stack?: Error;
}

interface OldContinuation {
  promise: WeakRef<Owned>;
  /** Undefined if it may be a package's. */
  location?: string;
  startTime: number;
  /** Whether it has survived a garbage collection, and waits for no timer. */
  isBlocking?: boolean;
}

/** By asynchronous id. */
export const oldContinuations = new Map<number, OldContinuation>();
const continuationRegistry = new FinalizationRegistry(forgetUnreachable);
/** Whether the application has awaited a promise that never settles, so that a young one may not. */
let hasUnreachablePromises = false;

const stackBudget = { limit: STACKS_PER_SECOND, count: 0, endTime: 0 };

export function createContinuation(promise: Owned, time: number): Continuation {
  if (time > stackBudget.endTime) Object.assign(stackBudget, { count: 0, endTime: time + 1000 });
  if (++stackBudget.count > stackBudget.limit) return { promise };
  return { promise, stack: recordStack(FRAME_COUNT) };
}

/** Keeps the promise `id` if the application may have created it, and forgets the losers of a race. */
export function retainContinuation(
  id: number,
  { promise, stack }: Continuation,
  startTime: number,
) {
  if (!stack) stackBudget.limit = Infinity;
  const caller = stack && findCaller(stack);
  if (!stack || isInApplication(caller)) {
    const location = caller && describeCaller(caller);
    oldContinuations.set(id, { promise: new WeakRef(promise), location, startTime });
    continuationRegistry.register(promise, id);
  } else if (isRace(caller)) {
    for (const [otherId, other] of oldContinuations) {
      if (other.startTime > startTime - MAX_RACE_DELAY_MS && getOwner(other) === promise[OWNER])
        oldContinuations.delete(otherId);
    }
  }
}

/** Returns the owners whose application code waits for one of the young `promises`, oldest first. */
export function listWaitingOwners(
  work: PendingWork,
  promises: Iterable<{ owner: Owner; continuation?: Continuation }>,
): Set<Owner> {
  const owners = new Set<Owner>();
  for (const { owner, continuation } of hasUnreachablePromises ? [] : promises) {
    const caller = continuation?.stack && findCaller(continuation.stack);
    if (isInApplication(caller) && !owner.hasIterator) owners.add(owner);
    else if (isRace(caller)) owners.delete(owner);
  }
  for (const owner of listSleepingOwners(work, owners)) owners.delete(owner);
  return owners;
}

/** Forgets the old promises that can no longer settle. The others then block moves. */
export async function verifyContinuations(work: PendingWork): Promise<void> {
  if (oldContinuations.size === 0) return;
  const candidates = [...oldContinuations];
  // A `WeakRef` keeps its target until the end of the task that has used it.
  await setImmediate();
  collectGarbage();
  const sleepingOwners = listSleepingOwners(
    work,
    new Set(candidates.map(([, it]) => getOwner(it))),
  );
  for (const [id, continuation] of candidates) {
    const owner = getOwner(continuation);
    if (!owner) forgetUnreachable(id);
    else if (owner.work === work) continuation.isBlocking = !sleepingOwners.has(owner);
  }
}

export function listContinuations(work: PendingWork): Operation[] {
  return [...oldContinuations].flatMap(([id, continuation]): Operation[] => {
    const { isBlocking, location, startTime } = continuation;
    if (!location && startTime < performance.now() - MAX_UNATTRIBUTED_AGE_MS)
      oldContinuations.delete(id);
    const owner = isBlocking && getOwner(continuation);
    if (!owner || owner.work !== work) return [];
    const description = location ? `the promise from ${location}` : "a promise";
    const failOperation = () => void oldContinuations.delete(id);
    return [{ owner, description, kind: "task", startTime, failOperation }];
  });
}

/** The rules for timers decide about a `sleep`, which the target may start again. */
function listSleepingOwners(work: PendingWork, owners: Set<Owner | undefined>): Set<Owner> {
  const sleepingOwners = new Set<Owner>();
  for (const { owner, id, location, callback, timer } of work.listTimers()) {
    if (!owner || !location || !owners.has(owner) || timer._repeat !== null) continue;
    if (id === NATIVE_KEY || canContinueCaller(callback, timer._timerArgs))
      sleepingOwners.add(owner);
  }
  return sleepingOwners;
}

function forgetUnreachable(id: number): void {
  if (oldContinuations.get(id)?.location) hasUnreachablePromises = true;
  oldContinuations.delete(id);
}

function findCaller(stack: Error): NodeJS.CallSite | undefined {
  return readFrames(stack).find(
    (it) =>
      !HOOK_FILES.test(it.getFileName() ?? "") &&
      (it.getFileName() || !["then", "finally"].includes(it.getFunctionName() ?? "")),
  );
}

function isRace(caller?: NodeJS.CallSite): boolean {
  return !caller?.getFileName() && RACE_METHODS.includes(`${caller?.getFunctionName()}`);
}

function getOwner({ promise }: OldContinuation): Owner | undefined {
  return promise.deref()?.[OWNER];
}
