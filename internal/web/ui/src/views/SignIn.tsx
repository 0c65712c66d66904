import {useEffect, useRef, useState} from 'preact/hooks';
import {call, tokens, type Role} from '../api';
import {Failure} from '../components/Answered';
import {submitting} from '../components/controls';
import {useAction, useLoad} from '../hooks';
import {describeRights, leaveForProvider, signIn, type Choice} from '../signin';

function WithProvider({choice, onDone}: {choice?: Choice; onDone(): void}) {
  const provider = useLoad([], (signal) => call<{authorization_url?: string}>('sign-in', {role: 'nobody', signal}));
  const {busy, error, run} = useAction();
  const address = provider.value?.authorization_url;
  return (
    <>
      {choice?.roles.map((role) => (
        <button
          type="button"
          class="role"
          disabled={busy}
          onClick={() => run(() => signIn({id_token: choice.id_token, tenant: role.tenant, group: role.groups[0]}).then(onDone))}
        >
          <b>{role.tenant}</b>: {describeRights(role)}
        </button>
      ))}
      {address && (
        <button type="button" class="primary" onClick={() => run(() => leaveForProvider(address))}>
          Use single sign-on
        </button>
      )}
      <Failure error={error || provider.error} />
    </>
  );
}

export function SignIn({role, refusal, choice, onDone}: {role: Role; refusal: string; choice?: Choice; onDone(): void}) {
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
      <h1>{role === 'admin' ? 'Sign in with the admin token' : choice ? 'Choose a role' : 'Sign in'}</h1>
      {role === 'tenant' && <WithProvider choice={choice} onDone={onDone} />}
      <p class="muted">
        {role === 'admin'
          ? 'It is admin_token in the cluster file. It is kept only in this tab.'
          : 'A tenant’s token needs the query scope, and edit to save dashboards and rules. An admin makes one with “shardlog token create TENANT --scopes query,edit --cluster DIR”. This browser keeps it until you sign out.'}
      </p>
      <input ref={input} name="token" type="password" autocomplete="off" aria-label="Token" required />
      <button class="primary">Sign in</button>
      <Failure error={mistake || refusal} />
    </form>
  );
}
