/** Finds what holds the incomplete input of a connection's `createWebSocketStream`. */

import type { EventEmitter } from "node:events";
import { Duplex, PassThrough, Readable, Transform, Writable } from "node:stream";

import { readClosures } from "./inspector.js";
import { getField } from "./value-kinds.js";

const STREAM_KEYS = new Set([...Reflect.ownKeys(new PassThrough()), "_eventsCount"]);
const INPUT_EVENTS = ["data", "readable"];

export interface StreamContents {
  variables: [name: string, value: unknown][];
  /** The functions that get the input, and may have captured some. */
  functions: unknown[];
}

/** Returns the stream that `listener` feeds, if that is a listener of `createWebSocketStream`. */
export function findStream(listener: unknown): Duplex | undefined {
  const stream = readClosures([listener])[0].scopes[0]?.object.duplex;
  return stream instanceof Duplex ? stream : undefined;
}

/** Describes `root`, and the streams that it is piped to. */
export function readStreamContents(root: Duplex): StreamContents {
  const contents: StreamContents = { variables: [], functions: [] };
  const consumers = new Set<EventEmitter>([root]);
  for (const consumer of consumers) {
    const name = `stream ${[...consumers].indexOf(consumer)} (${consumer.constructor.name})`;
    const addVariable = (key: string, value: unknown) =>
      contents.variables.push([`${name}.${key}`, value]);
    if (consumer instanceof Readable) {
      const { pipes, decoder } = Reflect.get(consumer, "_readableState");
      addVariable("readableLength", consumer.readableLength);
      addVariable("decoder", decoder);
      for (const destination of pipes) if (isParser(destination)) consumers.add(destination);
    }
    for (const key of consumer === root ? [] : Reflect.ownKeys(consumer)) {
      const value = getField(consumer, key);
      const keyName = typeof key === "symbol" ? `${key.description}` : key;
      if (STREAM_KEYS.has(key)) continue;
      if (typeof value === "function") contents.functions.push(value);
      // The state of a cipher or hash is in native memory.
      else addVariable(keyName, keyName === "kHandle" ? root.readableDidRead : value);
    }
    contents.functions.push(...INPUT_EVENTS.flatMap((event) => consumer.listeners(event)));
  }
  return contents;
}

/** A socket, a file or another client's stream passes its input on, and keeps none. */
function isParser(stream: object): boolean {
  if (stream instanceof Transform || stream.constructor === Writable) return true;
  return readClosures([stream.constructor])[0].script.origin !== "node";
}
