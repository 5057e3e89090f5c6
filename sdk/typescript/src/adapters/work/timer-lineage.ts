/** Follows what the timers of modules and of `handleActivate` go on to start. */

import { executionAsyncId, executionAsyncResource } from "node:async_hooks";

const LINEAGE = Symbol("lineage");
/** These resources leave nothing behind in their process. */
const TRANSIENT_TYPES = new Set(["PROMISE", "Microtask", "TickObject", "Immediate", "WRITEWRAP"]);

/** The names of the timers that have led to the restart of another. */
const loopPhaseNames = new Set<number | string>();

interface Descendant {
  [LINEAGE]?: Lineage;
}

/** One timer, and the timers from which it descends. A loop's timers share one. */
export class Lineage {
  /** Whether the timer is an interval, or one of its descendants has started it again. */
  isLoop = false;
  /** Whether it has started a timer, a socket or the like. */
  hasOpenedResource = false;
  /** Whether it has resolved an older promise, as the timer of a `sleep` does. */
  hasResolvedPromise = false;

  constructor(
    /** Identifies the timer's callback, or the line of a `sleep`. */
    readonly name: number | string,
    readonly parent?: Lineage,
  ) {}

  /** Whether a loop's tick has started the timer, which the target's loop will not do again. */
  get isStartedByTick(): boolean {
    const { parent, name } = this;
    if (!parent || typeof name === "string" || loopPhaseNames.has(name)) return false;
    return parent.isLoop || loopPhaseNames.has(parent.name) || parent.isStartedByTick;
  }

  findAncestor(name: number | string): Lineage | undefined {
    return name === this.name ? this : this.parent?.findAncestor(name);
  }
}

export function inheritLineage(resource: object, type: string): void {
  const lineage = (executionAsyncResource() as Descendant)[LINEAGE];
  if (!lineage) return;
  (resource as Descendant)[LINEAGE] = lineage;
  if (!TRANSIENT_TYPES.has(type)) lineage.hasOpenedResource = true;
}

export function recordResolution(promiseId: number): void {
  const resource = executionAsyncResource() as Descendant;
  const lineage = resource[LINEAGE];
  if (lineage && !(resource instanceof Promise) && promiseId < executionAsyncId())
    lineage.hasResolvedPromise = true;
}

/** Returns the lineage of the new `timer`. `name` is a string for a timer that resolves a promise. */
export function extendLineage(timer: object, name: number | string, isInterval: boolean): Lineage {
  const creator = executionAsyncResource() as Descendant;
  const ancestor = creator[LINEAGE]?.findAncestor(name);
  const lineage = ancestor ?? new Lineage(name, creator[LINEAGE]);
  // Each phase of a loop with several timers is a part of that loop.
  for (let it = ancestor && creator[LINEAGE]; it && it !== ancestor; it = it.parent)
    loopPhaseNames.add(it.name);
  lineage.isLoop ||= isInterval || ancestor !== undefined;
  (timer as Descendant)[LINEAGE] = lineage;
  // The code after `await sleep()` descends from the running promise, and not from the timer.
  if (typeof name === "string" && creator instanceof Promise)
    (creator as Descendant)[LINEAGE] = lineage;
  return lineage;
}
