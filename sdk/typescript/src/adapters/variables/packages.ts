/** What the checks need to know about the loaded CommonJS packages. */

import { EventEmitter } from "node:events";
import { createRequire } from "node:module";
import { types } from "node:util";

import { getFileOrigin } from "../origin.js";
import { getField, registerDataClass } from "./value-kinds.js";

/** The variable name of the stores that `findSessionStores` returns. */
export const SESSION_STORE_NAME = "new MemoryStore";

export function listPackageExports(): unknown[] {
  return Object.entries(createRequire(import.meta.url).cache).flatMap(([file, module]) =>
    getFileOrigin(file) === "package" ? [module?.exports] : [],
  );
}

/**
 * Returns the default stores of express-session and @fastify/session among `objects`. Usually only
 * the middleware's closure refers to one, and as a package's emitter it would count as a handle.
 */
export function findSessionStores(objects: object[]): Set<object> {
  const prototypes = new Set<object>();
  for (const exports of listPackageExports()) {
    const storeClass = exports && !types.isProxy(exports) && getField(exports, "MemoryStore");
    if (typeof storeClass === "function" && storeClass.prototype instanceof EventEmitter)
      prototypes.add(storeClass.prototype);
  }
  if (prototypes.size === 0) return new Set();
  for (const prototype of prototypes) registerDataClass(prototype);
  return new Set(objects.filter((it) => prototypes.has(Object.getPrototypeOf(it))));
}
