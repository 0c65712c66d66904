// The page replaces or deletes only the version of a thing that it showed. For any other version it asks first.
import {APIError, call, pathOf} from './api';
import {toJSON} from './values';

export interface Revised<T> {
  content: T;
  revision: string;
}

/** noRevision is that of something which does not exist. */
export const noRevision = 'none';

/** A Stored is a thing in the cluster that other people may change too. */
export interface Stored {
  noun: string;
  name: string;
  path: string;
  /** Is set if the API keeps no revisions of it. It is then read just before a change, and its content serves as its revision. */
  read?(): Promise<unknown>;
}

export const storedRule = (name: string): Stored => ({noun: 'rule', name, path: pathOf('alerts', name)});

export const storedDashboard = (name: string): Stored => ({noun: 'dashboard', name, path: pathOf('dashboards', name)});

export const revisionOfContent = (content: unknown) => (content === undefined ? noRevision : toJSON(content));

export async function loadRevised<T>({path}: Stored, signal?: AbortSignal): Promise<Revised<T>> {
  let revision = '';
  const onReply = (reply: Response) => (revision = reply.headers.get('Shardlog-Revision') ?? '');
  const content = await call<T>(path, {signal, onReply});
  return {content, revision};
}

async function currentRevision(stored: Stored): Promise<string> {
  if (stored.read) return revisionOfContent(await stored.read().catch(unlessMissing));
  return (await loadRevised(stored).catch(unlessMissing))?.revision ?? noRevision;
}

export const changedByOthers = (noun: string) => `Someone has changed this ${noun} since you opened it.`;

function questionAbout({noun, name}: Stored, isDelete: boolean, seen: string, current: string): string {
  if (isDelete) return `${changedByOthers(noun)} Delete their version too?`;
  if (current === noRevision) return `Someone has deleted this ${noun} since you opened it. Create it again?`;
  return seen === noRevision ? `Replace the ${noun} “${name}”?` : `${changedByOthers(noun)} Replace their version?`;
}

/** change puts a body, or deletes if there is none. It fails if the user declines, and gives undefined if there is nothing to delete. */
async function change<T>(stored: Stored, seen: string, body?: unknown): Promise<T | undefined> {
  const isDelete = body === undefined;
  let current = stored.read ? await currentRevision(stored) : seen;
  if (current === seen) {
    try {
      const headers = stored.read ? undefined : {'Shardlog-If-Revision': seen};
      return await call<T>(stored.path, {method: isDelete ? 'DELETE' : 'PUT', body, headers});
    } catch (error) {
      if (!(error instanceof APIError && error.status === 409)) throw error;
      current = await currentRevision(stored);
      if (current === seen) throw error;
    }
  }
  if (isDelete && current === noRevision) return undefined;
  if (!confirm(questionAbout(stored, isDelete, seen, current))) {
    const reason = current === noRevision ? 'has been deleted' : seen === noRevision ? 'exists already' : 'has changed';
    throw new Error(`Not ${isDelete ? 'deleted' : 'saved'}: the ${stored.noun} ${reason}.`);
  }
  return change(stored, current, body);
}

export const saveOver = <T>(stored: Stored, {content, revision}: Revised<unknown>) => change<T>(stored, revision, content);

export const deleteSeen = <T>(stored: Stored, revision: string) => change<T>(stored, revision);

/** unlessMissing passes on every error but a 404. */
export function unlessMissing(error: unknown): undefined {
  if (!(error instanceof APIError && error.status === 404)) throw error;
}
