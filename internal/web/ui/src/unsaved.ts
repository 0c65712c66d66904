// Asks before a change of address throws away what the user has typed.
import {useLayoutEffect} from 'preact/hooks';
import {currentLink, type Link} from './link';

type Loses = (next: Link) => boolean;

const guards = new Set<Loses>();

/** useUnsaved takes a test of whether going to a link would lose work. Leaving the page counts as going to an empty one. */
export function useUnsaved(loses: Loses) {
  useLayoutEffect(() => {
    guards.add(loses);
    return () => void guards.delete(loses);
  });
}

const wouldLose = (next: Link) => [...guards].some((loses) => loses(next));

export const agreesToLose = () => confirm('Leave, and lose your changes?');

export const mayGoTo = (next: Link) => !wouldLose(next) || agreesToLose();

/** mayLeave puts the address back if the user would rather stay. */
export function mayLeave({oldURL}: HashChangeEvent): boolean {
  if (mayGoTo(currentLink())) return true;
  history.pushState(null, '', oldURL);
  return false;
}

addEventListener('beforeunload', (event) => wouldLose(new URLSearchParams()) && event.preventDefault());
