// The events just before and after one, oldest first, whatever search had found it.
import {useLayoutEffect, useRef, useState} from 'preact/hooks';
import {Answered} from '../components/Answered';
import {Chips} from '../components/Chips';
import {Table, type OnFilter} from '../components/controls';
import {loadDerived} from '../fields';
import {useAnswers, useClock, type Ask} from '../hooks';
import {change, searchChanges, searchOf, type Link} from '../link';
import {EventRow, eventsOf, headsOf, keysOf, markOfEvent, maxEvents, selectionSQL, type LogEvent} from '../panels/Events';
import {withFilters, type Search} from '../search';
import {quoted, rangeSQL, sourceSQL} from '../sql';
import {day, formatTime, parseTime, type Period} from '../time';
import {figure, several} from '../values';

const pageSize = 50;

/** loadAround has three statements, so that however many events share the time, those on each side of it are found. */
async function loadAround(ask: Ask, search: Search, period: Period, at: string, limit: number) {
  const derived = await loadDerived(search.dataset, search.columns);
  const read = async (op: string, order: string, limit: number) => {
    const source = sourceSQL(search, rangeSQL(period), `time ${op} ${quoted(at)}`);
    const events = eventsOf(await ask(`SELECT ${selectionSQL(derived)}\n${source}\nORDER BY time ${order} LIMIT ${limit + 1}`));
    return {events: events.slice(0, limit), hasMore: events.length > limit};
  };
  const [before, tied, after] = await Promise.all([
    read('<', 'DESC', limit),
    read('=', 'ASC', maxEvents),
    read('>', 'ASC', limit),
  ]);
  return {before, tied, after, derived};
}

export function Around({link}: {link: Link}) {
  const [at, search] = [link.get('at') ?? '', {...searchOf(link), words: '', where: ''}];
  const moment = parseTime(at);
  if (Number.isNaN(moment)) throw new Error('The link needs an event’s time in “at”.');
  const clock = useClock({from: moment - day, to: moment + day}, false);
  const [limit, setLimit] = useState(pageSize);
  const loaded = useAnswers(
    [search, at, limit],
    clock,
    (ask, period) => loadAround(ask, search, period, at, limit),
    search.unknown_fields,
  );
  const setSearch = (next: Search) => change(searchChanges(next));
  const onFilter: OnFilter = (filter) => setSearch(withFilters(search, [filter]));

  const list = useRef<HTMLElement>(null);
  useLayoutEffect(() => {
    if (limit === pageSize) list.current?.querySelector('.origin')?.scrollIntoView({block: 'center'});
  }, [!loaded.value, String(link)]);

  const edge = (hasMore: boolean, side: 'earlier' | 'later', partial: boolean) => (
    <p class="row more">
      {!hasMore ? (
        `There are no ${side} ones within a day${partial ? ' in the shards that answered' : ''}.`
      ) : limit < maxEvents ? (
        <button onClick={() => setLimit(Math.min(maxEvents, 3 * limit))}>Show more</button>
      ) : (
        `For ${side} ones, start from the event at this end.`
      )}
    </p>
  );
  return (
    <main class="stack">
      <div class="row">
        <h1>Around an event</h1>
        <span class="muted">
          in {search.dataset}, at {formatTime(moment)} UTC
        </span>
        <Chips search={search} onChange={setSearch} />
        <span class="grow" />
        <button onClick={clock.refresh}>Refresh</button>
      </div>
      <section class="card around" id="around" ref={list}>
        <Answered loaded={loaded}>
          {({before, tied, after, derived}, {partial}) => {
            // An event in a tail lacks the derived fields among the columns.
            const stored = (event: LogEvent) => new Map([...event].filter(([field]) => !derived.includes(field)));
            const isOrigin = (event: LogEvent) => [event, stored(event)].map(markOfEvent).includes(link.get('mark') ?? '');
            const origin = tied.events.find(isOrigin);
            const events = [...before.events.toReversed(), ...tied.events, ...after.events];
            const keys = keysOf(events);
            return (
              <div class="events">
                {tied.hasMore ? (
                  <p class="notice warn">
                    Over {figure(maxEvents)} events have this very time, and only that many are listed. Open one, and filter by a
                    field.
                  </p>
                ) : (
                  !origin && <p class="notice warn">The event itself is not among these.</p>
                )}
                {tied.events.length > 1 && (
                  <p class="notice">{several(tied.events.length, 'event')} here have this very time. Their order is not known.</p>
                )}
                {edge(before.hasMore, 'earlier', partial)}
                <Table heads={headsOf(search)}>
                  {events.map((event, i) => (
                    <EventRow key={keys[i]} {...{event, search, onFilter}} isOrigin={event === origin} />
                  ))}
                </Table>
                {edge(after.hasMore, 'later', partial)}
              </div>
            );
          }}
        </Answered>
      </section>
    </main>
  );
}
