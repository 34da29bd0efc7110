// A square for each partition of each table that a query reads, and a line for each node that holds it up.

import { byId, count, empty, html, number } from './dom.js';

const MOST_LINES = 3;
const map = byId('map');
let drawn;

function nodes(numbers) {
  return numbers.length > 4 ? count(numbers.length, 'node') : `node${numbers.length > 1 ? 's' : ''} ${numbers.join(', ')}`;
}

function lines(read) {
  const waiting = read.delays.toSorted((a, b) => b.down - a.down || b.partitions.length - a.partitions.length).map(delay => {
    const what = delay.partitions.length > 0 ? `${count(delay.partitions.length, 'partition')} on ` : '';
    const others = delay.alsoAsked.length > 0 ? `; also asked ${nodes(delay.alsoAsked)}` : '';
    return html('li', { class: delay.down ? 'down' : 'late' }, `Waiting for ${what}node ${delay.node}${delay.down ? ', which is down' : ''}${others}`);
  });
  const past = read.hedged.filter(hedge => !read.delays.some(delay => delay.node === hedge.node));
  return [
    ...waiting.slice(0, MOST_LINES),
    waiting.length > MOST_LINES && html('li', { class: 'late' }, `and for ${count(waiting.length - MOST_LINES, 'more node')}`),
    past.length > 0 && html('li', {}, `Hedged: work of ${nodes(past.map(hedge => hedge.node))} also went to other replicas`),
  ].filter(Boolean);
}

const byPartition = delays => new Map(delays.flatMap(delay => delay.partitions.map(partition => [partition, delay])));

function paint(cells, read, isCrowded) {
  const owed = byPartition(read.delays);
  const hedged = byPartition([...read.hedged, ...read.delays.filter(delay => delay.alsoAsked.length > 0)]);
  while (cells.childElementCount > read.splits.length) cells.lastChild.remove();
  cells.append(...read.splits.slice(cells.childElementCount).map(() => html('i')));
  const columns = Math.max(read.splits.length <= 200 ? 25 : isCrowded ? 50 : 40, Math.ceil(Math.sqrt(2 * read.splits.length)));
  cells.style.setProperty('--columns', columns);
  cells.classList.toggle('dense', columns > 40);
  read.splits.forEach((splits, partition) => {
    const cell = cells.children[partition];
    const delay = owed.get(partition);
    const state = splits === 0 ? 'skipped' : read.counted[partition] === splits ? 'counted' : !delay ? '' : delay.down ? 'down' : 'late';
    cell.className = `cell ${state}${hedged.has(partition) ? ' hedged' : ''}`;
    cell.style.setProperty('--share', `${(100 * read.counted[partition]) / (splits || 1)}%`);
    cell.title = `Partition ${partition}: ${read.counted[partition]} of ${count(splits, 'unit')}${delay ? `, owed by node ${delay.node}` : ''}`;
  });
}

/** Delays are looked for only now and then, so some of what they name may have come since. */
function stillOwed(read) {
  const delays = read.delays
    .map(delay => ({ ...delay, partitions: delay.partitions.filter(partition => read.counted[partition] < read.splits[partition]) }))
    .filter(delay => delay.partitions.length > 0 || !read.table);
  return { ...read, delays };
}

function drawRead(panel, read, isCrowded) {
  const [heading, cells, list] = panel.children;
  const whole = read.splits.filter((splits, partition) => read.counted[partition] === splits).length;
  heading.replaceChildren(
    html('b', {}, read.table || 'Shuffle'),
    html('span', {}, read.table && `${number(whole)} of ${count(read.splits.length, 'partition')}`));
  paint(cells, read, isCrowded);
  list.replaceChildren(...lines(read));
}

/** The squares are kept from one report to the next, so that their tooltips stay up. */
export function drawMap(progress) {
  if (progress === drawn) return;
  drawn = progress;
  const old = map.querySelectorAll('.read');
  const panels = (progress?.reads ?? []).map((read, index) => {
    const panel = old[index] ?? html('div', { class: 'read' }, html('p'), html('div', { class: 'cells' }), html('ul'));
    drawRead(panel, stillOwed(read), progress.reads.length > 1);
    return panel;
  });
  [...map.children].filter(child => !panels.includes(child)).forEach(child => child.remove());
  map.append(...panels.slice(old.length));
  if (panels.length === 0) map.append(empty('They fill in here as a query reads them.'));
  if (progress?.omitted) map.append(empty(`and ${count(progress.omitted, 'more read')}`));
}
