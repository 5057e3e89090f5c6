/** What the checks of module and connection variables share: how they digest and compare values. */

import type { Owner } from "../work/owner.js";
import { type Details, type Digest, type DigestOptions, digestValues } from "./digest.js";
import { classifyName, DisposableFinder, type DisposableKind } from "./disposable.js";
import type { Script } from "./inspector.js";
import { SESSION_STORE_NAME } from "./packages.js";
import type { Features } from "./sample.js";
import { buildNamePattern } from "./source-text.js";
import { runSteps, type Steps } from "./steps.js";

/** A collection with more entries at the start is a table, which only the scan before a pause reads. */
export const MAX_ENTRY_COUNT = 4096;
/** The limit for one variable of a connection, and for one entry of a large `Map`. */
export const MAX_SMALL_VALUE_COUNT = 256;
/** Of a larger value, the target only checks that it has this many values itself. */
const MIN_LARGE_VALUE_COUNT = MAX_SMALL_VALUE_COUNT / 2;

/** A digest as a snapshot carries it. The hash is undefined if the value was too large. */
export type Summary = [
  hashWithoutDetails: number | undefined,
  valueCount: number,
  details?: Omit<Details, "hash" | "pendingPaths">,
];

export class Comparer {
  /** What moves by other means or may differ: `state`, tables, caches and the hooks' variables. */
  readonly skippedObjects = new WeakSet<object>();
  /** For the log, what the current move does not keep or compare. */
  readonly notices = new Set<string>();
  /** On a target, whether functions may have another text than on the source. */
  isEdited = false;
  /** Listing the keys of a large object takes one long step, so it is done once for each move. */
  #knownKeys = new WeakMap<object, string[]>();
  #finders = new WeakMap<Script, DisposableFinder>();
  #applicationFinder: DisposableFinder;
  #disposableFields: Map<string, DisposableKind>;

  constructor(
    applicationSource: string,
    readonly localNames: string[],
    readonly listOwners: () => Owner[],
  ) {
    this.#applicationFinder = new DisposableFinder(applicationSource);
    this.#disposableFields = this.#applicationFinder.listDisposableFields();
  }

  /** Returns the kind on which all `scripts` with a variable `name` agree. */
  findDisposableKind(scripts: Iterable<Script>, name: string, values: Iterable<unknown>) {
    // Other modules may import it.
    if (classifyName(name)) return this.#applicationFinder.findKind(name, values);
    const kinds = Array.from(scripts, (script) => {
      const finder = this.#finders.get(script) ?? new DisposableFinder(script.source);
      this.#finders.set(script, finder);
      return finder.findKind(name, values);
    });
    return kinds.includes(undefined) ? undefined : kinds[0];
  }

  /** Returns whether the output to a WebSocket may depend on the variable `name`. */
  affectsConnections(name: string): boolean {
    return !this.#applicationFinder.isOnlyReported(buildNamePattern(name));
  }

  isDisposableField = (name: string): boolean => {
    const kind = this.#disposableFields.get(name);
    if (kind) this.addResetNotice(name, kind);
    return kind !== undefined;
  };

  addResetNotice(name: string, kind: DisposableKind): void {
    this.notices.add(`resets the ${kind} "${name}"`);
  }

  digestValues(values: Iterable<unknown>, options: Partial<DigestOptions> = {}): Steps<Digest> {
    return digestValues(values, {
      isSkipped: (object) => this.skippedObjects.has(object),
      isSkippedField: this.isDisposableField,
      getKnownKeys: (object) => this.#knownKeys.get(object),
      listSockets: () => this.listOwners().flatMap(({ connection }) => connection.socket ?? []),
      ...options,
      visitObject: (object, keys) => {
        if (keys.length > MAX_ENTRY_COUNT) this.#knownKeys.set(object, keys);
        return options.visitObject?.(object, keys) ?? true;
      },
    });
  }

  /** Adds the values, each under a path that starts at `seed`, to `features`. */
  summarizeValues(values: Iterable<unknown>, features?: Features, seed = 0): Summary {
    const visitValue =
      features && ((path: number, hash: number) => features.set(path ^ seed, hash ^ seed));
    const options = { maxValueCount: MAX_SMALL_VALUE_COUNT, visitValue };
    return summarizeDigest(runSteps(this.digestValues(values, options)));
  }

  /** Its cost is bounded by that of the source's digest. */
  matchesSummary(
    values: Iterable<unknown>,
    [expectedHash, valueCount, expected]: Summary,
  ): boolean {
    // A handle counts as a value but has no hash, so equal values may have different counts.
    const maxValueCount =
      expectedHash === undefined ? MIN_LARGE_VALUE_COUNT : 2 * valueCount + MAX_SMALL_VALUE_COUNT;
    const digest = runSteps(this.digestValues(values, { maxValueCount }));
    if (summarizeDigest(digest)[0] !== expectedHash) return false;
    const { nameHash = 0, textHash = 0, pendingPaths = [] } = digest.details ?? {};
    return (
      !expected ||
      (nameHash === expected.nameHash &&
        (this.isEdited || textHash === expected.textHash) &&
        !pendingPaths.some((it) => expected.settledPaths.includes(it)))
    );
  }

  forgetMove(): void {
    this.#knownKeys = new WeakMap();
    this.notices.clear();
  }
}

export function summarizeDigest({ hash, valueCount, details }: Digest): Summary {
  if (hash === undefined || !details?.hash) return [hash, valueCount];
  const { nameHash, textHash, settledPaths } = details;
  return [(hash - details.hash) | 0, valueCount, { nameHash, textHash, settledPaths }];
}

export function describeDifference(name: string, scope: string, owner?: Owner): string {
  let advice = owner ? "keep it on the socket" : "keep it in the option state";
  if (name.startsWith("stream ")) advice = "keep incomplete input on the socket";
  if (name === SESSION_STORE_NAME)
    advice =
      "give the session middleware an external store or one that the options snapshot and restore move";
  return `the variable "${name}" of ${scope} has another value on the target; ${advice}, or list it in the option localVariables`;
}

/** The owner is undefined for a module's variable, which may affect all connections. */
export type Difference = [owner: Owner | undefined, cause: string, affectsAll?: boolean];
