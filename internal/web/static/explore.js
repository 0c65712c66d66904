import {call, poll} from './api.js';
import {plot} from './chart.js';
import {$, count, el, table} from './dom.js';

const maxRows = 500;
// Each range with the width of its chart's buckets.
const ranges = new Map([['5 minutes', '2 seconds'], ['15 minutes', '10 seconds'], ['1 hour', '30 seconds'],
  ['6 hours', '2 minutes'], ['24 hours', '10 minutes'], ['7 days', '1 hour'], ['30 days', '6 hours']]);
const percentile = p => x => `percentile_disc(${p}) WITHIN GROUP (ORDER BY ${x})`;
const measures = new Map([['avg', x => `avg(${x})`], ['p50', percentile(0.5)], ['p99', percentile(0.99)],
  ['max', x => `max(${x})`], ['sum', x => `sum(${x})`], ['distinct', x => `count(DISTINCT ${x})`]]);
const controls = ['dataset', 'show', 'by', 'where', 'range'];

const several = (n, thing) => `${count(n)} ${thing}${n === 1 ? '' : 's'}`;
const quote = name => `"${name.replaceAll('"', '""')}"`;

// build returns the SQL for the choices in a link.
function build(link) {
  const range = ranges.has(link.get('range')) ? link.get('range') : '5 minutes', by = link.get('by');
  const filter = link.get('where') ? ` AND (${link.get('where')})` : '';
  const from = `FROM ${quote(link.get('dataset'))}\nWHERE time > now() - interval '${range}'${filter}`;
  if (link.get('show') === 'events') {
    const fields = link.getAll('field');
    return `SELECT ${fields.length ? ['time', ...fields.map(quote)].join(', ') : '*'}\n${from}\nORDER BY time DESC LIMIT ${maxRows}`;
  }
  const [, name, field] = /^(\w+) (.+)$/s.exec(link.get('show')) ?? [];
  const value = measures.has(name) ? `${measures.get(name)(quote(field))} AS ${name}` : 'count(*) AS events';
  return `SELECT date_bin('${ranges.get(range)}', time, '1970-01-01') AS t, ${by ? quote(by) + ', ' : ''}${value}\n${from}\n` +
    (by ? 'GROUP BY 1, 2 ORDER BY 1 DESC, 2' : 'GROUP BY 1 ORDER BY 1 DESC');
}

// offer fills a list with [value, label]s. A choice from a link is kept even if it is not among them.
function offer(id, options, chosen) {
  if (chosen && !options.some(([value]) => value === chosen)) options.push([chosen]);
  $(id).replaceChildren(...options.map(([value, label]) => el('option', {value}, label ?? value)));
  if (chosen) $(id).value = chosen;
}

function offerFields(link, fields) {
  const numbers = fields.filter(f => f.types.includes('number'));
  offer('show', [['', 'count of events'], ['events', 'latest events'], ...[...measures.keys()].flatMap(name =>
    (name === 'distinct' ? fields : numbers).map(f => [`${name} ${f.name}`]))], link.get('show'));
  offer('by', [['', 'nothing'], ...fields.map(f => [f.name])], link.get('by'));
  $('fields').replaceChildren(...fields.map(f => el('label', {class: 'check', title: f.name},
    el('input', {type: 'checkbox', value: f.name, ...link.getAll('field').includes(f.name) && {checked: ''}}),
    el('span', {}, f.name), el('small', {}, f.types.join(', ')))));
}

function present(link, answer) {
  const {rows, stats} = answer, shards = Object.keys(answer.positions).length;
  $('result').hidden = false;
  $('mark').className = `badge ${answer.partial ? 'warn' : 'good'}`;
  $('mark').textContent = answer.partial ? `partial, missing shards ${answer.missing_shards.join(', ')}` : 'complete';
  $('stats').textContent = [`as of ${answer.now.slice(11, 19)} UTC`, `${several(rows.length, 'row')}${rows.length > maxRows ? `, the first ${maxRows} listed` : ''}`,
    `${several(shards, 'shard')} read`, `${stats.elapsed_ms.toFixed(1)} ms`].join(' · ');
  $('warnings').textContent = answer.warnings.join('\n');
  if (link.has('sql')) plot($('chart'), answer);
  else if (link.get('show') === 'events') $('chart').replaceChildren();
  else plot($('chart'), {...answer, rows: wholeBuckets(rows)}, link.get('by') ? [1] : []);
  $('table').replaceChildren(table(answer.columns, rows.slice(0, maxRows)));
}

// The newest and oldest buckets are seldom full, and would look like a fall in traffic. The table has them.
function wholeBuckets(rows) {
  const inner = rows.filter(row => row[0] !== rows[0][0] && row[0] !== rows.at(-1)[0]);
  return new Set(inner.map(row => row[0])).size >= 20 ? inner : rows;
}

async function describe(link, signal) {
  const {datasets} = await call('token', 'v1/datasets', signal);
  if (!datasets.length) throw new Error('This tenant has no datasets yet. Send it an event: echo \'{"hello": 1}\' | shardlog send events');
  if (!link.has('dataset')) link.set('dataset', datasets[0]);
  offer('dataset', datasets.map(name => [name]), link.get('dataset'));
  const {fields} = await call('token', `v1/datasets/${encodeURIComponent(link.get('dataset'))}`, signal);
  offerFields(link, fields.filter(f => f.name !== 'time'));
}

// explore shows what a link asks for, and calls go with the link for each change.
export function explore(link, signal, go) {
  const chosen = () => {
    const next = new URLSearchParams(controls.filter(id => $(id).value).map(id => [id, $(id).value]));
    for (const box of $('fields').querySelectorAll(':checked')) next.append('field', box.value);
    return next;
  };
  let edited = link.has('sql'), described = false;
  offer('range', [...ranges.keys()].map(name => [name]), link.get('range'));
  if (link.has('dataset') && link.get('dataset') !== $('dataset').value) { // describing it may be slow, or fail
    offer('dataset', [...$('dataset').options].map(o => [o.value]), link.get('dataset'));
    offerFields(link, []);
  }
  $('where').value = link.get('where') ?? '';
  $('builder').classList.toggle('overridden', edited);
  $('mode').textContent = edited ? 'Your own SQL. Changing a choice above replaces it.' : 'Edit the SQL to ask anything else.';
  $('builder').onchange = () => go(chosen());
  $('dataset').onchange = () => go(new URLSearchParams({dataset: $('dataset').value, range: $('range').value}));
  $('fields').onchange = () => { $('show').value = 'events'; go(chosen()); };
  $('sql').oninput = () => { edited = true; };
  $('sql').onkeydown = e => { if (e.key === 'Enter' && (e.ctrlKey || e.metaKey)) $('query').requestSubmit(); };
  $('query').onsubmit = e => {
    e.preventDefault();
    const next = chosen();
    if (edited && document.activeElement !== $('where')) next.set('sql', $('sql').value);
    go(next);
  };
  $('share').textContent = 'Copy link';
  $('share').onclick = async () => {
    const url = `${location.origin}${location.pathname}#${link}`;
    try {
      await navigator.clipboard.writeText(url);
      $('share').textContent = 'Copied, without your token';
    } catch { prompt('A link without your token:', url); } // there is no clipboard without TLS
  };

  const sql = () => link.get('sql') ?? build(link);
  if (link.has('sql') || link.has('dataset')) $('sql').value = sql();
  $('result').hidden = true;
  poll(signal, link.get('range')?.match(/hours|days/) ? 10_000 : 1000, async () => {
    try {
      if (!described) {
        // Describing needs every shard, and a query may still give a partial answer.
        const describing = describe(link, signal).then(() => { described = true; });
        if (link.has('sql') || link.has('dataset')) describing.catch(() => {});
        else await describing;
        if (!edited) $('sql').value = sql();
      }
      present(link, await call('token', 'v1/query', signal, {sql: sql(), allow_partial: true}));
      $('error').textContent = '';
    } catch (error) {
      if (signal.aborted) return;
      $('error').textContent = error.message;
      $('result').hidden = true; // an old answer must not pass for a current one
    }
  }, () => $('live').checked);
}
