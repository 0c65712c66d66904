// The operator's view: every node, what tenants use and run, and the audit log.
import {useRef, useState} from 'preact/hooks';
import {call, inTurn, now, pathOf} from '../api';
import {Await, Failure} from '../components/Answered';
import {Input, submitting, Table} from '../components/controls';
import {palette, TimeChart} from '../components/TimeChart';
import {useLoad, useTick} from '../hooks';
import {Audit} from '../panels/Audit';
import {RunningQueries} from '../panels/RunningQueries';
import {second} from '../time';
import {figure, messageOf} from '../values';

type Vitals = Partial<
  Record<'events' | 'queries' | 'cpu_seconds' | 'memory_bytes' | 'replay_lag_seconds' | 'compaction_debt_blocks', number>
>;

interface NodeStatus {
  name: string;
  host: string;
  ready: boolean;
  status: string;
  problem?: string;
  vitals?: Vitals;
  detail?: {
    why?: string;
    disk_full?: boolean;
    drained?: boolean;
    leaderless?: number;
    replicas?: number;
    sequencers?: number;
    objects?: number;
    unreachable?: string[];
    short_of_copies?: number;
  };
}

interface ClusterStatus {
  shards: number;
  replicas: number;
  control_problem?: string;
  nodes: NodeStatus[];
}

interface Sample {
  time: number;
  status: ClusterStatus;
}

const refreshMs = 2000;
const keptRates = 150;

/** withRates compares each node's counters with the sample before. A restarted node has no rate. */
function withRates({time, status}: Sample, before?: Sample) {
  const earlier = new Map(before?.status.nodes.map((node) => [node.name, node.vitals]));
  return status.nodes.map((node) => {
    const rate = (name: keyof Vitals) => {
      const increase = (node.vitals?.[name] ?? NaN) - (earlier.get(node.name)?.[name] ?? NaN);
      return increase >= 0 ? (increase * second) / (time - before!.time) : undefined;
    };
    return {...node, events: rate('events'), queries: rate('queries'), cores: rate('cpu_seconds')};
  });
}

/** fold is undefined, and not zero, if no node gave a figure. */
function fold(values: (number | undefined)[], combine: (a: number, b: number) => number) {
  const given = values.filter((value) => value !== undefined);
  return given.length > 0 ? given.reduce((a, b) => combine(a, b)) : undefined;
}

const add = (a: number, b: number) => a + b;
const shown = (value: number | undefined, format: (n: number) => string = whole) => (value === undefined ? '' : format(value));
const whole = (n: number) => figure(Math.round(n));
const milliseconds = (seconds: number) => `${whole(seconds * 1000)} ms`;
const mebibytes = (bytes: number) => `${figure(bytes / 2 ** 20)} MiB`;

function notesOn({problem, detail: d = {}}: NodeStatus): string {
  const notes = [
    problem ?? d.why,
    d.disk_full && 'disk full',
    d.drained && 'drained',
    d.leaderless && `${d.leaderless} logs without a sequencer`,
    d.replicas !== undefined && `${d.replicas} logs, sequencer of ${d.sequencers}`,
    d.objects !== undefined && `${figure(d.objects)} copies`,
    d.unreachable && `cannot reach ${d.unreachable.join(', ')}`,
  ];
  return notes.filter(Boolean).join(' · ');
}

function Tile({title, value, note, bad}: {title: string; value: string; note: string; bad?: boolean}) {
  return (
    <section class="card">
      <h2>{title}</h2>
      <p class={bad ? 'total bad' : 'total'}>{value || '–'}</p>
      <small>{note}</small>
    </section>
  );
}

export function Cluster() {
  const past = useRef<{sample?: Sample; rates: [number, number | null][]}>({rates: []});
  const load = async (signal: AbortSignal) => {
    const sample = {time: now(), status: await call<ClusterStatus>('cluster', {role: 'admin', signal})};
    const nodes = withRates(sample, past.current.sample);
    const rate = fold(
      nodes.map((node) => node.events),
      add,
    );
    past.current = {sample, rates: [...past.current.rates.slice(-keptRates), [sample.time, rate ?? null]]};
    return {status: sample.status, nodes, rate, rates: past.current.rates};
  };
  const loaded = useLoad([], load, useTick(refreshMs));
  const [tenant, setTenant] = useState('');
  return (
    <main class="stack">
      <Await loaded={loaded}>
        {({status, nodes, rate, rates}) => {
          const ready = nodes.filter((node) => node.ready).length;
          const lag = fold(
            nodes.map((node) => node.vitals?.replay_lag_seconds),
            Math.max,
          );
          const short = fold(
            nodes.map((node) => node.detail?.short_of_copies),
            Math.max,
          );
          const debt = fold(
            nodes.map((node) => node.vitals?.compaction_debt_blocks),
            add,
          );
          const times = rates.map(([time]) => time);
          return (
            <div class="stack">
              <Failure error={status.control_problem} />
              <div id="tiles">
                <Tile
                  title="Nodes ready"
                  value={`${ready} of ${nodes.length}`}
                  note={`${figure(status.shards)} shards, replicated ×${status.replicas}`}
                  bad={ready < nodes.length}
                />
                <Tile title="Ingest rate" value={shown(rate)} note="events a second" />
                <Tile
                  title="Replay lag"
                  value={shown(lag, milliseconds)}
                  note="longest recent wait for a log"
                  bad={(lag ?? 0) > 5}
                />
                <Tile title="Short copies" value={shown(short)} note="blobs, on the worst node" bad={!!short} />
                <Tile title="Compaction debt" value={shown(debt)} note="blocks due and not begun" />
              </div>
              <Nodes nodes={nodes} />
              <section class="card">
                <h2>Events saved a second</h2>
                <TimeChart
                  times={times}
                  series={[{name: 'since this page was opened', color: palette[0], values: rates.map(([, rate]) => rate)}]}
                  period={{from: times[0], to: Math.max(times[0] + 60 * second, times.at(-1)! + 1), step: 1}}
                  height={140}
                />
              </section>
            </div>
          );
        }}
      </Await>
      <Tenants chosen={tenant} onChoose={setTenant} />
      {tenant && (
        <section class="card" id="queries">
          <h2>Running and slow queries of {tenant}</h2>
          <RunningQueries tenant={tenant} />
        </section>
      )}
      <Audit tenant={tenant} />
    </main>
  );
}

function Nodes({nodes}: {nodes: ReturnType<typeof withRates>}) {
  return (
    <section class="card" id="nodes">
      <Table
        heads={[
          'Node',
          'Host',
          'State',
          'Cores',
          'Memory',
          'Events/s',
          'Queries/s',
          'Replay lag',
          'Short copies',
          'Debt',
          'Notes',
        ]}
      >
        {nodes
          .toSorted((a, b) => Number(a.ready) - Number(b.ready))
          .map((node) => (
            <tr key={node.name}>
              <td>{node.name}</td>
              <td>{node.host}</td>
              <td>
                <span class={`badge ${!node.ready ? 'bad' : node.status === 'active' ? 'good' : 'warn'}`}>
                  {node.ready ? 'ready' : 'not ready'}
                  {node.status !== 'active' && `, ${node.status}`}
                </span>
              </td>
              <td>{shown(node.cores, (cores) => cores.toFixed(2))}</td>
              <td>{shown(node.vitals?.memory_bytes, mebibytes)}</td>
              <td>{shown(node.events)}</td>
              <td>{shown(node.queries)}</td>
              <td>{shown(node.vitals?.replay_lag_seconds, milliseconds)}</td>
              <td>{shown(node.detail?.short_of_copies)}</td>
              <td>{shown(node.vitals?.compaction_debt_blocks)}</td>
              <td class="wrap">{notesOn(node)}</td>
            </tr>
          ))}
      </Table>
    </section>
  );
}

interface Usage {
  datasets: number;
  events: number;
  bytes: number;
  query_cpu_seconds: number;
  silent_nodes?: string[];
}

// One tenant's usage takes a read of every shard, so only a few are loaded, and only once.
const maxTenants = 20;

async function loadUsage(part: string, signal: AbortSignal) {
  const {tenants} = await call<{tenants: {name: string}[]}>('tenants', {role: 'admin', signal});
  const names = tenants.map((tenant) => tenant.name).filter((name) => name.includes(part));
  const rows = await inTurn(names.slice(0, maxTenants), async (name) => {
    const usage = await call<Usage>(`${pathOf('tenants', name)}/usage`, {role: 'admin', signal}).catch(messageOf);
    return {name, usage};
  });
  return {rows, matching: names.length};
}

function Tenants({chosen, onChoose}: {chosen: string; onChoose(tenant: string): void}) {
  const [typed, setTyped] = useState('');
  const [part, setPart] = useState('');
  const loaded = useLoad(part, (signal) => loadUsage(part, signal));
  return (
    <section class="card" id="tenants">
      <form class="row spread" onSubmit={submitting(() => (typed === part ? loaded.reload() : setPart(typed)))}>
        <h2>Usage by tenant</h2>
        <Input name="tenant" placeholder="Find a tenant" value={typed} onInput={setTyped} />
      </form>
      <Await loaded={loaded}>
        {({rows, matching}) => (
          <>
            <Table heads={['Tenant', 'Datasets', 'Events saved', 'Stored', 'Query CPU', '']}>
              {rows.map(({name, usage}) => (
                <tr>
                  <td>{name}</td>
                  {typeof usage === 'string' ? (
                    <td colSpan={4} class="bad wrap">
                      No answer: {usage}
                    </td>
                  ) : (
                    <>
                      <td>{figure(usage.datasets)}</td>
                      <td>{figure(usage.events)}</td>
                      <td>{mebibytes(usage.bytes)}</td>
                      <td>
                        {figure(usage.query_cpu_seconds)} s{' '}
                        {!!usage.silent_nodes?.length && <span class="badge warn">without {usage.silent_nodes.join(', ')}</span>}
                      </td>
                    </>
                  )}
                  <td>
                    <button class="quiet" onClick={() => onChoose(name === chosen ? '' : name)}>
                      {name === chosen ? 'Hide' : 'Queries and changes'}
                    </button>
                  </td>
                </tr>
              ))}
            </Table>
            {matching > rows.length && (
              <p class="footnote">
                These are the first {rows.length} of {figure(matching)} by name.
              </p>
            )}
          </>
        )}
      </Await>
    </section>
  );
}
