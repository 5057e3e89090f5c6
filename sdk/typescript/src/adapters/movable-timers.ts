/** Timers that move, because they name their handler. */

import type { Context } from "../context.js";
import { MoveRefusedError } from "../holds.js";
import { checkType } from "../values.js";
import { FIRST_APPLICATION_KEY } from "./part-keys.js";
import { checkValue } from "./value-graph.js";
import type { PendingWork } from "./work/pending-work.js";

type Entry = [name: string, values: unknown[]];

export interface TimersRecord {
  nextId: number;
  entries: Map<number, Entry>;
}

/** Pass it as the option `timers`. Without an adapter, it uses `setTimeout`. */
export class Timers<Handlers extends Record<string, (...values: never[]) => unknown>> {
  #record: TimersRecord = { nextId: 1, entries: new Map() };
  #context?: Context;
  /** By id, the timers that were set without an adapter. */
  #localTimers = new Map<number, { timer: NodeJS.Timeout; deadline: number }>();

  constructor(private readonly handlers: Handlers) {}

  /** Calls the handler `name` with `values` once. Returns an id, which can be part of the state. */
  set<Name extends keyof Handlers & string>(
    name: Name,
    delayMs: number,
    ...values: Parameters<Handlers[Name]>
  ): number {
    checkType(this.handlers[name], "function", `the timer handler ${name}`);
    checkType(delayMs, "number", "delayMs");
    checkValue(values, { name: `the values of timer ${name}`, allowsGetters: () => true });
    const id = this.#record.nextId++;
    if (this.#context) this.#context.setTimer(FIRST_APPLICATION_KEY + id, delayMs);
    else {
      const timer = setTimeout(() => {
        this.clear(id);
        this.handlers[name](...(values as never[]));
      }, delayMs);
      this.#localTimers.set(id, { timer, deadline: performance.now() + delayMs });
    }
    this.#record.entries.set(id, [name, values]);
    return id;
  }

  clear(id: number | undefined): void {
    if (id === undefined || !this.#record.entries.delete(id)) return;
    clearTimeout(this.#localTimers.get(id)?.timer);
    if (!this.#localTimers.delete(id)) this.#context?.cancelTimer(FIRST_APPLICATION_KEY + id);
  }

  /** @internal The timers so far are part of the initial state, which a restore replaces. */
  attachContext(context: Context): void {
    this.#context = context;
    for (const { timer } of this.#localTimers.values()) clearTimeout(timer);
  }

  /** @internal */
  startInitialTimers(): void {
    for (const [id, { deadline }] of this.#localTimers) {
      this.#context?.setTimer(FIRST_APPLICATION_KEY + id, deadline - performance.now());
    }
    this.#localTimers.clear();
  }

  /** @internal */
  handleTimer(key: number, work: PendingWork): void {
    const entry = this.#record.entries.get(key - FIRST_APPLICATION_KEY);
    if (!entry) return;
    this.#record.entries.delete(key - FIRST_APPLICATION_KEY);
    const [name, values] = entry;
    work.callListener(this.handlers[name], this.handlers, name, values, work.serviceOwner);
  }

  /** @internal */
  snapshotTimers(): TimersRecord {
    return this.#record;
  }

  /** @internal */
  restoreTimers(record: TimersRecord): void {
    for (const [name] of record.entries.values()) {
      const cause = `a timer is pending for the handler ${name}, which the target lacks`;
      if (!this.handlers[name]) throw new MoveRefusedError(cause);
    }
    this.#record = record;
    this.#localTimers.clear();
  }
}
