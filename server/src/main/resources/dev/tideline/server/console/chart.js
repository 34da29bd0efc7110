// One numeric column against another column: bars for names, and a line or dots for times and numbers.

import { byId, empty, html, number, svg } from './dom.js';

const MOST_BARS = 24;
const pane = byId('chart');
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 4 }).format;
const isTime = column => ['DATE', 'TIMESTAMP', 'TIMESTAMPTZ'].includes(column.kind);
const withOffset = text => (/[+-]\d\d$/.test(text) ? `${text}:00` : /[+-]\d\d:\d\d$/.test(text) ? text : `${text}Z`);
const parseTime = text => Date.parse(text.length > 10 ? withOffset(text.replace(' ', 'T')) : text);

let drawn = {};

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

function plot(all, across, width) {
  const points = all
    .map(point => ({ ...point, x: isTime(across) ? parseTime(point.label) : Number(point.label) }))
    .filter(point => Number.isFinite(point.x))
    .sort((a, b) => a.x - b.x);
  if (points.length === 0) return [empty('There is nothing to draw.')];
  const x = scale(points.map(point => point.x), 60, width - 50);
  const y = scale([0, ...points.map(point => point.y)], 370, 16);
  const isSeries = isTime(across) && new Set(points.map(point => point.x)).size === points.length;
  const labels = isTime(across)
    ? [0, 0.25, 0.5, 0.75, 1].map(share => points.find(point => point.x >= x.low + share * (x.high - x.low)))
      .map(point => [point.x, x.high - x.low > 2 * 864e5 ? point.label.slice(0, 10) : point.label.slice(5, 16)])
    : roundTicks(x).map(tick => [tick, compact(tick)]);
  return [svg('svg', { viewBox: `0 0 ${width} 400` },
    roundTicks(y).flatMap(tick => [
      svg('line', { x1: 60, x2: width - 50, y1: y(tick), y2: y(tick) }),
      svg('text', { x: 52, y: y(tick) + 4, 'text-anchor': 'end' }, compact(tick))]),
    labels.map(([at, label]) => svg('text', { x: x(at), y: 392, 'text-anchor': 'middle' }, label)),
    isSeries && svg('polyline', { points: points.map(point => `${x(point.x)},${y(point.y)}`).join(' ') }),
    points.map(point => svg('circle', { cx: x(point.x), cy: y(point.y), r: points.length > 300 ? 1.5 : 3 },
      svg('title', {}, `${point.label}: ${point.text}`))))];
}

function drawFigure() {
  const { columns, rows, up, across, figure } = drawn;
  const points = rows
    .map(row => ({ label: row[across.value] ?? 'NULL', text: row[up.value], y: parseFloat(row[up.value]) }))
    .filter(point => Number.isFinite(point.y));
  const column = columns[across.value];
  const width = pane.clientWidth - 28;
  const isContinuous = isTime(column) || (column.number && points.length > MOST_BARS);
  figure.replaceChildren(...(points.length === 0 ? [empty('There is nothing to draw.')] : isContinuous ? plot(points, column, width) : bars(points, width)));
  drawn.count = rows.length;
}

function chooser(label, columns, allowed, first) {
  const select = html('select', { 'aria-label': label, change: drawFigure },
    columns.map((column, index) => allowed(column) && html('option', { value: index }, column.name)));
  select.value = first;
  return select;
}

export function drawChart({ columns, rows, total }) {
  if (!columns?.some(column => column.number)) {
    drawn = {};
    pane.replaceChildren(empty('A chart needs a result with a column of numbers.'));
    return;
  }
  if (columns !== drawn.columns) {
    const up = chooser('Value', columns, column => column.number, columns.findLastIndex(column => column.number));
    const across = chooser('By', columns, () => true, Math.max(0, columns.findIndex(column => !column.number)));
    drawn = { columns, rows, up, across, cut: html('p', { class: 'error' }), figure: html('div') };
    pane.replaceChildren(html('div', { class: 'bar' }, up, 'by', across), drawn.cut, drawn.figure);
  }
  drawn.cut.hidden = total <= rows.length;
  drawn.cut.textContent = drawn.cut.hidden ? '' : `This chart has only the first ${number(rows.length)} of ${number(total)} rows. Group them, or use ORDER BY and LIMIT.`;
  if (drawn.count !== rows.length) drawFigure();
}
