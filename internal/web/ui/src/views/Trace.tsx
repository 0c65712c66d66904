// A trace as a waterfall. Spans have the fields that docs/otlp.md lists.
import {useState} from 'preact/hooks';
import {listDatasets} from '../api';
import {Answered, Nothing} from '../components/Answered';
import {Select} from '../components/controls';
import {palette} from '../components/TimeChart';
import {useAnswers, useClock, useLoad} from '../hooks';
import {change, rangeOf, type Link} from '../link';
import {EventDetail, eventsOf, messageFieldOf, timeOf, type LogEvent} from '../panels/Events';
import {readSearch} from '../search';
import {rangeSQL, sourceSQL} from '../sql';
import {floorTo, formatInterval, hour, minute, parseTime, second} from '../time';
import {figure, label, several, type Value} from '../values';

const maxSpans = 2000;

interface Span {
  event: LogEvent;
  /** In milliseconds from the start of the trace's first second. */
  start: number;
  duration: number;
  depth: number;
  lacksParent: boolean;
}

/** A log record has the id of the span that it was written in, but neither a parent nor a name and a length. */
const isLog = (event: LogEvent) =>
  !!messageFieldOf(event) && !event.has('parent_span_id') && !(event.has('name') && event.has('duration_ms'));

/** arrange puts each span after its parent. Each appears once, even if ids repeat or form a cycle. */
function arrange(events: LogEvent[]): Span[] {
  const origin = events.length > 0 ? floorTo(Date.parse(timeOf(events[0])), second) : 0;
  const startOf = (stamp: string) => floorTo(Date.parse(stamp), second) - origin + second * Number(/\.\d+/.exec(stamp)?.[0] ?? 0);
  const parentOf = (event: LogEvent): Value => event.get('parent_span_id') || null;
  const ids = new Set(events.filter((event) => !isLog(event)).map((event) => event.get('span_id')));
  const children = Map.groupBy(events, parentOf);
  const spans = new Map<LogEvent, Span>();
  const place = (event: LogEvent, depth: number) => {
    if (spans.has(event)) return;
    const duration = Math.max(0, Number(event.get('duration_ms')) || 0);
    spans.set(event, {
      event,
      start: startOf(timeOf(event)),
      duration,
      depth,
      lacksParent: depth === 0 && parentOf(event) !== null,
    });
    if (!event.has('span_id') || isLog(event)) return;
    for (const child of children.get(event.get('span_id')!) ?? []) place(child, depth + 1);
  };
  const roots = events.filter((event) => !ids.has(parentOf(event)));
  for (const event of [...roots, ...events]) place(event, 0);
  return [...spans.values()];
}

export function Trace({link}: {link: Link}) {
  const [dataset, trace] = [link.get('dataset') ?? 'traces', link.get('trace') ?? ''];
  const around = floorTo(parseTime(link.get('at') ?? ''), minute);
  const clock = useClock(Number.isNaN(around) ? rangeOf(link) : {from: around - hour, to: around + hour}, false);
  const datasets = useLoad([], listDatasets);
  // The user did not type trace_id, so it is no misspelling in a dataset that has only traceid.
  const search = readSearch({dataset, unknown_fields: 'null', filters: [{field: 'trace_id', op: '=', value: trace}]});
  const loaded = useAnswers(
    search,
    clock,
    async (ask, period) => {
      const events = eventsOf(await ask(`SELECT *\n${sourceSQL(search, rangeSQL(period))}\nORDER BY time LIMIT ${maxSpans + 1}`));
      return {spans: arrange(events.slice(0, maxSpans)), hasMore: events.length > maxSpans};
    },
    search.unknown_fields,
  );
  return (
    <main class="stack">
      <div class="row">
        <h1>Trace</h1>
        <span class="mono">{label(trace)}</span> in
        <Select name="dataset" value={dataset} options={datasets.value ?? []} onChange={(dataset) => change({dataset})} />
        <span class="muted grow">events from {formatInterval(clock.period)} UTC</span>
        <button onClick={clock.refresh}>Refresh</button>
      </div>
      <section class="card" id="trace">
        <Answered loaded={loaded}>
          {({spans, hasMore}, coverage) => (
            <>
              {hasMore && <p class="notice warn">These are only the first {figure(maxSpans)} events.</p>}
              {spans.length === 0 ? <Nothing coverage={coverage} /> : <Waterfall spans={spans} />}
            </>
          )}
        </Answered>
      </section>
    </main>
  );
}

function Waterfall({spans}: {spans: Span[]}) {
  const [open, setOpen] = useState<Span>();
  const start = Math.min(...spans.map((span) => span.start));
  const length = Math.max(...spans.map((span) => span.start + span.duration)) - start;
  const share = (ms: number) => `${(100 * ms) / length || 0}%`;
  const serviceOf = ({event}: Span) => label(event.get('service.name') ?? event.get('service') ?? null);
  const services = [...new Set(spans.map(serviceOf))];
  const logs = spans.filter((span) => isLog(span.event)).length;
  const counts = [logs < spans.length && several(spans.length - logs, 'span'), logs > 0 && several(logs, 'log record')];
  return (
    <>
      <p class="summary">
        <b>{counts.filter(Boolean).join(' and ')}</b> over {figure(length)} ms
      </p>
      {spans.map((span) => (
        <>
          <button class="span" aria-expanded={span === open} onClick={() => setOpen(span === open ? undefined : span)}>
            <span class="clip" style={{paddingLeft: `${16 * Math.min(span.depth, 12)}px`}}>
              <b>{serviceOf(span)}</b> {label(span.event.get(isLog(span.event) ? messageFieldOf(span.event)! : 'name') ?? null)}{' '}
              {span.event.get('status_code') === 'error' && <span class="badge bad">error</span>}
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
            <span class="muted">{typeof span.event.get('duration_ms') === 'number' ? `${figure(span.duration)} ms` : '–'}</span>
          </button>
          {span === open && <EventDetail event={span.event} />}
        </>
      ))}
    </>
  );
}
