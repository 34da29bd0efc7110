// Pages are built only from elements and text nodes, so no data can ever become markup.

export const byId = id => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(child => child || child === 0));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const empty = text => html('p', { class: 'empty' }, text);
export const tag = (kind, text = kind) => html('span', { class: `tag ${kind}` }, text);
export const number = value => value.toLocaleString('en');
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;
export const duration = millis => (millis < 999.5 ? `${millis.toFixed(millis < 10 ? 1 : 0)} ms` : `${(millis / 1000).toFixed(1)} s`);

/** Each column is [heading, class, value of an item]. Long lists are cut short, and say so. */
export function table(columns, items, ifNone, most = 200) {
  if (items.length === 0) return [empty(ifNone)];
  const row = item => html('tr', {}, columns.map(([, kind, value]) => html('td', { class: kind }, value(item))));
  return [
    html('table', {},
      html('thead', {}, html('tr', {}, columns.map(([heading, kind]) => html('th', { class: kind }, heading)))),
      html('tbody', {}, items.slice(0, most).map(row))),
    ...(items.length > most ? [empty(`and ${number(items.length - most)} more`)] : []),
  ];
}

/** Draws at the next frame, once, however often it is asked. */
export function coalesced(draw) {
  let due = false;
  return () => {
    if (!due) requestAnimationFrame(() => { due = false; draw(); });
    due = true;
  };
}
