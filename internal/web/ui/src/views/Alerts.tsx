import {useState} from 'preact/hooks';
import {call, pathOf} from '../api';
import {Await, Failure} from '../components/Answered';
import {WithChecked} from '../components/Checked';
import {Table} from '../components/controls';
import {loadFieldNames} from '../fields';
import {useAction, useClock, useLoad, useTick} from '../hooks';
import {datasetOf, investigation, originOf} from '../investigate';
import {go, href, rangeChanges, searchChanges, type Link} from '../link';
import {Backtest} from '../panels/Backtest';
import {Chart} from '../panels/Chart';
import type {Labels, Rule, RuleChange, RuleStatus} from '../rules';
import {loadRevised, type Revised} from '../saved';
import {describeEvents, describeMeasure, type Search} from '../search';
import {formatStamp} from '../time';
import {clip, label, several, toJSON, type Value} from '../values';
import {EditRule} from './RuleForm';

const refreshMs = 3000;
const maxListed = 200;

const tones: Record<string, string> = {firing: 'bad', unknown: 'warn', pending: 'warn', ok: 'good', resolved: 'good'};
const urgency = ['firing', 'unknown', 'pending', 'ok'];

const State = ({state}: {state: string}) => <span class={`badge ${tones[state] ?? ''}`}>{state}</span>;

function Pairs({pairs}: {pairs?: Record<string, Value>}) {
  return Object.entries(pairs ?? {}).map(([key, value]) => (
    <span class="pair mono">
      <i>{key}</i> {label(value)}
    </span>
  ));
}

export function Alerts({link}: {link: Link}) {
  const name = link.get('rule');
  return name ? <OneRule key={name} name={name} /> : <RuleList />;
}

function RuleList() {
  const loaded = useLoad([], (signal) => call<{rules: RuleStatus[]}>('alerts', {signal}), useTick(refreshMs));
  return (
    <main class="stack narrow">
      <h1>Alerts</h1>
      <section class="card" id="rules">
        <Await loaded={loaded}>
          {({rules}) =>
            rules.length === 0 ? (
              <p class="empty">There are no rules yet. Make a chart in Explore, and choose “Create alert”.</p>
            ) : (
              <Table heads={['State', 'Rule', 'Alerts', 'Last whole answer (UTC)']}>
                {rules
                  .toSorted((a, b) => urgency.indexOf(a.state) - urgency.indexOf(b.state))
                  .map((rule) => (
                    <tr key={rule.name}>
                      <td>
                        <State state={rule.state} />
                      </td>
                      <td>
                        <a href={href({view: 'alerts', rule: rule.name})}>{rule.name}</a>{' '}
                        {rule.undelivered?.some((target) => target.error) && <span class="badge warn">a target is behind</span>}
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
            )
          }
        </Await>
      </section>
    </main>
  );
}

function OneRule({name}: {name: string}) {
  const load = async (signal: AbortSignal) => {
    const path = pathOf('alerts', name);
    const [saved, {changes}] = await Promise.all([
      loadRevised<RuleStatus>('rule', name, signal),
      call<{changes: RuleChange[]}>(`${path}/history`, {signal}),
    ]);
    return {saved, changes};
  };
  const loaded = useLoad(name, load, useTick(refreshMs));
  // The form has the revision that it began with, and outlasts a failed refresh.
  const [editing, setEditing] = useState<Revised<Rule>>();
  return (
    <main class="narrow">
      <Await loaded={loaded}>
        {({saved, changes}) => <RuleDetail rule={saved.content} changes={changes} onEdit={() => setEditing(saved)} />}
      </Await>
      {editing && <EditRule saved={editing} onSaved={loaded.reload} onClose={() => setEditing(undefined)} />}
    </main>
  );
}

async function loadOrigin(rule: Rule, signal: AbortSignal) {
  const dataset = datasetOf(rule);
  return dataset ? originOf(rule, await loadFieldNames(dataset, signal)) : undefined;
}

function RuleDetail({rule, changes, onEdit}: {rule: RuleStatus; changes: RuleChange[]; onEdit(): void}) {
  const source = useLoad(
    [rule.sql, rule.annotations, rule.unknown_fields],
    (signal) => loadOrigin(rule, signal),
    useTick(30_000),
  );
  const origin = source.outdated ? undefined : source.value;
  const {error, run} = useAction();
  const remove = async () => {
    if (!confirm(`Delete the rule “${rule.name}”? Its alerts will resolve.`)) return;
    await call(pathOf('alerts', rule.name), {method: 'DELETE'});
    go({view: 'alerts'});
  };
  const investigate = (labels: Labels, time: number) =>
    origin && (
      <a class="investigate" href={href(investigation(rule, origin, labels, time))}>
        Investigate
      </a>
    );
  const {explore, ...annotations} = rule.annotations;
  return (
    <div class="stack">
      <div class="row" id="rule">
        <h1>{rule.name}</h1>
        <State state={rule.state} />
        <span class="muted grow">
          every {rule.every}, for {rule.for}
          {rule.evaluated_at && ` · last whole answer at ${formatStamp(rule.evaluated_at)} UTC`}
        </span>
        <button onClick={onEdit}>Edit</button>
        <button class="danger" onClick={() => run(remove)}>
          Delete
        </button>
      </div>
      <Failure error={error || source.error} />
      {rule.state === 'unknown' && (
        <p class="notice warn">There is no whole answer, so its alerts are as they last were: {rule.error}</p>
      )}
      {rule.warnings?.map((warning) => (
        <p class="notice">{warning}</p>
      ))}
      {rule.undelivered
        ?.filter((target) => target.error)
        .map((target) => (
          <p class="notice warn">
            {target.url} has yet to take {several(target.changes, 'change')}: {target.error}
          </p>
        ))}
      {rule.alerts.length > 0 && (
        <section class="card" id="alerts">
          <Table heads={['State', 'Labels', 'Values', 'Since (UTC)', '']}>
            {rule.alerts.slice(0, maxListed).map((alert) => (
              <tr>
                <td>
                  <State state={alert.state} />
                </td>
                <td>
                  <Pairs pairs={alert.labels} />
                </td>
                <td>
                  <Pairs pairs={alert.values} />
                </td>
                <td class="muted">{formatStamp(alert.since)}</td>
                <td>{investigate(alert.labels, Date.parse(alert.since))}</td>
              </tr>
            ))}
          </Table>
          {rule.alerts.length > maxListed && <p class="notice">and {several(rule.alerts.length - maxListed, 'other alert')}</p>}
        </section>
      )}
      {origin?.leftOut.length === 0 && <RecentChart search={origin.search} isAnnotated={!!explore} />}
      <section class="card stack">
        <pre>{rule.sql}</pre>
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
                <State state={change.state} />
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

function RecentChart({search, isAnnotated}: {search: Search; isAnnotated: boolean}) {
  const clock = useClock({last: '15m'}, true);
  return (
    <section class="card" id="recent">
      <h2>
        <a href={href(searchChanges(search))}>{describeMeasure(search)} in the last 15 minutes</a>
      </h2>
      <p class="muted">
        {clip(describeEvents(search), 300)}
        {isAnnotated && ' (from the annotation “explore”)'}
      </p>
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
