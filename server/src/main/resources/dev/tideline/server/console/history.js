// What this user has run in this browser, whole. It outlasts the nodes' own log, and their restarts.

import { byId, html, table } from './dom.js';
import { onSignOut, self } from './session.js';
import { draft, mayHoldSecret, replaceDraft } from './editor.js';

const MOST_ENTRIES = 500;
const MOST_CHARACTERS = 1_000_000;
const KEPT_MS = 30 * 86_400_000;
let key = null;

const entries = () => JSON.parse(localStorage.getItem(key) ?? '[]').filter(entry => Date.now() - entry.at < KEPT_MS);

function draw() {
  const words = byId('history-filter').value.toLowerCase();
  byId('past').replaceChildren(...table([
    ['When', '', entry => new Date(entry.at).toLocaleString('en-GB')],
    ['Query', 'wide', entry => html('a', { href: '#editor', title: entry.sql.slice(0, 2000), click: event => pick(entry.sql, event) }, entry.sql.slice(0, 300))],
    ['', 'quiet', entry => entry.isDraft && 'not run'],
  ], entries().filter(entry => entry.sql.toLowerCase().includes(words)), 'Nothing so far.', MOST_ENTRIES));
}

function keep(all) {
  let room = MOST_CHARACTERS;
  localStorage.setItem(key, JSON.stringify(all.slice(0, MOST_ENTRIES).filter(entry => (room -= entry.sql.length) > 0)));
  draw();
}

const ready = self.then(({ user, signIn }) => {
  key = `history of ${user}`;
  const signInKey = `sign-in of ${user}`;
  // She may have signed out on another node since.
  const isCurrent = () => (localStorage.getItem(signInKey) ?? signIn) === signIn;
  keep(isCurrent() || !signIn ? entries() : []);
  if (signIn) localStorage.setItem(signInKey, signIn);
  onSignOut(() => isCurrent() && keep([]));
});

export async function remember(sql, isDraft = false) {
  await ready;
  if (!mayHoldSecret(sql)) keep([{ sql, at: Date.now(), isDraft }, ...entries().filter(entry => entry.sql !== sql)]);
}

/** Puts a query in the draft's place, so that Run can run nothing else. The draft is kept here. Tells whether it did. */
export function pick(sql, click) {
  const old = draft();
  if (mayHoldSecret(old) && !confirm('Your draft may hold a secret, so History will not keep it. Replace it?')) {
    click?.preventDefault();
    return false;
  }
  if (old.trim() && !entries().some(entry => entry.sql === old)) remember(old, true);
  replaceDraft(sql);
  return true;
}

byId('history-filter').addEventListener('input', draw);
byId('forget').addEventListener('click', () => confirm('Forget all of your past queries in this browser?') && keep([]));
addEventListener('storage', draw);
