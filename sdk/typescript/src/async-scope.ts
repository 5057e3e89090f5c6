/**
 * Separates the asynchronous contexts of clients. All events arrive on one socket, where
 * `AsyncLocalStorage.enterWith` would leave one client's store for the next client.
 */

import { AsyncResource } from "node:async_hooks";

/** The scope inherits the current stores, and keeps its changes to itself. */
export function createScope(): AsyncResource {
  return new AsyncResource("SpliceScope", { requireManualDestroy: true });
}

export function runInNewScope<T>(callback: () => T): T {
  return createScope().runInAsyncScope(callback);
}
