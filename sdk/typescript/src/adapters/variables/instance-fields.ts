/**
 * Finds the state that a connection keeps in `this`. The inspector omits `this` from scopes, and
 * only a scan of the whole heap would find the instance. So the text of its class decides.
 */

import {
  ASSIGNMENT_OPERATOR,
  escapeText,
  listMatches,
  MUTATING_CALL,
  readExpression,
} from "./source-text.js";

const FIELD = String.raw`\bthis\.(#?[\w$]+)`;
const WRITES = String.raw`(?:\+\+|--)${FIELD}(?![\w$.[])|${FIELD}\s*(?:${ASSIGNMENT_OPERATOR})(?!\s*set(?:Timeout|Interval)\()`;
const NESTED_WRITES = String.raw`${FIELD}(?:\.[\w$]+|\[[^\]]*\])*(?:\s*(?:${ASSIGNMENT_OPERATOR})|${MUTATING_CALL})`;

/** Returns the fields that `listenerSource` changes, itself or through methods of `classSource`. */
export function listChangedFields(listenerSource: string, classSource: string): string[] {
  const sources = new Set([listenerSource]);
  for (const source of sources) {
    for (const [, method] of listMatches(source, String.raw`${FIELD}\(`)) {
      const head = String.raw`(?<![\w$.#])${escapeText(method)}\s*(?:=[^{;]*=>|\([^()]*\))\s*\{`;
      for (const { 0: text, index } of listMatches(classSource, head)) {
        sources.add(readExpression(classSource, index + text.length, ""));
      }
    }
  }
  const code = [...sources].join(";\n");
  const isInitializedAs = (field: string, value: string) =>
    listMatches(classSource, String.raw`${escapeText(field)}\s*=\s*(?:${value})`).length > 0;
  // A field that refers to the socket or to shared state is changed there, and moves with it.
  const containers = listMatches(code, NESTED_WRITES)
    .map(([, field]) => field)
    .filter((field) => isInitializedAs(field, String.raw`\[|\{|new (?:Map|Set)\(`));
  const fields = listMatches(code, WRITES).map(([, prefixed, field]) => prefixed ?? field);
  const isCopyOfProperty = (field: string) =>
    isInitializedAs(field, String.raw`[\w$.]+\.${escapeText(field.replace("#", ""))}\b`) &&
    listMatches(code, String.raw`(?<!\bthis)\.${escapeText(field.replace("#", ""))}\s*=(?!=)`)
      .length > 0;
  return [...new Set([...fields, ...containers])].filter((field) => !isCopyOfProperty(field));
}
