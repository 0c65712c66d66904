// Choosing the values of a dashboard's variable.
import {useState} from 'preact/hooks';
import {Dialog, Input, Select} from '../components/controls';
import {useAnswers, useHasPassed, type Clock} from '../hooks';
import {change, type Link} from '../link';
import {readSearch} from '../search';
import {topSQL} from '../sql';
import {clip, label, toJSON} from '../values';
import {chosenValue, parameterOf} from '../variables';

const maxChoices = 200;

/** An Option is a value as a link has it, with its text. */
type Option = [string, string];

export function VariablePicker({field, datasets, link, clock}: {field: string; datasets: string[]; link: Link; clock: Clock}) {
  const searches = datasets.map((dataset) => readSearch({dataset, by: field}));
  const {
    value: found,
    error,
    dueAt,
    paused,
  } = useAnswers(searches, clock, (ask, period) =>
    Promise.all(searches.map((search) => ask(topSQL(search, period, maxChoices)))),
  );
  const isLate = useHasPassed(dueAt) && !paused;
  const [isPicking, setPicking] = useState(false);
  const values = found?.data.flatMap(({rows}) => rows.map(([value]) => value)) ?? [];
  const options = [...new Map(values.map((value) => [toJSON(value), label(value)]))].sort(([, a], [, b]) => a.localeCompare(b));
  const parameter = parameterOf(field);
  const chosen = link.getAll(parameter).map(chosenValue);
  const together: Option[] = chosen.length > 1 ? [['several', `${chosen.length} values: ${chosen.map(label).join(', ')}`]] : [];
  return (
    <div class="row variable" title={`It filters the panels over ${datasets.join(' and ')}`}>
      <label class="row">
        {field}
        <Select
          name={parameter}
          value={together[0]?.[0] ?? link.get(parameter) ?? ''}
          options={[...together, ['', 'All'], ...options]}
          onChange={(v) => change({[parameter]: v})}
        />
      </label>
      <button class="quiet" onClick={() => setPicking(true)}>
        Several…
      </button>
      {found?.data.some(({rows}) => rows.length === maxChoices) && <span>top {maxChoices}</span>}
      {isLate && !error && <span class="badge warn">{found ? 'choices are not current' : 'loading choices'}</span>}
      {(error || found?.coverage.partial) && (
        <span class="badge warn" title={error}>
          choices are missing{error && `: ${clip(error, 120)}`}
        </span>
      )}
      {isPicking && (
        <Several
          {...{field, options}}
          chosen={chosen.map((value) => [toJSON(value), label(value)])}
          onClose={() => setPicking(false)}
        />
      )}
    </div>
  );
}

function Several({field, options, chosen, onClose}: {field: string; options: Option[]; chosen: Option[]; onClose(): void}) {
  const [ticked, setTicked] = useState(chosen.map(([value]) => value));
  const [sought, setSought] = useState('');
  // What is chosen stays listed, though the range may have no event with it.
  const listed = [...new Map([...chosen, ...options])].filter(([, text]) => text.toLowerCase().includes(sought.toLowerCase()));
  const toggle = (value: string) => setTicked((old) => (old.includes(value) ? old.filter((v) => v !== value) : [...old, value]));
  return (
    <Dialog
      title={`Values of ${field}`}
      action="Apply"
      onSubmit={async () => change({[parameterOf(field)]: ticked})}
      onClose={onClose}
    >
      <Input name="sought" placeholder="Find a value" value={sought} onInput={setSought} />
      <div class="choices">
        {listed.map(([value, text]) => (
          <label class="clip" key={value}>
            <input type="checkbox" value={value} checked={ticked.includes(value)} onChange={() => toggle(value)} /> {text}
          </label>
        ))}
      </div>
      <p class="muted">{ticked.length === 0 ? 'With none ticked, all events are shown.' : `${ticked.length} ticked.`}</p>
    </Dialog>
  );
}
