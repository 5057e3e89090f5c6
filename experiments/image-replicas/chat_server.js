// An ordinary `ws` chat that knows nothing of checkpoints. Usage: chat_server.js chat|game
const { WebSocketServer } = require("ws");

const CHAT_ROOM_SIZE = 20;
const HISTORY_LENGTH = 50;
const PLAYER_COUNT = 200;
const GAME_ROOM_SIZE = 10;
const TICK_US = 33_333;
const BLOCKS_PER_TICK = 160;

// Blocks of 4 KB on the V8 heap bring the process to about 200 MB. Only the game changes them.
const world = Array.from({ length: 30_000 }, () => new Array(500).fill(1));
const users = [];

function handleMessage(user, message) {
  if (message.x !== undefined) {
    user.position = { x: message.x, y: message.y };
    return;
  }
  const entry = { due: message.due, from: user.id, text: message.text };
  const text = JSON.stringify(entry);
  user.history[user.messageCount++ % HISTORY_LENGTH] = entry;
  const first = message.to ?? user.id - (user.id % CHAT_ROOM_SIZE);
  const count = message.to === undefined ? CHAT_ROOM_SIZE : 1;
  for (const recipient of users.slice(first, first + count)) recipient.socket.send(text);
}

const getTimeUs = () => Number(process.hrtime.bigint() / 1000n);
let blockIndex = 0;

function runTick(due) {
  for (let count = 0; count < BLOCKS_PER_TICK; count++) {
    blockIndex = (blockIndex + 7919) % world.length;
    world[blockIndex][due % 500]++;
  }
  for (const user of users.slice(0, PLAYER_COUNT)) {
    const opponent = users[user.id - (user.id % GAME_ROOM_SIZE)];
    user.socket.send(JSON.stringify({ due, own: user.position, opponent: opponent.position }));
  }
}

function runDueTicks(due) {
  for (const now = getTimeUs(); due <= now; due += TICK_US) runTick(due);
  setTimeout(runDueTicks, Math.ceil((due - getTimeUs()) / 1000), due);
}

const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
server.on("listening", () => console.log(server.address().port));
server.on("connection", (socket) => {
  const user = { id: users.length, socket, history: [], messageCount: 0, position: null };
  users.push(user);
  socket.on("message", (data) => handleMessage(user, JSON.parse(data)));
  if (users.length === 2000 && process.argv[2] === "game") runDueTicks(getTimeUs());
});
