// EXPLAIN's JSON as a picture. A step's first input is below it on the same rail, and its others branch off.

import { duration, empty, html, number } from './dom.js';

const OUTCOMES = {
  streams: 'each row leaves as soon as it is known',
  sealed: 'a row waits only for the partitions that can affect it',
  barrier: 'some rows wait for every partition',
};

const held = step => (step.waits === 'barrier' ? 'held' : '');

function figures(actual) {
  const figure = (value, text, label) => html('span', { class: value === 0 ? 'none' : '' }, text(value), html('small', {}, label));
  return [
    figure(actual.rows, number, actual.passes > 1 ? `rows in ${actual.passes} passes` : 'rows'),
    figure(actual.busy_ms, duration, 'busy'),
    figure(actual.waited_ms, duration, 'waited'),
    figure(actual.done_ms, duration, 'done at'),
    figure(actual.retries, number, 'retries'),
    figure(actual.hedges, number, 'hedges'),
  ];
}

function rail(step) {
  const [first, ...others] = step.inputs;
  const [, verb, rest] = step.step.match(/^(.{1,6} join|\S+)([^]*)/);
  return [
    html('div', { class: `step ${step.verdict} ${first ? held(first) : 'source'}` },
      html('p', { title: step.step }, html('b', {}, verb), rest),
      html('p', { class: 'reason' }, html('b', {}, step.verdict), `: ${step.reason}`),
      step.actual && html('div', { class: 'figures' }, figures(step.actual))),
    ...others.map(input => html('div', { class: `branch ${held(first)} ${held(input) && 'held-input'}` }, rail(input))),
    ...(first ? rail(first) : []),
  ];
}

function stage({ stage, runs, sends, steps }) {
  const line = step => html('li', { title: step.step },
    html('span', {}, '\u2002'.repeat(step.depth), step.step), html('small', {}, `about ${number(step.estimated_rows)}`));
  return html('section', { class: 'stage' },
    html('p', {}, html('b', {}, `Stage ${stage}`), ` runs ${runs}, and ${sends}`),
    html('ul', {}, steps.map(line)));
}

function rounds(stages) {
  const heading = html('p', { class: 'hint' }, 'If the recursion outgrows the gateway, it starts over in rounds, and sends no row twice:');
  return stages ? [heading, ...stages.map(stage)] : [];
}

export function drawPlan(pane, explained) {
  if (!explained) {
    pane.replaceChildren(empty('Each step says here whether it streams, is sealed or is a barrier, and why.'));
    return;
  }
  pane.replaceChildren(
    ...explained.hints.map(hint => html('p', { class: 'hint' }, hint)),
    html('div', { class: `step result ${explained.waits} ${held(explained)}` },
      html('p', {}, html('b', {}, 'Result')),
      html('p', { class: 'reason' }, html('b', {}, explained.waits), `: ${OUTCOMES[explained.waits]}`)),
    ...rail(explained.plan),
    ...(explained.stages ?? []).map(stage),
    ...rounds(explained.stages_in_rounds));
}
