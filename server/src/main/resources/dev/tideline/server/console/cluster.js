// Nodes by rack, and how many segments lack a copy.

import { byId, count, html, number, table, tag } from './dom.js';
import { poll } from './node.js';

/** In order of how much attention they need, each with the look of its square. */
const STATES = { down: 'down', sick: 'late', draining: 'late', up: 'counted', drained: '' };

let nodes = [];
let tables = null;

const stateOf = node => (node.duty === 'drained' ? 'drained' : !node.up ? 'down' : node.fault ? 'sick' : node.duty === 'draining' ? 'draining' : 'up');
const roleOf = node => (node.leader ? 'leader' : node.voter ? 'voter' : '');
const addressOf = node => `${node.host}:${node.port}`;
const sum = field => tables.reduce((total, each) => total + each[field], 0);

function drawTotals() {
  const tile = (value, label, isBad) => html('section', { class: `padded ${isBad ? 'bad' : ''}` }, html('strong', {}, value), html('span', { class: 'quiet' }, label));
  const share = (some, label) => {
    const up = some.filter(node => node.up).length;
    return tile(`${number(up)} of ${number(some.length)}`, label, up < some.length);
  };
  byId('totals').replaceChildren(
    share(nodes.filter(node => node.duty !== 'drained'), 'nodes are up'),
    share(nodes.filter(node => node.voter), 'voters are up'),
    tile(tables ? number(sum('underReplicated')) : '?', 'segments lack a copy', tables && sum('underReplicated') > 0),
    tile(tables ? number(sum('toMove')) : '?', 'segments are still to move'));
}

function drawRacks() {
  const roomy = nodes.length <= 64;
  const square = node => html('i', {
    class: `cell ${STATES[stateOf(node)]} ${node.voter ? 'voter' : ''}`,
    title: `Node ${node.node}, ${addressOf(node)}: ${stateOf(node)} ${roleOf(node)}`,
    click: () => { byId('node-filter').value = addressOf(node); drawList(); },
  }, roomy && node.node);
  byId('racks').style.setProperty('--side', roomy ? '34px' : '11px');
  byId('racks').replaceChildren(...[...Map.groupBy(nodes, node => node.rack)].map(([rack, members]) =>
    html('div', {}, html('p', { class: 'quiet' }, rack), html('div', { class: 'cells' }, members.map(square)))));
}

function drawList() {
  const words = byId('node-filter').value.toLowerCase();
  const rank = node => Object.keys(STATES).indexOf(stateOf(node));
  const chosen = nodes
    .filter(node => `${stateOf(node)} ${addressOf(node)} ${node.rack} ${roleOf(node)}`.toLowerCase().includes(words))
    .sort((a, b) => rank(a) - rank(b));
  byId('nodes').replaceChildren(...table([
    ['Node', 'number', node => node.node],
    ['State', '', node => tag(stateOf(node))],
    ['Address', '', addressOf],
    ['Rack', '', node => node.rack],
    ['Catalog', '', roleOf],
    ['Fault', '', node => node.fault],
  ], chosen, 'No node matches.'));
}

function drawReplicas() {
  const copies = nodes.length === 1 ? 'one copy' : 'three copies';
  const health = each => (each.underReplicated > 0 ? tag('short', `${count(each.underReplicated, 'segment')} short`)
    : each.toMove + each.toCompact > 0 ? tag('healthy', `${copies}, settling`) : tag('healthy', copies));
  byId('replicas').replaceChildren(...table([
    ['Table', '', each => each.table],
    ['Health', '', health],
    ['Segments', 'number', each => number(each.segments)],
    ['To move', 'number', each => number(each.toMove)],
    ['To compact', 'number', each => number(each.toCompact)],
  ], tables.toSorted((a, b) => b.underReplicated - a.underReplicated), 'There are no tables yet.'));
}

function drawSources(sources) {
  const looks = { running: 'healthy', stopped: 'down', retrying: 'short' };
  byId('sources-section').hidden = sources.length === 0;
  byId('sources').replaceChildren(...table([
    ['Source', '', each => each.name],
    ['Topic', '', each => each.topic],
    ['State', '', each => tag(looks[each.state] ?? each.state, each.state)],
    ['Lag', 'number', each => (each.lag === null ? '?' : number(each.lag))],
    ['Messages', 'number', each => number(each.messages)],
    ['Rejected', 'number', each => number(each.rejected)],
    ['Error', '', each => each.error],
  ], sources, ''));
}

poll('sources', byId('cluster-page'), byId('sources-error'), drawSources);
// Apart, because a node knows which others are up even when it cannot read the catalog.
poll('nodes', byId('cluster-page'), byId('nodes-error'), latest => { nodes = latest; drawTotals(); drawRacks(); drawList(); });
poll('tables', byId('cluster-page'), byId('tables-error'), latest => { tables = latest; drawTotals(); drawReplicas(); });
byId('node-filter').addEventListener('input', drawList);
