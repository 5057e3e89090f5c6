// A chat server on the ws package. Connect to /?name=NAME&room=ROOM.

import { createServer } from "node:http";

import { isRecovered, serveWebSockets } from "splice-sdk/ws";
import { type WebSocket, WebSocketServer } from "ws";

type Member = WebSocket & { name: string; room: string; messageCount: number };

const state = { lineCounts: new Map<string, number>() };
const server = createServer((_, response) => response.end(`${sockets.clients.size} online`));
const sockets = new WebSocketServer({ server });

function publishLine({ name, room, messageCount }: Member, text: string): void {
  const lineNumber = (state.lineCounts.get(room) ?? 0) + 1;
  state.lineCounts.set(room, lineNumber);
  const line = `${lineNumber} ${name} ${messageCount} ${text}`;
  for (const member of sockets.clients as Set<Member>) if (member.room === room) member.send(line);
}

sockets.on("connection", (member: Member, request) => {
  member.on("message", (data) => {
    member.messageCount++;
    publishLine(member, data.toString());
  });
  member.on("close", () => publishLine(member, "left"));
  member.on("error", console.error);
  if (isRecovered(member)) return;
  const query = new URL(request.url ?? "", "ws://localhost").searchParams;
  member.name = query.get("name") ?? "anonymous";
  member.room = query.get("room") ?? "lobby";
  member.messageCount = 0;
  publishLine(member, "joined");
});

await serveWebSockets(sockets, { state, allowsRollouts: true });
process.exit();
