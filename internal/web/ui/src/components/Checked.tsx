import type {ComponentChildren} from 'preact';
import {useChecked, type Checked} from '../fields';
import type {Search} from '../search';
import {Failure} from './Answered';

/** Remarks says why a search is refused, or how it was read where that may surprise. */
export function Remarks({checked}: {checked: Checked}) {
  return (
    <>
      <Failure error={checked.error} />
      {checked.notes.map((note) => (
        <p class="notice warn">{note}</p>
      ))}
    </>
  );
}

/** NotRun stands in for the answer to a search that is refused, or still being checked. */
export function NotRun({checked}: {checked: Checked}) {
  return (
    <p class="empty" aria-busy={!checked.error}>
      {checked.error ? 'The search was not run.' : 'Loading…'}
    </p>
  );
}

interface Props {
  search: Search;
  refreshes?: number;
  children(search: Search): ComponentChildren;
}

/** WithChecked draws its children once a search can be run. */
export function WithChecked({search, refreshes = 0, children}: Props) {
  const checked = useChecked(search, refreshes);
  return (
    <>
      <Remarks checked={checked} />
      {checked.search ? children(checked.search) : <NotRun checked={checked} />}
    </>
  );
}
