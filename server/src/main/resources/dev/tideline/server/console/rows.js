// The result as a table. Rows are never retracted, so they are only ever appended: more as the reader scrolls.

import { byId, html } from './dom.js';

const PAGE = 200;
const pane = byId('table');
let drawn = null;
let body;

const cell = (value, column) => html('td', { class: value === null ? 'null' : column.number ? 'number' : '' }, value ?? 'NULL');

/** The first page is drawn whole, so that a short result never lacks its last rows. */
export function drawRows({ columns, rows }) {
  if (columns !== drawn) {
    drawn = columns;
    body = html('tbody');
    const headings = columns?.map(column => html('th', { class: column.number ? 'number' : '', title: column.kind }, column.name));
    pane.replaceChildren(columns ? html('table', {}, html('thead', {}, html('tr', {}, html('th'), headings, html('th'))), body) : '');
  }
  if (columns && (body.childElementCount < PAGE || pane.scrollTop + 3 * innerHeight > pane.scrollHeight)) {
    const from = body.childElementCount;
    body.append(...rows.slice(from, from + PAGE).map((row, index) =>
      html('tr', {}, html('td', { class: 'number' }, from + index + 1), row.map((value, at) => cell(value, columns[at])), html('td'))));
  }
}
