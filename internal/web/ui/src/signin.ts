// Signing in with the cluster's identity provider, by the authorization code flow with PKCE.
// The cluster exchanges the code, since the page may call no other host.
import {call, tokens} from './api';
import {toJSON, tryParseJSON} from './values';

export interface Rights {
  scopes: string[];
  datasets?: string[];
}

export interface Me extends Rights {
  tenant: string;
  person?: string;
}

export interface Choice {
  roles: (Rights & {tenant: string; groups: string[]})[];
  id_token: string;
}

export const describeRights = ({scopes, datasets}: Rights) => `${scopes.join(', ')} on ${datasets?.join(', ') ?? 'all datasets'}`;

const pendingKey = 'signing-in';
const here = () => location.origin + location.pathname;
const base64URL = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll('+', '-')
    .replaceAll('/', '_')
    .replaceAll('=', '');
const randomText = () => base64URL(crypto.getRandomValues(new Uint8Array(32)));

export async function leaveForProvider(authorizationURL: string) {
  if (!isSecureContext) throw new Error('Signing in this way needs a page that is served over https.');
  const [state, verifier] = [randomText(), randomText()];
  const code_challenge = base64URL(new Uint8Array(await crypto.subtle.digest('SHA-256', new TextEncoder().encode(verifier))));
  sessionStorage.setItem(pendingKey, toJSON({state, verifier, fragment: location.hash}));
  location.assign(
    `${authorizationURL}&${new URLSearchParams({redirect_uri: here(), state, code_challenge, code_challenge_method: 'S256'})}`,
  );
}

/** signIn keeps the token that a proof earns, or else returns the roles to choose from. */
export async function signIn(body: Record<string, string>): Promise<Choice | undefined> {
  const reply = await call<Choice & {token?: string}>('sign-in', {method: 'POST', body, role: 'nobody'});
  if (!reply.token) return reply;
  tokens.set('tenant', reply.token);
}

/** comeBack finishes what leaveForProvider began, if the provider has sent the browser here, and returns to the link that was open. */
export async function comeBack(): Promise<Choice | undefined> {
  const reply = new URLSearchParams(location.search);
  if (!reply.has('state')) return;
  const pending = tryParseJSON(sessionStorage.getItem(pendingKey));
  sessionStorage.removeItem(pendingKey);
  history.replaceState(null, '', here() + (pending?.fragment ?? ''));
  // Anyone can send a link with a code of their own, and what is typed next would go to their tenant.
  if (pending?.state !== reply.get('state')) throw new Error('This tab did not begin that sign-in. Try again.');
  const code = reply.get('code');
  if (!code) throw new Error(`The identity provider refused: ${reply.get('error_description') ?? reply.get('error')}`);
  return signIn({code, code_verifier: pending.verifier, redirect_uri: here()});
}
