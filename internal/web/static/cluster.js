import {call, poll} from './api.js';
import {lines} from './chart.js';
import {$, count, el, table} from './dom.js';

const keptSamples = 150;
const columns = [...['Node', 'Host', 'State'].map(name => ({name, type: 'string'})),
  ...['Cores', 'Memory', 'Events/s', 'Queries/s', 'Replay lag', 'Short copies', 'Debt'].map(name => ({name, type: 'number'})),
  {name: 'Notes', type: 'string'}];

const known = (value, format) => value === undefined ? '' : format(value);
const ms = seconds => `${count(seconds * 1000)} ms`;

// withRates compares each node's counters with those of seconds ago. A restarted node has no rate.
function withRates(nodes, before, seconds) {
  return nodes.map(n => {
    const rate = name => {
      const change = n.vitals?.[name] - before.get(n.name)?.[name];
      return change >= 0 ? change / seconds : undefined;
    };
    return {...n, events: rate('events'), queries: rate('queries'), cores: rate('cpu_seconds'),
      lag: n.vitals?.replay_lag_seconds, debt: n.vitals?.compaction_debt_blocks, short: n.detail?.short_of_copies};
  });
}

function notes({problem, detail: d = {}}) {
  return [problem ?? d.why, d.disk_full && 'disk full', d.drained && 'drained', d.leaderless && `${d.leaderless} logs without a sequencer`,
    d.replicas !== undefined && `${d.replicas} logs, orders ${d.sequencers}`, d.objects !== undefined && `${count(d.objects)} copies`,
    d.unreachable && `cannot reach ${d.unreachable.join(', ')}`].filter(Boolean).join(' · ');
}

// over folds a figure over the nodes that gave one. If none did, it is unknown and not zero.
function over(nodes, name, fold) {
  const values = nodes.map(n => n[name]).filter(v => v !== undefined);
  return values.length ? values.reduce((a, b) => fold(a, b)) : undefined;
}

const add = (a, b) => a + b;

function present(status, nodes) {
  const tile = (title, value, note, bad) =>
    el('div', {class: 'card'}, el('h2', {}, title), el('b', {class: bad ? 'bad' : ''}, value || '–'), el('small', {}, note));
  const ready = nodes.filter(n => n.ready).length, lag = over(nodes, 'lag', Math.max), short = over(nodes, 'short', Math.max);
  $('tiles').replaceChildren(
    tile('Nodes ready', `${ready} of ${nodes.length}`, `${count(status.shards)} shards, replicated ×${status.replicas}`, ready < nodes.length),
    tile('Ingest rate', known(over(nodes, 'events', add), count), 'events a second'),
    tile('Replay lag', known(lag, ms), 'longest recent wait for a log', lag > 5),
    tile('Short copies', known(short, count), 'blobs, on the worst node', short > 0),
    tile('Compaction debt', known(over(nodes, 'debt', add), count), 'blocks due and not begun'));
  const state = n => el('span', {class: `badge ${!n.ready ? 'bad' : n.status === 'active' ? 'good' : 'warn'}`},
    (n.ready ? 'ready' : 'not ready') + (n.status === 'active' ? '' : `, ${n.status}`));
  $('nodes').replaceChildren(table(columns, nodes.toSorted((a, b) => a.ready - b.ready).map(n => [
    n.name, n.host, state(n), known(n.cores, c => c.toFixed(2)), known(n.vitals?.memory_bytes, b => `${count(b / 2 ** 20)} MiB`),
    known(n.events, count), known(n.queries, count), known(n.lag, ms), known(n.short, count), known(n.debt, count), notes(n)])));
}

// cluster shows every node until signal ends.
export function cluster(_, signal) {
  let before = new Map(), then = 0;
  const points = [];
  poll(signal, 2000, async () => {
    try {
      const now = Date.now(), status = await call('admin', 'v1/cluster', signal);
      const nodes = withRates(status.nodes, before, (now - then) / 1000), rate = over(nodes, 'events', add);
      [before, then] = [new Map(nodes.map(n => [n.name, n.vitals])), now];
      if (rate !== undefined && points.push([now, Math.round(rate)]) > keptSamples) points.shift();
      present(status, nodes);
      lines($('rate-chart'), points.length ? [{name: 'since this page was opened', points}] : []);
      $('cluster-error').textContent = status.control_problem ?? '';
    } catch (error) {
      if (!signal.aborted) $('cluster-error').textContent = `${error.message}\nThe figures below are old.`;
    }
  });
}
