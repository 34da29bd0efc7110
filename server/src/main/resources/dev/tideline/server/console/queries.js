// The queries of the whole cluster that this user may see.

import { byId, count, duration, html, number, table, tag } from './dom.js';
import { poll, runSql } from './node.js';
import { setText } from './editor.js';

let queries = [];

async function cancel(query, button) {
  button.disabled = true;
  try {
    await runSql(`CANCEL QUERY ${query.id} ON NODE ${query.node}`);
    refresh();
  } catch (failure) {
    button.replaceWith(html('span', { class: 'quiet', title: failure.message }, 'not cancelled'));
  }
}

const COLUMNS = [
  ['State', '', query => tag(query.state)],
  ['Started', '', query => new Date(query.startedMicros / 1000).toLocaleTimeString('en-GB')],
  ['User', '', query => query.user],
  ['Query', 'wide', query => [
    html('a', { href: '#editor', title: query.text, click: () => setText(query.text) }, query.text),
    query.error && html('p', { class: 'error', title: query.error }, query.error)]],
  ['Node', 'number', query => query.node],
  ['Rows', 'number', query => number(query.rows)],
  ['First row', 'number', query => (query.firstRowMillis === null ? '' : duration(query.firstRowMillis))],
  ['Time', 'number', query => duration(query.elapsedMillis)],
  ['Retries', 'number', query => number(query.counts.retries)],
  ['Hedges', 'number', query => number(query.counts.hedges)],
];
const CANCEL = ['', '', query => html('button', { click: event => cancel(query, event.target) }, 'Cancel')];
const hasEnded = query => ['final', 'failed', 'cancelled'].includes(query.state);

function draw() {
  const words = byId('query-filter').value.toLowerCase();
  const chosen = queries.filter(query => `${query.state} ${query.user} ${query.text}`.toLowerCase().includes(words));
  const running = chosen.filter(query => !hasEnded(query));
  byId('running-count').textContent = count(running.length, 'statement');
  byId('running').replaceChildren(...table([...COLUMNS, CANCEL], running, 'Nothing is running.'));
  byId('ended').replaceChildren(...table(COLUMNS, chosen.filter(hasEnded).reverse(), 'None so far.'));
}

const refresh = poll('queries', byId('queries-page'), byId('queries-error'), latest => { queries = latest; draw(); });
byId('query-filter').addEventListener('input', draw);
