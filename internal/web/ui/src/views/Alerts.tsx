import type {ComponentChildren} from 'preact';
import {useState} from 'preact/hooks';
import {call, now, pathOf} from '../api';
import {Await, Failure} from '../components/Answered';
import {WithChecked} from '../components/Checked';
import {Table} from '../components/controls';
import {Pairs} from '../components/Pairs';
import {loadFieldNames} from '../fields';
import {useAction, useClock, useLoad, useTick} from '../hooks';
import {datasetOf, investigation, originOf} from '../investigate';
import {go, href, rangeChanges, searchChanges, type Link} from '../link';
import {Backtest} from '../panels/Backtest';
import {Chart} from '../panels/Chart';
import {Series} from '../panels/Series';
import {isSilenced, loadSilences, NewSilence, Silences, type Silence} from '../panels/Silences';
import {promChanges, type PromQuery} from '../promql';
import {useMayEdit} from '../rights';
import {saveRule, type Labels, type Rule, type RuleChange, type RuleStatus} from '../rules';
import {deleteSeen, loadRevised, storedRule, type Revised} from '../saved';
import {describeEvents, describeMeasure, type Search} from '../search';
import {formatSecond, formatStamp, minute, parseTime, type Range} from '../time';
import {clip, several, toJSON} from '../values';
import {EditRule} from './RuleForm';

const refreshMs = 3000;
const maxListed = 200;

const tones: Record<string, string> = {firing: 'bad', unknown: 'warn', pending: 'warn', ok: 'good', resolved: 'good'};
const urgency = ['firing', 'unknown', 'pending', 'paused', 'ok'];

function State({state, silenced}: {state: string; silenced?: boolean}) {
  return silenced ? <span class="badge">{state}, silenced</span> : <span class={`badge ${tones[state] ?? ''}`}>{state}</span>;
}

function RuleState({rule, silences}: {rule: RuleStatus; silences: Silence[]}) {
  const coversAll = rule.alerts.length > 0 && rule.alerts.every((alert) => isSilenced(silences, rule, alert.labels));
  return <State state={rule.state} silenced={isSilenced(silences, rule) || (coversAll && rule.state === 'firing')} />;
}

export function Alerts({link}: {link: Link}) {
  const name = link.get('rule');
  return name ? <OneRule key={name} name={name} link={link} /> : <RuleList />;
}

function RuleList() {
  // A rule's state depends on the silences, so neither is shown without the other.
  const load = (signal: AbortSignal) => Promise.all([call<{rules: RuleStatus[]}>('alerts', {signal}), loadSilences(signal)]);
  const loaded = useLoad([], load, useTick(refreshMs));
  return (
    <main class="stack narrow">
      <h1>Alerts</h1>
      <div id="rules">
        <Await loaded={loaded}>
          {([{rules}, silences]) => (
            <div class="stack">
              <section class="card">
                {rules.length === 0 ? (
                  <p class="empty">There are no rules yet. Make a chart in Explore, and choose “Create alert”.</p>
                ) : (
                  <Table heads={['State', 'Rule', 'Alerts', 'Last whole answer (UTC)']}>
                    {rules
                      .toSorted((a, b) => urgency.indexOf(a.state) - urgency.indexOf(b.state))
                      .map((rule) => (
                        <tr key={rule.name}>
                          <td>
                            <RuleState rule={rule} silences={silences} />
                          </td>
                          <td>
                            <a href={href({view: 'alerts', rule: rule.name})}>{rule.name}</a>{' '}
                            {rule.undelivered?.some((target) => target.error) && (
                              <span class="badge warn">a target is behind</span>
                            )}{' '}
                            {!!rule.warnings?.length && (
                              <span class="badge warn" title={rule.warnings.join('\n')}>
                                {several(rule.warnings.length, 'warning')}
                              </span>
                            )}
                          </td>
                          <td>
                            {rule.error ? clip(rule.error, 100) : <Pairs pairs={rule.alerts[0]?.labels} />}
                            {rule.alerts.length > 1 && ` (${several(rule.alerts.length, 'alert')})`}
                            {!!rule.alerts_omitted && ` (${several(rule.alerts_omitted, 'alert')}: open the rule to see them)`}
                          </td>
                          <td class="muted">{rule.evaluated_at ? formatStamp(rule.evaluated_at) : 'none known'}</td>
                        </tr>
                      ))}
                  </Table>
                )}
              </section>
              <Silences silences={silences} onChange={loaded.reload} />
            </div>
          )}
        </Await>
      </div>
    </main>
  );
}

function OneRule({name, link}: {name: string; link: Link}) {
  const load = async (signal: AbortSignal) => {
    const path = pathOf('alerts', name);
    const [saved, {changes}, silences] = await Promise.all([
      loadRevised<RuleStatus>(storedRule(name), signal),
      call<{changes: RuleChange[]}>(`${path}/history`, {signal}),
      loadSilences(signal),
    ]);
    return {saved, changes, silences};
  };
  const loaded = useLoad(name, load, useTick(refreshMs));
  // The form has the revision that it began with, and outlasts a failed refresh.
  const [editing, setEditing] = useState<Revised<Rule>>();
  const [silencing, setSilencing] = useState<Labels>();
  return (
    <main class="narrow">
      <Await loaded={loaded}>
        {({saved, changes, silences}) => (
          <RuleDetail
            rule={saved.content}
            revision={saved.revision}
            changes={changes}
            silences={silences}
            link={link}
            onEdit={() => setEditing(saved)}
            onSilence={setSilencing}
            onPause={(paused) => saveRule({...saved, content: {...saved.content, paused}}).then(loaded.reload)}
          >
            <Silences silences={silences} rule={saved.content} onChange={loaded.reload} />
          </RuleDetail>
        )}
      </Await>
      {editing && <EditRule saved={editing} onSaved={loaded.reload} onClose={() => setEditing(undefined)} />}
      {silencing && <NewSilence rule={name} labels={silencing} onSaved={loaded.reload} onClose={() => setSilencing(undefined)} />}
    </main>
  );
}

async function loadOrigin(rule: Rule, signal: AbortSignal) {
  const dataset = rule.promql ? undefined : datasetOf(rule);
  return dataset ? originOf(rule, await loadFieldNames(dataset, signal)) : undefined;
}

interface DetailProps {
  rule: RuleStatus;
  revision: string;
  changes: RuleChange[];
  silences: Silence[];
  link: Link;
  onEdit(): void;
  onSilence(labels: Labels): void;
  onPause(paused: boolean): Promise<unknown>;
  children: ComponentChildren;
}

function RuleDetail({rule, revision, changes, silences, link, onEdit, onSilence, onPause, children}: DetailProps) {
  // The annotation may be older than the statement, so it only ever adds a link.
  const {explore, ...annotations} = rule.annotations;
  const tick = useTick(30_000);
  const source = useLoad([rule.sql, rule.unknown_fields], (signal) => loadOrigin({...rule, annotations}, signal), tick);
  const annotated = useLoad([rule.sql, explore], async (signal) => (explore ? loadOrigin(rule, signal) : undefined), tick);
  const origin = source.value;
  const mayEdit = useMayEdit();
  const {error, run} = useAction();
  const remove = async () => {
    if (!confirm(`Delete the rule “${rule.name}”? Its alerts will resolve.`)) return;
    await deleteSeen(storedRule(rule.name), revision);
    go({view: 'alerts'});
  };
  const query = rule.promql ? {promql: rule.promql, dataset: rule.dataset} : undefined;
  const investigate = (labels: Labels, time: number) => (
    <>
      {query && (
        <a class="investigate" href={href({...promChanges(query), ...rangeChanges(around(time))})}>
          Investigate
        </a>
      )}
      {origin && (
        <a class="investigate" href={href(investigation(rule, origin, labels, time))}>
          Investigate
        </a>
      )}
      {annotated.value && (
        <>
          {' '}
          <a class="muted" href={href(investigation(rule, annotated.value, labels, time))}>
            Annotated search
          </a>
        </>
      )}
    </>
  );
  // An alert lacks the label of a key that is NULL. A silence must say so, or it would match the other alerts too.
  const keys = [...(origin?.labels ?? [])].flatMap(([label, {isKey}]) => (isKey ? [label] : []));
  const seen = rule.alerts.flatMap((alert) => Object.keys(alert.labels));
  const lacking = Object.fromEntries(
    [...keys, ...seen].filter((label) => !Object.hasOwn(rule.labels, label)).map((label) => [label, '']),
  );
  const silence = (labels?: Labels) =>
    mayEdit && (
      <button class="silence" onClick={() => onSilence(labels ? {...lacking, ...labels} : {})}>
        Silence
      </button>
    );
  // A notification's link has its change's number and time. Numbers are used again after a restore.
  const at = parseTime(link.get('at') ?? '');
  const linked = changes.find(({seq, now}) => String(seq) === link.get('seq') && Math.abs(Date.parse(now) - at) < 1000);
  return (
    <div class="stack">
      <div class="row" id="rule">
        <h1>{rule.name}</h1>
        <RuleState {...{rule, silences}} />
        <span class="muted grow">
          every {rule.every}, for {rule.for}
          {rule.keep_firing_for && `, keeps firing for ${rule.keep_firing_for}`}
          {rule.evaluated_at && ` · last whole answer at ${formatStamp(rule.evaluated_at)} UTC`}
        </span>
        {silence()}
        {mayEdit && (
          <>
            <button onClick={() => run(() => onPause(!rule.paused))}>{rule.paused ? 'Resume' : 'Pause'}</button>
            <button onClick={onEdit}>Edit</button>
            <button class="danger" onClick={() => run(remove)}>
              Delete
            </button>
          </>
        )}
      </div>
      <Failure error={error || source.error || annotated.error} />
      {linked && (
        <section class="card row" id="linked">
          <State state={linked.state} />
          <span class="grow">
            at {formatStamp(linked.now)} UTC <Pairs pairs={linked.labels} />
            <Pairs pairs={linked.values} /> {linked.error}
          </span>
          {linked.positions && !linked.erased && investigate(linked.labels, Date.parse(linked.now))}
          {!linked.erased && silence(linked.labels)}
        </section>
      )}
      {rule.paused && <p class="notice warn">It is not evaluated, so its alerts are as they last were.</p>}
      {rule.state === 'unknown' && (
        <p class="notice warn">There is no whole answer, so its alerts are as they last were: {rule.error}</p>
      )}
      {rule.warnings?.map((warning) => (
        <p class="notice warn">{warning}</p>
      ))}
      {rule.undelivered
        ?.filter((target) => target.error)
        .map((target) => (
          <p class="notice warn">
            {target.url ?? target.type} has yet to take {several(target.changes, 'change')}: {target.error}
          </p>
        ))}
      {rule.alerts.length > 0 && (
        <section class="card" id="alerts">
          <Table heads={['State', 'Labels', 'Values', 'Since (UTC)', '']}>
            {rule.alerts.slice(0, maxListed).map((alert) => (
              <tr>
                <td>
                  <State state={alert.state} silenced={alert.silenced || isSilenced(silences, rule, alert.labels)} />
                </td>
                <td>
                  <Pairs pairs={alert.labels} />
                </td>
                <td>
                  <Pairs pairs={alert.values} />
                </td>
                <td class="muted">{formatStamp(alert.since)}</td>
                <td>
                  {investigate(alert.labels, Date.parse(alert.since))} {silence(alert.labels)}
                </td>
              </tr>
            ))}
          </Table>
          {rule.alerts.length > maxListed && <p class="notice">and {several(rule.alerts.length - maxListed, 'other alert')}</p>}
        </section>
      )}
      {children}
      {origin?.leftOut.length === 0 && <RecentChart search={origin.ratio ?? origin.search} at={at} />}
      {query && <RecentSeries query={query} at={at} />}
      <section class="card stack">
        <pre>{rule.sql ?? rule.promql}</pre>
        <p>
          <Pairs pairs={rule.labels} />
          <Pairs pairs={annotations} />
          <span class="muted">
            {rule.notify.length === 0 ? 'It has no targets.' : `It has ${several(rule.notify.length, 'target')}.`}
          </span>
        </p>
        <Backtest rule={rule} />
      </section>
      <section class="card" id="history">
        <h2>Latest changes</h2>
        <Table heads={['Time (UTC)', 'Change', 'Labels', 'Values', 'Evidence', '']}>
          {changes.toReversed().map((change) => (
            <tr key={change.seq}>
              <td class="muted">{formatStamp(change.now)}</td>
              <td>
                <State state={change.state} silenced={change.silenced} />
              </td>
              <td>
                <Pairs pairs={change.labels} />
              </td>
              <td>
                {change.erased ? 'its events were deleted' : (change.error ?? change.reason ?? <Pairs pairs={change.values} />)}
              </td>
              <td class="muted" title={toJSON(change.positions)}>
                {change.positions && `positions in ${several(Object.keys(change.positions).length, 'shard')}`}
              </td>
              <td>{change.positions && !change.erased && investigate(change.labels, Date.parse(change.now))}</td>
            </tr>
          ))}
        </Table>
      </section>
    </div>
  );
}

/** around gives the quarter of an hour around a time, or the last one if that is NaN or is in the last few minutes. */
const around = (at: number): Range => (at + 3 * minute < now() ? {from: at - 12 * minute, to: at + 3 * minute} : {last: '15m'});

function RecentSeries({query, at}: {query: PromQuery; at: number}) {
  const clock = useClock(around(at), true);
  const over = (range: Range) => ({...promChanges(query), ...rangeChanges(range)});
  return (
    <section class="card" id="recent">
      <h2>
        <a href={href(over(clock.range))}>
          Its series {'from' in clock.range ? `around ${formatSecond(at)}` : 'in the last 15 minutes'}
        </a>
      </h2>
      <Series {...{query, clock}} onDrag={(box) => go(over(box))} />
    </section>
  );
}

function RecentChart({search, at}: {search: Search; at: number}) {
  const clock = useClock(around(at), true);
  const isPast = 'from' in clock.range;
  return (
    <section class="card" id="recent">
      <h2>
        <a href={href({...searchChanges(search), ...(isPast && rangeChanges(clock.range))})}>
          {describeMeasure(search)} {isPast ? `around ${formatSecond(at)}` : 'in the last 15 minutes'}
        </a>
      </h2>
      <p class="muted">{clip(describeEvents(search), 300)}</p>
      <WithChecked search={search}>
        {(checked) => (
          <Chart
            search={checked}
            clock={clock}
            height={150}
            onDrag={(box) => go({...searchChanges(search), ...rangeChanges(box)})}
          />
        )}
      </WithChecked>
    </section>
  );
}
