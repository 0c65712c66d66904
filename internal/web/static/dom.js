// Strings become text nodes here, never markup.

export const $ = id => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const count = n => Math.round(n).toLocaleString('en');

// table takes columns of {name, type}, and cells that are values or elements.
export function table(columns, rows) {
  const cell = (value, i) => value === null
    ? el('td', {class: `null ${columns[i].type}`}, 'NULL')
    : el('td', {class: columns[i].type, ...value.length > 50 && {title: value}}, value instanceof Node ? value : String(value));
  return el('table', {},
    el('thead', {}, el('tr', {}, ...columns.map(c => el('th', {class: c.type}, c.name)))),
    el('tbody', {}, ...rows.map(row => el('tr', {}, ...row.map(cell)))));
}
