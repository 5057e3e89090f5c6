/**
 * Importing this module asks the sidecar for the namespaces that a process image needs. The sidecar
 * then starts the program again in them, so an adapter imports it before any other module.
 */

import { existsSync, writeFileSync } from "node:fs";

import { sleepSynchronously } from "../socket-writer.js";

const REQUEST_FILE_VARIABLE = "SPLICE_NAMESPACE_REQUEST_FILE";
const POLL_INTERVAL_MS = 2;

function requestNamespaces(path: string): void {
  try {
    writeFileSync(path, "");
  } catch {
    // The service has connected, so this is another of its processes or threads.
    return;
  }
  // The sidecar ends this process, or deletes the file if the host has no namespaces.
  while (existsSync(path)) sleepSynchronously(POLL_INTERVAL_MS);
}

const path = process.env[REQUEST_FILE_VARIABLE];
if (path) requestNamespaces(path);
