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

/** The version of a part, and for each of its objects that an earlier part has had, where that is. */
type PartLinks = [version: number, [index: number, Location, version: number][]];

export class PartAliases {
  /** By key, a number that identifies the latest version of each part. */
  #versions = new Map<number, number>();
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

  /** Returns the part's links, as a string, which adds no object to the part. */
  recordSourcePart(key: number, part: object = []): string {
    const containers = listObjects(part);
    const version = (this.#versions.get(key) ?? 0) + 1;
    const links: PartLinks[1] = [];
    this.#versions.set(key, version);
    this.#containers.set(key, containers);
    for (let index = ROOT_INDEX; index < containers.length; index++) {
      const object = containers[index];
      const others = this.#locations.get(object)?.filter((it) => it[0] !== key) ?? [];
      this.#locations.set(object, [...others, [key, index]]);
      if (others.length > 0) this.#sharedObjects.add(object);
      const earlier = others.at(-1);
      if (earlier && this.#getObject(earlier) === object)
        links.push([index, earlier, this.#versions.get(earlier[0]) ?? 0]);
      if (!isMemory(object)) continue;
      const views = (this.#views.get(getBuffer(object)) ?? new Set()).add(object);
      this.#views.set(getBuffer(object), views);
      if (views.size > 1) this.#dividedBuffers.add(getBuffer(object));
    }
    return JSON.stringify([version, links] satisfies PartLinks);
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

  /** Adds the objects that an earlier part has brought to `replacements`, with their new contents. */
  recordTargetPart(key: number, part: unknown[], replacements: Map<unknown, object>): void {
    const objects = listObjects(part);
    // Release 0.5.0 sends no links, so the snapshot's aliases merge its parts.
    const [version, links]: PartLinks = part[2] ? JSON.parse(part[2] as string) : [0, []];
    for (const [index, location, earlierVersion] of links) {
      const isCurrent = this.#versions.get(location[0]) === earlierVersion;
      const object = isCurrent && this.#getObject(location);
      if (object) replacements.set(objects[index], object);
    }
    for (const [copy, object] of replacements as Map<object, object>) {
      if (!isLeaf(copy)) replaceReferences([copy], replacements);
      (isLeaf(copy) ? assignLeaf : assignContents)(object, copy);
    }
    this.#versions.set(key, version);
    this.#containers.set(
      key,
      objects.map((it) => replacements.get(it) ?? it),
    );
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
