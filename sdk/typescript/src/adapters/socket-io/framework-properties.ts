/** Finds the application's properties on Socket.IO's objects. Only those of a socket move. */

import { collectProperties } from "../value-graph.js";
import { getSource } from "../variables/inspector.js";
import type { InternalServer } from "./internals.js";

/** By class. */
const keyFilters = new WeakMap<object, Pick<Set<string>, "has">>();

/** Returns them by the name of their kind, and then by that of their object. */
export function listFrameworkProperties(io: InternalServer): Map<string, unknown> {
  const [namespaces, rooms, clients, sessions] = [new Map(), new Map(), new Map(), new Map()];
  const addProperties = (entries: Map<string, unknown>, key: string, object: object) => {
    const properties = collectProperties(object, getFrameworkKeys(object.constructor));
    if (properties) entries.set(key, properties);
  };
  for (const [name, namespace] of io._nsps) {
    addProperties(namespaces, name, namespace);
    for (const [room, members] of namespace.adapter.rooms)
      addProperties(rooms, `${name} ${room}`, members);
    for (const [id, { conn }] of namespace.sockets) {
      addProperties(clients, id, conn.client);
      addProperties(sessions, id, conn);
    }
  }
  return new Map([
    ["socket.nsp", namespaces],
    ["adapter.rooms", rooms],
    ["socket.client", clients],
    ["socket.conn", sessions],
  ]);
}

/** A key is the framework's if it is private by its name, or `ownClass` uses or declares it. */
function getFrameworkKeys(ownClass: object): Pick<Set<string>, "has"> {
  const known = keyFilters.get(ownClass);
  if (known) return known;
  const fields = getSource(ownClass).match(/(?<=\bthis\.)\w+|(?<=^ {4})\w+(?=;| = )/gm);
  const keys = new Set(fields);
  const filter = { has: (key: string) => keys.has(key) || key.startsWith("_") };
  keyFilters.set(ownClass, filter);
  return filter;
}
