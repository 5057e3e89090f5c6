/** The I/O that listeners have started. It may have no promise, or one that is too old to await. */

import { subscribe } from "node:diagnostics_channel";
import type { ClientRequest } from "node:http";

import { BLOCKING_AGE_MS } from "../../holds.js";
import { getCurrentOwner, OWNER, type Owned, type Owner } from "./owner.js";
import type { Operation, PendingWork } from "./pending-work.js";

/** By the type of its asynchronous resource, the I/O that ends with one callback. */
const DESCRIPTIONS = new Map([
  ["FSREQCALLBACK", "a file operation"],
  ["GETADDRINFOREQWRAP", "a DNS lookup"],
  ["GETNAMEINFOREQWRAP", "a DNS lookup"],
  ["QUERYWRAP", "a DNS query"],
  ["DERIVEBITSREQUEST", "a key derivation"],
  ["KEYGENREQUEST", "a key generation"],
  ["KEYPAIRGENREQUEST", "a key generation"],
  ["RANDOMPRIMEREQUEST", "a key generation"],
  ["CHECKPRIMEREQUEST", "a primality test"],
  ["SIGNREQUEST", "a signature"],
  ["PBKDF2REQUEST", "a key derivation"],
  ["SCRYPTREQUEST", "a key derivation"],
  ["RANDOMBYTESREQUEST", "a request for random bytes"],
  ["PROCESSWRAP", "a child process"],
]);
const CALLBACK_NAMES = ["oncomplete", "ondone"];

/** By asynchronous id, or by the object of an HTTP request. */
const pendingIo = new Map<unknown, Operation & { resource?: object }>();

/** A handle of `node:zlib` lasts for many calls, and has a `buffer` during each. */
const compressors = new Map<WeakRef<object>, number>();
const compressorRegistry = new FinalizationRegistry<WeakRef<object>>((it) =>
  compressors.delete(it),
);

subscribe("undici:request:create", (message) => trackRequest(getRequest(message)));
for (const name of ["undici:request:trailers", "undici:request:error"]) {
  subscribe(name, (message) => pendingIo.delete(getRequest(message)));
}

export function trackIo(
  id: number,
  type: string,
  resource: object,
  owner: Owner,
  isCalledByApplication: () => boolean,
): void {
  if (type === "HTTPCLIENTREQUEST") {
    const request: ClientRequest = Reflect.get(resource, "req");
    trackRequest(request);
    request.once("close", () => pendingIo.delete(request));
  }
  if (type === "ZLIB") {
    const handle = new WeakRef(resource);
    compressors.set(handle, performance.now());
    compressorRegistry.register(resource, handle);
  }
  const description = DESCRIPTIONS.get(type);
  // A package's child process is mostly a worker, which it starts again when it is needed.
  if (!description || (type === "PROCESSWRAP" && !isCalledByApplication())) return;
  addOperation(id, owner, description, resource);
}

export function finishIo(key: unknown): void {
  if (pendingIo.size > 0) pendingIo.delete(key);
}

export function listPendingIo(work: PendingWork): Operation[] {
  for (const [key, { resource }] of pendingIo)
    if (resource && !canCallBack(resource)) finishIo(key);
  return [...pendingIo.values(), ...listCompressions()].filter(({ owner }) => owner.work === work);
}

function listCompressions(): Operation[] {
  return [...compressors].flatMap(([reference, creationTime]): Operation[] => {
    const handle: (Owned & { buffer?: unknown }) | undefined = reference.deref();
    const owner = handle?.[OWNER];
    if (!owner || !handle.buffer || hasFailed(handle)) return [];
    // An old stream may be at the start of a short call.
    const startTime = Math.max(creationTime, performance.now() - BLOCKING_AGE_MS / 2);
    const failOperation = () => void compressors.delete(reference);
    return [{ owner, description: "a compression", kind: "task", startTime, failOperation }];
  });
}

/** After an error the handle keeps its `buffer`. It refers to its stream by a private symbol. */
function hasFailed(handle: object): boolean {
  const isClosed = (stream?: { _handle?: unknown }) => stream?._handle === null;
  return Object.getOwnPropertySymbols(handle).some((key) => isClosed(Reflect.get(handle, key)));
}

/** A synchronous call, a failed spawn and a child process with `unref` have no callback to await. */
function canCallBack(resource: { hasRef?(): boolean }): boolean {
  if (resource.hasRef) return resource.hasRef();
  return CALLBACK_NAMES.some((name) => Reflect.get(resource, name));
}

function getRequest(message: unknown): { upgrade?: unknown } {
  return (message as { request: object }).request;
}

function trackRequest(request: object): void {
  const owner = getCurrentOwner();
  // `fetch` reports no end of a request that becomes a WebSocket.
  if (!owner || owner === owner.work.backgroundOwner || Reflect.get(request, "upgrade")) return;
  addOperation(request, owner, "an outgoing HTTP request");
}

function addOperation(key: unknown, owner: Owner, description: string, resource?: object): void {
  const failOperation = () => finishIo(key);
  const startTime = performance.now();
  pendingIo.set(key, { owner, description, kind: "task", startTime, failOperation, resource });
}
