import { byId } from './dom.js';
import { get } from './node.js';
import './run.js';
import './queries.js';
import './cluster.js';

function showPage() {
  const links = [...document.querySelectorAll('nav a')];
  const chosen = links.find(link => link.hash === location.hash) ?? links[0];
  for (const link of links) {
    link.setAttribute('aria-current', link === chosen);
    byId(`${link.hash.slice(1)}-page`).hidden = link !== chosen;
  }
}

addEventListener('hashchange', showPage);
showPage();
get('self').then(self => { byId('self').textContent = `${self.user} on node ${self.node}`; });
