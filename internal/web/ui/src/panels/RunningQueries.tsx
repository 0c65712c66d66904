import {call, pathOf} from '../api';
import {Await, Failure} from '../components/Answered';
import {Table} from '../components/controls';
import {useAction, useLoad, useTick} from '../hooks';
import {formatStamp} from '../time';
import {clip, figure} from '../values';

interface ListedQueries {
  queries: {id: string; sql: string; running: boolean; started: string; elapsed_ms: number; error?: string}[];
  silent_nodes?: string[];
}

/** RunningQueries lists the signed-in tenant's queries, or for the admin those of a tenant. */
export function RunningQueries({tenant}: {tenant?: string}) {
  const role = tenant ? 'admin' : 'tenant';
  const path = tenant ? `${pathOf('tenants', tenant)}/queries` : 'queries';
  const loaded = useLoad(path, (signal) => call<ListedQueries>(path, {role, signal}), useTick(2000));
  const {error, run} = useAction();
  const cancel = (id: string) => run(() => call(pathOf(path, id), {method: 'DELETE', role}).then(loaded.reload));
  return (
    <Await loaded={loaded}>
      {({queries, silent_nodes: silent}) => (
        <>
          <Failure error={error} />
          {!!silent?.length && (
            <p class="notice warn">The queries of {silent.join(', ')} are missing, since they did not answer.</p>
          )}
          <Table heads={['State', 'Started (UTC)', 'Time', 'SQL', '']}>
            {queries.map((query) => (
              <tr key={query.id}>
                <td>{query.running ? 'running' : query.error || 'finished'}</td>
                <td class="muted">{formatStamp(query.started)}</td>
                <td>{figure(query.elapsed_ms / 1000)} s</td>
                <td class="mono" title={query.sql}>
                  {clip(query.sql, 200)}
                </td>
                <td>{query.running && <button onClick={() => cancel(query.id)}>Cancel</button>}</td>
              </tr>
            ))}
          </Table>
        </>
      )}
    </Await>
  );
}
