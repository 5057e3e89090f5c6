/** The application's scopes that exist at its start: those of modules, `main` and factories. */

import {
  type Closure,
  getSource,
  listApplicationFunctions,
  readClosures,
  type Scope,
  type Script,
} from "./inspector.js";
import { getAssignedNames, listUsedNames } from "./source-text.js";

/** By name, the distinct values of all variables with that name. */
export type Variables = Map<string, Set<unknown>>;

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
  readonly fileNames = new Map<string, Set<string>>();
  #functions = new WeakSet<object>();
  #locations = new Set<string>();
  /** By `getScopeKey`. */
  #groups = new Map<string, ScopeGroup>();

  constructor() {
    // The inspector gives no identity of a scope. Each instance has its own copy of a function.
    const candidates = new Map<string, ScopeGroup>();
    for (const [callback, closure] of listApplicationFunctions()) {
      const { script, location } = closure;
      this.#functions.add(callback);
      this.#locations.add(location);
      closure.scopes.forEach((scope, index) => {
        const candidateKey = `${location} ${index}`;
        const group = candidates.get(candidateKey) ?? { script, index, functions: [], scopes: [] };
        candidates.set(candidateKey, group);
        group.scopes.push(scope);
        const key = getScopeKey(closure, scope);
        if (group.functions.push(callback) <= (this.#groups.get(key)?.functions.length ?? 0))
          return;
        this.#groups.set(key, group);
        for (const name in scope.object) addValue(this.fileNames, name, script.fileName);
      });
    }
  }

  hasFunction(callback: object): boolean {
    return this.#functions.has(callback);
  }

  /** Returns the scopes of a later function that did not exist at the start. */
  listNewScopes(closure: Closure): Scope[] {
    // A factory from the start has run again.
    if (this.#locations.has(closure.location)) return listInnerScopes(closure);
    return closure.scopes.filter((scope) => !this.#groups.has(getScopeKey(closure, scope)));
  }

  readVariables(): Variables {
    const variables: Variables = new Map();
    for (const { script, functions, index, scopes } of this.#groups.values()) {
      const currentScopes = isMutableScope(scopes[0], script)
        ? readClosures(functions).map((closure) => closure.scopes[index])
        : scopes;
      for (const { object } of currentScopes) {
        for (const name in object) addValue(variables, name, object[name]);
      }
    }
    return variables;
  }

  /** Returns the names that `functions` use, directly or through the module's other functions. */
  findUsedNames(functions: unknown[]): Set<string> {
    const variables = this.readVariables();
    const listNames = (value: unknown) =>
      typeof value === "function" && this.hasFunction(value) ? listUsedNames(getSource(value)) : [];
    const names = new Set(functions.flatMap(listNames));
    for (const name of names) {
      for (const usedName of [...(variables.get(name) ?? [])].flatMap(listNames)) {
        names.add(usedName);
      }
    }
    return names;
  }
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

function getScopeKey({ location }: Closure, { description, object }: Scope): string {
  return `${location.split(":")[0]} ${description} ${Object.keys(object)}`;
}
