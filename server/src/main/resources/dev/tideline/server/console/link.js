// A link carries a query and its chart after the #, which no server or log gets. Opening one runs nothing.

import { byId, html } from './dom.js';
import { runSql } from './node.js';
import { chosenText, mayHoldSecret } from './editor.js';
import { chartChoice, preferChart } from './chart.js';
import { pick } from './history.js';
import { clearResult, showAs } from './run.js';

const START = '#editor?';

const say = (kind, ...parts) => byId('link-news').replaceChildren(html('p', { class: kind }, parts));

/** The node parses it, so that no write can hide in a query that someone else has sent. */
const check = sql => runSql(sql, 'check');

async function make() {
  const sql = chosenText();
  try {
    if (mayHoldSecret(sql)) throw new Error('The text may hold a secret.');
    await check(sql);
  } catch (failure) {
    say('error', `No link was made. ${failure.message}`);
    return;
  }
  const isChart = !byId('chart').hidden;
  // The view comes last, so that a link which was cut short is not taken for a shorter query.
  const parts = new URLSearchParams({ sql, ...isChart && chartChoice(), view: isChart ? 'chart' : 'table' });
  const link = `${location.origin}/console${START}${parts}`;
  const isCopied = await navigator.clipboard?.writeText(link).then(() => true, () => false);
  const field = html('input', { id: 'made-link', readonly: '', 'aria-label': 'Link', value: link, focus: () => field.select() });
  say('notice', isCopied ? 'Copied. ' : 'Copy this. ', 'It has the text and no rows: whoever opens it runs it with their own rights. ', field);
}

export async function openLink() {
  if (!location.hash.startsWith(START)) return;
  const parts = new URLSearchParams(location.hash.slice(START.length));
  // A reload must not put it back over later edits.
  history.replaceState(null, '', '#editor');
  const [sql, view] = [parts.get('sql'), parts.get('view')];
  try {
    if (!sql || !['table', 'chart'].includes(view)) throw new Error('It has been cut short.');
    await check(sql);
  } catch (failure) {
    say('error', `The link was not opened. ${failure.message}`);
    return;
  }
  if (!pick(sql)) return;
  preferChart({ value: parts.get('value'), by: parts.get('by') });
  clearResult();
  showAs(view);
  say('notice', 'This query came from a link, and has not been run. Read it, and press Run.');
}

byId('link').addEventListener('click', make);
