// Builds the page's elements. All values enter it as text nodes, never as markup.

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => (count == null ? null : Math.round(count).toLocaleString());
export const formatStall = (stallMs) => `${Number(stallMs.toPrecision(3)).toLocaleString()} ms`;

/** Omits the date if it is today's. */
export function formatTime(timeMs) {
  const time = new Date(timeMs);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString() : time.toLocaleString();
}

export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => child ?? "–"));
  return element;
}

/** `className` is good, warning, bad or stale. */
export function createState(className, text) {
  return Object.assign(createElement("span", text), { className });
}

export function createServiceLink(service) {
  const href = `#${new URLSearchParams({ service })}`;
  return Object.assign(createElement("a", service), { href });
}

/** Renders `rows`. `columns` maps each heading to a function from a row to its cell. */
export function renderTable(id, rows, columns, emptyContent = "None") {
  const createRow = (tag, cells) =>
    createElement("tr", ...cells.map((cell) => createElement(tag, cell)));
  const body = rows.map((row) => createRow("td", Object.values(columns).map((get) => get(row))));
  const table = createElement("table", createRow("th", Object.keys(columns)), ...body);
  const content = rows.length ? table : createElement("p", emptyContent);
  updateChildren(getElement(id), [content]);
}

export function renderFigures(figures) {
  const createFigure = ([name, value]) =>
    createElement("div", createElement("dt", name), createElement("dd", value));
  updateChildren(getElement("summary"), Object.entries(figures).map(createFigure));
}

export function renderText(id, text) {
  updateChildren(getElement(id), [document.createTextNode(text)]);
}

/** Changes only the nodes that differ, so that the others keep the focus and the text selection. */
function updateChildren(parent, children) {
  const keys = new Set(children.map(getKey));
  for (const old of [...parent.childNodes]) if (!keys.has(getKey(old))) old.remove();
  children.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (!old || getKey(old) !== getKey(child)) parent.insertBefore(child, old ?? null);
    else if (old.cloneNode().isEqualNode(child.cloneNode())) updateChildren(old, [...child.childNodes]);
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** A row is identified by its first cell, so that a new row above it does not change it. */
const getKey = (node) => (node.nodeName === "TR" ? node.firstChild.textContent : node.nodeName);
