/** Runs a long computation at once, or in slices between which clients are served. */

import { setImmediate } from "node:timers/promises";

const SLICE_DURATION_MS = 1;

/** A computation that yields after each short step. */
export type Steps<Result = void> = Generator<undefined, Result, undefined>;

export function runSteps<Result>(steps: Steps<Result>): Result {
  for (;;) {
    const { done, value } = steps.next();
    if (done) return value;
  }
}

/** Returns whether `steps` has finished within `timeoutMs`. Rejects once `signal` is aborted. */
export async function runInSlices(
  steps: Steps,
  timeoutMs = Infinity,
  signal?: AbortSignal,
): Promise<boolean> {
  const deadline = performance.now() + timeoutMs;
  while (performance.now() < deadline) {
    await setImmediate();
    signal?.throwIfAborted();
    const sliceEndTime = performance.now() + SLICE_DURATION_MS;
    while (performance.now() < sliceEndTime) if (steps.next().done) return true;
  }
  return false;
}
