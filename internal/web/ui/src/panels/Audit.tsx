import {call, type Role} from '../api';
import {Await} from '../components/Answered';
import {Table} from '../components/controls';
import {useLoad} from '../hooks';
import {formatStamp} from '../time';
import {figure} from '../values';

interface AuditLog {
  entries: {time: string; action: string; subject: string; detail: string}[];
  dropped: number;
  missing_shards?: number[];
}

const maxListed = 100;

/** Audit shows the latest entries of the audit log. That takes a read of every shard, so it refreshes only when asked. */
export function Audit({tenant, role = 'admin'}: {tenant: string; role?: Role}) {
  const loaded = useLoad(tenant, (signal) => call<AuditLog>(`audit?subject=${encodeURIComponent(tenant)}`, {role, signal}));
  return (
    <section class="card" id="audit">
      <div class="row spread">
        <h2>Audit log{tenant && ` of ${tenant}`}</h2>
        <button onClick={() => loaded.reload()}>Refresh</button>
      </div>
      <Await loaded={loaded}>
        {({entries, dropped, missing_shards: missing}) => (
          <>
            {!!missing?.length && (
              <p class="notice warn">
                Changes to datasets and rules are missing from these shards, which can’t be read: {missing.join(', ')}
              </p>
            )}
            <Table heads={['Time (UTC)', 'Action', 'Subject', 'Detail']}>
              {entries
                .slice(-maxListed)
                .toReversed()
                .map((entry) => (
                  <tr>
                    <td class="muted">{formatStamp(entry.time)}</td>
                    <td>{entry.action}</td>
                    <td>{entry.subject}</td>
                    <td class="mono wrap">{entry.detail}</td>
                  </tr>
                ))}
            </Table>
            {entries.length + dropped > maxListed && (
              <p class="footnote">
                These are the latest {figure(Math.min(entries.length, maxListed))}. <code>shardlog audit</code> lists all that are
                kept.
              </p>
            )}
          </>
        )}
      </Await>
    </section>
  );
}
