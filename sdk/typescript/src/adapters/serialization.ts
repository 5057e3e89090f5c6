/**
 * Serializes an application's values by the structured clone algorithm. A second value follows with
 * what that algorithm omits.
 */

import { types } from "node:util";
import { DefaultDeserializer, DefaultSerializer } from "node:v8";

import {
  copyContainer,
  defineField,
  isContainer,
  listContainers,
  replaceChildren,
  replaceReferences,
} from "./containers.js";
import { checkValue, type GraphOptions, type ValueGraph } from "./value-graph.js";

/** V8's serializer is recursive, and a client can send a value that overflows its stack. */
const MAX_DIRECT_DEPTH = 256;
/** Precedes a flattened value. V8's own output starts with 0xff. */
const FLAT_TAG = 0;
/** In the order of their tags in the output of `v8.serialize`. */
const VIEW_TYPES = `Int8Array Uint8Array Uint8ClampedArray Int16Array Uint16Array Int32Array
  Uint32Array Float32Array Float64Array DataView Buffer BigInt64Array BigUint64Array
  Float16Array`.split(/\s+/);
/** Added to the tag of a view that moves with its whole `ArrayBuffer`. */
const SHARED_VIEW_FLAG = 64;

interface Details extends Partial<Pick<ValueGraph, "prototypes" | "hiddenFields">> {
  /** The expressions whose `lastIndex` is not 0. */
  lastIndexes?: [RegExp, number][];
}

/** A container whose child containers are replaced by `[index]`, an index among the nodes. */
type FlatNode = object;

/** Throws as `checkValue` does. */
export function serializeValue(value: unknown, options?: GraphOptions): Buffer {
  const { objects, depth, buffers, prototypes, hiddenFields } = checkValue(value, options);
  const lastIndexes: Details["lastIndexes"] = [];
  for (const object of objects) {
    if (object instanceof RegExp && object.lastIndex !== 0)
      lastIndexes.push([object, object.lastIndex]);
  }
  const details: Details = { prototypes, hiddenFields, lastIndexes };
  const serializer = new ViewSerializer(listSharedBuffers(buffers));
  const isFlat = depth > MAX_DIRECT_DEPTH;
  if (isFlat) serializer.writeRawBytes(Buffer.of(FLAT_TAG));
  serializer.writeHeader();
  serializer.writeValue(isFlat ? flattenValues([value as object, details]) : value);
  serializer.writeValue(isFlat || details);
  return serializer.releaseBuffer();
}

/** `addReplacements` may name objects of this process that take the place of copies in the value. */
export function deserializeValue<T>(
  bytes: Buffer,
  addReplacements?: (value: T, replacements: Map<unknown, object>) => void,
): T {
  const [value, details] = readValues<T>(bytes);
  const { prototypes = [], hiddenFields = [], lastIndexes = [] } = details;
  for (const [expression, lastIndex] of lastIndexes) expression.lastIndex = lastIndex;
  for (const [object, prototype] of prototypes) Object.setPrototypeOf(object, prototype);
  const replacements = new Map<unknown, object>();
  addReplacements?.(value, replacements);
  if (replacements.size > 0) replaceReferences(listContainers([value, hiddenFields]), replacements);
  for (const [object, name, child, isEnumerable] of hiddenFields) {
    // Release 0.4.0 also sends a module's own symbols, by number.
    const key =
      typeof name === "string" ? name : typeof name[0] === "string" && Symbol.for(name[0]);
    if (key !== false) defineField(object, key, child, isEnumerable);
  }
  return value;
}

function readValues<T>(bytes: Buffer): [T, Details] {
  const isFlat = bytes[0] === FLAT_TAG;
  const deserializer = new ViewDeserializer(isFlat ? bytes.subarray(1) : bytes);
  deserializer.readHeader();
  const value = deserializer.readValue();
  const details = deserializer.readValue();
  if (!isFlat) return [value, details];
  const nodes: FlatNode[] = value;
  for (const node of nodes) {
    replaceChildren(node, (child) => (Array.isArray(child) ? nodes[child[0]] : child));
  }
  return [nodes[0] as T, nodes[1]];
}

class ViewSerializer extends DefaultSerializer {
  constructor(private readonly sharedBuffers: Set<ArrayBufferLike>) {
    super();
  }

  _writeHostObject(view: NodeJS.TypedArray): void {
    const tag = VIEW_TYPES.indexOf(Buffer.isBuffer(view) ? "Buffer" : view[Symbol.toStringTag]);
    const isShared = this.sharedBuffers.has(view.buffer);
    this.writeUint32(isShared ? tag | SHARED_VIEW_FLAG : tag);
    this.writeUint32(view.byteLength);
    if (isShared) this.writeValue([view.buffer, view.byteOffset]);
    else this.writeRawBytes(view);
  }
}

/** Node's own returns views of its input, whose `buffer` has the values of all clients. */
class ViewDeserializer extends DefaultDeserializer {
  _readHostObject(): ArrayBufferView {
    const tag = this.readUint32();
    const byteLength = this.readUint32();
    const [buffer, byteOffset]: [ArrayBuffer, number] =
      tag & SHARED_VIEW_FLAG
        ? this.readValue()
        : [new Uint8Array(this.readRawBytes(byteLength)).buffer, 0];
    const type = VIEW_TYPES[tag & ~SHARED_VIEW_FLAG];
    if (type === "Buffer") return Buffer.from(buffer, byteOffset, byteLength);
    const View = Reflect.get(globalThis, type);
    return new View(buffer, byteOffset, byteLength / (View.BYTES_PER_ELEMENT ?? 1));
  }
}

/** Returns the memory that must move whole. A `Buffer` is often a slice of an unrelated pool. */
function listSharedBuffers(values: ValueGraph["buffers"]): Set<ArrayBufferLike> {
  const sharedBuffers = new Set<ArrayBufferLike>(values.filter(types.isArrayBuffer));
  const endOffsets = new Map<ArrayBufferLike, number>();
  const views = values.filter((it) => ArrayBuffer.isView(it));
  for (const view of views.sort((left, right) => left.byteOffset - right.byteOffset)) {
    const { buffer, byteOffset, byteLength } = view;
    const isPartial = byteLength < buffer.byteLength && !Buffer.isBuffer(view);
    const overlaps = byteOffset < (endOffsets.get(buffer) ?? 0);
    if ((isPartial || overlaps) && types.isArrayBuffer(buffer)) sharedBuffers.add(buffer);
    endOffsets.set(buffer, byteOffset + byteLength);
  }
  return sharedBuffers;
}

/** The first nodes are those of `roots`. */
function flattenValues(roots: object[]): FlatNode[] {
  const indexes = new Map(roots.map((root, index) => [root, index]));
  const nodes: FlatNode[] = [];
  for (const container of indexes.keys()) {
    const node = copyContainer(container);
    nodes.push(node);
    replaceChildren(node, (child) => {
      if (!isContainer(child)) return child;
      const index = indexes.get(child) ?? indexes.size;
      indexes.set(child, index);
      return [index];
    });
  }
  return nodes;
}
