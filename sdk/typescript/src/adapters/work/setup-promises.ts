/** Follows the promises of modules and connection listeners, such as a login's, that input settles. */

const MIN_PURGE_COUNT = 1024;

/** The pending ones, by asynchronous id. */
const promises = new Map<number, WeakRef<object>>();
const states = new WeakMap<object, "pending" | "settledByInput">();
let nextPurgeCount = MIN_PURGE_COUNT;

export function trackSetupPromise(id: number, promise: object): void {
  promises.set(id, new WeakRef(promise));
  states.set(promise, "pending");
  if (promises.size < nextPurgeCount) return;
  for (const [id, reference] of promises) if (!reference.deref()) promises.delete(id);
  nextPurgeCount = MIN_PURGE_COUNT + 2 * promises.size;
}

export function recordSettlement(id: number, isCausedByInput: () => boolean): void {
  const promise = promises.get(id)?.deref();
  if (!promise) return;
  promises.delete(id);
  if (isCausedByInput()) states.set(promise, "settledByInput");
  else states.delete(promise);
}

/** Returns undefined for any other value, and for a promise that each process settles by itself. */
export function getPromiseState(value: object) {
  return states.get(value);
}
