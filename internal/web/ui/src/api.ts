// Calls to the public API. Tokens leave the browser only in a header.
import {messageOf, parseJSON, toJSON, type Value} from './values';

export type Role = 'tenant' | 'admin';

// A tenant's token is shared by the browser's tabs. The admin's, which can do anything, ends with its tab.
const storageOf = (role: Role) => (role === 'admin' ? sessionStorage : localStorage);

export const historyKey = 'sql-history';

export const tokens = {
  get: (role: Role) => storageOf(role).getItem(`${role}-token`),
  set(role: Role, token: string) {
    if (token === tokens.get(role)) return;
    tokens.drop(role);
    storageOf(role).setItem(`${role}-token`, token);
  },
  drop(role: Role) {
    storageOf(role).removeItem(`${role}-token`);
    storageOf(role).removeItem(historyKey);
  },
};

export class APIError extends Error {
  constructor(
    message: string,
    readonly status: number,
  ) {
    super(message);
  }
}

let clockOffset = 0;

/** now is the cluster's time, as near as its replies tell it. A browser's clock may be far off. */
export const now = () => Date.now() + clockOffset;

function adjustClock(reply: Response, sentAt: number) {
  const toleranceMs = 3000;
  const clusterTime = Date.parse(reply.headers.get('Date') ?? '') + 500; // The header has whole seconds.
  // The reply was made at some moment between the call and now.
  const isOff = clusterTime < sentAt + clockOffset - toleranceMs || clusterTime > now() + toleranceMs;
  if (isOff) clockOffset = clusterTime - Date.now();
}

interface Call {
  /** What the path is within, if not the native API. */
  api?: string;
  method?: string;
  body?: unknown;
  /** Takes the place of body. */
  form?: URLSearchParams;
  role?: Role | 'nobody';
  signal?: AbortSignal;
  headers?: Record<string, string>;
  /** Sees the last reply before its body is read. */
  onReply?(reply: Response): void;
  /** Sees each instalment of a query's answer as it comes. */
  onInstalment?(answer: Answer, since: number): void;
}

const timeoutMs = 45_000;

/**
 * call makes a request, and repeats it while the cluster says that it is too busy.
 * If the token is refused, it is dropped and the window gets a "refused" event.
 */
export async function call<T>(
  path: string,
  {api = 'v1', method = 'GET', body, form, role = 'tenant', signal, headers, onReply, onInstalment}: Call = {},
): Promise<T> {
  const token = role === 'nobody' ? null : tokens.get(role);
  const giveUpAt = performance.now() + timeoutMs;
  const send = async () => {
    const sentAt = Date.now();
    const timeout = AbortSignal.timeout(timeoutMs);
    try {
      const reply = await fetch(`${api}/${path}`, {
        method,
        body: body === undefined ? form : toJSON(body),
        headers: role === 'nobody' ? headers : {...headers, Authorization: `Bearer ${token}`},
        signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
      });
      adjustClock(reply, sentAt);
      return reply;
    } catch (error) {
      throw new Error(`The cluster does not answer: ${messageOf(error)}`);
    }
  };
  let reply = await send();
  while (reply.status === 429) {
    const waitMs = 1000 * (Number(reply.headers.get('Retry-After')) || 1);
    if (performance.now() + waitMs > giveUpAt) break;
    await new Promise((resolve) => setTimeout(resolve, waitMs));
    reply = await send();
  }
  onReply?.(reply);
  if (reply.ok && reply.headers.get('Content-Type') === 'application/x-ndjson') return readInstalments(reply, onInstalment);
  const isJSON = reply.headers.get('Content-Type')?.startsWith('application/json');
  const content = isJSON ? parseJSON(await reply.text()) : undefined;
  if (reply.ok && isJSON) return content;

  // Prometheus's API gives only the text.
  const said = typeof content?.error === 'string' ? content.error : content?.error?.message;
  const message = said ?? `HTTP ${reply.status}, with a reply that is not the API's`;
  const isRefused = reply.status === 401 || (reply.status === 403 && role === 'admin');
  if (isRefused && role !== 'nobody' && token === tokens.get(role)) {
    tokens.drop(role);
    dispatchEvent(new CustomEvent('refused', {detail: message}));
  }
  throw new APIError(message, reply.status);
}

/** readInstalments returns the whole answer, which is the first line that is no instalment. */
async function readInstalments(reply: Response, onInstalment: Call['onInstalment']) {
  const chunks = reply.body!.pipeThrough(new TextDecoderStream()).getReader();
  const next = () => chunks.read().catch(() => undefined);
  let unread = '';
  for (let chunk = await next(); chunk?.value !== undefined; chunk = await next()) {
    const lines = chunk.value.split('\n');
    lines[0] = unread + lines[0];
    unread = lines.pop()!;
    for (const line of lines.map((text) => parseJSON(text))) {
      if (line.error) throw new Error(line.error.message);
      if (!line.instalment) return line;
      onInstalment?.(line.instalment, Date.parse(line.since));
    }
  }
  throw new Error('The reply broke off before the whole answer had come.');
}

/** pathOf refuses what is not a name, since one from a link could be "..", and lead to another call. */
export function pathOf(collection: string, name: string): string {
  if (!/^\w[\w.-]*$/.test(name)) throw new Error(`“${name}” is not a name. Use letters, digits, “_”, “-” and “.”.`);
  return `${collection}/${name}`;
}

export interface Column {
  name: string;
  type: string;
}

export interface Answer {
  columns: Column[];
  rows: Value[][];
  positions: Record<string, number>;
  expired?: Record<string, {before: string}>;
  now: string;
  partial: boolean;
  weighted?: boolean;
  missing_shards: number[];
  warnings: string[];
  stats: {elapsed_ms: number};
}

interface Query {
  sql: string;
  allow_partial?: boolean;
  unknown_fields?: string;
  now?: string;
  until_now?: boolean;
  weighted?: boolean;
}

export const query = (body: Query, signal?: AbortSignal, onInstalment?: Call['onInstalment']) =>
  call<Answer>('query', {method: 'POST', body: onInstalment ? {...body, instalments: true} : body, signal, onInstalment});

export interface Field {
  name: string;
  types: string[];
}

export async function listDatasets(signal?: AbortSignal): Promise<string[]> {
  return (await call<{datasets: string[]}>('datasets', {signal})).datasets;
}

export async function listFields(dataset: string, signal?: AbortSignal): Promise<Field[]> {
  return (await call<{fields: Field[]}>(pathOf('datasets', dataset), {signal})).fields;
}

/** inTurn maps items through step, a few at a time, which leaves connections for the rest of the page. */
export async function inTurn<T, R>(items: T[], step: (item: T) => Promise<R>): Promise<R[]> {
  const results: R[] = [];
  const queue = items.entries();
  const work = async () => {
    for (const [i, item] of queue) results[i] = await step(item);
  };
  await Promise.all([work(), work(), work(), work()]);
  return results;
}
