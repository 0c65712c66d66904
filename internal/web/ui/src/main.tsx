import {render, type ComponentChildren, type FunctionComponent} from 'preact';
import {useEffect, useErrorBoundary, useLayoutEffect, useRef, useState} from 'preact/hooks';
import {call, tokens, type Role} from './api';
import {Failure} from './components/Answered';
import {useLoad} from './hooks';
import {currentLink, href, type Link} from './link';
import {SignedIn} from './rights';
import {comeBack, describeRights, type Choice, type Me} from './signin';
import {mayGoTo, mayLeave} from './unsaved';
import {messageOf} from './values';
import {Alerts} from './views/Alerts';
import {Cluster} from './views/Cluster';
import {Dashboards} from './views/Dashboards';
import {Explore} from './views/Explore';
import {Metrics} from './views/Metrics';
import {NewRule} from './views/RuleForm';
import {SignIn} from './views/SignIn';
import {Sql} from './views/Sql';
import {Team} from './views/Team';
import {Trace} from './views/Trace';

const views = new Map<string, FunctionComponent<{link: Link}>>([
  ['explore', Explore],
  ['dashboards', Dashboards],
  ['alerts', Alerts],
  ['new-alert', NewRule],
  ['sql', Sql],
  ['metrics', Metrics],
  ['trace', Trace],
  ['team', Team],
  ['cluster', Cluster],
]);

const menu = {explore: 'Explore', metrics: 'Metrics', dashboards: 'Dashboards', alerts: 'Alerts', sql: 'SQL', cluster: 'Cluster'};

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

/** A Start is what has come of a return from the identity provider. */
interface Start {
  refusal: string;
  choice?: Choice;
}

function App({start}: {start: Start}) {
  const [{refusal, choice}, setState] = useState(start);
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
  if (['explore', 'sql', 'metrics'].includes(name)) visited.current.set(name, `#${link}`);
  useEffect(() => {
    document.title = [link.get('dashboard') ?? link.get('rule') ?? link.get('dataset'), 'Shardlog'].filter(Boolean).join(' · ');
  });
  const own = tokens.get('tenant');
  const me = useLoad(own, async (signal) => (own ? call<Me>('me', {signal}) : undefined)).value;
  const signOut = () => {
    if (!mayGoTo(new URLSearchParams())) return;
    // The browser forgets the token whether or not the cluster hears of this.
    if (me?.person) call('me', {method: 'DELETE'}).catch(() => {});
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
          {Object.entries(me?.scopes.includes('admin') ? {...menu, team: 'Team'} : menu).map(([view, text]) => (
            <a href={visited.current.get(view) ?? href({view})} aria-current={view === name}>
              {text}
            </a>
          ))}
        </nav>
        {me && (
          <span id="me" class="muted clip" title={describeRights(me)}>
            {[me.person, me.tenant].filter(Boolean).join(' · ')}
          </span>
        )}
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
          <SignedIn.Provider value={me}>
            <View link={link} />
          </SignedIn.Provider>
        </Boundary>
      ) : (
        <SignIn role={role} refusal={refusal} choice={choice} onDone={() => redraw()} />
      )}
    </>
  );
}

applyTheme();
darkPreference.addEventListener('change', applyTheme);
takeToken();
comeBack()
  .then(
    (choice): Start => ({refusal: '', choice}),
    (error): Start => ({refusal: messageOf(error)}),
  )
  .then((start) => render(<App start={start} />, document.getElementById('app')!));
