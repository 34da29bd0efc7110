// Runs a query again, for a file of all its rows. The file is saved only if the result is final.

import { byId, count, html } from './dom.js';
import { runSql } from './node.js';

const FORMATS = ['xlsx', 'csv'];
const KEPT_MS = 60_000;
let offered = null;
let busy = false;

/** Takes the text whose result can be downloaded, or null. */
export function offerDownload(sql) {
  offered = sql;
  FORMATS.forEach(format => { byId(format).disabled = busy || !offered; });
}

async function download(format) {
  const cancel = new AbortController();
  const status = html('span', {}, 'Downloading. ');
  const line = html('p', { class: 'notice' }, status, html('button', { click: () => cancel.abort() }, 'Stop'));
  const parts = [];
  let rows = 0;
  byId('downloads').replaceChildren(line);
  busy = true;
  offerDownload(offered);
  try {
    await runSql(offered, format, {
      file: text => parts.push(new Blob([Uint8Array.from(atob(text), letter => letter.charCodeAt(0))])),
      progress: progress => { rows = progress.rows; status.textContent = `Downloading: ${count(rows, 'row')} so far. `; },
      notice: text => byId('downloads').append(html('p', { class: 'notice' }, text)),
    }, cancel.signal);
    const href = URL.createObjectURL(new Blob(parts, { type: 'application/octet-stream' }));
    html('a', { href, download: `result.${format}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), KEPT_MS);
    line.replaceChildren(`result.${format} has all ${count(rows, 'row')}.`);
  } catch (failure) {
    line.replaceWith(html('p', { class: 'error' }, `No file was saved. ${failure.name === 'AbortError' ? '' : failure.message}`));
  } finally {
    busy = false;
    offerDownload(offered);
  }
}

FORMATS.forEach(format => byId(format).addEventListener('click', () => download(format)));
