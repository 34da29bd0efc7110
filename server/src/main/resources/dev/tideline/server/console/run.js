// Runs the editor's text, and keeps the result's status true.

import { byId, coalesced, count, duration, html, number } from './dom.js';
import { runAndResume } from './resume.js';
import { chosenText } from './editor.js';
import { drawBounds } from './bounds.js';
import { drawChart } from './chart.js';
import { offerDownload } from './download.js';
import { remember } from './history.js';
import { refreshTables } from './tables.js';
import { drawMap } from './map.js';
import { drawPlan } from './plan.js';
import { drawRows } from './rows.js';

const BUTTONS = ['run', 'explain', 'analyze'];
const OUTCOME_UNKNOWN = '40003';
const CANCELLED = '57014';
const MOST_TAGS = 20;
const SILENCE_MS = 3000;

const newResult = () => ({ columns: null, rows: [], total: 0, progress: null, plan: null, startedAt: performance.now() });
let result = newResult();
let cancel = null;
/** What the node has said of the text as a whole: whether it only reads, and whether a COMMIT in it has saved changes. */
let script = {};
let heardAt = 0;

const redraw = coalesced(draw);

function draw() {
  if (cancel) setStatus('incomplete', 'Incomplete', `${soFar()} · ${elapsed()}${silence()}`);
  else if (result.final) showFinal();
  drawMap(result.progress);
  drawBounds(cancel && result.progress?.bounds, result.columns);
  if (byId('chart').hidden) drawRows(result);
  else drawChart(result);
}

function showFinal() {
  if (byId('chart').hidden || total() === result.rows.length) setStatus('final', 'Final', result.final);
  else setStatus('', 'Partial chart', result.final);
}

function setStatus(state, label, summary) {
  byId('result').dataset.state = state;
  if (byId('state').textContent !== label) byId('state').textContent = label;
  byId('summary').textContent = summary;
}

const elapsed = () => duration(performance.now() - result.startedAt);
const total = () => Math.max(result.total, result.rows.length);
const shown = () => (total() > result.rows.length ? ` (the first ${number(result.rows.length)} are here)` : '');
const waitingFor = () => (result.progress?.queued ? 'queued behind other queries'
  : script.onlyReads ? 'planning, or waiting for the catalog’s voters' : 'working');
const soFar = () => (!result.columns ? waitingFor()
  : total() === 0 ? 'no row is certain yet' : `${count(total(), 'row')} so far${shown()}, all certain`);
const silence = () => (performance.now() - heardAt < SILENCE_MS ? ''
  : ` · no word from the node for ${duration(performance.now() - heardAt)}: it may be slow, or waiting for others`);
/** Until the node has parsed it. A word that could write, even in quotes, leaves it in doubt. */
const surelyOnlyReads = sql => !/\b(insert|update|delete|merge|into)\b/i.test(sql)
  && sql.split(';').every(statement => /^\s*((select|with|values|table|set|show)\b|$)/i.test(statement));
const say = (kind, text) => byId('messages').append(html('p', { class: kind }, text));

const showPlan = plan => drawPlan(byId(byId('explained').hidden ? 'plan' : 'explained'), plan);

const handlers = {
  start: () => { heardAt = performance.now(); result = newResult(); showPlan(null); redraw(); },
  plan: plan => { result.plan = plan; showPlan(plan); },
  columns: columns => { result.columns = columns; },
  rows: rows => { heardAt = performance.now(); result.firstRow ??= elapsed(); result.rows.push(...rows); redraw(); },
  progress: progress => { heardAt = performance.now(); result.progress = progress; result.total = progress.rows; redraw(); },
  notice: text => say('notice', text),
  ticket: ticket => { result.ticket = ticket; },
  done: tag => script.done.push(tag),
  reads: only => { script.onlyReads = only; },
  saved: statement => { script.saved = true; say('notice', `The COMMIT in statement ${statement} saved its changes.`); },
};

function succeed(mode, tag) {
  const actual = result.plan?.actual;
  if (script.done.length > 0) say('notice', `Before the last statement: ${script.done.slice(0, MOST_TAGS).join('; ')}${script.done.length > MOST_TAGS ? '; …' : ''}`);
  if (actual) {
    setStatus('', 'Analyzed', `${count(actual.rows, 'row')} · planned after ${duration(actual.planning_ms)} · final after ${duration(actual.final_ms)}`);
  } else if (mode !== 'run') {
    setStatus('', 'Explained', 'The query was not run.');
  } else if (result.columns) {
    result.final = `${count(total(), 'row')}${shown()} · ${result.firstRow ? `first after ${result.firstRow} · ` : ''}final after ${elapsed()}`;
  } else {
    setStatus('final', 'Done', `${tag} · ${elapsed()}`);
  }
}

function showRunAgain(again) {
  Object.assign(result, again);
  result.final = `${count(total(), 'row')}${shown()} · as in the file`;
  draw();
}

function fail(failure) {
  const cancelled = failure.name === 'AbortError';
  const rows = total() === 0 ? 'No result.' : `Incomplete: ${count(total(), 'row')}${shown()}, all true, but not the whole answer.`;
  const isStopped = failure.code === CANCELLED && !failure.message.includes('timeout');
  const lost = failure instanceof TypeError;
  const inDoubt = failure.code === OUTCOME_UNKNOWN || ((cancelled || lost) && !script.onlyReads);
  setStatus('failed', inDoubt ? 'Outcome unknown' : script.saved ? 'Partly saved' : cancelled || isStopped ? 'Cancelled' : 'Failed', rows);
  if (!cancelled) say('error', lost ? 'The connection to the node was lost.' : failure.message);
  if (inDoubt) say('notice', 'Its changes may have been saved all the same. Check before you run it again.');
  else if (script.saved) say('notice', 'Nothing after that was saved. Run only the statements that follow it again.');
}

function setRunning(controller) {
  cancel = controller;
  BUTTONS.forEach(id => { byId(id).disabled = Boolean(cancel); });
  byId('cancel').disabled = !cancel;
  draw();
}

async function run(mode) {
  if (cancel) return;
  byId('messages').replaceChildren();
  byId('explained').hidden = mode === 'run';
  byId('editor-page').classList.toggle('explaining', mode !== 'run');
  byId('link-news').replaceChildren();
  const sql = chosenText();
  script = { onlyReads: mode !== 'run' || surelyOnlyReads(sql), done: [] };
  handlers.start();
  setRunning(new AbortController());
  const clock = setInterval(redraw, 100);
  remember(sql);
  offerDownload(null);
  try {
    succeed(mode, await runAndResume(sql, mode, handlers, cancel.signal));
    if (!script.onlyReads) refreshTables();
    if (result.columns) offerDownload({ sql, result, show: showRunAgain, mayRunAgain: script.onlyReads });
  } catch (failure) {
    fail(failure);
  } finally {
    clearInterval(clock);
    setRunning(null);
  }
}

/** Another text is in the editor, which the rows on the screen must not seem to answer. */
export function clearResult() {
  if (cancel) return;
  byId('messages').replaceChildren();
  offerDownload(null);
  handlers.start();
  setStatus('', 'Ready', '');
}

export function showAs(view) {
  for (const each of ['table', 'chart']) {
    byId(each).hidden = each !== view;
    byId(`as-${each}`).setAttribute('aria-pressed', each === view);
  }
  draw();
}

// A quick write ends before the second click of a double click, or a held key's next repeat.
BUTTONS.forEach(mode => byId(mode).addEventListener('click', event => event.detail <= 1 && run(mode)));
byId('run').addEventListener('keydown', event => event.key === 'Enter' && event.repeat && event.preventDefault());
['table', 'chart'].forEach(view => byId(`as-${view}`).addEventListener('click', () => showAs(view)));
byId('cancel').addEventListener('click', () => cancel.abort());
byId('table').addEventListener('scroll', redraw);
new ResizeObserver(redraw).observe(byId('chart'));
byId('sql').addEventListener('keydown', event => event.key === 'Enter' && (event.ctrlKey || event.metaKey) && !event.repeat && run('run'));
showPlan(null);
draw();
