/** Keeps an object single although several parts, or a part and the snapshot, each carry a copy. */

import {
  assignContents,
  assignLeaf,
  isLeaf,
  listChildren,
  listObjects,
  replaceReferences,
} from "./containers.js";
import { type BufferUse, checkSeparateViews, getBuffer, isMemory } from "./shared-buffers.js";

/** The index of the application's value among the containers of a part, after `[name, value]`. */
const ROOT_INDEX = 1;

type Location = [key: number, index: number];

/** The copies of one object: those in parts, oldest first, and that in the snapshot. */
export type Alias = [locations: Location[], snapshotCopy?: object];

export class PartAliases {
  /** By key, the containers and leaves of the latest version of each part. */
  #containers = new Map<number, object[]>();
  /** On a source. It may have the locations of outdated versions. */
  #locations = new Map<object, Location[]>();
  /** On a source, the objects that more than one part has had. */
  #sharedObjects = new Set<object>();
  /** On a source, the views of each buffer that parts have had. */
  #views = new Map<ArrayBufferLike, Set<BufferUse[0]>>();
  /** The buffers that have had several of those. */
  #dividedBuffers = new Set<ArrayBufferLike>();

  recordSourcePart(key: number, part: object = []): void {
    const containers = listObjects(part);
    this.#containers.set(key, containers);
    for (let index = ROOT_INDEX; index < containers.length; index++) {
      const object = containers[index];
      const others = this.#locations.get(object)?.filter((it) => it[0] !== key) ?? [];
      this.#locations.set(object, [...others, [key, index]]);
      if (others.length > 0) this.#sharedObjects.add(object);
      if (!isMemory(object)) continue;
      const views = (this.#views.get(getBuffer(object)) ?? new Set()).add(object);
      this.#views.set(getBuffer(object), views);
      if (views.size > 1) this.#dividedBuffers.add(getBuffer(object));
    }
  }

  listAliases(snapshot: object): Alias[] {
    if (this.#locations.size === 0) return [];
    const objects = listObjects(snapshot);
    this.#checkBuffers(objects.filter(isMemory));
    const snapshotObjects = new Set(objects.filter((it) => this.#locations.has(it)));
    return [...new Set([...snapshotObjects, ...this.#sharedObjects])].flatMap((object): Alias[] => {
      const locations = this.#listLocations(object);
      if (locations.length === 0) return [];
      return [snapshotObjects.has(object) ? [locations, object] : [locations]];
    });
  }

  recordTargetPart(key: number, part: object): void {
    this.#containers.set(key, listObjects(part));
  }

  /**
   * Merges the copies in parts, and adds those in the snapshot to `replacements`. Returns the parts
   * in which a reference has changed.
   */
  mergeAliases(aliases: Alias[], replacements: Map<unknown, object>): object[] {
    const keys = new Set<number>();
    for (const [locations, snapshotCopy] of aliases) {
      // The restore hook has stored the root of a part where no reference can be replaced.
      const root = locations.find(([, index]) => index === ROOT_INDEX);
      const ownObject = replacements.get(snapshotCopy);
      const object = ownObject ?? this.#getObject(root ?? locations[locations.length - 1]);
      if (!object) continue;
      if (snapshotCopy && !root && !ownObject)
        (isLeaf(object) ? assignLeaf : assignContents)(object, snapshotCopy);
      for (const copy of [snapshotCopy, ...locations.map((it) => this.#getObject(it))])
        if (copy && copy !== object) replacements.set(copy, object);
      for (const [key] of locations) keys.add(key);
    }
    return [...keys].flatMap((key) => {
      const containers = (this.#containers.get(key) ?? []).filter((it) => !isLeaf(it));
      const hasCopy = (it: object) => listChildren(it).some((child) => replacements.has(child));
      const changed = containers.filter(hasCopy);
      replaceReferences(changed, replacements);
      return changed.length > 0 ? [containers[0]] : [];
    });
  }

  #checkBuffers(snapshotMemory: BufferUse[0][]): void {
    const uses = new Map([...this.#dividedBuffers].map((it) => [it, [] as BufferUse[]]));
    for (const memory of snapshotMemory) {
      const buffer = getBuffer(memory);
      if (!uses.has(buffer) && this.#views.has(buffer)) uses.set(buffer, []);
      uses.get(buffer)?.push([memory, "snapshot"]);
    }
    for (const [buffer, bufferUses] of uses) {
      for (const view of this.#views.get(buffer) ?? [])
        for (const [key] of this.#listLocations(view)) bufferUses.push([view, key]);
      checkSeparateViews(bufferUses);
    }
  }

  #listLocations(object: object): Location[] {
    return (this.#locations.get(object) ?? []).filter((it) => this.#getObject(it) === object);
  }

  #getObject([key, index]: Location): object | undefined {
    return this.#containers.get(key)?.[index];
  }
}
