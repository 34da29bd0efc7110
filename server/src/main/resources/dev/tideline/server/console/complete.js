// Offers names for the word that is being typed: columns of the tables that the text names, then tables, then keywords.

import { byId, html } from './dom.js';
import { KEYWORDS, insert } from './editor.js';
import { knownRelations } from './tables.js';

const MOST_OFFERS = 8;
const area = byId('sql');
const list = byId('offers');
let offers = [];
let chosen = 0;

const plain = name => name.replaceAll('"', '').toLowerCase();

function candidates(word) {
  const text = plain(area.value);
  const afterDot = word.slice(word.lastIndexOf('.') + 1);
  const matching = (names, typed) => [...new Set(names)]
    .filter(name => plain(name).startsWith(plain(typed)) && plain(name) !== plain(typed)).map(name => ({ name, replaces: typed.length }));
  const named = knownRelations().filter(relation => text.includes(plain(relation.sql)));
  return [
    ...matching(named.flatMap(relation => relation.columns.map(column => column.sql)), afterDot),
    ...matching(knownRelations().map(relation => relation.sql), word),
    ...matching(KEYWORDS.map(keyword => keyword.toUpperCase()), word),
  ].slice(0, MOST_OFFERS);
}

function show(some, index = 0) {
  offers = some;
  chosen = index;
  list.replaceChildren(...offers.map((offer, at) =>
    html('span', { role: 'option', 'aria-selected': at === chosen, mousedown: event => { event.preventDefault(); take(offer); } }, offer.name)));
}

function take({ name, replaces }) {
  area.selectionStart -= replaces;
  insert(name);
  show([]);
}

area.addEventListener('input', () => {
  const [word] = area.value.slice(0, area.selectionStart).slice(-200).match(/[\p{L}\p{N}_."]*$/u);
  show(word.length < 2 ? [] : candidates(word));
});

// Enter never takes an offer, so typing is never changed unasked.
area.addEventListener('keydown', event => {
  if (offers.length === 0) return;
  if (event.key === 'Tab' && !event.shiftKey) take(offers[chosen]);
  else if (event.key === 'ArrowDown') show(offers, (chosen + 1) % offers.length);
  else return show([]);
  event.preventDefault();
});
['blur', 'click'].forEach(name => area.addEventListener(name, () => show([])));
