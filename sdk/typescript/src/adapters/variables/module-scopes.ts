/** The application's scopes that exist at its start: those of modules, `main` and factories. */

import { types } from "node:util";
import { crc32 } from "node:zlib";

import {
  type Closure,
  findInstances,
  getSource,
  MAX_INSTANCE_COUNT,
  readClosures,
  type Scope,
  type Script,
  selectApplicationFunctions,
} from "./inspector.js";
import { findSessionStores, SESSION_STORE_NAME } from "./packages.js";
import {
  capturesThis,
  getAssignedNames,
  listAssignedFields,
  listUsedNames,
} from "./source-text.js";
import type { Steps } from "./steps.js";
import { getField, isObject, isProcessResource } from "./value-kinds.js";

/** How many instances of a scope are read at once. */
const SCOPES_PER_STEP = 8;

/** By name, the distinct values of all variables with that name. */
export type Variables = Map<string, Set<unknown>>;

export interface ApplicationClass {
  name: string;
  prototype: object;
}

/** The instances of one scope of the source text. */
interface ScopeGroup {
  script: Script;
  /** One function of each instance, and the index of the scope in its closure. */
  functions: object[];
  index: number;
  scopes: Scope[];
}

export class ModuleScopes {
  /** By the name of a variable. */
  readonly scripts = new Map<string, Set<Script>>();
  /** The variables that are properties on the framework's objects. */
  readonly frameworkNames = new Set<string>();
  /** The text of all the application's modules. */
  readonly source: string;
  /** The hash of that text, in any order of the modules. */
  readonly sourceKey: number;
  /** Of any origin. */
  #initialFunctions: WeakSet<object>;
  #applicationFunctions = new WeakSet<object>();
  /** By name, the texts of the functions and methods. */
  #functionSources = new Map<string, Set<string>>();
  #locations = new Set<string>();
  /** By `getScopeKey`. */
  #groups = new Map<string, ScopeGroup>();

  /** With their source text, shortest first. */
  #classes: [ApplicationClass, string][];
  /** The objects that functions have captured as `this`, which the inspector omits from scopes. */
  #receivers: Variables = new Map();
  /** Each as "variable.field". An application may keep its state on a server's object. */
  #assignedFields: Set<string>;
  #sessionStores: Set<object>;

  constructor(private readonly listFrameworkProperties: () => Map<string, unknown>) {
    const objects = findInstances(Object.prototype).filter((it) => !types.isProxy(it));
    this.#initialFunctions = new WeakSet(objects.filter((it) => typeof it === "function"));
    this.#sessionStores = findSessionStores(objects);
    const functions = selectApplicationFunctions(objects);
    // The inspector gives no identity of a scope. Each instance has its own copy of a function.
    const candidates = new Map<string, ScopeGroup>();
    for (const [callback, closure] of functions) {
      const { script, location } = closure;
      this.#applicationFunctions.add(callback);
      this.#locations.add(location);
      addValue(this.#functionSources, `${getField(callback, "name")}`, getSource(callback));
      closure.scopes.forEach((scope, index) => {
        const candidateKey = `${location} ${index}`;
        const group = candidates.get(candidateKey) ?? { script, index, functions: [], scopes: [] };
        candidates.set(candidateKey, group);
        // A module has one instance.
        if (index === closure.scopes.length - 1 && group.functions.length > 0) return;
        group.scopes.push(scope);
        group.functions.push(callback);
        const key = getScopeKey(closure, scope);
        // A function of an inner scope may have several copies for one instance of this scope.
        const { index: bestIndex = Infinity, functions = [] } = this.#groups.get(key) ?? {};
        if (
          index > bestIndex ||
          (index === bestIndex && group.functions.length <= functions.length)
        )
          return;
        this.#groups.set(key, group);
        for (const name in scope.object) addValue(this.scripts, name, script);
      });
    }
    const scripts = new Set(Array.from(functions.values(), ({ script }) => script));
    this.source = Array.from(scripts, (it) => it.source).join(";\n");
    this.sourceKey = [...scripts].reduce((sum, it) => sum + crc32(it.source), 0);
    this.#assignedFields = new Set(listAssignedFields(this.source));
    this.#classes = [...functions.keys()]
      .map((it): [ApplicationClass, string] => [it as ApplicationClass, getSource(it)])
      .filter(([it, source]) => it.prototype && source.includes("this."))
      .sort((first, second) => first[1].length - second[1].length);
    const prototypes = new Set(
      [...functions.keys()].map((it) => this.findReceiverClass(it)?.prototype),
    );
    for (const object of objects) {
      const prototype = Object.getPrototypeOf(object);
      if (!prototypes.has(prototype) || Object.hasOwn(object, "constructor")) continue;
      addValue(this.#receivers, getReceiverName(prototype.constructor), object);
    }
  }

  /** Returns the class of the `this` that `callback` has captured, unless `readVariables` covers it. */
  findReceiverClass(callback: unknown): ApplicationClass | undefined {
    const source = getSource(callback);
    if (!capturesThis(source)) return;
    const [receiverClass] = this.#classes.find((it) => it[1].includes(source)) ?? [];
    return receiverClass && !this.#receivers.has(getReceiverName(receiverClass))
      ? receiverClass
      : undefined;
  }

  /** Returns whether one definition in the application has the text `functionSource`. */
  isUniqueSource(functionSource: string): boolean {
    const index = this.source.indexOf(functionSource);
    return index >= 0 && !this.source.includes(functionSource, index + 1);
  }

  hasFunction(callback: object): boolean {
    return this.#initialFunctions.has(callback);
  }

  /** Returns the scopes of a later function that did not exist at the start. */
  listNewScopes(closure: Closure): Scope[] {
    // A factory from the start has run again.
    if (this.#locations.has(closure.location)) return listInnerScopes(closure);
    return closure.scopes.filter((scope) => !this.#groups.has(getScopeKey(closure, scope)));
  }

  get hasUnreadScopes(): boolean {
    return [...this.#groups.values()].some(
      ({ functions }) => functions.length >= MAX_INSTANCE_COUNT,
    );
  }

  /** Updates the copies of the scopes with many instances. */
  *refreshScopes(): Steps {
    for (const { script, functions, index, scopes } of this.#groups.values()) {
      if (functions.length <= SCOPES_PER_STEP || !isMutableScope(scopes[0], script)) continue;
      for (let start = 0; start < functions.length; start += SCOPES_PER_STEP) {
        const closures = readClosures(functions.slice(start, start + SCOPES_PER_STEP));
        scopes.splice(start, closures.length, ...closures.map((it) => it.scopes[index]));
        yield;
      }
    }
  }

  /** A scope with many instances is that of `refreshScopes`, unless it has one of `changedNames`. */
  readVariables(changedNames: string[] = []): Variables {
    const variables: Variables = new Map();
    for (const { script, functions, index, scopes } of this.#groups.values()) {
      const isRead =
        functions.length <= SCOPES_PER_STEP || changedNames.some((it) => it in scopes[0].object);
      const currentScopes =
        isRead && isMutableScope(scopes[0], script)
          ? readClosures(functions).map((closure) => closure.scopes[index])
          : scopes;
      for (const { object } of currentScopes) {
        for (const name in object) addValue(variables, name, object[name]);
      }
    }
    for (const path of this.#assignedFields) {
      const [name, field] = path.split(".");
      if (name === "globalThis" || name === "global")
        addValue(variables, path, getField(globalThis, field));
      for (const value of variables.get(name) ?? []) {
        if (typeof value === "function" || isProcessResource(value))
          addValue(variables, path, getInheritedField(value, field));
        else if (isObject(value) && !Object.hasOwn(value, field)) {
          const inherited = getInheritedField(value, field);
          if (isObject(inherited)) addValue(variables, path, inherited);
        }
      }
    }
    for (const [name, value] of this.listFrameworkProperties()) {
      this.frameworkNames.add(name);
      addValue(variables, name, value);
    }
    if (this.#sessionStores.size > 0) variables.set(SESSION_STORE_NAME, this.#sessionStores);
    return new Map([...variables, ...this.#receivers]);
  }

  /** Returns the texts of `functions`, and of all functions and methods that they may call. */
  listReachableSources(functions: unknown[]): string[] {
    const sources = new Set(functions.filter((it) => typeof it === "function").map(getSource));
    for (const source of sources) {
      for (const name of new Set(source.match(/#?[\p{ID_Continue}$]+/gu)))
        for (const callee of this.#functionSources.get(name) ?? []) sources.add(callee);
    }
    return [...sources];
  }

  /** Returns the names that `functions` use, directly or through the module's other functions. */
  findUsedNames(functions: unknown[], variables = this.readVariables()): Set<string> {
    const listNames = (value: unknown) =>
      typeof value === "function" && this.#applicationFunctions.has(value)
        ? listUsedNames(getSource(value))
        : [];
    const names = new Set(functions.flatMap(listNames));
    for (const name of names) {
      for (const usedName of [...(variables.get(name) ?? [])].flatMap(listNames)) {
        names.add(usedName);
      }
    }
    return functions.some((it) => listNames(it).includes("this"))
      ? new Set([...names, ...this.#receivers.keys()])
      : names;
  }
}

export function getReceiverName({ name }: ApplicationClass): string {
  return `new ${name}`;
}

/** Returns the scopes of the call that has created a function. */
export function listInnerScopes({ scopes }: Closure): Scope[] {
  const index = scopes.findIndex(({ description }) => description.startsWith("Closure"));
  // The scope of a CommonJS module is an anonymous closure.
  const isModule = index === scopes.length - 1 && scopes[index]?.description === "Closure";
  return scopes.slice(0, isModule ? index : index + 1);
}

/** Returns whether a copy of `scope` can become outdated. An uninitialized constant is undefined. */
export function isMutableScope({ object }: Scope, script: Script, socket?: object): boolean {
  const names = getAssignedNames(script);
  return Object.entries(object).some(
    ([name, value]) => value === undefined || (value !== socket && names.has(name)),
  );
}

export function addValue<T>(sets: Map<string, Set<T>>, name: string, value: T): void {
  sets.set(name, (sets.get(name) ?? new Set<T>()).add(value));
}

/** A Fastify plugin's instance inherits the decorators of its parent. */
function getInheritedField(value: unknown, field: string): unknown {
  if (!value || types.isProxy(value)) return;
  return getField(value, field) ?? getInheritedField(Object.getPrototypeOf(value), field);
}

export function getScopeKey({ location }: Closure, { description, object }: Scope): string {
  return `${location.split(":")[0]} ${description} ${Object.keys(object)}`;
}
