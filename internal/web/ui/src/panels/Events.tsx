// The latest events of a search, as rows that open.
import {useState} from 'preact/hooks';
import type {Answer} from '../api';
import {Answered, Nothing} from '../components/Answered';
import {FilterButtons, Table, type OnFilter} from '../components/controls';
import {loadDerived} from '../fields';
import {useAnswers, type Clock} from '../hooks';
import {href} from '../link';
import type {Search} from '../search';
import {name, rangeSQL, sourceSQL} from '../sql';
import {clip, label, toJSON, type Value} from '../values';
import {SpanEvents, spanEventsOf} from './SpanEvents';

/** An event is a Map, since a field may have any name, "__proto__" too. */
export type LogEvent = Map<string, Value>;

export function eventsOf({columns, rows}: Answer): LogEvent[] {
  return rows.map((row) => new Map(columns.map((c, i) => [c.name, row[i]] as const).filter(([, value]) => value !== null)));
}

export const timeOf = (event: LogEvent) => event.get('time') as string;

export const messageFieldOf = (event: LogEvent) => ['message', 'body', 'msg'].find((field) => event.has(field));

export const headsOf = ({columns}: Search) => ['Time (UTC)', ...(columns.length > 0 ? columns : ['Event'])];

const maxEvents = 1000;

interface Props {
  search: Search;
  clock: Clock;
  /** A further condition in SQL. */
  within?: string;
  pageSize?: number;
  onFilter?: OnFilter;
}

export function Events({search, clock, within, pageSize = 100, onFilter}: Props) {
  const [limit, setLimit] = useState(pageSize);
  const {dataset, words, fields, where, filters, columns} = search;
  const loaded = useAnswers(
    [dataset, words, fields, where, filters, columns, within, limit],
    clock,
    async (ask, period) => {
      const source = sourceSQL(search, rangeSQL(period), ...(within ? [within] : []));
      const selected = ['*', ...(await loadDerived(dataset, columns)).map(name)].join(', ');
      const events = eventsOf(await ask(`SELECT ${selected}\n${source}\nORDER BY time DESC LIMIT ${limit + 1}`));
      return {events: events.slice(0, limit), hasMore: events.length > limit};
    },
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded}>
      {({events, hasMore}, coverage) => {
        if (events.length === 0) return <Nothing coverage={coverage} />;
        const keys = keysOf(events);
        return (
          <div class="events">
            <Table heads={headsOf(search)}>
              {events.map((event, i) => (
                <EventRow key={keys[i]} {...{event, search, onFilter}} />
              ))}
            </Table>
            {hasMore && (
              <p class="row more">
                These are the latest {events.length}.
                {limit < maxEvents ? (
                  <button onClick={() => setLimit(Math.min(maxEvents, 3 * limit))}>Show more</button>
                ) : (
                  ' Zoom in to see earlier ones.'
                )}
              </p>
            )}
          </div>
        );
      }}
    </Answered>
  );
}

/** keysOf names each event by its content, so that an open row stays with its event as others arrive. */
function keysOf(events: LogEvent[]): string[] {
  const seen = new Map<string, number>();
  return events.map((event) => {
    const content = toJSON([...event]);
    seen.set(content, (seen.get(content) ?? 0) + 1);
    return `${seen.get(content)} ${content}`;
  });
}

export function EventRow({event, search, onFilter}: {event: LogEvent; search: Search; onFilter?: OnFilter}) {
  const [open, setOpen] = useState(false);
  const toggle = () => setOpen(getSelection()?.toString() ? open : !open);
  return (
    <>
      <tr class="event" tabIndex={0} aria-expanded={open} onClick={toggle} onKeyDown={(e) => e.key === 'Enter' && toggle()}>
        <td class="mono muted">{new Date(timeOf(event)).toISOString().slice(5, 23).replace('T', ' ')}</td>
        {search.columns.map((column) => (
          <td class="mono">{event.has(column) && label(event.get(column)!)}</td>
        ))}
        {search.columns.length === 0 && <Summary event={event} />}
      </tr>
      {open && (
        <tr data-pauses-refresh>
          <td colSpan={1 + Math.max(1, search.columns.length)} class="opened">
            <EventDetail event={event} onFilter={onFilter} />
            {typeof event.get('trace_id') === 'string' && (
              <a class="button" href={traceLink(event, search.dataset)}>
                Show the trace
              </a>
            )}
          </td>
        </tr>
      )}
    </>
  );
}

function traceLink(event: LogEvent, dataset: string): string {
  const isSpan = event.has('span_id') && event.has('duration_ms') && event.has('name');
  return href({
    view: 'trace',
    dataset: isSpan ? dataset : 'traces',
    logs: isSpan ? '' : dataset,
    trace: event.get('trace_id') as string,
    at: timeOf(event),
  });
}

function Summary({event}: {event: LogEvent}) {
  const message = messageFieldOf(event);
  const others = [...event].filter(([field]) => field !== 'time' && field !== message);
  return (
    <td class="mono summary-cell">
      {message && <b>{label(event.get(message)!)}</b>}
      {others.slice(0, 20).map(([field, value]) => (
        <span>
          <i>{field}</i> {label(value)}
        </span>
      ))}
    </td>
  );
}

export function EventDetail({event, onFilter}: {event: LogEvent; onFilter?: OnFilter}) {
  const spanEvents = spanEventsOf(event);
  return (
    <dl class="detail mono">
      {[...event].map(([field, value]) => (
        <div>
          <dt>{field}</dt>
          <dd>
            {field !== 'time' && <FilterButtons filter={{field, op: '=', value}} onFilter={onFilter} />}
            {field === 'events' && spanEvents.length > 0 ? (
              <SpanEvents events={spanEvents} />
            ) : (
              <span class={typeof value}>{clip(String(value), 100_000)}</span>
            )}
          </dd>
        </div>
      ))}
    </dl>
  );
}
