/** Recognizes a promise that awaits a database, by a write on a socket that has been silent since. */

import { Socket } from "node:net";

import { getCurrentOwner, type Owner } from "./owner.js";

/** A client creates the promise of a query at about the time of its write. */
const MAX_WRITE_DELAY_MS = 100;

/** The oldest unanswered write of each TCP socket, if a listener has caused it. */
const writes = new Map<Socket, { owner: Owner; time: number; bytesRead: number }>();

export function observeWrites(handleWrite: (socket: Socket, chunk: unknown) => void): void {
  const { write } = Socket.prototype;
  Socket.prototype.write = function (this: Socket, ...values: unknown[]) {
    handleWrite(this, values[0]);
    return Reflect.apply(write, this, values);
  };
}

export function trackWrite(socket: Socket): void {
  const owner = getCurrentOwner();
  if (!owner || !socket.remotePort) return;
  const { bytesRead } = socket;
  if (writes.get(socket)?.bytesRead === bytesRead) return;
  writes.set(socket, { owner, time: performance.now(), bytesRead });
}

/** Returns whether a write of an owner that `isIncluded`, between two times, has had no answer. */
export function hasUnansweredWrite(
  isIncluded: (owner: Owner) => boolean,
  startTime: number,
  endTime: number,
): boolean {
  for (const [socket, { owner, time, bytesRead }] of writes) {
    const isUnanswered = !socket.destroyed && socket.bytesRead === bytesRead;
    if (isUnanswered && time > startTime && time <= endTime && isIncluded(owner)) return true;
  }
  return false;
}

/** Returns a predicate for whether the promise that `owner` created at `time` awaits an answer. */
export function createQueryMatcher(): (owner: Owner, time: number) => boolean {
  const writeTimes = new Map<Owner, number[]>();
  for (const [socket, { owner, time, bytesRead }] of writes) {
    if (socket.destroyed || socket.bytesRead !== bytesRead) writes.delete(socket);
    else if (!writeTimes.get(owner)?.push(time)) writeTimes.set(owner, [time]);
  }
  return (owner, time) =>
    writeTimes.get(owner)?.some((it) => Math.abs(it - time) <= MAX_WRITE_DELAY_MS) ?? false;
}
