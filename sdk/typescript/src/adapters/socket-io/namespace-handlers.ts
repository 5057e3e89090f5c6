/** Checks that each namespace has its middlewares and connection listeners on the target too. */

import { getFunctionKey } from "../work/function-key.js";
import type { Callback, InternalNamespace, InternalServer } from "./internals.js";

/** The numbers of distinct functions that a namespace has gained since the start of the process. */
export interface HandlersRecord {
  middlewareCount: number;
  listenerCount: number;
  /** The `middlewareCount` that a forced move has not restored. */
  lostMiddlewareCount?: number;
}

export class NamespaceHandlers {
  /** The functions that each process adds itself: at its start, or in `handleActivate`. */
  #initialHandlers = new WeakMap<InternalNamespace, Set<unknown>>();
  #lostMiddlewareCounts = new WeakMap<InternalNamespace, number>();

  constructor(private readonly io: InternalServer) {
    for (const [namespace, handlers] of this.#listHandlers())
      this.#markInitial(namespace, handlers);
  }

  async observeActivation(activate: () => Promise<void>): Promise<void> {
    const previousHandlers = this.#listHandlers();
    await activate();
    for (const [namespace, handlers] of this.#listHandlers()) {
      const isNew = (handler: unknown) => !previousHandlers.get(namespace)?.includes(handler);
      this.#markInitial(namespace, handlers.filter(isNew));
    }
  }

  describeHandlers(namespace: InternalNamespace): HandlersRecord {
    const parent = [...this.io.parentNsps.values()].find((it) => it.children.has(namespace));
    const inheritedHandlers = parent ? listHandlers(parent as unknown as InternalNamespace) : [];
    const isAdded = (it: unknown) =>
      !this.#initialHandlers.get(namespace)?.has(it) && !inheritedHandlers.includes(it);
    const countAdded = (handlers: unknown[]) =>
      new Set(handlers.filter(isAdded).map(describeHandler)).size;
    return {
      middlewareCount: countAdded(namespace._fns),
      listenerCount: countAdded(listConnectionListeners(namespace)),
      lostMiddlewareCount: this.#lostMiddlewareCounts.get(namespace),
    };
  }

  /** Returns what `namespace` lacks. It then admits no client while it lacks a middleware. */
  verifyHandlers(namespace: InternalNamespace, expected: HandlersRecord): string | undefined {
    const requiredCount = Math.max(expected.middlewareCount, expected.lostMiddlewareCount ?? 0);
    if (requiredCount + expected.listenerCount === 0) return;
    const { middlewareCount, listenerCount } = this.describeHandlers(namespace);
    if (middlewareCount < requiredCount) this.#refuseClients(namespace, requiredCount);
    const lacksMiddleware = middlewareCount < expected.middlewareCount;
    if (!lacksMiddleware && listenerCount >= expected.listenerCount) return;
    const kind = lacksMiddleware ? "middleware" : "connection listener";
    return `the namespace ${namespace.name} has a ${kind} that the target does not add again; add it in the option restore`;
  }

  #refuseClients(namespace: InternalNamespace, requiredCount: number): void {
    // A namespace that each process creates is now as it would be after a restart.
    if (this.#initialHandlers.has(namespace)) return;
    const checkMiddlewares = (_: unknown, next: Callback) => {
      const isComplete = this.describeHandlers(namespace).middlewareCount >= requiredCount;
      next(isComplete ? undefined : new Error("Invalid namespace"));
    };
    this.#lostMiddlewareCounts.set(namespace, requiredCount);
    this.#markInitial(namespace, [checkMiddlewares]);
    namespace._fns.unshift(checkMiddlewares);
  }

  #markInitial(namespace: InternalNamespace, handlers: unknown[]): void {
    const known = this.#initialHandlers.get(namespace) ?? [];
    this.#initialHandlers.set(namespace, new Set([...known, ...handlers]));
  }

  #listHandlers(): Map<InternalNamespace, unknown[]> {
    return new Map(Array.from(this.io._nsps.values(), (it) => [it, listHandlers(it)]));
  }
}

function listHandlers(namespace: InternalNamespace): unknown[] {
  return [...namespace._fns, ...listConnectionListeners(namespace)];
}

function listConnectionListeners(namespace: InternalNamespace): unknown[] {
  return [...namespace.listeners("connect"), ...namespace.listeners("connection")];
}

function describeHandler(handler: unknown): string {
  return `${(handler as Callback).name} ${getFunctionKey(handler)}`;
}
