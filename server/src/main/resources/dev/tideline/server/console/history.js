// What this user has run in this browser, whole. It outlasts the nodes' own log, and their restarts.

import { byId, html, table } from './dom.js';
import { self } from './node.js';
import { append, mayHoldSecret } from './editor.js';

const MOST_ENTRIES = 500;
const MOST_CHARACTERS = 1_000_000;
const KEPT_MS = 30 * 86_400_000;
let key = null;

const entries = () => JSON.parse(localStorage.getItem(key) ?? '[]').filter(entry => Date.now() - entry.at < KEPT_MS);

function draw() {
  const words = byId('history-filter').value.toLowerCase();
  byId('past').replaceChildren(...table([
    ['When', '', entry => new Date(entry.at).toLocaleString('en-GB')],
    ['Query', 'wide', entry => html('a', { href: '#editor', title: entry.sql.slice(0, 2000), click: () => append(entry.sql) }, entry.sql.slice(0, 300))],
  ], entries().filter(entry => entry.sql.toLowerCase().includes(words)), 'Nothing so far.', MOST_ENTRIES));
}

function keep(all) {
  let room = MOST_CHARACTERS;
  localStorage.setItem(key, JSON.stringify(all.slice(0, MOST_ENTRIES).filter(entry => (room -= entry.sql.length) > 0)));
  draw();
}

const ready = self.then(({ user }) => { key = `history of ${user}`; keep(entries()); });

export async function remember(sql) {
  await ready;
  if (!mayHoldSecret(sql)) keep([{ sql, at: Date.now() }, ...entries().filter(entry => entry.sql !== sql)]);
}

export const forget = () => ready.then(() => keep([]));

byId('history-filter').addEventListener('input', draw);
byId('forget').addEventListener('click', () => confirm('Forget all of your past queries in this browser?') && forget());
addEventListener('storage', draw);
