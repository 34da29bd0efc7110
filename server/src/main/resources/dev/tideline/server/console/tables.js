// The tables and views that this user may see, with their columns. A click puts a name into the editor.

import { byId, empty, html, number } from './dom.js';
import { get } from './node.js';
import { insert } from './editor.js';

const MOST_LISTED = 200;
const pane = byId('relations');
const opened = new Set();
let relations = [];

export const knownRelations = () => relations;

const inserting = (sql, label) => html('button', { class: 'name', title: `Insert ${sql}`, click: event => { event.preventDefault(); insert(sql); } }, label);

function entry(relation, words) {
  const columns = () => relation.columns.map(column => html('p', {}, inserting(column.sql, column.sql), html('span', { class: 'quiet' }, column.type)));
  const details = html('details', {
    toggle: () => {
      opened[details.open ? 'add' : 'delete'](relation.sql);
      if (details.childElementCount === 1) details.append(...columns());
    },
  }, html('summary', {}, relation.sql, html('span', { class: 'quiet' }, relation.isView && 'view ', inserting(relation.sql, 'insert'))));
  details.open = opened.has(relation.sql) || !relation.sql.toLowerCase().includes(words);
  return details;
}

function draw() {
  const words = byId('relation-filter').value.toLowerCase();
  const chosen = relations.filter(relation => [relation, ...relation.columns].some(named => named.sql.toLowerCase().includes(words)));
  pane.replaceChildren(...chosen.slice(0, MOST_LISTED).map(relation => entry(relation, words)));
  if (chosen.length === 0) pane.append(empty('No table or column matches.'));
  if (chosen.length > MOST_LISTED) pane.append(empty(`and ${number(chosen.length - MOST_LISTED)} more`));
}

export async function refreshTables() {
  try {
    relations = await get('relations');
    draw();
  } catch (failure) {
    pane.prepend(empty(`This may be out of date. ${failure.message}`));
  }
}

byId('relation-filter').addEventListener('input', () => { opened.clear(); draw(); });
byId('refresh-tables').addEventListener('click', refreshTables);
addEventListener('focus', refreshTables);
refreshTables();
