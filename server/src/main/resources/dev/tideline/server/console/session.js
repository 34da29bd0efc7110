// Who is signed in. A page belongs to one sign-in, and keeps nothing once that has ended.

import { byId } from './dom.js';

const NO_PASSWORD = 401;
const ANOTHER_USER = 409;
const SIGNED_OUT = 410;
const CHECK_MS = 2000;
const PATIENCE_MS = 10_000;
const tabs = new BroadcastChannel('sign-out');
const forgetters = [];
let leaving = false;

// From the origin, since fetch refuses an address that has a password in it, as the page's may.
const address = path => `${location.origin}/console/${path}`;

async function checked(response) {
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response;
}

async function whoAmI(headers = {}) {
  const response = await checked(await fetch(address('self.json'), { headers: { ...headers, 'Tideline-Sign-In': 'none' } }));
  return { ...await response.json(), signIn: response.headers.get('Tideline-Sign-In') ?? '' };
}

/** The browser keeps the last password that worked, for all its tabs and out of any script's reach, until it is closed. */
const rememberPassword = (path, user, password) => new Promise(resolve => {
  const asking = new XMLHttpRequest();
  asking.open('GET', address(path), true, encodeURIComponent(user), encodeURIComponent(password));
  asking.timeout = PATIENCE_MS;
  asking.addEventListener('loadend', () => resolve(asking.status === 200));
  asking.send();
});

/** A browser cannot be told to forget a password, so it is given a useless one. */
const forgetPassword = () => rememberPassword('sign-out', 'public', 'signed-out');

/** The password is tried first, so that the browser never keeps a wrong one. */
async function signIn(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  await forgetPassword();
  await whoAmI({ Authorization: `Basic ${btoa(String.fromCharCode(...bytes))}` });
  await rememberPassword('sign-in', user, password || 'none');
  return whoAmI();
}

const reason = failure => (failure instanceof TypeError ? 'The node cannot be reached.' : failure.message.replace(/^Log in again: t/, 'T'));

/** Ends only once someone has signed in. */
async function askForPassword(refusal) {
  const hadNone = refusal.status === NO_PASSWORD && refusal.message.startsWith('Log in with');
  if (refusal.status < 500 && !hadNone) await forgetPassword();
  const form = byId('sign-in');
  const say = text => { byId('sign-in-error').textContent = text; };
  say(!hadNone ? reason(refusal) : location.search === '?signed-out' ? 'You are signed out.' : '');
  form.hidden = false;
  byId('user').focus();
  return new Promise(resolve => {
    form.addEventListener('submit', async event => {
      event.preventDefault();
      form.inert = true;
      say('');
      try {
        resolve(await signIn(byId('user').value.trim(), byId('password').value));
        form.hidden = true;
        history.replaceState(null, '', `${location.pathname}${location.hash}`);
      } catch (failure) {
        say(reason(failure));
      }
      form.inert = false;
      byId('password').value = '';
      byId('password').focus();
    });
  });
}

export const self = whoAmI().catch(askForPassword);

export const onSignOut = forget => forgetters.push(forget);

function clear() {
  leaving = true;
  forgetters.forEach(forget => forget());
  sessionStorage.clear();
  document.body.hidden = true;
}

function leave() {
  clear();
  location.replace(`${location.origin}/console?signed-out`);
}

/** The node refuses it unless it comes from the sign-in that opened the page. */
export async function request(path, options = {}) {
  const { signIn: own } = await self;
  const response = await fetch(address(path), { ...options, headers: { ...options.headers, 'Tideline-Sign-In': own } });
  if (response.status === SIGNED_OUT && !leaving) leave();
  if ([ANOTHER_USER, NO_PASSWORD].includes(response.status) && !leaving) {
    leaving = true;
    // The draft stays, for when the same user has given a password that works.
    if (response.status === NO_PASSWORD) location.replace(`${location.origin}/console?signed-out`);
    else location.reload();
  }
  return checked(response);
}

export async function signOut() {
  clear();
  const everywhere = await request('sign-out-everywhere', { method: 'POST', signal: AbortSignal.timeout(PATIENCE_MS) })
    .then(() => true, failure => failure.status === SIGNED_OUT);
  const here = await forgetPassword();
  tabs.postMessage('signed out');
  if (!everywhere) {
    alert(`You may still be signed in${here ? ' on other nodes' : ''}. Close the browser to sign out.`);
    if (!here) return location.reload();
  }
  return leave();
}

async function watch() {
  await request('self.json').catch(() => {});
  if (!leaving) setTimeout(watch, CHECK_MS);
}

self.then(({ hasPassword }) => {
  if (!hasPassword) return;
  tabs.addEventListener('message', leave);
  // A hidden tab's timers are slowed or stopped.
  document.addEventListener('visibilitychange', () => document.hidden || leaving || request('self.json').catch(() => {}));
  setTimeout(watch, CHECK_MS);
});
