import { byId } from './dom.js';
import { self, signOut } from './session.js';
import './complete.js';
import { openLink } from './link.js';
import './queries.js';
import './cluster.js';

function showPage() {
  const links = [...document.querySelectorAll('nav a')];
  const chosen = links.find(link => link.hash === location.hash) ?? links[0];
  for (const link of links) {
    link.setAttribute('aria-current', link === chosen);
    byId(`${link.hash.slice(1)}-page`).hidden = link !== chosen;
  }
  if (location.hash === '#editor') byId('sql').focus();
}

self.then(({ user, node, hasPassword }) => {
  byId('self').textContent = `${user} on node ${node}`;
  byId('sign-out').hidden = !hasPassword;
  byId('pages').hidden = false;
  const follow = () => { openLink(); showPage(); };
  addEventListener('hashchange', follow);
  follow();
});
byId('sign-out').addEventListener('click', signOut);
