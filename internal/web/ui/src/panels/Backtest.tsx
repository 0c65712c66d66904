// What a rule's query would have answered at earlier times.
import {useState} from 'preact/hooks';
import {inTurn, now, query} from '../api';
import {Await} from '../components/Answered';
import {useLoad} from '../hooks';
import {askOver, nameOf} from '../promql';
import type {Rule} from '../rules';
import {day, formatDuration, formatSecond, hour, iso, parseDuration} from '../time';
import {label, messageOf, several} from '../values';

const evaluations = 120;
// Warnings that count events differ at each time.
const maxWarnings = 3;

interface Evaluation {
  time: number;
  state: 'ok' | 'firing' | 'unknown';
  detail: string;
  warnings: string[];
}

function evaluate(rule: Rule, lengthMs: number, signal: AbortSignal): Promise<Evaluation[]> {
  const end = Math.floor(now());
  const times = Array.from({length: evaluations}, (_, i) => end - ((evaluations - 1 - i) * lengthMs) / evaluations);
  if (rule.promql) return evaluateSeries(rule, times, signal);
  return inTurn(times, async (time): Promise<Evaluation> => {
    signal.throwIfAborted();
    try {
      const body = {
        sql: rule.sql!,
        now: iso(time),
        until_now: true,
        weighted: rule.weighted,
        unknown_fields: rule.unknown_fields ?? 'error',
      };
      const {rows, warnings} = await query(body, signal);
      const first = rows.slice(0, 5).map((row) => row.map(label).join(', '));
      const detail = [several(rows.length, 'row'), ...first].join('\n');
      return {time, state: rows.length > 0 ? 'firing' : 'ok', detail, warnings};
    } catch (error) {
      return {time, state: 'unknown', detail: messageOf(error), warnings: []};
    }
  });
}

async function evaluateSeries(rule: Rule, times: number[], signal: AbortSignal): Promise<Evaluation[]> {
  const offset = parseDuration(rule.query_offset || '15s') || 0; // the cluster's default
  const query = {promql: rule.promql!, dataset: rule.dataset};
  const {series, warnings} = await askOver(
    query,
    times.map((time) => time - offset),
    times[1] - times[0],
    signal,
  );
  const present = Map.groupBy(
    series.flatMap(({labels, points}) => points.map(([time]) => ({labels, time}))),
    ({time}) => time + offset,
  );
  return times.map((time) => {
    const found = present.get(time) ?? [];
    const detail = [`${found.length} series`, ...found.slice(0, 5).map(({labels}) => nameOf(labels))].join('\n');
    return {time, state: found.length > 0 ? 'firing' : 'ok', detail, warnings};
  });
}

export function Backtest({rule}: {rule: Rule}) {
  const [asked, setAsked] = useState<{text?: string; lengthMs: number; run: number}>();
  const queryText = rule.sql || rule.promql;
  const button = (lengthMs: number, text: string) => (
    <button type="button" onClick={() => setAsked({text: queryText, lengthMs, run: (asked?.run ?? 0) + 1})}>
      {text}
    </button>
  );
  return (
    <div class="stack" id="backtest">
      <div class="row">
        Run its query over {button(hour, 'the last hour')} {button(day, 'the last day')}
      </div>
      {asked && asked.text === queryText && <Timeline key={asked.run} rule={rule} lengthMs={asked.lengthMs} />}
    </div>
  );
}

function Timeline({rule, lengthMs}: {rule: Rule; lengthMs: number}) {
  const loaded = useLoad([rule.sql, rule.promql, rule.dataset, rule.weighted, rule.unknown_fields], (signal) =>
    evaluate(rule, lengthMs, signal),
  );
  return (
    <Await loaded={loaded} selfDated>
      {(results) => {
        const failed = results.filter((result) => result.state === 'unknown');
        return (
          <>
            <div class="timeline">
              {results.map(({time, state, detail}) => (
                <span class={state} title={`${formatSecond(time)}\n${detail}`} />
              ))}
            </div>
            <p class="footnote">
              It had rows at {results.filter((result) => result.state === 'firing').length} of {evaluations} times,{' '}
              {formatDuration(lengthMs / evaluations)} apart, from {formatSecond(results[0].time)}. Anything between them is not
              seen, and “for” is not applied.
            </p>
            {[...new Set(results.flatMap((result) => result.warnings))].slice(0, maxWarnings).map((warning) => (
              <p class="notice warn">{warning}</p>
            ))}
            {failed.length > 0 && (
              <p class="notice bad">
                No answer at {several(failed.length, 'time')}: {failed[0].detail}
              </p>
            )}
          </>
        );
      }}
    </Await>
  );
}
