// One numeric column against another column: bars for names, and a line or dots for times and numbers.

import { byId, empty, html, number, svg } from './dom.js';

const MOST_BARS = 24;
const LEAST_WIDTH = 320;
const pane = byId('chart');
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 4 }).format;
const PACKED_DAY = /^((?:19|20)\d\d)(0[1-9]|1[0-2])([0-2]\d|3[01])$/;
const ISO_TIME = /^\d{4}-\d\d(-\d\d([ T]\d\d:\d\d.*)?)?$/;
const asIso = text => text.replace(PACKED_DAY, '$1-$2-$3');
/** Days from to_char, and keys such as 20260101, count too. */
const holdsTimes = (column, labels) => ['DATE', 'TIMESTAMP', 'TIMESTAMPTZ'].includes(column.kind)
  || (labels.length > 1 && labels.every(label => ISO_TIME.test(asIso(label)) && Number.isFinite(parseTime(asIso(label)))));
const withOffset = text => (/[+-]\d\d$/.test(text) ? `${text}:00` : /[+-]\d\d:\d\d$/.test(text) ? text : `${text}Z`);
const parseTime = text => Date.parse(text.length > 10 ? withOffset(text.replace(' ', 'T')) : text);

let drawn = {};
/** The names of the columns that were last chosen, here or by a link. */
let preferred = {};

/** Maps the range of some values onto a range of pixels. */
function scale(values, from, to) {
  const low = Math.min(...values);
  const high = Math.max(...values);
  return Object.assign(value => from + ((to - from) * (value - low)) / (high - low || 1), { low, high });
}

function roundTicks({ low, high }) {
  const rough = (high - low || 1) / 6;
  const step = [1, 2, 5, 10].map(factor => factor * 10 ** Math.floor(Math.log10(rough))).find(size => size >= rough);
  return Array.from({ length: 7 }, (_, index) => (Math.ceil(low / step) + index) * step).filter(tick => tick <= high);
}

/** Short labels, unless those would be alike. */
function labelled(ticks) {
  const isClear = new Set(ticks.map(tick => compact(tick))).size === ticks.length;
  return ticks.map(tick => [tick, isClear ? compact(tick) : String(Number(tick.toPrecision(15)))]);
}

function bars(points, width) {
  const shown = points.length > MOST_BARS ? points.toSorted((a, b) => Math.abs(b.y) - Math.abs(a.y)).slice(0, MOST_BARS) : points;
  const left = 16 + 7 * Math.min(26, Math.max(...shown.map(point => point.label.length)));
  const x = scale([0, ...shown.map(point => point.y)], left, width - 70);
  return [
    svg('svg', { viewBox: `0 0 ${width} ${22 * shown.length}` }, shown.map((point, index) =>
      svg('g', { transform: `translate(0 ${22 * index})` },
        svg('title', {}, `${point.label}: ${point.text}`),
        svg('text', { x: left - 8, y: 14, 'text-anchor': 'end' }, point.label.length > 26 ? `${point.label.slice(0, 25)}…` : point.label),
        svg('rect', { x: Math.min(x(0), x(point.y)), y: 2, width: Math.abs(x(point.y) - x(0)), height: 16, rx: 2 }),
        svg('text', { x: Math.max(x(0), x(point.y)) + 6, y: 14 }, compact(point.y))))),
    shown.length < points.length ? empty(`The largest ${MOST_BARS} of ${number(points.length)}.`) : '',
  ];
}

/** The stretches between NULLs. */
function stretches(points) {
  const all = [[]];
  points.forEach(point => (Number.isFinite(point.y) ? all.at(-1).push(point) : all.push([])));
  return all.filter(stretch => stretch.length > 1);
}

function plot(all, isTime, width) {
  const placed = all
    .map(point => ({ ...point, x: isTime ? parseTime(asIso(point.label)) : Number(point.label) }))
    .filter(point => Number.isFinite(point.x))
    .sort((a, b) => a.x - b.x);
  const points = placed.filter(point => Number.isFinite(point.y));
  if (points.length === 0) return [empty('There is nothing to draw.')];
  const x = scale(points.map(point => point.x), 60, width - 50);
  const y = scale([0, ...points.map(point => point.y)], 370, 16);
  const isSeries = isTime && new Set(points.map(point => point.x)).size === points.length;
  const labels = isTime
    ? [0, 0.25, 0.5, 0.75, 1].map(share => points.find(point => point.x >= x.low + share * (x.high - x.low)))
      .map(point => [point.x, x.high - x.low > 2 * 864e5 || point.label.length <= 10 ? point.label.slice(0, 10) : point.label.slice(5, 16)])
    : labelled(roundTicks(x));
  return [svg('svg', { viewBox: `0 0 ${width} 400` },
    roundTicks(y).flatMap(tick => [
      svg('line', { x1: 60, x2: width - 50, y1: y(tick), y2: y(tick) }),
      svg('text', { x: 52, y: y(tick) + 4, 'text-anchor': 'end' }, compact(tick))]),
    labels.map(([at, label]) => svg('text', { x: x(at), y: 392, 'text-anchor': 'middle' }, label)),
    isSeries && stretches(placed).map(stretch => svg('polyline', { points: stretch.map(point => `${x(point.x)},${y(point.y)}`).join(' ') })),
    points.map(point => svg('circle', { cx: x(point.x), cy: y(point.y), r: points.length > 300 ? 1.5 : 3 },
      svg('title', {}, `${point.label}: ${point.text}`))))];
}

function drawFigure() {
  const { columns, rows, up, across, figure } = drawn;
  const all = rows.map(row => ({ label: row[across.value] ?? 'NULL', text: row[up.value], y: parseFloat(row[up.value]) }));
  const points = all.filter(point => Number.isFinite(point.y));
  const column = columns[across.value];
  const width = Math.max(pane.clientWidth - 28, LEAST_WIDTH);
  const isTime = holdsTimes(column, rows.map(row => row[across.value]).filter(label => label !== null));
  const isContinuous = isTime || (column.number && points.length > MOST_BARS);
  figure.replaceChildren(...(points.length === 0 ? [empty('There is nothing to draw.')] : isContinuous ? plot(all, isTime, width) : bars(points, width)));
  Object.assign(drawn, { count: rows.length, paneWidth: pane.clientWidth });
}

export const chartChoice = () => (drawn.columns
  ? { value: drawn.columns[drawn.up.value].name, by: drawn.columns[drawn.across.value].name }
  : Object.fromEntries(Object.entries(preferred).filter(([, name]) => name)));

export function preferChart(names) {
  preferred = names;
  drawn = {};
}

function chooser(label, columns, allowed, wanted, usual) {
  const change = () => { preferred = chartChoice(); drawFigure(); };
  const select = html('select', { 'aria-label': label, change },
    columns.map((column, index) => allowed(column) && html('option', { value: index }, column.name)));
  const named = columns.findIndex(column => allowed(column) && column.name === wanted);
  select.value = named < 0 ? usual : named;
  return select;
}

export function drawChart({ columns, rows, total }) {
  if (!columns?.some(column => column.number)) {
    drawn = {};
    pane.replaceChildren(empty(columns ? 'A chart needs a column of numbers.' : 'The chart appears here once the query has rows.'));
    return;
  }
  if (columns !== drawn.columns) {
    const up = chooser('Value', columns, column => column.number, preferred.value, columns.findLastIndex(column => column.number));
    const across = chooser('By', columns, () => true, preferred.by, Math.max(0, columns.findIndex(column => !column.number)));
    drawn = { columns, rows, up, across, cut: html('p', { class: 'error' }), figure: html('div') };
    pane.replaceChildren(html('div', { class: 'bar' }, up, 'by', across), drawn.cut, drawn.figure);
  }
  drawn.cut.hidden = total <= rows.length;
  drawn.cut.textContent = drawn.cut.hidden ? '' : `This chart has only the first ${number(rows.length)} of ${number(total)} rows. Group them, or use ORDER BY and LIMIT.`;
  if (drawn.count !== rows.length || drawn.paneWidth !== pane.clientWidth) drawFigure();
}
