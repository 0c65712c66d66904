import {render, type ComponentChildren, type FunctionComponent} from 'preact';
import {useEffect, useErrorBoundary, useLayoutEffect, useRef, useState} from 'preact/hooks';
import {tokens, type Role} from './api';
import {Failure} from './components/Answered';
import {submitting} from './components/controls';
import {currentLink, href, type Link} from './link';
import {mayLeave} from './unsaved';
import {messageOf} from './values';
import {Alerts} from './views/Alerts';
import {Cluster} from './views/Cluster';
import {Dashboards} from './views/Dashboards';
import {Explore} from './views/Explore';
import {NewRule} from './views/RuleForm';
import {Sql} from './views/Sql';
import {Trace} from './views/Trace';

const views = new Map<string, FunctionComponent<{link: Link}>>([
  ['explore', Explore],
  ['dashboards', Dashboards],
  ['alerts', Alerts],
  ['new-alert', NewRule],
  ['sql', Sql],
  ['trace', Trace],
  ['cluster', Cluster],
]);

const menu = {explore: 'Explore', dashboards: 'Dashboards', alerts: 'Alerts', sql: 'SQL', cluster: 'Cluster'};

/** takeToken handles a link with a token, as the demo's is. The token must not stay where people copy from. */
function takeToken() {
  const offered = currentLink().get('token');
  if (offered === null) return;
  history.replaceState(null, '', href({token: ''}, currentLink()));
  // Anyone can send such a link, and what is typed next would go to their tenant.
  const held = tokens.get('tenant');
  if (
    !held ||
    held === offered ||
    confirm('This link has a token of its own. Use it instead of the one that you signed in with?')
  ) {
    tokens.set('tenant', offered);
  }
}

const darkPreference = matchMedia('(prefers-color-scheme: dark)');

function applyTheme() {
  document.documentElement.dataset.theme = localStorage.getItem('theme') ?? (darkPreference.matches ? 'dark' : 'light');
  dispatchEvent(new Event('themechange'));
}

function switchTheme() {
  localStorage.setItem('theme', document.documentElement.dataset.theme === 'dark' ? 'light' : 'dark');
  applyTheme();
}

function SignIn({role, refusal, onDone}: {role: Role; refusal: string; onDone(): void}) {
  const input = useRef<HTMLInputElement>(null);
  useEffect(() => input.current?.focus(), []);
  const [mistake, setMistake] = useState('');
  const submit = () => {
    const token = input.current!.value.replace(/^[\s\p{Quotation_Mark}`]+|[\s\p{Quotation_Mark}`]+$/gu, '');
    // The browser would refuse to send it, which looks like a cluster that is down.
    if (!/^[ -~]+$/.test(token)) return setMistake('That is not a token: it is empty, or has a character that no token has.');
    tokens.set(role, token);
    onDone();
  };
  return (
    <form id="sign-in" class="card stack" onSubmit={submitting(submit)}>
      <h1>{role === 'admin' ? 'Sign in with the admin token' : 'Sign in with a tenant’s token'}</h1>
      <p class="muted">
        {role === 'admin'
          ? 'It is admin_token in the cluster file. It is kept only in this tab.'
          : 'It needs the query scope, and manage to save dashboards and rules. The cluster’s admin makes one with “shardlog token create TENANT --scopes query,manage --cluster DIR”. This browser keeps it until you sign out.'}
      </p>
      <input ref={input} name="token" type="password" autocomplete="off" aria-label="Token" required />
      <button class="primary">Sign in</button>
      <Failure error={mistake || refusal} />
    </form>
  );
}

/** Boundary shows why a view can't be drawn, as when its link is damaged. */
function Boundary({link, children}: {link: Link; children: ComponentChildren}) {
  const [failure, setFailure] = useState<{link: string; error: unknown}>();
  useErrorBoundary((error) => setFailure({link: String(link), error}));
  if (failure?.link !== String(link)) return children;
  return (
    <main>
      <Failure error={messageOf(failure.error)} />
    </main>
  );
}

function App() {
  const [{refusal}, setState] = useState({refusal: ''});
  const redraw = (refusal = '') => setState({refusal});
  useLayoutEffect(() => {
    addEventListener('hashchange', (event) => {
      if (!mayLeave(event)) return;
      takeToken();
      redraw();
    });
    addEventListener('storage', () => setState((state) => ({...state})));
    addEventListener('refused', (event) => redraw((event as CustomEvent<string>).detail));
  }, []);

  const link = currentLink();
  const name = views.has(link.get('view') ?? '') ? link.get('view')! : 'explore';
  const View = views.get(name)!;
  const role: Role = name === 'cluster' ? 'admin' : 'tenant';
  const token = tokens.get(role);
  // The menu leads back to the search and the statement that were left.
  const visited = useRef(new Map<string, string>());
  if (name === 'explore' || name === 'sql') visited.current.set(name, `#${link}`);
  useEffect(() => {
    document.title = [link.get('dashboard') ?? link.get('rule') ?? link.get('dataset'), 'Shardlog'].filter(Boolean).join(' · ');
  });
  const signOut = () => {
    tokens.drop('tenant');
    tokens.drop('admin');
    visited.current.clear();
    redraw();
  };
  return (
    <>
      <header>
        <img src="static/icon.svg" alt="" width="22" height="22" />
        <strong>Shardlog</strong>
        <nav class="grow">
          {Object.entries(menu).map(([view, text]) => (
            <a href={visited.current.get(view) ?? href({view})} aria-current={view === name}>
              {text}
            </a>
          ))}
        </nav>
        <button class="quiet" onClick={switchTheme}>
          Theme
        </button>
        {token && (
          <button class="quiet" onClick={signOut}>
            Sign out
          </button>
        )}
      </header>
      {token ? (
        // With another token, nothing that was loaded may stay.
        <Boundary key={token} link={link}>
          <View link={link} />
        </Boundary>
      ) : (
        <SignIn role={role} refusal={refusal} onDone={redraw} />
      )}
    </>
  );
}

applyTheme();
darkPreference.addEventListener('change', applyTheme);
takeToken();
render(<App />, document.getElementById('app')!);
