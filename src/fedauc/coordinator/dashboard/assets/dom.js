"use strict";
// Builds and updates elements. Children that are strings become text nodes, so they are never markup.

function createElement(tag, attributes = {}, ...children) {
  const isSvg = ["svg", "line", "path", "circle", "text"].includes(tag);
  const element = isSvg
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Makes the children of `target` equal those of `source`, but keeps each node that has the same tag
// and `data-key`. So a refresh keeps the focus, the selection, scroll offsets and a click in progress.
function patchChildren(target, source) {
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const unmatched = Map.groupBy(target.childNodes, getKey);
  const children = [...source.childNodes].map((node) => {
    const current = unmatched.get(getKey(node))?.shift();
    if (current && !current.isEqualNode(node)) patchNode(current, node);
    return current ?? node;
  });
  for (const node of [...unmatched.values()].flat()) node.remove();
  let next = target.firstChild;
  for (const node of children) {
    if (node === next) next = next.nextSibling;
    else target.insertBefore(node, next);
  }
}

function patchNode(target, source) {
  if (target.nodeType === Node.TEXT_NODE) {
    target.data = source.data;
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  patchChildren(target, source);
}

function setContent(id, ...children) {
  patchChildren(document.getElementById(id), createElement("div", {}, ...children));
}

const createNote = (text) => createElement("div", { class: "muted" }, text);
const createBadge = (text, color) => createElement("span", { class: `badge ${color}` }, text);
const createLines = (lines) =>
  createElement("div", {}, ...lines.filter(Boolean).map((line) => createElement("div", {}, line)));

// The first cell of a row is its key. A narrow screen shows each cell beside its `data-label`.
function createTable(headings, rows, emptyText) {
  if (!rows.length) return createNote(emptyText);
  const createRow = (cells) => createElement("tr", { "data-key": cells[0] },
    ...cells.map((cell, index) => createElement("td", { "data-label": headings[index] }, cell)));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text)))),
    createElement("tbody", {}, ...rows.map(createRow)));
}

// `entries` is [[term, value]]. An entry without a value is left out.
function createDefinitionList(entries) {
  return createElement("dl", {}, ...entries.filter(([, value]) => value).flatMap(([term, value]) =>
    [createElement("dt", {}, term), createElement("dd", {}, value)]));
}

const formatCount = (value) => value.toLocaleString("en-US");
const formatPercent = (value) => `${(100 * value).toFixed(1)}%`;
const formatRate = (value) => `${+(100 * value).toPrecision(3)}%`;
const formatSigned = (value) => `${value < 0 ? "−" : "+"}${Math.abs(value).toFixed(4)}`;
const formatDigest = (digest) => digest?.slice(0, 12) ?? "";
const formatTime = (seconds) => `${new Date(1000 * seconds).toISOString().slice(0, 19).replace("T", " ")} UTC`;
