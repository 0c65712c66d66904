// A tenant's own tokens, groups and audit list, for those with the admin scope.
import type {ComponentChildren} from 'preact';
import {useState} from 'preact/hooks';
import {call} from '../api';
import {Await, Failure} from '../components/Answered';
import {Dialog, Input, Labelled, Table} from '../components/controls';
import {useAction, useLoad, useTick} from '../hooks';
import {Audit} from '../panels/Audit';
import {deleteSeen, noRevision, revisionOfContent, saveOver, type Stored} from '../saved';
import {describeRights, type Me, type Rights} from '../signin';
import {formatStamp} from '../time';

interface Token extends Rights {
  id: string;
  name?: string;
  person?: string;
  expires?: string;
}

interface Group extends Rights {
  name: string;
}

export function Team() {
  const me = useLoad([], (signal) => call<Me>('me', {signal}));
  return (
    <main class="stack narrow">
      <Await loaded={me} selfDated>
        {(me) => <Lists me={me} />}
      </Await>
    </main>
  );
}

/** Confirmation is the reply to a call that may end tokens. */
interface Confirmation {
  unconfirmed?: string[];
}

function checkConfirmed({unconfirmed}: Confirmation = {}) {
  if (unconfirmed) throw new Error(`It is recorded, but these nodes may not have heard of it yet: ${unconfirmed.join(', ')}.`);
}

function Lists({me}: {me: Me}) {
  const path = `tenants/${me.tenant}`;
  const loadGroups = async (signal?: AbortSignal) => (await call<{groups: Group[]}>(`${path}/groups`, {signal})).groups;
  const load = async (signal: AbortSignal) => ({
    ...(await call<{tokens: Token[]}>(`${path}/tokens`, {signal})),
    groups: await loadGroups(signal),
  });
  const loaded = useLoad(path, load, useTick(5000));
  const [adding, setAdding] = useState<'token' | 'group'>();
  const [secret, setSecret] = useState('');
  const {error, run} = useAction();
  const storedGroup = (typed: string): Stored => {
    const name = typed.replace(/^\//, '');
    // A browser would take these for steps in the path, and so make another call.
    if (/^\.{0,2}$/.test(name)) throw new Error(`“${typed}” is not a group’s name.`);
    const read = async () => (await loadGroups()).find((group) => group.name === name);
    return {noun: 'group', name, path: `${path}/groups/${encodeURIComponent(name)}`, read};
  };
  const remove = (text: string, question: string, action: () => Promise<Confirmation | undefined>) => (
    <button class="danger" onClick={() => confirm(question) && run(() => action().then(checkConfirmed).finally(loaded.reload))}>
      {text}
    </button>
  );
  const add = async (name: string, rights: Rights) => {
    if (adding === 'group') checkConfirmed(await saveOver(storedGroup(name), {content: rights, revision: noRevision}));
    else setSecret((await call<{token: string}>(`${path}/tokens`, {method: 'POST', body: {name, ...rights}})).token);
    loaded.reload();
  };
  const section = (kind: 'token' | 'group', title: string, heads: string[], rows: ComponentChildren) => (
    <section class="card" id={`${kind}s`}>
      <div class="row spread">
        <h2>{title}</h2>
        <button onClick={() => setAdding(kind)}>Add a {kind}</button>
      </div>
      <Table heads={heads}>{rows}</Table>
    </section>
  );
  return (
    <>
      <h1>{me.tenant}</h1>
      <Failure error={error} />
      {secret && (
        <p class="notice">
          The new token is shown only now: <code id="secret">{secret}</code>
        </p>
      )}
      <Await loaded={loaded}>
        {({tokens, groups}) => (
          <div class="stack">
            {section(
              'group',
              'Groups of the identity provider',
              ['Group', 'May', ''],
              groups.map((group) => (
                <tr key={group.name}>
                  <td>{group.name}</td>
                  <td>{describeRights(group)}</td>
                  <td>
                    {remove('Remove', `Remove “${group.name}”, and sign its members out?`, () =>
                      deleteSeen(storedGroup(group.name), revisionOfContent(group)),
                    )}
                  </td>
                </tr>
              )),
            )}
            {section(
              'token',
              'Tokens and sessions',
              ['Id', 'For', 'May', 'Expires (UTC)', ''],
              tokens.map((token) => (
                <tr key={token.id}>
                  <td class="mono">{token.id}</td>
                  <td>{token.person ?? token.name}</td>
                  <td>{describeRights(token)}</td>
                  <td class="muted">{token.expires && formatStamp(token.expires)}</td>
                  <td>
                    {remove('Revoke', `Revoke “${token.person ?? token.name ?? token.id}”?`, () =>
                      call(`${path}/tokens/${token.id}`, {method: 'DELETE'}),
                    )}
                  </td>
                </tr>
              )),
            )}
          </div>
        )}
      </Await>
      <Audit tenant={me.tenant} role="tenant" />
      {adding && <Giving kind={adding} me={me} onSubmit={add} onClose={() => setAdding(undefined)} />}
    </>
  );
}

interface GivingProps {
  kind: string;
  me: Me;
  onSubmit(name: string, rights: Rights): Promise<void>;
  onClose(): void;
}

function Giving({kind, me, onSubmit, onClose}: GivingProps) {
  const [name, setName] = useState('');
  const [scopes, setScopes] = useState<string[]>([]);
  const [datasetsText, setDatasetsText] = useState(me.datasets?.join(', ') ?? '');
  const datasets = datasetsText.match(/[^\s,]+/g) ?? undefined;
  const own = new Set(me.scopes.flatMap((scope) => (scope === 'manage' ? ['edit', scope] : scope)));
  const toggle = (scope: string) =>
    setScopes(scopes.includes(scope) ? scopes.filter((other) => other !== scope) : [...scopes, scope]);
  return (
    <Dialog title={`Add a ${kind}`} action="Add" onSubmit={() => onSubmit(name, {scopes, datasets})} onClose={onClose}>
      <Labelled text="Name">
        <Input name="name" value={name} onInput={setName} required />
      </Labelled>
      <div class="row">
        {[...own].map((scope) => (
          <label>
            <input type="checkbox" checked={scopes.includes(scope)} onChange={() => toggle(scope)} /> {scope}
          </label>
        ))}
      </div>
      <Labelled text="Only these datasets">
        <Input name="datasets" placeholder="All" value={datasetsText} onInput={setDatasetsText} />
      </Labelled>
    </Dialog>
  );
}
