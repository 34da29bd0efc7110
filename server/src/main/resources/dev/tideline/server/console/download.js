// Saves the result on the screen as a file, and only if that is whole.

import { byId, count, html } from './dom.js';
import { fileOfRows, runSql } from './node.js';

const FORMATS = ['xlsx', 'csv'];
const KEPT_MS = 60_000;
/** Nodes keep a finished query's snapshot for 30 seconds. */
const TICKET_MS = 20_000;
const LONGEST_VALUE = 2000;
const FORMULA_IN_CSV = '22P04';
const OTHER_FORMS = { raw_csv: 'CSV as it is, for programs', marked_csv: 'CSV with an apostrophe before such text' };
let offered = null;
let busy = null;

function enable() {
  FORMATS.forEach(format => { byId(format).disabled = Boolean(busy) || !offered; });
}

/** Takes the result, its text, whether that may run again, and what shows another result in its place. Null withdraws it. */
export function offerDownload(offer) {
  offered = offer && { ...offer, at: Date.now() };
  if (!busy) byId('downloads').replaceChildren();
  enable();
}

const isWhole = ({ rows, total }) => rows.length >= total && rows.every(row => row.every(value => !(value?.length > LONGEST_VALUE)));

/** With a ticket the node gives the same rows again. Without, it may not, so the screen gets the file's. */
async function runAgain(offer, format, handlers, signal) {
  const again = { rows: [] };
  const ticket = Date.now() - offer.at < TICKET_MS ? offer.result.ticket : null;
  await runSql(offer.sql, format, {
    ...handlers,
    columns: columns => { again.columns = columns; },
    rows: rows => again.rows.push(...rows),
    progress: progress => { again.total = progress.rows; handlers.progress(progress); },
  }, signal, ticket);
  if (ticket) return;
  if (offer === offered) offer.show(again);
  handlers.notice(`The query ran again for this file${offer === offered ? ', and the page now shows the rows of that run' : ''}.`);
}

async function download(format) {
  if (busy || !offered) return;
  const offer = offered;
  const name = `result.${format.split('_').at(-1)}`;
  const status = html('span', {}, 'Downloading. ');
  const line = html('p', { class: 'notice' }, status, html('button', { click: () => busy.abort() }, 'Stop'));
  const parts = [];
  let rows = 0;
  const handlers = {
    file: text => parts.push(new Blob([Uint8Array.from(atob(text), letter => letter.charCodeAt(0))])),
    progress: progress => { rows = progress.rows; status.textContent = `Downloading: ${count(rows, 'row')} so far. `; },
    notice: text => byId('downloads').append(html('p', { class: 'notice' }, text)),
  };
  byId('downloads').replaceChildren(line);
  busy = new AbortController();
  enable();
  try {
    if (!isWhole(offer.result) && !offer.mayRunAgain) {
      throw new Error('The page has only a part of the result, and a script that changes something is not run again. Put the rows in a table, and query that.');
    }
    await (isWhole(offer.result) ? fileOfRows(offer.result, format, handlers, busy.signal) : runAgain(offer, format, handlers, busy.signal));
    const href = URL.createObjectURL(new Blob(parts, { type: 'application/octet-stream' }));
    html('a', { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), KEPT_MS);
    line.replaceChildren(`${name} has all ${count(rows, 'row')}.`);
  } catch (failure) {
    const others = failure.code === FORMULA_IN_CSV && offer === offered ? Object.entries(OTHER_FORMS) : [];
    line.replaceWith(html('p', { class: 'error' }, `No file was saved. ${failure.name === 'AbortError' ? '' : failure.message}`,
      others.flatMap(([other, label]) => [' ', html('button', { id: other, click: () => download(other) }, label)])));
  } finally {
    busy = null;
    enable();
  }
}

FORMATS.forEach(format => byId(format).addEventListener('click', () => download(format)));
