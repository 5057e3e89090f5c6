/** Timers that move, because they name their handler. */

import { createHash } from "node:crypto";

import type { Context } from "../context.js";
import { MoveRefusedError } from "../holds.js";
import { checkType } from "../values.js";
import { FIRST_APPLICATION_KEY } from "./part-keys.js";
import { checkValue } from "./value-graph.js";
import type { PendingWork } from "./work/pending-work.js";

/** The ids of the timers that a program sets at its start. No counter reaches it. */
const FIRST_INITIAL_ID = 2 ** 48;

type Entry = [name: string, values: unknown[]];

export interface TimersRecord {
  nextId: number;
  entries: Map<number, Entry>;
  /** The handlers for which this program or a predecessor has set a timer. Release 0.5.0 omits it. */
  usedNames?: Set<string>;
}

/** Pass it as the option `timers`. Without an adapter, it uses `setTimeout`. */
export class Timers<Handlers extends Record<string, (...values: never[]) => unknown>> {
  #record: TimersRecord = { nextId: 1, entries: new Map(), usedNames: new Set() };
  /** Until the restore or the activation: how many timers each handler has had. */
  #initialCounts? = new Map<string, number>();
  #context?: Context;
  /** By id, the timers that were set without an adapter, or at the start. */
  #localTimers = new Map<number, { timer?: NodeJS.Timeout; deadline: number }>();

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
    const id = this.#createId(name);
    if (!this.#initialCounts) this.#context?.setTimer(FIRST_APPLICATION_KEY + id, delayMs);
    else {
      const callHandler = () => {
        this.clear(id);
        this.handlers[name](...(values as never[]));
      };
      const timer = this.#context ? undefined : setTimeout(callHandler, delayMs);
      this.#localTimers.set(id, { timer, deadline: performance.now() + delayMs });
    }
    this.#record.entries.set(id, [name, values]);
    this.#record.usedNames?.add(name);
    return id;
  }

  clear(id: number | undefined): void {
    if (id === undefined || !this.#record.entries.delete(id)) return;
    clearTimeout(this.#localTimers.get(id)?.timer);
    if (!this.#localTimers.delete(id)) this.#context?.cancelTimer(FIRST_APPLICATION_KEY + id);
  }

  /** @internal The timers so far are initial ones, which wait for the activation. */
  attachContext(context: Context): void {
    this.#context = context;
    for (const { timer } of this.#localTimers.values()) clearTimeout(timer);
  }

  /** @internal */
  startInitialTimers(): void {
    this.#initialCounts = undefined;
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
    // An initial timer whose handler no earlier program has used belongs to the new code, and so stays.
    const ownNames = this.#record.usedNames ?? [];
    const earlierNames = new Set(record.usedNames ?? ownNames);
    for (const [id, entry] of this.#record.entries) {
      if (earlierNames.has(entry[0])) this.#localTimers.delete(id);
      else record.entries.set(id, entry);
    }
    const pendingNames = Array.from(record.entries.values(), ([name]) => name);
    const usedNames = new Set([...earlierNames, ...ownNames, ...pendingNames]);
    this.#record = { ...record, usedNames };
    this.#initialCounts = undefined;
  }

  /** An initial timer has the same id in each program that sets it, and no other timer has that id. */
  #createId(name: string): number {
    if (!this.#initialCounts) return this.#record.nextId++;
    const index = this.#initialCounts.get(name) ?? 0;
    this.#initialCounts.set(name, index + 1);
    return (
      FIRST_INITIAL_ID + createHash("sha256").update(`${index} ${name}`).digest().readUIntBE(0, 6)
    );
  }
}
