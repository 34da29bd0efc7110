// What is known of the rows that wait. These are bounds and never results, so they have a pane of their own.

import { byId, count, html, table } from './dom.js';

const pane = byId('bounds');
let drawn = null;

/** The dots of a column stand one above another. */
function text(bounds) {
  const width = Math.max(...bounds.map(bound => (bound.exact ? 0 : (bound.high ?? '?').length)));
  return ({ low, high, exact, nullable }) => (exact ? low ?? html('span', { class: 'null' }, 'NULL')
    : html('span', { class: 'span' }, nullable && html('span', { class: 'null' }, 'NULL or '), `${low ?? '?'} … ${(high ?? '?').padStart(width)}`));
}

const places = ({ bestPlace, worstPlace }) => (bestPlace === null ? ''
  : bestPlace === worstPlace ? `${bestPlace}` : `${bestPlace} … ${worstPlace ?? '?'}`);

/** Draws each of a column's bounds on one scale, which includes zero. An open side runs off the end. */
function gauge(bounds) {
  const ends = bounds.flatMap(bound => [bound.low, bound.high]).filter(end => end !== null).map(Number).filter(Number.isFinite);
  const from = Math.min(0, ...ends);
  const length = 1.1 * (Math.max(0, ...ends) - from) || 1;
  const at = (end, otherwise) => (end !== null && Number.isFinite(Number(end)) ? 100 * (end - from) / length : otherwise);
  return ({ low, high, exact }) => {
    if (exact && low === null) return '';
    const mark = html('i', { class: `${low === null ? 'open-low' : ''} ${high === null ? 'open-high' : ''}` });
    mark.style.left = `${at(low, 0)}%`;
    mark.style.right = `${100 - at(high, 100)}%`;
    return html('span', { class: 'gauge' }, mark);
  };
}

function columnsOf(rows, headings) {
  const all = rows.some(row => row.bestPlace !== null) ? [['place', 'quiet', places]] : [];
  headings.forEach((heading, at) => {
    const bounds = rows.map(row => row.values[at]);
    const draws = [text(bounds), ...(heading.number && !bounds.every(bound => bound.exact) ? [gauge(bounds)] : [])];
    all.push([heading.name, heading.number ? 'number' : '', row => draws.map(draw => draw(row.values[at]))]);
  });
  return [...all, ['', 'rest', row => (row.certain ? '' : '*')]];
}

export function drawBounds(report, headings) {
  if (report === drawn) return;
  drawn = report;
  pane.hidden = !report?.rows.length;
  if (pane.hidden) return;
  const notes = [report.others > 0 && `${count(report.others, 'row')} not shown`, report.moreMayAppear && 'more rows may appear',
    !report.rows.every(row => row.certain) && '* may not be in the result'];
  pane.replaceChildren(
    html('div', { class: 'bar' }, html('h2', {}, 'Bounds'),
      html('span', { class: 'quiet' }, 'Not results yet. The final values are certain to lie within these.')),
    html('div', { class: 'scroll' }, table(columnsOf(report.rows, headings), report.rows)),
    html('p', { class: 'empty' }, notes.filter(Boolean).join(' · ')));
}
