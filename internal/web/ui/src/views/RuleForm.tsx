// Making a rule from a chart, and changing one.
import {useRef, useState} from 'preact/hooks';
import {Failure} from '../components/Answered';
import {NotRun, Remarks} from '../components/Checked';
import {Dialog, Input, Labelled, Select, submitting} from '../components/controls';
import {useChecked} from '../fields';
import {useAction, useClock} from '../hooks';
import {originOf} from '../investigate';
import {go, searchOf, type Link} from '../link';
import {Backtest} from '../panels/Backtest';
import {Chart} from '../panels/Chart';
import {Series} from '../panels/Series';
import {ruleSQL, saveAfterWarnings, targetTypes, type Rule} from '../rules';
import {noRevision, type Revised} from '../saved';
import {describeEvents, describeMeasure, groupingsOf} from '../search';
import {floorTo, parseDuration} from '../time';
import {useUnsaved} from '../unsaved';
import {toJSON} from '../values';

function RuleSettings({rule, onChange}: {rule: Rule; onChange(rule: Rule): void}) {
  const {notify} = rule;
  return (
    <>
      <div class="row">
        <Labelled text="Evaluate every">
          <Input name="every" value={rule.every} onInput={(every) => onChange({...rule, every})} required />
        </Labelled>
        <Labelled text="Fire once it has held for">
          <Input name="for" value={rule.for} onInput={(text) => onChange({...rule, for: text})} required />
        </Labelled>
        <Labelled text="Keep firing for">
          <Input
            name="keep_firing_for"
            placeholder="0s"
            value={rule.keep_firing_for ?? ''}
            onInput={(text) => onChange({...rule, keep_firing_for: text || undefined})}
          />
        </Labelled>
      </div>
      {notify.map((target, i) => (
        <div class="row target">
          <Select
            name="type"
            value={target.type}
            options={targetTypes}
            onChange={(type) => onChange({...rule, notify: notify.with(i, {type, url: target.url})})}
          />
          {target.type === 'pagerduty' && (
            <Input
              name="routing_key"
              placeholder="Integration key"
              value={target.routing_key ?? ''}
              onInput={(key) => onChange({...rule, notify: notify.with(i, {...target, routing_key: key.trim()})})}
              required
            />
          )}
          <Input
            name="url"
            placeholder={target.type === 'pagerduty' ? 'Another address than PagerDuty’s own' : 'https://…'}
            value={target.url ?? ''}
            onInput={(url) => onChange({...rule, notify: notify.with(i, {...target, url})})}
            required={target.type !== 'pagerduty'}
          />
          <button type="button" title="Remove" onClick={() => onChange({...rule, notify: notify.toSpliced(i, 1)})}>
            ×
          </button>
        </div>
      ))}
      <div class="row">
        <button type="button" onClick={() => onChange({...rule, notify: [...notify, {type: 'webhook', url: ''}]})}>
          Add a target
        </button>
        {notify.length === 0 && <span class="muted">Without one, nobody is told when it fires.</span>}
      </div>
    </>
  );
}

function QueryBox({rule, onChange}: {rule: Rule; onChange(rule: Rule): void}) {
  const [key, label] = rule.promql === undefined ? (['sql', 'SQL'] as const) : (['promql', 'PromQL'] as const);
  return (
    <textarea
      name={key}
      aria-label={label}
      rows={key === 'sql' ? 8 : 3}
      value={rule[key]}
      onInput={(e) => onChange({...rule, [key]: e.currentTarget.value})}
    />
  );
}

export function EditRule({saved, onSaved, onClose}: {saved: Revised<Rule>; onSaved(): void; onClose(): void}) {
  const [draft, setDraft] = useState(saved.content);
  const {explore, ...annotations} = draft.annotations;
  const questionOf = (rule: Rule) => toJSON(originOf({...rule, annotations}, [])?.search);
  const outgrowsLink = !!explore && questionOf(draft) !== questionOf(saved.content);
  const isChanged = toJSON(draft) !== toJSON(saved.content);
  useUnsaved((next) => isChanged && next.get('rule') !== draft.name);
  const save = () =>
    saveAfterWarnings({...saved, content: outgrowsLink ? {...draft, annotations} : draft}, saved.content).then(onSaved);
  return (
    <Dialog title={`Edit ${draft.name}`} action="Save" isChanged={isChanged} onSubmit={save} onClose={onClose}>
      <QueryBox rule={draft} onChange={setDraft} />
      {outgrowsLink && (
        <p class="notice">Saving removes the annotation “explore”, since the new statement asks about other events.</p>
      )}
      <RuleSettings rule={draft} onChange={setDraft} />
    </Dialog>
  );
}

const blankRule: Rule = {name: '', every: '1m', for: '0s', labels: {}, annotations: {}, notify: []};

/** useCreation asks before a changed form is left, unless its rule has been created. */
function useCreation(isChanged: boolean) {
  const isSaved = useRef(false);
  useUnsaved((next) => !isSaved.current && next.get('view') !== 'new-alert' && isChanged);
  const create = async (rule: Rule) => {
    await saveAfterWarnings({content: rule, revision: noRevision});
    isSaved.current = true;
    go({view: 'alerts', rule: rule.name});
  };
  return {...useAction(), create};
}

function NameAndCreate({rule, disabled, onName}: {rule: Rule; disabled: boolean; onName(name: string): void}) {
  return (
    <div class="row end">
      <Input name="name" placeholder="The rule’s name" value={rule.name} onInput={onName} required />
      <button class="primary" disabled={disabled}>
        Create
      </button>
    </div>
  );
}

export function NewRule({link}: {link: Link}) {
  return link.has('promql') ? <NewRuleInPromQL key={String(link)} link={link} /> : <NewRuleOfSearch link={link} />;
}

function NewRuleInPromQL({link}: {link: Link}) {
  const query = {promql: link.get('promql')!, dataset: link.get('dataset') ?? undefined};
  const [rule, setRule] = useState<Rule>({...blankRule, ...query});
  const {busy, error, run, create} = useCreation(toJSON(rule) !== toJSON({...blankRule, ...query}));
  const clock = useClock({last: '1h'}, false);
  return (
    <main class="stack narrow">
      <h1>New alert</h1>
      <form class="card stack" onSubmit={submitting(() => run(() => create(rule)))}>
        <h2>The last hour</h2>
        <Series {...{query, clock}} onDrag={() => {}} />
        <p class="muted">
          Each series of the answer is an alert, so end the query with a comparison, such as <code>&gt; 0.05</code>.
        </p>
        <QueryBox rule={rule} onChange={setRule} />
        <Backtest rule={rule} />
        <RuleSettings rule={rule} onChange={setRule} />
        <Failure error={error} />
        <NameAndCreate rule={rule} disabled={busy} onName={(name) => setRule({...rule, name})} />
      </form>
    </main>
  );
}

function NewRuleOfSearch({link}: {link: Link}) {
  const search = {...searchOf(link), also: undefined};
  const checked = useChecked(search, 0);
  const [window, setWindow] = useState('5m');
  const [comparison, setComparison] = useState('>');
  const [thresholdText, setThresholdText] = useState('');
  const [settings, setSettings] = useState(blankRule);
  const {busy, error, run, create} = useCreation(thresholdText !== '' || toJSON(settings) !== toJSON(blankRule));

  const windowMs = parseDuration(window);
  const threshold = thresholdText.trim() === '' ? NaN : Number(thresholdText);
  const sql = checked.search && Number.isFinite(threshold) ? ruleSQL(checked.search, {windowMs, comparison, threshold}) : '';
  const rule = {...settings, sql, unknown_fields: search.unknown_fields};
  const lastDay = useClock({last: '24h'}, false);
  const period = {from: floorTo(lastDay.period.from, windowMs), to: lastDay.period.to, step: windowMs};

  const save = async () => {
    if (!sql) throw new Error('The threshold must be a number.');
    await create(rule);
  };
  return (
    <main class="stack narrow">
      <h1>New alert</h1>
      <form class="card stack" onSubmit={submitting(() => run(save))}>
        <p class="muted">{describeEvents(search)}</p>
        <Remarks checked={checked} />
        <div class="row">
          Fire {search.by && `for each ${groupingsOf(search).join(' and ')}`} when <b>{describeMeasure(search)}</b> over the last
          <Select name="window" value={window} options={['1m', '5m', '15m', '1h']} onChange={setWindow} /> is
          <Select name="comparison" value={comparison} options={['>', '>=', '<', '<=']} onChange={setComparison} />
          <Input name="threshold" placeholder="threshold" value={thresholdText} onInput={setThresholdText} required />
        </div>
        {comparison.startsWith('<') && (search.by || search.measure !== 'count') && (
          <p class="notice warn">Where there are no events at all there is no value, and this rule does not fire.</p>
        )}
        <h2>The last day</h2>
        {checked.search ? (
          <Chart search={checked.search} clock={{...lastDay, range: period, period}} threshold={sql ? threshold : 0} />
        ) : (
          <NotRun checked={checked} />
        )}
        {sql && <pre>{sql}</pre>}
        {sql && <Backtest rule={rule} />}
        <RuleSettings rule={settings} onChange={setSettings} />
        <Failure error={error} />
        <NameAndCreate rule={rule} disabled={busy || !checked.search} onName={(name) => setSettings({...settings, name})} />
      </form>
    </main>
  );
}
