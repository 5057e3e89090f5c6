/** Keeps an object single although several parts, or a part and the snapshot, each carry a copy. */

import { assignContents, listContainers, replaceReferences } from "./containers.js";

/** The index of the application's value among the containers of a part, after `[name, value]`. */
const ROOT_INDEX = 1;

type Location = [key: number, index: number];

/** The copies of one object: those in parts, oldest first, and that in the snapshot. */
export type Alias = [locations: Location[], snapshotCopy?: object];

export class PartAliases {
  /** By key, the containers of the latest version of each part. */
  #containers = new Map<number, object[]>();
  /** On a source. It may have the locations of outdated versions. */
  #locations = new Map<object, Location[]>();
  /** On a source, the objects that more than one part has had. */
  #sharedObjects = new Set<object>();

  recordSourcePart(key: number, part: object = []): void {
    const containers = listContainers(part);
    this.#containers.set(key, containers);
    for (let index = ROOT_INDEX; index < containers.length; index++) {
      const object = containers[index];
      const others = this.#locations.get(object)?.filter((it) => it[0] !== key) ?? [];
      this.#locations.set(object, [...others, [key, index]]);
      if (others.length > 0) this.#sharedObjects.add(object);
    }
  }

  listAliases(snapshot: object): Alias[] {
    if (this.#locations.size === 0) return [];
    const snapshotObjects = new Set(
      listContainers(snapshot).filter((it) => this.#locations.has(it)),
    );
    return [...new Set([...snapshotObjects, ...this.#sharedObjects])].flatMap((object): Alias[] => {
      const locations = (this.#locations.get(object) ?? []).filter(
        (location) => this.#getObject(location) === object,
      );
      if (locations.length === 0) return [];
      return [snapshotObjects.has(object) ? [locations, object] : [locations]];
    });
  }

  recordTargetPart(key: number, part: object): void {
    this.#containers.set(key, listContainers(part));
  }

  /** Merges the copies in parts, and adds those in the snapshot to `replacements`. */
  mergeAliases(aliases: Alias[], replacements: Map<unknown, object>): void {
    const keys = new Set<number>();
    for (const [locations, snapshotCopy] of aliases) {
      // The restore hook has stored the root of a part where no reference can be replaced.
      const root = locations.find(([, index]) => index === ROOT_INDEX);
      const ownObject = replacements.get(snapshotCopy);
      const object = ownObject ?? this.#getObject(root ?? locations[locations.length - 1]);
      if (!object) continue;
      if (snapshotCopy && !root && !ownObject) assignContents(object, snapshotCopy);
      for (const copy of [snapshotCopy, ...locations.map((it) => this.#getObject(it))])
        if (copy && copy !== object) replacements.set(copy, object);
      for (const [key] of locations) keys.add(key);
    }
    const containers = [...keys].flatMap((key) => this.#containers.get(key) ?? []);
    replaceReferences(containers, replacements);
  }

  #getObject([key, index]: Location): object | undefined {
    return this.#containers.get(key)?.[index];
  }
}
