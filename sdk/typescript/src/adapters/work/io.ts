/** The I/O that listeners have started. It may have no promise, or one that is too old to await. */

import { subscribe } from "node:diagnostics_channel";
import type { ClientRequest } from "node:http";

import { getCurrentOwner, type Owner } from "./owner.js";
import type { Operation, PendingWork } from "./pending-work.js";

/** By the type of its asynchronous resource, the I/O that ends with one callback. */
const DESCRIPTIONS = new Map([
  ["FSREQCALLBACK", "a file operation"],
  ["GETADDRINFOREQWRAP", "a DNS lookup"],
  ["PBKDF2REQUEST", "a key derivation"],
  ["SCRYPTREQUEST", "a key derivation"],
  ["RANDOMBYTESREQUEST", "a request for random bytes"],
  ["PROCESSWRAP", "a child process"],
]);
const CALLBACK_NAMES = ["oncomplete", "ondone"];

/** By asynchronous id, or by the object of an HTTP request. */
const pendingIo = new Map<unknown, Operation & { resource?: object }>();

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
  return [...pendingIo.values()].filter(({ owner }) => owner.work === work);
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
