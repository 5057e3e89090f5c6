/** Waits for the asynchronous work of a service. */

import * as timers from "node:timers/promises";
import { types } from "node:util";

import type { InstanceState } from "./state.js";

const SLOW_CALL_WARNING_MS = 5000;
// A callback that always queues another is a background task, so the wait for them is bounded.
const MIN_ITERATION_COUNT = 3;
const MAX_ITERATION_COUNT = 1000;
const CALLBACK_TIMEOUT_MS = 100;
const MAX_POLL_INTERVAL_MS = 20;

/** Returns whether the service method that returned `result` has yet to finish. */
export function isPending(result: unknown): result is PromiseLike<unknown> {
  if (result === undefined || result === null) return false;
  if (typeof (result as PromiseLike<unknown>).then === "function") return true;
  if (typeof (result as Generator).next === "function" && types.isGeneratorObject(result)) {
    throw new TypeError("the service returned a generator, which would never run");
  }
  return false;
}

/** Awaits the `result` of the method `name`. */
export async function resolveResult<T>(result: T | PromiseLike<T>, name: string): Promise<T> {
  if (!isPending(result)) return result;
  const warning = setTimeout(() => {
    console.warn(
      `${name} has run for ${SLOW_CALL_WARNING_MS} ms; later events and moves wait for it`,
    );
  }, SLOW_CALL_WARNING_MS).unref();
  try {
    return await resolveResult<T>(await result, name);
  } finally {
    clearTimeout(warning);
  }
}

/**
 * Calls `callback` once no hold exists and the queued callbacks have run. No service code runs
 * between that check and the call. Rejects if `signal` was aborted meanwhile.
 */
export async function callWhenIdle<T>(
  state: InstanceState,
  callback: () => T | Promise<T>,
  signal?: AbortSignal,
): Promise<T> {
  for (;;) {
    await runQueuedCallbacks();
    signal?.throwIfAborted();
    if (state.holds.count === 0) return callback();
    await state.waitForChange();
  }
}

/** Returns whether `promise` has resolved within `timeoutMs`. */
export async function waitWithTimeout(
  promise: PromiseLike<unknown>,
  timeoutMs: number,
): Promise<boolean> {
  let timer: NodeJS.Timeout | undefined;
  const timeout = new Promise<boolean>((resolve) => {
    timer = setTimeout(resolve, timeoutMs, false);
  });
  return Promise.race([promise.then(() => true), timeout]).finally(() => clearTimeout(timer));
}

/** Returns the last result of `findBlocker`, once that is undefined or `timeoutMs` has passed. */
export async function waitForBlockers<T>(
  findBlocker: () => T | undefined,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<T | undefined> {
  const startTime = performance.now();
  for (;;) {
    signal?.throwIfAborted();
    const blocker = findBlocker();
    const elapsedMs = performance.now() - startTime;
    if (blocker === undefined || elapsedMs >= timeoutMs) return blocker;
    await timers.setTimeout(Math.min(elapsedMs / 10, MAX_POLL_INTERVAL_MS));
  }
}

export async function runQueuedCallbacks(): Promise<void> {
  const deadline = performance.now() + CALLBACK_TIMEOUT_MS;
  const hasResource = (type: string) => process.getActiveResourcesInfo().includes(type);
  await timers.setImmediate();
  // Timers of one duration fire in order, so this follows each `setTimeout(callback, 0)`.
  if (hasResource("Timeout")) await timers.setTimeout(0);
  for (let index = 0; index < MAX_ITERATION_COUNT; index++) {
    await timers.setImmediate();
    if (!hasResource("Immediate")) return;
    if (index >= MIN_ITERATION_COUNT && performance.now() >= deadline) return;
  }
}
