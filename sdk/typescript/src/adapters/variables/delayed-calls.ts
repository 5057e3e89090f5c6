/** Tells a package's timer that calls the application from one for the package's own housekeeping. */

import { Socket } from "node:net";
import { Stream } from "node:stream";
import { types } from "node:util";

import { getSource, readClosures } from "./inspector.js";
import { listUsedNames } from "./source-text.js";
import { isObject, listFields } from "./value-kinds.js";

const MAX_DEPTH = 5;
const MAX_VALUE_COUNT = 200;

/**
 * Returns which of the two is nearer to `roots`. It follows the variables that a function uses, and
 * their fields, except for an emitter's listeners.
 */
export function findReferent(roots: unknown[]): "application" | "socket" | undefined {
  const visited = new Set<unknown>();
  let level = roots;
  for (let depth = 0; depth < MAX_DEPTH; depth++) {
    level = level.filter(
      (it) => !visited.has(it) && !types.isProxy(it) && visited.add(it).size <= MAX_VALUE_COUNT,
    );
    const functions = level.filter((it) => typeof it === "function");
    const closures = readClosures(functions);
    if (closures.some(({ script }) => script.origin === "application")) return "application";
    if (level.some((it) => it instanceof Socket)) return "socket";
    const variables = closures.flatMap(({ script, scopes }, index) => {
      if (scopes[0]?.description === "Bound") return Object.values(scopes[0].object);
      const source = getSource(functions[index]);
      if (script.origin !== "package" || source.startsWith("class")) return [];
      return listUsedNames(source).map(
        (name) => scopes.find((it) => name in it.object)?.object[name],
      );
    });
    const fields = level
      .filter(
        (it): it is object => isObject(it) && !(it instanceof Stream || ArrayBuffer.isView(it)),
      )
      .flatMap((it) => listFields(it))
      .flatMap(([name, value]) => (name === "_events" ? [] : [value]));
    level = [...variables, ...fields].filter((it) => isObject(it) || typeof it === "function");
  }
}
