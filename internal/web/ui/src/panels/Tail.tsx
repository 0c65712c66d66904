// A search's events as they are saved, whatever their times.
import type {JSX} from 'preact';
import {useEffect, useMemo, useState} from 'preact/hooks';
import {APIError, call, now, pathOf} from '../api';
import {Failure} from '../components/Answered';
import {Table, type OnFilter} from '../components/controls';
import {loadDerived} from '../fields';
import {isReading, useHasPassed, useLoad} from '../hooks';
import type {Search} from '../search';
import {conditionSQL} from '../sql';
import {formatRecent} from '../time';
import {clip, figure, messageOf, several, toJSON, type Value} from '../values';
import {EventRow, headsOf, type LogEvent} from './Events';

const [everyMs, pageEvents, keptEvents, lateAfterMs] = [500, 2000, 5000, 5000];

interface Page {
  events: Record<string, Value>[];
  cursor: string;
  more: boolean;
  missed: number;
  warnings: string[];
}

interface Followed {
  /** The latest, oldest first, out of count. */
  events: LogEvent[];
  count: number;
  missed: number;
  warnings: string[];
  status: 'starting' | 'following' | 'behind' | 'paused';
  /** When the last page came. */
  asOf: number;
  error?: string;
}

const nothingYet: Followed = {events: [], count: 0, missed: 0, warnings: [], status: 'starting', asOf: Infinity};

/** follow reads on while the user is reading, so that nothing is missed, but shows what it has read only afterwards. */
async function follow(search: Search, signal: AbortSignal, show: (followed: Followed) => void) {
  let [read, shown] = [nothingYet, nothingYet];
  for (let cursor: string | undefined; !signal.aborted;) {
    let isRefused = false;
    try {
      const body = {cursor, where: conditionSQL(search), limit: pageEvents, unknown_fields: search.unknown_fields};
      const page = await call<Page>(`${pathOf('datasets', search.dataset)}/tail`, {method: 'POST', body, signal});
      cursor = page.cursor;
      read = {
        events: [...read.events, ...page.events.map((event) => new Map(Object.entries(event)))].slice(-keptEvents),
        count: read.count + page.events.length,
        missed: read.missed + page.missed,
        warnings: [...new Set([...read.warnings, ...page.warnings])].slice(-10),
        status: page.more ? 'behind' : 'following',
        asOf: now(),
      };
    } catch (error) {
      read = {...read, error: messageOf(error)};
      isRefused = error instanceof APIError && error.status < 429;
    }
    shown = isReading() && cursor ? {...shown, status: 'paused', error: read.error} : read;
    if (!signal.aborted) show(shown);
    if (isRefused) return;
    await new Promise((resolve) => setTimeout(resolve, everyMs));
  }
}

export function Tail({search, onFilter}: {search: Search; onFilter: OnFilter}) {
  const [{events, count, missed, warnings, status, asOf, error}, setFollowed] = useState(nothingYet);
  const [restarts, setRestarts] = useState(0);
  const isLate = useHasPassed(asOf + lateAfterMs) && status !== 'paused';
  const state = isLate ? `not current: as of ${formatRecent(asOf, now())} UTC` : status;
  const {dataset, words, where, filters, unknown_fields} = search;
  const derived = useLoad([dataset, search.columns], () => loadDerived(dataset, search.columns)).value ?? [];
  useEffect(() => {
    const controller = new AbortController();
    setFollowed(nothingYet);
    void follow(search, controller.signal, setFollowed);
    return () => controller.abort();
  }, [toJSON([dataset, words, where, filters, unknown_fields, restarts])]);

  // Preact passes over a row that is the very same node as before, and there are thousands.
  const drawn = useMemo(() => new WeakMap<LogEvent, JSX.Element>(), [toJSON(search)]);
  const rows = events.map((event, i) => {
    if (!drawn.has(event)) drawn.set(event, <EventRow key={count - events.length + i} {...{event, search, onFilter}} />);
    return drawn.get(event);
  });
  return (
    <div class="events" id="tail">
      <Failure error={error && `Not following: ${error}`} />
      {missed > 0 && (
        <p class="notice warn" role="alert">
          The list has fallen behind, and has left out up to {several(missed, 'event')}.
        </p>
      )}
      {derived.length > 0 && <p class="notice">A tail has no derived fields, so only Events shows {derived.join(', ')}.</p>}
      {warnings.map((warning) => (
        <p class="notice warn">{clip(warning, 500)}</p>
      ))}
      <p class="row footnote" role="status">
        {!error && <span class={state === 'following' ? 'dot good' : 'dot warn'}>{state}</span>}
        {several(count, 'event')} saved since this list began, newest first
        {count > events.length && `. These are the last ${figure(events.length)}`}
        <button class="quiet" onClick={() => setRestarts(restarts + 1)}>
          Start from now
        </button>
      </p>
      {rows.length > 0 && <Table heads={headsOf(search)}>{rows.reverse()}</Table>}
    </div>
  );
}
