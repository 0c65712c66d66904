import {useEffect, useLayoutEffect, useMemo, useRef, useState} from 'preact/hooks';
import {historyKey, listDatasets, listFields, type Field} from '../api';
import {Failure} from '../components/Answered';
import {Tabs} from '../components/controls';
import {RangePicker} from '../components/RangePicker';
import type {Editor} from '../editor';
import {useClock} from '../hooks';
import {change, href, rangeOf, searchOf, type Link} from '../link';
import {RunningQueries} from '../panels/RunningQueries';
import {Statement} from '../panels/Statement';
import {useMayEdit} from '../rights';
import {describeFilter, listOf, textOf} from '../search';
import {isNameable, name} from '../sql';
import {useUnsaved} from '../unsaved';
import {clip, messageOf, tryParseJSON} from '../values';
import {AddToDashboard} from './AddToDashboard';

const readHistory = () => listOf(tryParseJSON(localStorage.getItem(historyKey))).map(textOf);

function remember(sql: string) {
  const [maxEntries, maxLength] = [50, 20_000];
  if (sql.length > maxLength) return;
  localStorage.setItem(historyKey, JSON.stringify([sql, ...readHistory().filter((old) => old !== sql)].slice(0, maxEntries)));
}

/** nameCompleter offers the datasets, and the fields of those that a statement mentions. */
function nameCompleter() {
  const datasets = listDatasets().catch((): string[] => []);
  const fields = new Map<string, Promise<Field[]>>();
  const fieldsOf = (dataset: string) => {
    if (!fields.has(dataset))
      fields.set(
        dataset,
        listFields(dataset).catch(() => []),
      );
    return fields.get(dataset)!;
  };
  const completion = (label: string, detail: string) => ({
    label,
    detail,
    boost: 1,
    apply: label === 'time' ? label : name(label),
  });
  return async (statement: string) => {
    const all = await datasets;
    const words = new Set(statement.match(/[\w.-]+/g));
    const mentioned = all.filter((dataset) => words.has(dataset));
    const known = (await Promise.all((mentioned.length > 0 ? mentioned : all).slice(0, 5).map(fieldsOf))).flat();
    return [
      ...all.map((dataset) => completion(dataset, 'dataset')),
      ...known.filter((field) => isNameable(field.name)).map((field) => completion(field.name, field.types.join(', '))),
    ];
  };
}

export function Sql({link}: {link: Link}) {
  const sql = link.get('sql') ?? '';
  const variables = searchOf(link).filters;
  const tab = link.get('tab') ?? 'answer';
  const clock = useClock(rangeOf(link), false, [sql, variables]);
  const mayEdit = useMayEdit();
  const [adding, setAdding] = useState('');
  const [editorError, setEditorError] = useState('');
  const host = useRef<HTMLDivElement>(null);
  const editor = useRef<Editor | null>(null);
  const draft = useRef(sql);
  const run = useRef(() => {});
  run.current = () => {
    if (!draft.current.trim()) return;
    remember(draft.current);
    if (draft.current === sql) clock.refresh();
    change({sql: draft.current, tab: ''});
  };

  // What is added is what the editor holds, and it is run, so that the answer behind the dialog is its own.
  const add = () => {
    if (draft.current !== sql) run.current();
    setAdding(draft.current.trim() && draft.current);
  };
  useUnsaved((next) => {
    const keepsDraft = next.get('view') === 'sql' && [sql, draft.current].includes(next.get('sql') ?? '');
    return !keepsDraft && ![sql.replaceAll('\r\n', '\n').trim(), sql.trim(), ''].includes(draft.current.trim());
  });

  const names = useMemo(nameCompleter, []);
  useEffect(() => {
    const onChange = (text: string) => (draft.current = text);
    import('./editor.js' as string)
      .then(({createEditor}: typeof import('../editor')) => {
        if (host.current)
          editor.current = createEditor(host.current, {text: draft.current, names, onChange, onRun: () => run.current()});
      })
      .catch((error) => setEditorError(`The editor did not load: ${messageOf(error)}`));
    return () => editor.current?.destroy();
  }, []);
  useLayoutEffect(() => {
    draft.current = sql;
    editor.current?.setText(sql);
  }, [sql]);

  return (
    <main class="stack">
      <div class="row spread">
        <div class="row">
          <h1>SQL</h1>
          {variables.length > 0 && (
            <span class="chip">
              <button title="Remove" onClick={() => change({filter: []})}>
                $variables: {clip([...new Set(variables.map(describeFilter))].join(', '), 200)} ×
              </button>
            </span>
          )}
        </div>
        <RangePicker link={link} clock={clock} canBeLive={false} />
      </div>
      <section class="card stack">
        <div id="editor" ref={host} />
        <Failure error={editorError} />
        <div class="row">
          <button class="primary" onClick={() => run.current()}>
            Run
          </button>
          <span class="muted grow">
            Ctrl+Enter runs it. Write <code>WHERE $range</code> to follow the range, and <code>$step</code> for a bucket’s width.
          </span>
          {mayEdit && (
            <button class="quiet" onClick={add}>
              Add to dashboard
            </button>
          )}
        </div>
      </section>
      <section class="card" id="below">
        <Tabs
          tabs={[
            ['answer', 'Answer'],
            ['history', 'History'],
            ['running', 'Running and slow queries'],
          ]}
          value={tab}
          onChange={(tab) => change({tab})}
        />
        {/* It stays while hidden, or looking for a running query would end it. */}
        <div hidden={tab !== 'answer'}>{sql && <Statement sql={sql} clock={clock} variables={variables} />}</div>
        {tab === 'history' &&
          readHistory().map((old) => (
            <a class="past mono clip" href={href({sql: old, tab: ''}, link)}>
              {old}
            </a>
          ))}
        {tab === 'running' && <RunningQueries />}
      </section>
      {adding && <AddToDashboard link={link} source={adding} onClose={() => setAdding('')} />}
    </main>
  );
}
