// Tokens stay in the tab's session storage, and leave it only in a header.

export const tokens = {
  get: kind => sessionStorage.getItem(kind),
  set: (kind, token) => sessionStorage.setItem(kind, token),
  drop: kind => sessionStorage.removeItem(kind),
};

// Integers past 2^53 would be rounded, so they are read again from their text.
const exactly = (_, value, context) =>
  typeof value === 'number' && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;

const patienceMs = 45_000;

// call posts body if there is one. A token that is refused is dropped, and the window told.
export async function call(kind, path, signal, body) {
  const reply = await fetch(path, {
    method: body ? 'POST' : 'GET', body: JSON.stringify(body),
    headers: {Authorization: `Bearer ${tokens.get(kind)}`},
    signal: AbortSignal.any([signal, AbortSignal.timeout(patienceMs)]),
  }).catch(cause => { throw new Error(`The cluster does not answer: ${cause.message}`); });
  const json = reply.headers.get('Content-Type') === 'application/json' ? JSON.parse(await reply.text(), exactly) : {};
  signal.throwIfAborted();
  if (reply.ok) return json;
  const message = json.error?.message ?? `HTTP ${reply.status}`;
  if (reply.status === 401 || reply.status === 403) {
    tokens.drop(kind);
    dispatchEvent(new CustomEvent('refused', {detail: message}));
  }
  throw new Error(message);
}

// poll repeats step while wanted() and the tab is seen. The slower a step, the longer the rest.
export async function poll(signal, restMs, step, wanted = () => true) {
  for (let first = true; !signal.aborted; first = false) {
    const began = performance.now();
    if (first || wanted() && !document.hidden) await step();
    await new Promise(wake => setTimeout(wake, Math.max(restMs, 4 * (performance.now() - began))));
  }
}
