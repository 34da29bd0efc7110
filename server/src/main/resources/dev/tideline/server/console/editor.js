import { byId, html } from './dom.js';
import { self } from './session.js';

export const KEYWORDS = `all analyze and as asc between by case cast create cross date desc distinct drop else end except exists explain false filter from
  full group having in inner insert intersect interval into is join left like limit not null offset on or order over partition recursive right select
  set table then timestamp true union using values view when where with`.split(/\s+/);
const TOKEN = /(--.*|\/\*[^]*?\*\/)|('[^']*'?|\b\d[\d.]*)|("[^"]*"?|\w+|[^])/g;

const area = byId('sql');

export const mayHoldSecret = sql => /(?<![a-z])(password|secret|credential)s?(?![a-z])/i.test(sql);

function colour() {
  const pieces = [...area.value.matchAll(TOKEN)].map(([text, comment, literal]) => {
    const kind = comment ? 'comment' : literal ? 'literal' : KEYWORDS.includes(text.toLowerCase()) && 'keyword';
    return kind ? html('span', { class: kind }, text) : text;
  });
  const copy = document.createDocumentFragment();
  pieces.forEach(piece => copy.append(piece));
  area.previousElementSibling.replaceChildren(copy, '\n');
  // The browser keeps this on disk, and brings it back with the tab.
  if (mayHoldSecret(area.value)) sessionStorage.removeItem('sql');
  else sessionStorage.setItem('sql', area.value);
}

/** Replaces the selection. */
export function insert(text) {
  area.setRangeText(text, area.selectionStart, area.selectionEnd, 'end');
  area.focus();
  colour();
}

export const draft = () => area.value;

export function replaceDraft(sql) {
  area.value = sql;
  colour();
}

export const chosenText = () => area.value.slice(area.selectionStart, area.selectionEnd).trim() || area.value;

area.addEventListener('input', colour);
// The tab may have been left with another user's draft.
self.then(({ signIn }) => {
  const kept = sessionStorage.getItem('sign-in') === signIn ? sessionStorage.getItem('sql') : null;
  sessionStorage.setItem('sign-in', signIn);
  replaceDraft(area.value || (kept ?? 'SELECT * FROM system.tables'));
});
