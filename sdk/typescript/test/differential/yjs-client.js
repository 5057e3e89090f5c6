import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

import { address, recordSequence, recordValues, runStep, waitUntil } from "./script.js";

const STEP_COUNT = 2;

async function openDocument(name, user) {
  const options = { WebSocketPolyfill: WebSocket, disableBc: true };
  const provider = new WebsocketProvider(`ws://${address}`, name, new Y.Doc(), options);
  provider.on("connection-close", () => recordValues(user, "closed"));
  provider.awareness.setLocalStateField("user", user);
  await waitUntil(() => provider.synced);
  return provider;
}

const listUsers = ({ awareness }) =>
  [...awareness.getStates().values()].map(({ user }) => user).sort();

// No client has this document during the moves, so only the server can keep it.
const author = await openDocument("archive", "author");
const witness = await openDocument("archive", "witness");
author.doc.getText().insert(0, "archived");
await waitUntil(() => witness.doc.getText().length > 0);
for (const provider of [author, witness]) provider.destroy();

const ann = await openDocument("notes", "ann");
const bob = await openDocument("notes", "bob");
for (let index = 0; index < STEP_COUNT; index++) {
  const numbers = [];
  bob.doc
    .getArray(`${index}`)
    .observe(({ delta }) => numbers.push(...delta.flatMap((it) => it.insert ?? [])));
  const count = await runStep((number) => ann.doc.getArray(`${index}`).push([number]));
  await recordSequence("insertions", numbers, count);
}

const carol = await openDocument("notes", "carol");
await waitUntil(() => listUsers(carol).length === 3);
recordValues(listUsers(carol), carol.doc.getArray("0").length === ann.doc.getArray("0").length);
// The server ends the awareness state of a client that vanishes, long before it would expire.
ann.shouldConnect = false;
ann.ws.terminate();
await waitUntil(() => listUsers(carol).length === 2);
recordValues(listUsers(carol), `${(await openDocument("archive", "reader")).doc.getText()}`);
process.exit();
