// What the page shows is all in the fragment of its address, which no server sees.
import {tokens} from './api.js';
import {cluster} from './cluster.js';
import {$} from './dom.js';
import {explore} from './explore.js';

const views = {
  explore: {run: explore, token: 'token', title: 'Sign in with a tenant’s token',
    hint: 'It needs the query scope. “shardlog token create TENANT --scopes query” makes one. It is kept only in this tab.'},
  cluster: {run: cluster, token: 'admin', title: 'Sign in with the admin token',
    hint: 'It is admin_token in the cluster file. It is kept only in this tab.'},
};

let showing = new AbortController(), lastExplored = new URLSearchParams();

function go(link) {
  history.pushState(null, '', `#${link}`);
  show();
}

function show(refusal = '') {
  showing.abort();
  showing = new AbortController();
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.has('token')) { // the demo's link has one, which must not stay where people copy from
    // Anyone can send such a link, and what is typed next would go to their tenant.
    const held = tokens.get('token'), offered = link.get('token');
    if (!held || held === offered || confirm('This link has a token of its own. Use it instead of the one that you signed in with?')) {
      tokens.set('token', offered);
    }
    link.delete('token');
    history.replaceState(null, '', `#${link}`);
  }
  const name = link.get('view') === 'cluster' ? 'cluster' : 'explore', view = views[name], signedIn = !!tokens.get(view.token);
  if (name === 'explore') lastExplored = link;
  for (const other of Object.keys(views)) {
    $(other).hidden = other !== name || !signedIn;
    $(`to-${other}`).ariaCurrent = other === name;
  }
  $('sign-out').hidden = !signedIn;
  $('sign-in').hidden = signedIn;
  if (signedIn) return view.run(link, showing.signal, go);
  $('sign-in-title').textContent = view.title;
  $('sign-in-hint').textContent = view.hint;
  $('sign-in-error').textContent = refusal;
  $('token').focus();
  $('sign-in').onsubmit = e => {
    e.preventDefault();
    tokens.set(view.token, $('token').value.trim());
    $('token').value = '';
    show();
  };
}

$('to-explore').onclick = () => go(lastExplored);
$('to-cluster').onclick = () => go(new URLSearchParams({view: 'cluster'}));
$('sign-out').onclick = () => { sessionStorage.clear(); location.reload(); };
addEventListener('hashchange', () => show());
addEventListener('refused', e => show(e.detail));
show();
