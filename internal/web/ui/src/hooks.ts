// Loading and refreshing.
import {useEffect, useMemo, useRef, useState} from 'preact/hooks';
import {now, query, type Answer} from './api';
import {resolve, type Period, type Range} from './time';
import {messageOf, toJSON} from './values';

/** A Loaded never has both a value and an error: what a failed refresh would have replaced is gone. */
export interface Loaded<T> {
  /** The value and the error are always those of the present inputs. */
  value?: T;
  error?: string;
  /** Stands in for the first value of the present inputs, until that or an error comes. */
  preview?: T;
  /** The value for earlier inputs. It is never shown, and only keeps the layout still while the next one loads. */
  placeholder?: T;
  /** The user is waiting for a load, since the inputs have changed or they have asked for one. */
  busy: boolean;
  /** When the value was asked for, in the cluster's time. */
  asOf: number;
  /** When a newer value should have come, which is Infinity if none is expected. */
  dueAt: number;
  /** Its refreshes wait for the user. */
  paused: boolean;
  reload(): void;
}

/** A Tick tells when to load again. */
export interface Tick {
  count: number;
  /** How often the user has asked for a refresh. That starts a load even if one is under way. */
  refreshes?: number;
  /** How often it counts, if it is on. */
  everyMs?: number;
  /** It is on, but waits for the user. */
  paused?: boolean;
  /** After a load, counts are skipped for this many times as long as it took. */
  rest?: number;
}

/**
 * useLoad runs load whenever inputs change, and again when tick counts, unless a load is under way.
 * While there is no value for the inputs, load is given a function with which to show previews.
 */
export function useLoad<T>(
  inputs: unknown,
  load: (signal: AbortSignal, showPreview?: (value: T) => void) => Promise<T>,
  tick?: Tick,
): Loaded<T> {
  const [reloads, setReloads] = useState(0);
  const question = toJSON([inputs]);
  const key = toJSON([question, reloads, tick?.refreshes]);
  const [result, setResult] = useState<{question?: string; key?: string; value?: T; error?: string; asOf: number}>({asOf: 0});
  const [preview, setPreview] = useState<{key: string; value: T}>();
  const latest = useRef({key: '', restUntil: 0, controller: new AbortController()});

  useEffect(() => {
    if (latest.current.key === key && performance.now() < latest.current.restUntil) return;
    latest.current.controller.abort();
    const attempt = {key, restUntil: Infinity, controller: new AbortController()};
    latest.current = attempt;
    const began = performance.now();
    const finish = (outcome: {value: T} | {error: string}) => {
      const tookMs = performance.now() - began;
      attempt.restUntil = performance.now() + (tick?.rest ?? 0) * tookMs;
      if (attempt.controller.signal.aborted) return;
      setResult({question, key, asOf: now() - tookMs, ...outcome});
      setPreview(undefined);
    };
    const showPreview = (value: T) => {
      if (!attempt.controller.signal.aborted && attempt.restUntil === Infinity) setPreview({key, value});
    };
    const isFirst = result.question !== question || result.value === undefined;
    setPreview(undefined);
    Promise.resolve(attempt.controller.signal)
      .then((signal) => load(signal, isFirst ? showPreview : undefined))
      .then(
        (value) => finish({value}),
        (error) => finish({error: messageOf(error)}),
      );
  }, [key, tick?.count]);
  useEffect(() => () => latest.current.controller.abort(), []);

  const busy = result.key !== key;
  const busySince = useMemo(now, [busy]);
  const graceMs = 500;
  const answers = result.question === question;
  return {
    value: answers ? result.value : undefined,
    preview: busy && preview?.key === key ? preview.value : undefined,
    error: busy ? undefined : result.error,
    placeholder: answers ? undefined : result.value,
    busy,
    asOf: result.asOf,
    dueAt: Math.min(result.asOf + 2 * (tick?.everyMs ?? Infinity) + 1000, busy ? busySince + graceMs : Infinity),
    paused: !!tick?.paused,
    reload: () => setReloads((n) => n + 1),
  };
}

/** useHasPassed reports whether the cluster's time has reached a moment, and draws again when it does. */
export function useHasPassed(moment: number): boolean {
  const leftMs = moment - now();
  const [, redraw] = useState({});
  useEffect(() => {
    if (leftMs <= 0 || leftMs === Infinity) return;
    const timer = setTimeout(() => redraw({}), leftMs);
    return () => clearTimeout(timer);
  });
  return leftMs <= 0;
}

/** useTick counts up while the tab is seen, unless it must wait. */
export function useTick(everyMs: number, enabled = true, mustWait = () => false): Tick {
  const [count, setCount] = useState(0);
  const [paused, setPaused] = useState(false);
  useEffect(() => {
    if (!enabled) return;
    const advance = () => {
      setPaused(mustWait());
      if (!document.hidden && !mustWait()) setCount((n) => n + 1);
    };
    const timer = setInterval(advance, everyMs);
    document.addEventListener('visibilitychange', advance);
    return () => {
      clearInterval(timer);
      document.removeEventListener('visibilitychange', advance);
      setPaused(false);
    };
  }, [everyMs, enabled]);
  return enabled ? {count, everyMs, paused} : {count};
}

/** isReading reports whether the user is selecting text, or looking at something that a refresh would move. */
export const isReading = () => !!(getSelection()?.toString() || document.querySelector('[data-pauses-refresh], .u-over:active'));

/** A Clock is the range that a view's panels share. */
export interface Clock {
  range: Range;
  period: Period;
  tick: Tick;
  /** How often the user has asked for a refresh. */
  refreshes: number;
  refresh(): void;
}

/** A range that ends now moves on with each new question, whether or not it is live. */
export function useClock(range: Range, live: boolean, question?: unknown): Clock {
  const [refreshes, setRefreshes] = useState(0);
  // The rest keeps a slow query from occupying the cluster.
  const tick = {...useTick(5000, live && 'last' in range, isReading), rest: 3, refreshes};
  const period = useMemo(() => resolve(range, now()), [toJSON([range, question]), tick.count, refreshes]);
  return {range, period, tick, refreshes, refresh: () => setRefreshes((n) => n + 1)};
}

/** Coverage sums up what all the answers behind one panel were computed from. */
export interface Coverage {
  period: Period;
  /** Set for a preview, which has only the events from this time on. */
  since?: number;
  partial: boolean;
  weighted: boolean;
  missingShards: number[];
  warnings: string[];
  /** Retention has deleted events before this time. */
  expiredBefore: number;
  now: string;
  elapsedMs: number;
}

export interface Covered<T> {
  data: T;
  coverage: Coverage;
}

export type Ask = (sql: string) => Promise<Answer>;

/**
 * useAnswers loads a panel's data. Every answer that passes through ask is added to the coverage,
 * which <Answered> shows, so no panel can forget to say that it is partial.
 *
 * With newestFirst, load is also run for each instalment of a slow first answer, over the period that this covers.
 */
export function useAnswers<T>(
  inputs: unknown,
  clock: Clock,
  load: (ask: Ask, period: Period) => Promise<T>,
  unknown_fields?: 'null',
  newestFirst = false,
): Loaded<Covered<T>> {
  type OnInstalment = (answers: Answer[], since: number) => void;
  /** known answer the first statements that load asks. */
  const cover = async (period: Period, known: Answer[], signal: AbortSignal, onInstalment?: OnInstalment) => {
    const answers: Answer[] = [];
    const data = await load(async (sql) => {
      const onOwn = onInstalment && ((answer: Answer, since: number) => onInstalment([...answers, answer], since));
      const answer = known[answers.length] ?? (await query({sql, allow_partial: true, unknown_fields}, signal, onOwn));
      answers.push(answer);
      return answer;
    }, period);
    return {data, coverage: coverageOf(answers, period)};
  };
  const loadCovered = (signal: AbortSignal, showPreview?: (value: Covered<T>) => void) => {
    const {period} = clock;
    let earliest = Infinity;
    const preview: OnInstalment = async (known, since) => {
      // A statement that does not follow the range can have events from outside it.
      const from = since > period.from && since < period.to ? since : period.from;
      const covered = await cover({...period, from}, known, signal).catch(() => undefined); // The whole will tell of any error.
      if (!covered || since > earliest) return;
      earliest = since;
      showPreview?.({...covered, coverage: {...covered.coverage, since}});
    };
    return cover(period, [], signal, newestFirst && showPreview ? preview : undefined);
  };
  return useLoad([inputs, clock.range], loadCovered, clock.tick);
}

function coverageOf(answers: Answer[], period: Period): Coverage {
  const expiries = answers.flatMap((a) => Object.values(a.expired ?? {})).map((e) => Date.parse(e.before));
  return {
    period,
    partial: answers.some((a) => a.partial),
    weighted: answers.some((a) => a.weighted),
    missingShards: [...new Set(answers.flatMap((a) => a.missing_shards))].sort((a, b) => a - b),
    warnings: [...new Set(answers.flatMap((a) => a.warnings))],
    expiredBefore: expiries.reduce((a, b) => Math.max(a, b), -Infinity),
    now: answers[0].now,
    elapsedMs: answers.reduce((sum, a) => sum + a.stats.elapsed_ms, 0),
  };
}

/** useAction runs what a button asks for, and keeps its error. */
export function useAction() {
  const [state, setState] = useState({busy: false, error: ''});
  const run = async (action: () => Promise<unknown>) => {
    setState({busy: true, error: ''});
    try {
      await action();
      setState({busy: false, error: ''});
    } catch (error) {
      setState({busy: false, error: messageOf(error)});
    }
  };
  return {...state, run};
}
