// Asking in PromQL.
import {useState} from 'preact/hooks';
import {Await} from '../components/Answered';
import {Input, submitting, Tabs, useDraft} from '../components/controls';
import {isLive, RangePicker} from '../components/RangePicker';
import {useClock, useLoad, type Clock} from '../hooks';
import {change, go, href, rangeOf, searchOf, type Link} from '../link';
import {Series} from '../panels/Series';
import {defaultSamples, expandPromQL, listMetrics, promChanges, selectorOf} from '../promql';
import {useMayEdit} from '../rights';
import {describeFilter} from '../search';
import {useUnsaved} from '../unsaved';
import {clip, figure} from '../values';
import {AddToDashboard} from './AddToDashboard';

export function Metrics({link}: {link: Link}) {
  const query = {promql: link.get('promql') ?? '', dataset: link.get('dataset') ?? undefined};
  const variables = searchOf(link).filters;
  const tab = query.promql ? (link.get('tab') ?? 'chart') : 'names';
  const clock = useClock(rangeOf(link), isLive(link), [query, variables]);
  const [promql, setPromQL] = useDraft(query.promql);
  const [dataset, setDataset] = useDraft(query.dataset ?? '');
  const [adding, setAdding] = useState(false);
  const mayEdit = useMayEdit();
  useUnsaved((next) => {
    const keepsDraft =
      next.get('promql') === promql || (next.get('view') === 'metrics' && next.get('promql') === link.get('promql'));
    return !keepsDraft && next.get('view') !== 'new-alert' && ![query.promql.trim(), ''].includes(promql.trim());
  });

  const run = () => {
    clock.refresh();
    change({promql, dataset: dataset.trim(), tab: tab === 'table' ? tab : ''});
  };
  // What is added is what the box holds, and it is run, so that the answer behind the dialog is its own.
  const add = () => {
    run();
    setAdding(true);
  };
  const createAlert = () => {
    const expanded = expandPromQL({promql, dataset: dataset.trim()}, clock.period, variables).query;
    go({...promChanges(expanded), view: 'new-alert'});
  };
  return (
    <main class="stack">
      <div class="row spread">
        <div class="row">
          <h1>Metrics</h1>
          {variables.length > 0 && (
            <span class="chip">
              <button title="Remove" onClick={() => change({filter: []})}>
                $variables: {clip(variables.map(describeFilter).join(', '), 200)} ×
              </button>
            </span>
          )}
        </div>
        <RangePicker link={link} clock={clock} />
      </div>
      <form class="card stack" onSubmit={submitting(run)}>
        <textarea
          name="promql"
          aria-label="PromQL"
          rows={3}
          spellcheck={false}
          placeholder="sum by (job) (rate(http_requests_total[5m]))"
          value={promql}
          onInput={(e) => setPromQL(e.currentTarget.value)}
          onKeyDown={(e) => e.key === 'Enter' && (e.ctrlKey || e.metaKey) && run()}
        />
        <div class="row">
          <button class="primary">Run</button>
          <Input name="dataset" placeholder={`Dataset: ${defaultSamples}`} value={dataset} onInput={setDataset} />
          <span class="muted grow">Ctrl+Enter runs it.</span>
          {mayEdit && (
            <>
              <button type="button" class="quiet" disabled={!promql.trim()} onClick={add}>
                Add to dashboard
              </button>
              <button type="button" class="quiet" disabled={!promql.trim()} onClick={createAlert}>
                Create alert
              </button>
            </>
          )}
        </div>
      </form>
      <section class="card" id="below">
        <Tabs
          tabs={[
            ['chart', 'Chart'],
            ['table', 'Table'],
            ['names', 'All metrics'],
          ]}
          value={tab}
          onChange={(tab) => change({tab})}
        />
        {tab === 'names' ? <Names {...{link, clock}} /> : <Series {...{query, clock, variables}} asTable={tab === 'table'} />}
      </section>
      {adding && <AddToDashboard link={link} source={query} onClose={() => setAdding(false)} />}
    </main>
  );
}

const maxNames = 300;

function Names({link, clock}: {link: Link; clock: Clock}) {
  const dataset = link.get('dataset') ?? '';
  const loaded = useLoad([dataset, clock.range, clock.refreshes], (signal) => listMetrics(dataset, clock.period, signal));
  const [part, setPart] = useState('');
  return (
    <div class="stack" id="names">
      <Input name="name" placeholder="Part of a name" value={part} onInput={setPart} />
      <Await loaded={loaded}>
        {(all) => {
          const names = all.filter((name) => name.includes(part.trim()));
          return (
            <>
              {all.length === 0 && <p class="empty">There are no samples in this range. Send some by remote write or OTLP.</p>}
              {names.slice(0, maxNames).map((name) => (
                <a class="past mono clip" href={href({promql: selectorOf(name), tab: ''}, link)}>
                  {name}
                </a>
              ))}
              {names.length > maxNames && (
                <p class="notice">
                  These are the first {maxNames} of {figure(names.length)} names.
                </p>
              )}
            </>
          );
        }}
      </Await>
    </div>
  );
}
