/** Checks and encodes the status and headers of a response. */

import { validateHeaderName, validateHeaderValue } from "node:http";

import { checkType, describeValue } from "./values.js";

/** An array repeats the header. Text is encoded as Latin-1. */
type HeaderValue = string | number | readonly string[];
export type ResponseHeaders =
  Record<string, HeaderValue> | Iterable<readonly [string, HeaderValue]>;

export function checkStatus(status: number): number {
  if (Number.isInteger(status) && status >= 200 && status <= 999) return status;
  throw new RangeError(`status ${describeValue(status)} is not an integer from 200 to 999`);
}

export function encodeResponseHead(
  status: number,
  headers: ResponseHeaders,
  subprotocol?: string | null,
): Buffer {
  const entries = Symbol.iterator in headers ? [...headers] : Object.entries(headers);
  if (subprotocol) entries.push(["Sec-WebSocket-Protocol", subprotocol]);
  const head = Buffer.from(
    `\0\0\0\0${JSON.stringify({ status, headers: entries.flatMap(checkHeader) })}`,
  );
  head.writeUInt32LE(head.length - 4);
  return head;
}

/** Returns a name and a value for each line of the header. */
function checkHeader(entry: readonly [string, HeaderValue]): string[][] {
  if (typeof entry !== "object") {
    throw new TypeError(`header ${describeValue(entry)} is not a pair of a name and a value`);
  }
  const [name, values] = entry;
  validateHeaderName(name);
  return [values].flat().map((value) => {
    const text = typeof value === "number" ? String(value) : value;
    checkType(text, "string", `header ${name}`);
    validateHeaderValue(name, text);
    return [name, text];
  });
}
