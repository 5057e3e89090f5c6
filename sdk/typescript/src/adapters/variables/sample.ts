/** Chooses the few connections or entries that a pause compares in place of all. */

import type { Steps } from "./steps.js";

/** The hash of each value of a candidate, by the hash of the path to it. */
export type Features = Map<number, number>;

/** Bounds the work of one step. */
const CANDIDATES_PER_STEP = 16;

/**
 * Returns at most `maxCount` of `candidates`, preferring earlier ones. For each path they have its
 * most frequent value and another one, so a counter that only one client has changed is among them.
 * The rarest values fill the rest.
 */
export function* selectSample<Candidate>(
  candidates: Map<Candidate, Features>,
  maxCount: number,
): Steps<Set<Candidate>> {
  if (candidates.size <= maxCount) return new Set(candidates.keys());
  const counts = new Map<number, number>();
  /** By path, the hash of the most frequent value. */
  const modes = new Map<number, number>();
  const getCount = (hash?: number) => (hash === undefined ? 0 : (counts.get(hash) ?? 0));
  yield* visitCandidates(candidates, (_, features) => {
    for (const [path, hash] of features) {
      counts.set(hash, getCount(hash) + 1);
      if (getCount(hash) > getCount(modes.get(path))) modes.set(path, hash);
    }
  });
  const sample = new Set<Candidate>();
  const covered = new Set<number>();
  const addUncovered = (listKeys: (features: Features) => number[]) =>
    visitCandidates(candidates, (candidate, features) => {
      if (sample.size >= maxCount || listKeys(features).every((it) => covered.has(it))) return;
      sample.add(candidate);
      for (const key of [...listModeKeys(features), ...features.values()]) covered.add(key);
    });
  const listModeKeys = (features: Features) =>
    Array.from(features, ([path, hash]) => (hash === modes.get(path) ? hash : path));
  yield* addUncovered(listModeKeys);
  // A value that is rare where another is frequent, and then any value.
  const isOutlier = ([path, hash]: [number, number]) =>
    getCount(modes.get(path)) > 8 * getCount(hash);
  yield* addUncovered((features) => [...features].filter(isOutlier).map(([, hash]) => hash));
  yield* addUncovered((features) => [...features.values()]);
  return sample;
}

function* visitCandidates<Candidate>(
  candidates: Map<Candidate, Features>,
  visit: (candidate: Candidate, features: Features) => void,
): Steps {
  let count = 0;
  for (const [candidate, features] of candidates) {
    visit(candidate, features);
    if (++count % CANDIDATES_PER_STEP === 0) yield;
  }
}
