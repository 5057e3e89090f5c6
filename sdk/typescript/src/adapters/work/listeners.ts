/** Checks that a connection listener has given a moved connection the listeners that it had. */

import type { EventEmitter } from "node:events";
import { getWrapperKey } from "./captures.js";
import { getFunctionKey } from "./function-key.js";
import { OWNER, type Owned, type Owner } from "./owner.js";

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

/** `wrapperKey` is defined if a listener has replaced another one with the same `key`. */
type ListenerEntry = [event: string, key: number, isOnce: boolean, wrapperKey?: number];
export type RegisteredListener = [event: string, listener: unknown, isOnce: boolean];
export type SetupTimer = [key: number, durationMs: number, isRepeating: boolean];

/** What the target must reproduce of a connection's setup. */
export interface SetupRecord {
  /** The event of each listener, if none has changed since the setup. */
  events?: string[];
  changes?: { setup: ListenerEntry[]; current: ListenerEntry[] };
  timerKeys?: number[];
  /** Those of the application. */
  timers?: SetupTimer[];
  middlewareEvents?: string[];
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
      if (!owner) return original.apply(this, values);
      const isOfSetup = !isRemoval && owner.isInSetup;
      if (!isOfSetup) owner.setupListeners ??= listListeners(owner);
      if (owner.work.isCopying) owner.connection.markDirty?.();
      if (!isOfSetup || !owner.setupListeners) return original.apply(this, values);
      const previous = listListeners(owner);
      const result = original.apply(this, values);
      const isNew = (it: RegisteredListener) =>
        !hasListener(previous, it) && !hasListener(owner.setupListeners ?? [], it);
      owner.setupListeners.push(...listListeners(owner).filter(isNew));
      return result;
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
  const current = listListeners(owner);
  const timers = setupTimers && [...setupTimers.values()].filter(([it]) => it.location && it.key);
  return {
    ...(setup
      ? { changes: describeChanges(setup, current) }
      : { events: current.map(([event]) => event) }),
    timerKeys: setupTimers && [...setupTimers.keys()],
    timers: timers?.map(([{ key, isRepeating }, durationMs]) => [key, durationMs, isRepeating]),
    middlewareEvents: owner.middlewareEvents ?? owner.sourceSetup?.middlewareEvents,
  };
}

function describeChanges(setup: RegisteredListener[], current: RegisteredListener[]) {
  const getName = ([event, listener]: RegisteredListener) => `${getFunctionKey(listener)} ${event}`;
  const endedNames = setup.filter((it) => !hasListener(current, it)).map(getName);
  const ambiguousNames = current.map(getName).filter((it) => endedNames.includes(it));
  const describe = (it: RegisteredListener) =>
    describeListener(it, ambiguousNames.includes(getName(it)));
  return { setup: setup.map(describe), current: current.map(describe) };
}

function hasListener(listeners: RegisteredListener[], [event, listener]: RegisteredListener) {
  return listeners.some((it) => it[0] === event && it[1] === listener);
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
      const registered = readListener(listenerSet, event, listener);
      const key = getFunctionKey(registered[1]);
      const isAmbiguous = changes.setup.some((it) => it[0] === event && it[1] === key && it[3]);
      const entry = describeListener(registered, isAmbiguous);
      if (takeEntry(expected, entry)) continue;
      // In a new revision the text differs, so the kind of registration decides.
      const hasKind = (entries: ListenerEntry[]) => entries.some((it) => it[2] === entry[2]);
      const isEnded =
        endedEntries.some((it) => it[1] === key && it[3] === entry[3]) ||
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
  // A middleware does not run again, so the absence of its listeners is no choice of the revision.
  const { middlewareEvents = ["use()"] } = owner.sourceSetup;
  return missing.find(
    (it) => middlewareEvents.includes(it) || added.some(([event]) => event === it),
  );
}

function listListeners({ connection: { listenerSet } }: Owner): RegisteredListener[] {
  if (!listenerSet) return [];
  return listenerSet
    .listEvents()
    .flatMap((event) =>
      listenerSet.getListeners(event).map((it) => readListener(listenerSet, event, it)),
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

function readListener(set: ListenerSet, event: string, wrapper: Listener): RegisteredListener {
  return [event, unwrapListener(set, wrapper), "listener" in wrapper];
}

function describeListener(
  [event, listener, isOnce]: RegisteredListener,
  isAmbiguous: boolean,
): ListenerEntry {
  const key = getFunctionKey(listener);
  return isAmbiguous ? [event, key, isOnce, getWrapperKey(listener)] : [event, key, isOnce];
}

function unwrapListener(set: ListenerSet, wrapper: Listener): unknown {
  const listener: Listener = Reflect.get(wrapper, "listener") ?? wrapper;
  return set.unwrapListener?.(listener) ?? listener;
}

function subtractEntries(entries: ListenerEntry[], others: ListenerEntry[]): ListenerEntry[] {
  const remaining = [...others];
  return entries.filter((entry) => !takeEntry(remaining, entry));
}

function takeEntry(entries: ListenerEntry[], entry: ListenerEntry): boolean {
  const index = entries.findIndex((it) => it.every((field, index) => field === entry[index]));
  if (index >= 0) entries.splice(index, 1);
  return index >= 0;
}
