// Rules and dashboards are saved only over the revision that the user saw, unless they agree to more.
import {APIError, call, pathOf} from './api';

export interface Revised<T> {
  content: T;
  revision: string;
}

/** noRevision is that of something which does not exist. */
export const noRevision = 'none';

const collections = {rule: 'alerts', dashboard: 'dashboards'};

type Kind = keyof typeof collections;

export async function loadRevised<T>(kind: Kind, name: string, signal?: AbortSignal): Promise<Revised<T>> {
  let revision = '';
  const onReply = (reply: Response) => (revision = reply.headers.get('Shardlog-Revision') ?? '');
  const content = await call<T>(pathOf(collections[kind], name), {signal, onReply});
  return {content, revision};
}

/** saveOver asks before it replaces any other revision, and fails if the user declines. */
export async function saveOver(kind: Kind, name: string, {content, revision}: Revised<unknown>) {
  const path = pathOf(collections[kind], name);
  try {
    await call(path, {method: 'PUT', body: content, headers: {'Shardlog-If-Revision': revision}});
  } catch (error) {
    if (!(error instanceof APIError && error.status === 409)) throw error;
    const theirs = await loadRevised(kind, name).catch(unlessMissing);
    const question = !theirs
      ? `Someone has deleted this ${kind} since you opened it. Create it again?`
      : revision === noRevision
        ? `Replace the ${kind} “${name}”?`
        : `Someone has changed this ${kind} since you opened it. Replace their version?`;
    if (!confirm(question)) throw new Error(`Not saved: ${error.message}.`);
    await saveOver(kind, name, {content, revision: theirs?.revision ?? noRevision});
  }
}

/** unlessMissing passes on every error but a 404. */
export function unlessMissing(error: unknown): undefined {
  if (!(error instanceof APIError && error.status === 404)) throw error;
}
