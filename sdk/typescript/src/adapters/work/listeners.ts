/** Checks that a connection listener has given a moved connection the listeners that it had. */

import type { EventEmitter } from "node:events";

import { getFunctionKey } from "./function-key.js";
import { getCurrentOwner, OWNER, type Owned, type Owner } from "./owner.js";

export type Listener = (...values: never[]) => unknown;

/** The listeners of one connection, by the name of their event. */
export interface ListenerSet {
  listEvents(): string[];
  /** Returns the wrappers of `once`, as `rawListeners` does. */
  getListeners(event: string): Listener[];
  countListeners(event: string): number;
  removeListener(event: string, listener: Listener): void;
  /** Returns the application's function behind a framework's wrapper. */
  unwrapListener?(listener: Listener): unknown;
}

export type ListenerEntry = [event: string, key: number, isOnce: boolean];

/** What the target must reproduce of a connection's setup. */
export interface SetupRecord {
  /** The event of each listener, if none has changed since the setup. */
  events?: string[];
  changes?: { setup: ListenerEntry[]; current: ListenerEntry[] };
  timerKeys?: number[];
}

const ADDING_METHODS = ["on", "addListener", "prependListener"];
const REMOVING_METHODS = ["off", "removeListener", "removeAllListeners"];

/** Tells the owner of each instance of `prototype` before its listeners change. */
export function observeListeners(
  prototype: object,
  addingMethods: string[] = [],
  removingMethods: string[] = [],
): void {
  const observeMethod = (name: string, isRemoval: boolean) => {
    const original = Reflect.get(prototype, name);
    Reflect.set(prototype, name, function (this: Owned, ...values: unknown[]) {
      const owner = this[OWNER];
      if (owner && (isRemoval || owner.hasInput || owner !== getCurrentOwner())) {
        owner.setupListeners ??= listEntries(owner);
      }
      if (owner?.work.isCopying) owner.connection.markDirty?.();
      return original.apply(this, values);
    });
  };
  for (const name of [...ADDING_METHODS, ...addingMethods]) observeMethod(name, false);
  for (const name of [...REMOVING_METHODS, ...removingMethods]) observeMethod(name, true);
}

export function listStringEvents(emitter: EventEmitter): string[] {
  return emitter.eventNames().filter((name) => typeof name === "string");
}

export function describeSetup(owner: Owner): SetupRecord {
  const { setupListeners: setup, setupTimers } = owner;
  const current = listEntries(owner);
  return {
    ...(setup ? { changes: { setup, current } } : { events: current.map(([event]) => event) }),
    timerKeys: setupTimers && [...setupTimers.keys()],
  };
}

/** Removes the listeners that the source had removed, such as those of `once`. */
export function removeEndedListeners(owner: Owner): void {
  const changes = owner.sourceSetup?.changes;
  const listenerSet = owner.connection.listenerSet;
  if (!changes || !listenerSet) return;
  const ended = subtractEntries(changes.setup, changes.current);
  for (const event of new Set(ended.map(([event]) => event))) {
    const expected = changes.current.filter((entry) => entry[0] === event);
    const endedEntries = ended.filter((entry) => entry[0] === event);
    for (const listener of listenerSet.getListeners(event)) {
      const entry = describeListener(listenerSet, event, listener);
      if (takeEntry(expected, entry)) continue;
      // In a new revision the text differs, so the kind of registration decides.
      const hasKind = (entries: ListenerEntry[]) => entries.some((it) => it[2] === entry[2]);
      const isEnded =
        endedEntries.some(([, key]) => key === entry[1]) ||
        (hasKind(endedEntries) && !hasKind(expected));
      if (isEnded) listenerSet.removeListener(event, listener);
    }
  }
}

/** Returns an event that has fewer listeners than on the source. A new revision may drop some. */
export function findMissingListener(owner: Owner, isNewRevision: boolean): string | undefined {
  const { listenerSet } = owner.connection;
  if (!listenerSet || !owner.sourceSetup) return;
  const { events = [], changes } = owner.sourceSetup;
  const expected = changes?.current.map(([event]) => event) ?? events;
  const missing: string[] = [];
  // The listeners of one event are adjacent.
  for (let index = 0, count = 0; index < expected.length; index++) {
    count = index > 0 && expected[index] === expected[index - 1] ? count + 1 : 1;
    if (listenerSet.countListeners(expected[index]) < count) missing.push(expected[index]);
  }
  if (missing.length === 0 || !isNewRevision) return missing[0];
  if (!listenerSet.listEvents().some(isInputEvent)) return missing.find(isInputEvent);
  const added = changes ? subtractEntries(changes.current, changes.setup) : [];
  return missing.find((event) => added.some((entry) => entry[0] === event));
}

function listEntries({ connection: { listenerSet } }: Owner): ListenerEntry[] {
  if (!listenerSet) return [];
  return listenerSet
    .listEvents()
    .flatMap((event) =>
      listenerSet.getListeners(event).map((it) => describeListener(listenerSet, event, it)),
    );
}

export function isInputEvent(event: string): boolean {
  return !/^(error|close|disconnect(ing)?|p[io]ng)$/.test(event);
}

export function listApplicationListeners(
  { connection: { listenerSet } }: Owner,
  isIncluded: (event: string) => boolean = () => true,
): unknown[] {
  if (!listenerSet) return [];
  const wrappers = listenerSet
    .listEvents()
    .filter(isIncluded)
    .flatMap((event) => listenerSet.getListeners(event));
  return wrappers.map((wrapper) => unwrapListener(listenerSet, wrapper));
}

function describeListener(set: ListenerSet, event: string, wrapper: Listener): ListenerEntry {
  return [event, getFunctionKey(unwrapListener(set, wrapper)), "listener" in wrapper];
}

function unwrapListener(set: ListenerSet, wrapper: Listener): unknown {
  const listener: Listener = Reflect.get(wrapper, "listener") ?? wrapper;
  return set.unwrapListener?.(listener) ?? listener;
}

function subtractEntries(entries: ListenerEntry[], others: ListenerEntry[]): ListenerEntry[] {
  const remaining = [...others];
  return entries.filter((entry) => !takeEntry(remaining, entry));
}

function takeEntry(entries: ListenerEntry[], [event, key, isOnce]: ListenerEntry): boolean {
  const index = entries.findIndex((it) => it[0] === event && it[1] === key && it[2] === isOnce);
  if (index >= 0) entries.splice(index, 1);
  return index >= 0;
}
