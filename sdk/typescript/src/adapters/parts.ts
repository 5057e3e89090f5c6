/** An application's large state, which is copied ahead of a move's pause. */

import type { Context } from "../context.js";
import { PartAliases } from "./part-aliases.js";
import { FIRST_APPLICATION_KEY } from "./part-keys.js";
import { deserializeValue, serializeValue } from "./serialization.js";

export interface PartHooks<Value> {
  list(): Iterable<string>;
  /** Returns a value that can move, or undefined if the part no longer exists. */
  snapshot(name: string): Value | undefined;
  /** Loads a part on the target, or removes it if `value` is undefined. A name may repeat. */
  restore(name: string, value: Value | undefined): unknown;
}

/** Pass it as the option `parts`. Without an adapter, `markDirty` does nothing. */
export class Parts<Value = unknown> {
  /** @internal */
  context?: Context;
  /** @internal */
  aliases = new PartAliases();
  /** The index of a name is its key in the current move. */
  #names: string[] = [];
  #indexes = new Map<string, number>();
  /** On a target, by key. */
  #restoredNames = new Map<number, string>();
  /** On a source, the links of each part that is not dirty. The test kit compares its bytes. */
  #links = new Map<string, string>();

  constructor(private readonly hooks: PartHooks<Value>) {}

  /** Records that the part `name` was changed, added or removed. */
  markDirty(name: string): void {
    this.#links.delete(name);
    if (this.context?.state.dirtyParts) this.context.markDirty(this.#getKey(name));
  }

  /** @internal */
  listKeys(): number[] {
    return Array.from(this.hooks.list(), (name) => this.#getKey(name));
  }

  /** @internal */
  forgetKeys(): void {
    this.aliases = new PartAliases();
    this.#names = [];
    this.#indexes.clear();
    this.#restoredNames.clear();
    this.#links.clear();
  }

  /** @internal */
  snapshotPart(key: number): Buffer | undefined {
    const name = this.#names[key - FIRST_APPLICATION_KEY];
    const value = this.hooks.snapshot(name);
    if (value === undefined) return void this.aliases.recordSourcePart(key);
    const part = [name, value];
    const links = this.#links.get(name) ?? this.aliases.recordSourcePart(key, part);
    this.#links.set(name, links);
    return serializeValue([...part, links], { name: `part ${name}` });
  }

  /** @internal */
  restorePart(key: number, part: Buffer | undefined): unknown {
    const [name, value] = part
      ? deserializeValue<[string, Value]>(part, (copy, replacements) =>
          this.aliases.recordTargetPart(key, copy, replacements),
        )
      : [this.#restoredNames.get(key)];
    if (name === undefined) return;
    this.#restoredNames.set(key, name);
    return this.hooks.restore(name, value);
  }

  /** @internal The hook may have kept a reference to a copy that has since been merged. */
  async restoreAgain(parts: object[]): Promise<void> {
    for (const [name, value] of parts as [string, Value][]) await this.hooks.restore(name, value);
  }

  #getKey(name: string): number {
    const index = this.#indexes.get(name) ?? this.#names.push(name) - 1;
    this.#indexes.set(name, index);
    return FIRST_APPLICATION_KEY + index;
  }
}
