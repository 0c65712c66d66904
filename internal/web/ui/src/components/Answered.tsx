import type {ComponentChildren} from 'preact';
import {now} from '../api';
import {useHasPassed, type Coverage, type Covered, type Loaded} from '../hooks';
import {formatRecent, formatSecond} from '../time';
import {clip, figure} from '../values';

export function Failure({error}: {error?: string}) {
  if (!error) return null;
  return (
    <p class="notice bad" role="alert">
      {clip(error, 2000)}
    </p>
  );
}

/** A value that nothing refreshes shows its time once it is this old. */
const datedAfterMs = 10_000;

interface AwaitProps<T> {
  loaded: Loaded<T>;
  /** The children say themselves when the value is from. */
  selfDated?: boolean;
  children: (value: T, isCurrent: boolean) => ComponentChildren;
}

/**
 * Await shows a value, or else why there is none. No value passes for a newer one: that of other inputs is hidden,
 * one that should have been replaced by now is marked "not current", and one that is never refreshed shows its time.
 */
export function Await<T>({loaded, selfDated, children}: AwaitProps<T>) {
  const {value, preview, placeholder, error, busy, asOf, dueAt, paused} = loaded;
  const isWaiting = paused && !busy;
  const isLate = useHasPassed(dueAt) && !isWaiting;
  const isDated = useHasPassed(selfDated || (dueAt < Infinity && !busy) ? Infinity : asOf + datedAfterMs);
  if (error !== undefined) return <Failure error={`No answer: ${error}`} />;
  if (value === undefined && preview !== undefined) {
    return (
      <div class="awaited" aria-busy>
        <div class="held">{children(preview, true)}</div>
      </div>
    );
  }
  const isLoading = value === undefined;
  const shown = isLoading ? placeholder : value;
  const mark = isWaiting ? 'paused: ' : isLate ? 'not current: ' : '';
  return (
    <div class={isLoading ? 'awaited loading' : 'awaited'} aria-busy={busy}>
      {shown !== undefined && (
        <div class="held" inert={isLoading}>
          {children(shown, !isLoading && !isLate)}
        </div>
      )}
      {isLoading && <p class="empty">Loading…</p>}
      {!isLoading && (mark || isDated) && (
        <span class={mark ? 'badge warn age' : 'badge age'} role="status">
          {mark}as of {formatRecent(asOf, now())} UTC
        </span>
      )}
    </div>
  );
}

interface Props<T> {
  loaded: Loaded<Covered<T>>;
  /** Leaves out the line that says that the answer is complete. */
  quiet?: boolean;
  children: (data: T, coverage: Coverage) => ComponentChildren;
}

/** Answered is the only way in which the results of queries reach the screen. */
export function Answered<T>({loaded, quiet, children}: Props<T>) {
  return (
    <Await loaded={loaded} selfDated={!quiet}>
      {({data, coverage}, isCurrent) => (
        <div class={coverage.partial ? 'answer partial' : 'answer'}>
          {coverage.partial && (
            <p class="notice warn" role="alert">
              <b>Partial answer.</b> Events are missing from these shards: {clip(coverage.missingShards.join(', '), 200)}.
            </p>
          )}
          {coverage.since !== undefined && (
            <p class="notice warn newest" role="status">
              <b>Only the events since {formatSecond(coverage.since)} UTC so far.</b> The earlier ones are being read…
            </p>
          )}
          {coverage.warnings.map((warning) => (
            <p class="notice warn">{clip(warning, 500)}</p>
          ))}
          {children(data, coverage)}
          {!quiet && coverage.since === undefined && <Footnote {...{coverage, isCurrent}} />}
        </div>
      )}
    </Await>
  );
}

function Footnote({coverage, isCurrent}: {coverage: Coverage; isCurrent: boolean}) {
  const state = !isCurrent ? 'not current' : coverage.partial ? 'partial' : 'complete';
  const hasExpired = coverage.expiredBefore > coverage.period.from;
  return (
    <p class="footnote">
      <span class={state === 'complete' ? 'dot good' : 'dot warn'}>{state}</span> as of{' '}
      {formatRecent(Date.parse(coverage.now), now())} · {figure(Math.ceil(coverage.elapsedMs))} ms
      {coverage.weighted && ' · weighted'}
      {hasExpired && ` · events before ${formatSecond(coverage.expiredBefore)} have expired`}
    </p>
  );
}

/** Unfiltered names the variables whose choices a panel does not follow. */
export function Unfiltered({fields}: {fields: string[]}) {
  return fields.length > 0 ? <p class="summary unfiltered">Not filtered by {fields.join(' or ')}.</p> : null;
}

/** Nothing stands in for an empty result, which proves nothing if the answer is partial. */
export function Nothing({coverage}: {coverage: Coverage}) {
  if (coverage.since !== undefined) return <p class="empty">Nothing matches so far.</p>;
  return <p class="empty">{coverage.partial ? 'Unknown: nothing matches in the shards that answered.' : 'Nothing matches.'}</p>;
}
