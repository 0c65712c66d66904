// Exceptions, and the other events of a span, as OpenTelemetry writes them.
import {clip, isValue, toJSON, tryParseJSON} from '../values';
import type {LogEvent} from './Events';

interface SpanEvent {
  name: string;
  time?: string;
  attributes: Map<string, unknown>;
}

/** spanEventsOf reads the field "events", or gives nothing if that holds anything else. */
export function spanEventsOf(event: LogEvent): SpanEvent[] {
  const list = tryParseJSON(String(event.get('events')));
  const isSpanEvent = (raw: any) =>
    typeof raw?.name === 'string' &&
    typeof raw.time === 'string' &&
    Object.keys(raw).every((key) => ['name', 'time', 'attributes'].includes(key)) &&
    typeof (raw.attributes ?? {}) === 'object';
  if (!Array.isArray(list) || !list.every(isSpanEvent)) return [];
  return list.map(({name, time, attributes}) => ({name, time, attributes: new Map(Object.entries(attributes ?? {}))}));
}

const textOf = (value: unknown) => (isValue(value) ? String(value) : toJSON(value));

const headlineOf = (attributes: Map<string, unknown>) =>
  ['exception.type', 'exception.message']
    .filter((name) => attributes.has(name))
    .map((name) => textOf(attributes.get(name)))
    .join(': ');

/** exceptionsOf gives the type and message of each that a span or a log record has. */
export const exceptionsOf = (event: LogEvent) =>
  [event, ...spanEventsOf(event).map((e) => e.attributes)].map(headlineOf).filter(Boolean);

export function SpanEvents({events}: {events: SpanEvent[]}) {
  return events.map(({name, time, attributes}) => {
    const headline = headlineOf(attributes);
    return (
      <div class="span-event">
        <b class={headline && 'exception'}>{clip(headline || name, 1000)}</b> <span class="muted">{time}</span>
        {[...attributes]
          .filter(([key]) => key !== 'exception.type' && key !== 'exception.message')
          .map(([key, value]) => (
            <div>
              {key !== 'exception.stacktrace' && <i class="muted">{key} </i>}
              {clip(textOf(value), 100_000)}
            </div>
          ))}
      </div>
    );
  });
}
