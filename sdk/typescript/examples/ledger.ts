// The protocol of `splice example ledger`, with its state in parts that are copied ahead.
// Each line, message or datagram gets `<sequence> <crc32> <total> <service> <pid> <request>`.

import { crc32 } from "node:zlib";

import { serve } from "splice-sdk";

/** `incompleteLine` holds one byte in each character. */
type Account = { sequence: number; checksum: number; incompleteLine: string };

let identity = "";
let total = 0;
/** One part for each stream or connection. */
const accounts = new Map<number, Account>();

/** Returns the reply up to the request. */
function recordRequest(account: Account, request: string | Buffer): string {
  account.checksum = crc32(request, account.checksum);
  const checksum = account.checksum.toString(16).padStart(8, "0");
  return `${++account.sequence} ${checksum} ${++total} ${identity} `;
}

await serve((context) => {
  function getAccountForUpdate(stream: number): Account {
    const account = accounts.get(stream);
    if (!account) throw new Error(`stream ${stream} has no account`);
    context.markDirty(stream);
    return account;
  }

  function openAccount(key: number): void {
    accounts.set(key, { sequence: 0, checksum: 0, incompleteLine: "" });
    context.markDirty(key);
  }

  function closeAccount(key: number): void {
    accounts.delete(key);
    context.markDirty(key);
  }

  return {
    snapshot: () => Buffer.from(String(total)),
    restore(snapshot) {
      total = Number(snapshot.toString());
    },

    listParts: () => accounts.keys(),
    snapshotPart: (key) => accounts.get(key) && Buffer.from(JSON.stringify(accounts.get(key))),
    restorePart(key, part) {
      if (part) accounts.set(key, JSON.parse(part.toString()));
      else accounts.delete(key);
    },

    handleActivate(instance) {
      identity = `${instance.service_name} ${process.pid}`;
    },

    handleOpen: openAccount,
    handleConnectionOpen: openAccount,

    handleData(stream, data) {
      const account = getAccountForUpdate(stream);
      const lines = (account.incompleteLine + data.toString("latin1")).split("\n");
      account.incompleteLine = lines.pop() ?? "";
      const replies = lines.map(
        (line) => `${recordRequest(account, Buffer.from(line, "latin1"))}${line}\n`,
      );
      context.send(stream, Buffer.from(replies.join(""), "latin1"));
    },

    handleMessage(stream, message) {
      const prefix = recordRequest(getAccountForUpdate(stream), message);
      if (typeof message === "string") context.send(stream, prefix + message);
      else context.send(stream, Buffer.concat([Buffer.from(prefix), message]));
    },

    handleDatagram(connection, data) {
      const prefix = recordRequest(getAccountForUpdate(connection), data);
      context.sendDatagram(connection, Buffer.concat([Buffer.from(prefix), data]));
    },

    handleClose: closeAccount,
    handleConnectionClose: closeAccount,
  };
});
