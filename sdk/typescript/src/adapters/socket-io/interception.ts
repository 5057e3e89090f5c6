/**
 * Observes the asynchronous work of a Socket.IO server: middlewares, listeners and acknowledgements.
 * Socket.IO has no hooks for these. Its prototypes are patched, which costs nothing for each socket
 * in a move's pause. Servers without the adapter keep their behaviour.
 */

import type { PendingWork } from "../pending-work.js";
import type { Acknowledgements } from "./acknowledgements.js";
import {
  type Callback,
  Client,
  type InternalBroadcast,
  type InternalClient,
  type InternalServer,
  type InternalSocket,
  Namespace,
  Socket,
} from "./internals.js";
import type { Session } from "./session.js";

/** The packet types CONNECT and CONNECT_ERROR. */
const CONNECT_ANSWERS = [0, 4];
/** `handshake.auth` is the client's, and serializing a very deep one would abort every move. */
const MAX_AUTH_DEPTH = 64;

interface Observer {
  work: PendingWork;
  acknowledgements: Acknowledgements;
  handleConnection(socket: InternalSocket): void;
}

const observers = new WeakMap<InternalServer, Observer>();
/** By namespace, the function that ends the tracking of a client's unanswered CONNECT packet. */
const pendingConnects = new WeakMap<InternalClient, Map<string, () => void>>();
let isPatched = false;

export function observeServer(io: InternalServer, observer: Observer): void {
  if (Object.getPrototypeOf(io.of("/")) !== Namespace.prototype) {
    throw new TypeError(
      "io is from another copy of socket.io than the one that splice-sdk resolves",
    );
  }
  observers.set(io, observer);
  if (isPatched) return;
  isPatched = true;
  interceptConnects();
  interceptEvents();
  interceptAcknowledgements(Object.getPrototypeOf(io.local));
}

type ServerObject = { server: InternalServer } | InternalBroadcast;

function getServer(object: ServerObject): InternalServer {
  return "server" in object ? object.server : object.adapter.nsp.server;
}

type Method<T, K extends keyof T> = Extract<T[K], (...values: never[]) => unknown>;

/** Replaces the method `name` for the objects of observed servers. */
function interceptMethod<T extends ServerObject, K extends keyof T>(
  prototype: T,
  name: K,
  replacement: (
    self: T,
    values: Parameters<Method<T, K>>,
    observer: Observer,
    original: (this: T, ...values: unknown[]) => unknown,
  ) => unknown,
): void {
  const original = prototype[name] as (...values: unknown[]) => unknown;
  if (!original) throw new TypeError(`this version of socket.io has no method ${String(name)}`);
  prototype[name] = function (this: T, ...values: Parameters<Method<T, K>>) {
    const observer = observers.get(getServer(this));
    return observer ? replacement(this, values, observer, original) : original.apply(this, values);
  } as T[K];
}

function trackCallback(work: PendingWork, session: Session, description: string): () => void {
  return work.trackCallback(() => {
    if (session.record.isClosed) return;
    console.warn(`a move disconnects a client, because ${description} is still pending`);
    session.terminate();
  });
}

function exceedsDepth(value: unknown, maxDepth: number): boolean {
  if (typeof value !== "object" || value === null) return false;
  return maxDepth === 0 || Object.values(value).some((item) => exceedsDepth(item, maxDepth - 1));
}

/** Covers the matchers of dynamic namespaces and the middlewares, which all precede the answer. */
function interceptConnects(): void {
  interceptMethod(Client.prototype, "connect", (client, values, { work }, connect) => {
    if (exceedsDepth(values[1], MAX_AUTH_DEPTH)) return client.conn.terminate("parse error");
    const connects = pendingConnects.get(client) ?? new Map();
    connects.get(values[0])?.();
    connects.set(values[0], trackCallback(work, client.conn, "a namespace's middleware"));
    pendingConnects.set(client, connects);
    connect.apply(client, values);
  });
  interceptMethod(Client.prototype, "_packet", (client, values, _, sendPacket) => {
    const { type, nsp } = values[0];
    if (CONNECT_ANSWERS.includes(type)) {
      pendingConnects.get(client)?.get(nsp)?.();
      pendingConnects.get(client)?.delete(nsp);
    }
    sendPacket.apply(client, values);
  });
}

function interceptEvents(): void {
  interceptMethod(Namespace.prototype, "emitReserved", (namespace, values, observer, emit) => {
    const [name, socket] = values as [string, InternalSocket];
    if (name !== "connect" && name !== "connection") return emit.apply(namespace, values);
    if (name === "connect") observer.handleConnection(socket);
    return observer.work.emitEvent(namespace, name, [socket], socket.conn);
  });
  interceptMethod(Socket.prototype, "emitReserved", (socket, [name, ...values], observer) => {
    if (name === "disconnect") {
      observer.acknowledgements.removeSocket(socket);
      socket.conn.markDirty();
    }
    return observer.work.emitEvent(socket, name, values, socket.conn);
  });
  // The original waits one more tick, in which a disconnect of the same batch would drop the event.
  interceptMethod(Socket.prototype, "dispatch", (socket, [event], { work }) => {
    if (socket.fns.length === 0) return emitClientEvent(work, socket, event);
    const endTracking = trackCallback(work, socket.conn, "a socket's middleware");
    socket.run(event, (error) => {
      if (error) socket._onerror(error);
      else emitClientEvent(work, socket, event);
      endTracking();
    });
  });
}

/** Tracks the acknowledgement that the client awaits, if the listeners end without sending it. */
function emitClientEvent(work: PendingWork, socket: InternalSocket, event: unknown[]): void {
  if (!socket.connected) return;
  const name = event[0] as string;
  const values = event.slice(1);
  const acknowledge = values.at(-1);
  if (typeof acknowledge !== "function" || socket.listenerCount(name) === 0) {
    work.emitEvent(socket, name, values, socket.conn);
    return;
  }
  let isAcknowledged = false;
  let endTracking: (() => void) | undefined;
  values[values.length - 1] = (...answer: unknown[]) => {
    isAcknowledged = true;
    acknowledge(...answer);
    endTracking?.();
  };
  const startTracking = () => {
    if (!isAcknowledged) endTracking = trackCallback(work, socket.conn, "its acknowledgement");
  };
  const completion = work.emitEvent(socket, name, values, socket.conn);
  if (completion) completion.then(startTracking);
  else startTracking();
}

function interceptAcknowledgements(broadcastPrototype: InternalBroadcast): void {
  const rejecters = new WeakMap<Callback, Callback>();
  interceptMethod(Socket.prototype, "emitWithAck", (socket, values, _, emitWithAck) => {
    if (socket.flags.timeout !== undefined) return emitWithAck.apply(socket, values);
    return new Promise((resolve, reject) => {
      rejecters.set(resolve, reject);
      socket.emit(...values, resolve);
    });
  });
  interceptMethod(Socket.prototype, "registerAckCallback", (socket, values, observer, register) => {
    const [id, callback] = values;
    // Only a callback with a timeout has a parameter for an error.
    const reject = socket.flags.timeout === undefined ? rejecters.get(callback) : callback;
    const fail = (error: unknown) => {
      if (reject) return reject(error);
      if (!socket.connected) return;
      console.error(`socket ${socket.id} has lost a callback without a timeout:`, error);
      socket._onerror(error);
    };
    const owner = socket.flags.timeout === undefined ? socket : undefined;
    register.call(socket, id, observer.acknowledgements.trackCallback(callback, fail, owner));
  });
  interceptMethod(broadcastPrototype, "emit", (broadcast, values, { acknowledgements }, emit) => {
    if (typeof values.at(-1) === "function") {
      const callback = values.pop() as Callback;
      values.push(acknowledgements.trackCallback(callback, (error) => callback(error, [])));
    }
    return emit.apply(broadcast, values);
  });
}
