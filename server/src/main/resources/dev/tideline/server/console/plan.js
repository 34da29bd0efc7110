// EXPLAIN's JSON as a picture. A step's first input is below it on the same rail, and its others branch off.

import { byId, count, duration, empty, html, number } from './dom.js';

const OUTCOMES = {
  streams: 'each row leaves as soon as it is known',
  sealed: 'a row waits only for the partitions that can affect it',
  barrier: 'some rows wait for every partition',
};

const held = step => (step.waits === 'barrier' ? 'held' : '');

function figures(actual) {
  return [
    count(actual.rows, 'row') + (actual.passes > 1 ? ` in ${actual.passes} passes` : ''),
    `busy ${duration(actual.busy_ms)}`,
    `waited ${duration(actual.waited_ms)}`,
    actual.retries > 0 && `${number(actual.retries)} retried`,
    actual.hedges > 0 && `${number(actual.hedges)} hedged`,
  ].filter(Boolean).join(' · ');
}

function rail(step) {
  const [first, ...others] = step.inputs;
  const [verb, ...rest] = step.step.split(' ');
  return [
    html('div', { class: `step ${step.verdict} ${first ? held(first) : 'source'}` },
      html('p', { title: step.step }, html('b', {}, verb), ' ', rest.join(' ')),
      html('p', { class: 'reason' }, html('b', {}, step.verdict), `: ${step.reason}`),
      step.actual && html('p', { class: 'figures' }, figures(step.actual))),
    ...others.map(input => html('div', { class: `branch ${held(first)} ${held(input) && 'held-input'}` }, rail(input))),
    ...(first ? rail(first) : []),
  ];
}

export function drawPlan(explained) {
  if (!explained) {
    byId('plan').replaceChildren(empty('Each step says here whether it streams, is sealed or is a barrier, and why.'));
    return;
  }
  byId('plan').replaceChildren(
    ...explained.hints.map(hint => html('p', { class: 'hint' }, hint)),
    html('div', { class: `step ${explained.waits} ${held(explained)}` },
      html('p', {}, html('b', {}, 'Result')),
      html('p', { class: 'reason' }, html('b', {}, explained.waits), `: ${OUTCOMES[explained.waits]}`)),
    ...rail(explained.plan));
}
