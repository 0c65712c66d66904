// A trace as a waterfall, with its logs. Spans have the fields that docs/reference/otlp.md lists.
import {useState} from 'preact/hooks';
import {listDatasets} from '../api';
import {Answered, Failure, Nothing} from '../components/Answered';
import {Select} from '../components/controls';
import {palette} from '../components/TimeChart';
import {loadFieldNames} from '../fields';
import {useAnswers, useClock, useLoad, type Ask} from '../hooks';
import {change, rangeOf, type Link} from '../link';
import {EventDetail, eventsOf, messageFieldOf, timeOf, type LogEvent} from '../panels/Events';
import {exceptionsOf} from '../panels/SpanEvents';
import {unlessMissing} from '../saved';
import {readSearch} from '../search';
import {rangeSQL, sourceSQL} from '../sql';
import {floorTo, formatInterval, hour, minute, parseTime, second, type Period} from '../time';
import {clip, figure, label, several, type Value} from '../values';

const maxEvents = 2000;

/** A Span is a row of the waterfall, which may be a log record. */
interface Span {
  event: LogEvent;
  isLog: boolean;
  /** In milliseconds from the start of the first event's second. */
  start: number;
  duration: number;
  depth: number;
  lacksParent: boolean;
}

/** A log record has the id of the span that it was written in, but neither a parent nor a name and a length. */
const looksLikeLog = (event: LogEvent) =>
  !!messageFieldOf(event) && !event.has('parent_span_id') && !(event.has('name') && event.has('duration_ms'));

/** arrange puts each span after its parent, and each log record under its span. Each appears once, even if ids repeat or form a cycle. */
function arrange(traced: LogEvent[], logged: LogEvent[]): Span[] {
  const events = [...traced, ...logged];
  const origin = events.length > 0 ? floorTo(Date.parse(timeOf(events[0])), second) : 0;
  const startOf = (stamp: string) => floorTo(Date.parse(stamp), second) - origin + second * Number(/\.\d+/.exec(stamp)?.[0] ?? 0);
  const rows = events.map((event, i): Span => {
    const isLog = i >= traced.length || looksLikeLog(event);
    const duration = isLog ? 0 : Math.max(0, Number(event.get('duration_ms')) || 0);
    return {event, isLog, start: startOf(timeOf(event)), duration, depth: 0, lacksParent: false};
  });
  rows.sort((a, b) => a.start - b.start);
  const parentOf = ({event, isLog}: Span): Value => event.get(isLog ? 'span_id' : 'parent_span_id') || null;
  const ids = new Set(rows.filter((row) => !row.isLog).map((row) => row.event.get('span_id')));
  const children = Map.groupBy(rows, parentOf);
  const placed = new Set<Span>();
  const place = (row: Span, depth: number) => {
    if (placed.has(row)) return;
    placed.add(Object.assign(row, {depth, lacksParent: depth === 0 && !row.isLog && parentOf(row) !== null}));
    if (!row.event.has('span_id') || row.isLog) return;
    for (const child of children.get(row.event.get('span_id')!) ?? []) place(child, depth + 1);
  };
  const roots = rows.filter((row) => !ids.has(parentOf(row)));
  for (const row of [...roots, ...rows.filter((row) => !row.isLog)]) place(row, 0);
  return [...placed];
}

async function loadTrace(ask: Ask, period: Period, trace: string, dataset: string, logs: string) {
  const read = async (dataset: string) => {
    const source = sourceSQL(readSearch({dataset, filters: [{field: 'trace_id', op: '=', value: trace}]}), rangeSQL(period));
    return eventsOf(await ask(`SELECT *\n${source}\nORDER BY time LIMIT ${maxEvents + 1}`));
  };
  const hasLogs = logs !== dataset && (await loadFieldNames(logs).catch(unlessMissing))?.includes('trace_id');
  // Logs can have a trace's id though nobody sends spans.
  const [traced = [], logged] = await Promise.all([
    hasLogs ? read(dataset).catch(unlessMissing) : read(dataset),
    hasLogs ? read(logs) : [],
  ]);
  return {
    spans: arrange(traced.slice(0, maxEvents), logged.slice(0, maxEvents)),
    hasMore: Math.max(traced.length, logged.length) > maxEvents,
  };
}

/** findLogs looks for a dataset with the ids of traces, unless there is one named logs. */
async function findLogs(spans: string, signal: AbortSignal): Promise<string | undefined> {
  const maxTried = 20;
  const others = (await listDatasets(signal)).filter((name) => name !== spans);
  for (const name of others.includes('logs') ? [] : others.slice(0, maxTried)) {
    if ((await loadFieldNames(name, signal)).includes('trace_id')) return name;
  }
}

export function Trace({link}: {link: Link}) {
  const [dataset, trace] = [link.get('dataset') ?? 'traces', link.get('trace') ?? ''];
  const found = useLoad([dataset, link.has('logs')], async (signal) =>
    link.has('logs') ? undefined : findLogs(dataset, signal),
  );
  const logs = link.get('logs') ?? found.value ?? 'logs';
  const around = floorTo(parseTime(link.get('at') ?? ''), minute);
  const clock = useClock(Number.isNaN(around) ? rangeOf(link) : {from: around - hour, to: around + hour}, false);
  const datasets = useLoad([], listDatasets);
  // The user did not type trace_id, so it is no misspelling in a dataset that has only traceid.
  const loaded = useAnswers([trace, dataset, logs], clock, (ask, period) => loadTrace(ask, period, trace, dataset, logs), 'null');
  return (
    <main class="stack">
      <div class="row">
        <h1>Trace</h1>
        <span class="mono">{label(trace)}</span> in
        <Select name="dataset" value={dataset} options={datasets.value ?? []} onChange={(dataset) => change({dataset})} />
        with logs from <Select name="logs" value={logs} options={datasets.value ?? []} onChange={(logs) => change({logs})} />
        <span class="muted grow">events from {formatInterval(clock.period)} UTC</span>
        <button onClick={clock.refresh}>Refresh</button>
      </div>
      <Failure error={found.error && `The dataset with its logs could not be found, so choose it above. ${found.error}`} />
      <section class="card" id="trace">
        <Answered loaded={loaded}>
          {({spans, hasMore}, coverage) => (
            <>
              {hasMore && <p class="notice warn">These are only the first {figure(maxEvents)} events of each dataset.</p>}
              {spans.length === 0 ? <Nothing coverage={coverage} /> : <Waterfall spans={spans} />}
            </>
          )}
        </Answered>
      </section>
    </main>
  );
}

function Severity({event}: {event: LogEvent}) {
  const severity = String(event.get('severity') ?? event.get('level') ?? '');
  const tone = /^(err|fatal|crit)/i.test(severity) ? 'bad' : /^warn/i.test(severity) && 'warn';
  return tone ? <span class={`badge ${tone}`}>{clip(severity, 20)}</span> : null;
}

function Waterfall({spans}: {spans: Span[]}) {
  const [open, setOpen] = useState<Span>();
  const start = Math.min(...spans.map((span) => span.start));
  const length = Math.max(...spans.map((span) => span.start + span.duration)) - start;
  const share = (ms: number) => `${(100 * ms) / length || 0}%`;
  const serviceOf = ({event}: Span) => label(event.get('service.name') ?? event.get('service') ?? null);
  const services = [...new Set(spans.map(serviceOf))];
  const logs = spans.filter((span) => span.isLog).length;
  const counts = [logs < spans.length && several(spans.length - logs, 'span'), logs > 0 && several(logs, 'log record')];
  return (
    <>
      <p class="summary">
        <b>{counts.filter(Boolean).join(' and ')}</b> over {figure(length)} ms
      </p>
      {spans.map((span) => (
        <>
          <button
            class={span.isLog ? 'span log' : 'span'}
            aria-expanded={span === open}
            onClick={() => setOpen(span === open ? undefined : span)}
          >
            <span class="clip" style={{paddingLeft: `${16 * Math.min(span.depth, 12)}px`}}>
              <b>{serviceOf(span)}</b>{' '}
              {label(span.event.get(span.isLog ? (messageFieldOf(span.event) ?? 'event_name') : 'name') ?? null)}{' '}
              {span.event.get('status_code') === 'error' && <span class="badge bad">error</span>}
              {span.isLog && <Severity event={span.event} />}
              {span.lacksParent && <span class="badge warn">parent not found</span>}
            </span>
            <span class="lane">
              <span
                style={{
                  marginLeft: share(span.start - start),
                  width: share(span.duration),
                  background: palette[services.indexOf(serviceOf(span)) % palette.length],
                }}
              />
            </span>
            <span class="muted">
              {span.isLog ? 'log' : typeof span.event.get('duration_ms') === 'number' ? `${figure(span.duration)} ms` : '–'}
            </span>
          </button>
          {span !== open &&
            exceptionsOf(span.event)
              .slice(0, 3)
              .map((text) => (
                <p class="exception mono clip" style={{paddingLeft: `${16 * Math.min(span.depth + 2, 12)}px`}}>
                  {clip(text, 300)}
                </p>
              ))}
          {span === open && <EventDetail event={span.event} />}
        </>
      ))}
    </>
  );
}
