/** Finds the namespace of a moved socket by name. */

import type { InternalNamespace, InternalParent, InternalServer } from "./internals.js";

/** A namespace's name, and the matcher of the dynamic namespace that created it, or -1. */
export type NamespacePath = [name: string, matcher: string | number];

export function getNamespacePath(namespace: InternalNamespace): NamespacePath {
  const entry = listParents(namespace.server).find(([, parent]) => parent.children.has(namespace));
  return [namespace.name, entry?.[0] ?? -1];
}

/**
 * The same pattern, or the only function, does not run again, because the credentials may have expired.
 * Otherwise the target's matchers decide, as for a new client. Returns undefined if all refuse.
 */
export async function resolveNamespace(
  io: InternalServer,
  [name, matcher]: NamespacePath,
  auth: unknown,
): Promise<InternalNamespace | undefined> {
  if (io._nsps.has(name) || matcher === -1) return io.of(name);
  const parents = listParents(io).filter(([text]) => text === matcher);
  if (parents.length === 1) return parents[0][1].createChild(name);
  if (auth === undefined) return;
  return new Promise((resolve) => io._checkNamespace(name, auth, (it) => resolve(it || undefined)));
}

function listParents(io: InternalServer): [matcher: string, InternalParent][] {
  if (io.parentNsps.size === 0) return [];
  const patterns = new Map([...io.parentNamespacesFromRegExp].map(([it, parent]) => [parent, it]));
  const functionCount = io.parentNsps.size - patterns.size;
  const functionName = `one of ${functionCount} functions`;
  return Array.from(io.parentNsps.values(), (it) => [`${patterns.get(it) ?? functionName}`, it]);
}
