// A dataset's fields, and checking what the user typed against them.
import {useMemo} from 'preact/hooks';
import {APIError, call, listFields, pathOf, query, type Field} from './api';
import {readWords} from './grammar';
import {useLoad, useTick} from './hooks';
import type {Search} from './search';
import {name, sourceSQL} from './sql';
import {messageOf} from './values';

/** loadFields falls back on a sample, since the list needs every shard, and an outage is when the page is needed. */
export async function loadFields(dataset: string, signal?: AbortSignal): Promise<{fields: Field[]; isSample: boolean}> {
  try {
    return {fields: await listFields(dataset, signal), isSample: false};
  } catch (error) {
    if (!(error instanceof APIError && error.status === 503)) throw error;
    const {columns} = await query(
      {sql: `SELECT * FROM ${name(dataset)} ORDER BY time DESC LIMIT 200`, allow_partial: true},
      signal,
    );
    return {fields: columns.map((column) => ({name: column.name, types: [column.type]})), isSample: true};
  }
}

export const loadFieldNames = async (dataset: string, signal?: AbortSignal) =>
  (await loadFields(dataset, signal)).fields.map((field) => field.name);

/** loadDerived returns those of some names that are derived fields, which SELECT * leaves out. */
export async function loadDerived(dataset: string, names: string[]): Promise<string[]> {
  if (names.length === 0) return [];
  const {derived = {}} = await call<{derived?: object}>(pathOf('datasets', dataset)).catch((error) => {
    // That call needs every shard. Without one, the events are still shown as they are stored, and marked as partial.
    if (error instanceof APIError && error.status === 503) return {derived: {}};
    throw error;
  });
  return names.filter((wanted) => Object.hasOwn(derived, wanted));
}

/** checkNames has the cluster judge a search's SQL and some names, over no events. It alone decides what is a misspelling. */
export async function checkNames(search: Search, names: string[], signal?: AbortSignal) {
  const columns = ['count(*)', ...names.map((field) => `count(${name(field)})`)];
  const sql = `SELECT ${columns.join(', ')}\n${sourceSQL({...search, words: '', filters: []}, "time = '1970-01-01'")}`;
  try {
    await query({sql, allow_partial: true, unknown_fields: search.unknown_fields}, signal);
  } catch (error) {
    // Any other failure is not the text's, and each panel reports its own.
    if (error instanceof APIError && [400, 404].includes(error.status)) throw error;
  }
}

export interface Checked {
  /** Absent while it is being checked, and if it is refused. */
  search?: Search;
  notes: string[];
  error?: string;
}

/** useChecked gives a search the fields that its words name, or says why it can't be run. */
export function useChecked(search: Search, refreshes: number): Checked {
  const {dataset, words, unknown_fields} = search;
  const needsCluster = /[:=<>~]/.test(words);
  const check = async (signal: AbortSignal) => {
    if (!needsCluster) return [];
    const known = (await loadFields(dataset, signal)).fields;
    const {strangers} = readWords(words, known);
    if (strangers.length > 0) {
      await checkNames({...search, where: ''}, strangers, signal).catch((error) => {
        throw new Error(`${messageOf(error)}. To search for text as it is, put it in double quotes.`);
      });
    }
    return known.filter((field) => words.includes(field.name));
  };
  // A search that has passed stays so while the cluster can't be asked, or a short cut would end its tail.
  const passed = useMemo((): {fields?: Field[]} => ({}), [dataset, words, unknown_fields]);
  const recheck = async (signal: AbortSignal) => {
    try {
      return (passed.fields = await check(signal));
    } catch (error) {
      if (passed.fields && !(error instanceof APIError && error.status === 404)) return passed.fields;
      throw error;
    }
  };
  // It is checked again now and then, since a failure may pass, and a field may come to be.
  const tick = useTick(10_000, needsCluster);
  const loaded = useLoad([dataset, words, unknown_fields], recheck, {...tick, count: tick.count + refreshes});
  if (needsCluster && !loaded.value) return {notes: [], error: loaded.error};
  const fields = needsCluster ? loaded.value! : [];
  try {
    return {search: {...search, fields}, notes: readWords(words, fields).notes};
  } catch (error) {
    return {notes: [], error: messageOf(error)};
  }
}
