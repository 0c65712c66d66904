import type {ComponentChildren} from 'preact';
import {useEffect, useState} from 'preact/hooks';
import {now} from '../api';
import type {Coverage, Covered, Loaded} from '../hooks';
import {formatSecond, formatStamp} from '../time';
import {clip, figure} from '../values';

export function Failure({error}: {error?: string}) {
  if (!error) return null;
  return (
    <p class="notice bad" role="alert">
      {clip(error, 2000)}
    </p>
  );
}

/** Age marks a value that should have been refreshed by now, whatever has kept it from that. */
function Age({asOf, everyMs, paused}: {asOf: number; everyMs: number; paused?: boolean}) {
  const freshForMs = asOf + 2 * everyMs + 1000 - now();
  const [, redraw] = useState({});
  useEffect(() => {
    if (freshForMs <= 0) return;
    const timer = setTimeout(() => redraw({}), freshForMs);
    return () => clearTimeout(timer);
  });
  if (freshForMs > 0 && !paused) return null;
  return (
    <span class="badge warn age" role="status">
      {paused ? 'paused' : 'not current'}: as of {formatSecond(asOf).slice(11)} UTC
    </span>
  );
}

/** Await shows a value, or else why there is none. */
export function Await<T>({loaded, children}: {loaded: Loaded<T>; children: (value: T) => ComponentChildren}) {
  const {value, error, outdated, asOf, tick} = loaded;
  if (error !== undefined && !outdated) return <Failure error={`No answer: ${error}`} />;
  return (
    <div class="awaited" aria-busy={outdated}>
      {value === undefined ? <p class="empty">Loading…</p> : children(value)}
      {value !== undefined && !outdated && tick?.everyMs && <Age asOf={asOf} everyMs={tick.everyMs} paused={tick.paused} />}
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
    <Await loaded={loaded}>
      {({data, coverage}) => (
        <div class={coverage.partial ? 'answer partial' : 'answer'}>
          {coverage.partial && (
            <p class="notice warn" role="alert">
              <b>Partial answer.</b> Events are missing from these shards: {clip(coverage.missingShards.join(', '), 200)}.
            </p>
          )}
          {coverage.warnings.map((warning) => (
            <p class="notice">{clip(warning, 500)}</p>
          ))}
          {children(data, coverage)}
          {!quiet && <Footnote coverage={coverage} />}
        </div>
      )}
    </Await>
  );
}

function Footnote({coverage}: {coverage: Coverage}) {
  const hasExpired = coverage.expiredBefore > coverage.period.from;
  return (
    <p class="footnote">
      <span class={coverage.partial ? 'dot warn' : 'dot good'}>{coverage.partial ? 'partial' : 'complete'}</span> as of{' '}
      {formatStamp(coverage.now).slice(11)} · {figure(Math.ceil(coverage.elapsedMs))} ms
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
  return <p class="empty">{coverage.partial ? 'Unknown: nothing matches in the shards that answered.' : 'Nothing matches.'}</p>;
}
