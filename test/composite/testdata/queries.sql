-- a wrapped aggregation (ordered)
WITH per_service AS (SELECT service, count(*) AS n FROM requests GROUP BY 1) SELECT * FROM per_service ORDER BY n DESC, service

-- a filter named once and used twice
WITH errors AS (SELECT * FROM requests WHERE status >= 500)
SELECT (SELECT count(*) FROM errors) AS errors, (SELECT count(DISTINCT user_id) FROM errors) AS users

-- aggregating through a projection
WITH r AS (SELECT time, service, duration_ms / 1000.0 AS seconds, status >= 500 AS failed FROM requests WHERE time < '2026-03-20T02:00:00Z')
SELECT service, avg(seconds), count(*) FILTER (WHERE failed) FROM r GROUP BY service

-- peak minute of each service
SELECT service, max(n) AS peak, avg(n) AS usual FROM (SELECT service, date_trunc('minute', time) AS m, count(*) AS n FROM requests GROUP BY 1, 2) t GROUP BY service

-- requests per user, as a histogram (ordered)
SELECT n, count(*) AS users FROM (SELECT user_id, count(*) AS n FROM requests WHERE user_id IS NOT NULL GROUP BY 1) u GROUP BY n ORDER BY n

-- percentiles of per-user totals
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY total), percentile_disc(0.95) WITHIN GROUP (ORDER BY total DESC)
FROM (SELECT user_id, sum(bytes) AS total FROM requests GROUP BY 1) u

-- constants in a WITH query
WITH params AS (SELECT timestamptz '2026-03-20 01:00:00' AS since, 500 AS bad)
SELECT service, count(*) FROM requests, params WHERE time >= since AND status >= bad GROUP BY 1

-- the last hour of data, wherever it ends
WITH bounds AS (SELECT max(time) AS latest FROM metrics)
SELECT host, avg(cpu) FROM metrics CROSS JOIN bounds WHERE time > latest - interval '1 hour' GROUP BY host

-- renamed columns of a WITH query
WITH totals (name, n) AS (SELECT service, count(*) FROM requests GROUP BY 1) SELECT name FROM totals WHERE n > 300

-- a WITH query that shadows its dataset
WITH requests AS (SELECT * FROM requests WHERE region = 'eu') SELECT status, count(*) FROM requests GROUP BY 1

-- a chain of WITH queries
WITH a AS (SELECT service, host, count(*) AS n FROM requests GROUP BY 1, 2), b AS (SELECT service, max(n) AS hi, min(n) AS lo FROM a GROUP BY 1),
c AS (SELECT service, hi - lo AS skew FROM b) SELECT * FROM c WHERE skew > 5

-- MATERIALIZED changes nothing
WITH slow AS MATERIALIZED (SELECT service, duration_ms FROM requests WHERE duration_ms > 300) SELECT service, count(*), max(duration_ms) FROM slow GROUP BY 1

-- the latest events, oldest first (ordered)
SELECT * FROM (SELECT time, level, message FROM logs ORDER BY time DESC LIMIT 20) recent ORDER BY time

-- all fields through a subquery (ordered)
SELECT * FROM (SELECT * FROM activity WHERE action = 'pay') a ORDER BY time LIMIT 10

-- error rate of the last hundred requests
SELECT avg(CASE WHEN status >= 500 THEN 1 ELSE 0 END) FROM (SELECT status FROM requests ORDER BY time DESC LIMIT 100) r

-- how many different pairs
SELECT count(*) FROM (SELECT DISTINCT user_id, path FROM requests) p

-- different pairs, as a row
SELECT service, count(DISTINCT (user_id, path)) FROM requests GROUP BY 1

-- share of the total, by a window
SELECT service, count(*) AS n, round(100.0 * count(*) / sum(count(*)) OVER (), 2) AS percent FROM requests GROUP BY service

-- share of the total, by a subquery
SELECT service, 100.0 * count(*) / (SELECT count(*) FROM requests) AS percent FROM requests GROUP BY service

-- share within each hour
SELECT date_trunc('hour', time) AS h, status, count(*)::float8 / sum(count(*)) OVER (PARTITION BY date_trunc('hour', time)) AS share
FROM requests WHERE time < '2026-03-20T03:00:00Z' GROUP BY 1, 2

-- a rate from a counter
SELECT time, host, (requests_total - lag(requests_total) OVER w) / extract(epoch FROM time - lag(time) OVER w) AS per_second
FROM metrics WINDOW w AS (PARTITION BY host ORDER BY time)

-- a counter's increase, through restarts
SELECT host, sum(CASE WHEN requests_total >= previous THEN requests_total - previous WHEN previous IS NULL THEN 0 ELSE requests_total END) AS increase
FROM (SELECT host, requests_total, lag(requests_total) OVER (PARTITION BY host ORDER BY time) AS previous FROM metrics) m GROUP BY host

-- restarts of a counter
SELECT host, time FROM (SELECT *, lag(requests_total) OVER (PARTITION BY host ORDER BY time) AS before FROM metrics) m WHERE requests_total < before

-- change from the minute before (ordered)
SELECT date_bin('5 minutes', time, '1970-01-01') AS t, count(*) - lag(count(*), 1, 0) OVER (ORDER BY date_bin('5 minutes', time, '1970-01-01')) AS change
FROM requests WHERE time < '2026-03-20T03:00:00Z' GROUP BY 1 ORDER BY 1

-- a running total (ordered)
SELECT d, revenue, sum(revenue) OVER (ORDER BY d) AS so_far FROM (SELECT date_trunc('day', time) AS d, sum(amount) AS revenue FROM activity GROUP BY 1) r ORDER BY d

-- a moving average
SELECT time, host, avg(cpu) OVER (PARTITION BY host ORDER BY time ROWS BETWEEN 4 PRECEDING AND CURRENT ROW) FROM metrics

-- a centred moving minimum and maximum
SELECT time, min(cpu) OVER w, max(cpu) OVER w, count(cpu) OVER w FROM metrics WINDOW w AS (PARTITION BY host ORDER BY time ROWS BETWEEN 3 PRECEDING AND 3 FOLLOWING)

-- a moving sum over ten minutes of time
SELECT time, host, sum(cpu) OVER (PARTITION BY host ORDER BY time RANGE BETWEEN interval '10 minutes' PRECEDING AND CURRENT ROW) FROM metrics

-- a baseline that leaves out the latest points
SELECT time, host, cpu - avg(cpu) OVER (PARTITION BY host ORDER BY time RANGE BETWEEN '30 minutes' PRECEDING AND '5 minutes' PRECEDING) FROM metrics

-- each host against the others
SELECT host, n, avg(n) OVER (ORDER BY host ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) AS others
FROM (SELECT host, count(*) AS n FROM requests GROUP BY 1) h

-- frames of groups
SELECT status, host, sum(count(*)) OVER (ORDER BY status GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) FROM requests GROUP BY 1, 2

-- what is left to come
SELECT version, count(*) OVER (ORDER BY time ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM deploys

-- failed logins in a burst
SELECT DISTINCT user_id FROM (SELECT user_id, count(*) OVER (PARTITION BY user_id ORDER BY time RANGE interval '10 minutes' PRECEDING) AS recent
FROM requests WHERE status >= 404 AND user_id IS NOT NULL) r WHERE recent >= 2

-- the top three paths of each service
SELECT service, path, n FROM (SELECT service, path, count(*) AS n, row_number() OVER (PARTITION BY service ORDER BY count(*) DESC, path) AS place
FROM requests GROUP BY 1, 2) t WHERE place <= 3

-- ranks with ties
SELECT user_id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM requests GROUP BY user_id WINDOW w AS (ORDER BY count(*) DESC)

-- users by decile of spending
SELECT decile, count(*), min(spent), max(spent) FROM (SELECT sum(amount) AS spent, ntile(10) OVER (ORDER BY sum(amount), user_id) AS decile
FROM activity WHERE action = 'pay' GROUP BY user_id) d GROUP BY 1

-- the users behind 80% of the traffic
SELECT count(*) FROM (SELECT sum(sum(bytes)) OVER (ORDER BY sum(bytes) DESC, user_id) * 1.0 / sum(sum(bytes)) OVER () AS cumulative FROM requests GROUP BY user_id) c WHERE cumulative <= 0.8

-- first and last action of each user
SELECT DISTINCT user_id, first_value(action) OVER w, last_value(action) OVER w, nth_value(action, 2) OVER w
FROM activity WINDOW w AS (PARTITION BY user_id ORDER BY time ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)

-- what users do next
SELECT action, next, count(*) FROM (SELECT action, lead(action, 1, 'leave') OVER (PARTITION BY user_id ORDER BY time) AS next FROM activity) s GROUP BY 1, 2

-- sessions, after half an hour of silence
WITH gaps AS (SELECT user_id, time, CASE WHEN time - lag(time) OVER (PARTITION BY user_id ORDER BY time) <= interval '30 minutes' THEN 0 ELSE 1 END AS starts FROM activity),
numbered AS (SELECT *, sum(starts) OVER (PARTITION BY user_id ORDER BY time) AS session FROM gaps)
SELECT user_id, session, count(*) AS events, extract(epoch FROM max(time) - min(time)) AS seconds FROM numbered GROUP BY 1, 2

-- runs of high load
SELECT host, min(time), max(time), count(*) FROM (SELECT host, time, cpu > 50 AS high,
row_number() OVER (PARTITION BY host ORDER BY time) - row_number() OVER (PARTITION BY host, cpu > 50 ORDER BY time) AS run FROM metrics) m
WHERE high GROUP BY host, run HAVING count(*) >= 3

-- gaps in a heartbeat
SELECT host, previous, time FROM (SELECT host, time, lag(time) OVER (PARTITION BY host ORDER BY time) AS previous FROM metrics) m WHERE time - previous > interval '90 seconds'

-- the last value carried forward
SELECT time, host, max(cpu) OVER (PARTITION BY host, known) FROM (SELECT time, host, cpu, count(cpu) OVER (PARTITION BY host ORDER BY time) AS known FROM metrics) m

-- how long each version ran
SELECT service, version, extract(epoch FROM lead(time) OVER (PARTITION BY service ORDER BY time) - time) FROM deploys

-- a window that builds on another
SELECT time, sum(cpu) OVER (p ORDER BY time), avg(cpu) OVER p FROM metrics WINDOW p AS (PARTITION BY host)

-- a filtered window
SELECT time, count(*) FILTER (WHERE level = 'error') OVER (PARTITION BY service ORDER BY time ROWS 9 PRECEDING) FROM logs

-- sorting by a window (ordered)
SELECT service, host, count(*) FROM requests GROUP BY 1, 2 ORDER BY sum(count(*)) OVER (PARTITION BY service) DESC, 1, 2 LIMIT 15

-- a window after HAVING
SELECT user_id, count(*), rank() OVER (ORDER BY count(*) DESC) FROM requests GROUP BY 1 HAVING count(*) > 25

-- a latency distribution (ordered)
SELECT floor(duration_ms / 50) * 50 AS bucket, sum(count(*)) OVER (ORDER BY floor(duration_ms / 50) * 50) * 100.0 / sum(count(*)) OVER () AS at_most FROM requests GROUP BY 1 ORDER BY 1

-- neighbours by value
SELECT amount, count(*) OVER (ORDER BY amount DESC RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM activity

-- new users so far (ordered)
SELECT d, sum(count(*)) OVER (ORDER BY d) FROM (SELECT user_id, date_trunc('hour', min(time)) AS d FROM activity GROUP BY 1) f GROUP BY d ORDER BY d

-- the top five series of a chart
SELECT date_bin('30 minutes', time, '1970-01-01') AS t, user_id, count(*) FROM requests
WHERE user_id IN (SELECT user_id FROM requests WHERE user_id IS NOT NULL GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5) GROUP BY 1, 2

-- the top three, and the rest as one
WITH top AS (SELECT service FROM requests GROUP BY 1 ORDER BY count(*) DESC LIMIT 3)
SELECT CASE WHEN service IN (SELECT service FROM top) THEN service ELSE 'other' END AS series, count(*) FROM requests GROUP BY 1

-- the top three, and the rest, by a join
WITH top AS (SELECT service FROM requests GROUP BY 1 ORDER BY count(*) DESC LIMIT 3)
SELECT coalesce(top.service, 'other'), count(*) FROM requests r LEFT JOIN top ON top.service = r.service GROUP BY 1

-- logs of failed traces
SELECT level, count(*) FROM logs WHERE trace_id IN (SELECT trace_id FROM requests WHERE status = 503) GROUP BY 1

-- users who never paid
SELECT DISTINCT user_id FROM activity WHERE user_id NOT IN (SELECT user_id FROM activity WHERE action = 'pay')

-- NOT IN beside a NULL gives no rows
SELECT DISTINCT user_id FROM activity WHERE user_id NOT IN (SELECT user_id FROM requests)

-- IN as a value, with NULLs
SELECT trace_id IN (SELECT trace_id FROM logs WHERE level = 'warn') AS logged, count(*) FROM spans GROUP BY 1

-- IN over nothing
SELECT user_id IN (SELECT user_id FROM activity WHERE amount < 0), user_id NOT IN (SELECT user_id FROM activity WHERE amount < 0), count(*) FROM requests GROUP BY 1, 2

-- the latest point of each host, by a pair
SELECT host, time, cpu FROM metrics WHERE (host, time) IN (SELECT host, max(time) FROM metrics GROUP BY 1)

-- a page after a key (ordered)
SELECT service, time FROM logs WHERE (service, time) > ('cart', '2026-03-20T01:00:00Z') ORDER BY service, time LIMIT 10

-- a list of pairs
SELECT count(*) FROM requests WHERE (service, status) IN (('web', 500), ('api', 503))

-- slower than usual
SELECT service, count(*) FROM requests WHERE duration_ms > (SELECT avg(duration_ms) FROM requests) GROUP BY 1

-- beyond the p99 (ordered)
SELECT time, duration_ms FROM requests WHERE duration_ms > (SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms) FROM requests) ORDER BY time

-- slower than usual for its own service
SELECT service, count(*) FROM requests r WHERE duration_ms > 3 * (SELECT avg(duration_ms) FROM requests o WHERE o.service = r.service) GROUP BY 1

-- since the latest deploy
SELECT count(*) FROM requests WHERE time > (SELECT max(time) FROM deploys)

-- services busier than the mean
SELECT service FROM requests GROUP BY 1 HAVING count(*) > (SELECT avg(n) FROM (SELECT count(*) AS n FROM requests GROUP BY service) s)

-- the busiest, by ALL
SELECT host FROM requests GROUP BY 1 HAVING count(*) >= ALL (SELECT count(*) FROM requests GROUP BY host)

-- worse than any objective
SELECT name FROM services WHERE slo < ANY (SELECT slo FROM services WHERE team = 'growth')

-- failures that left a log
SELECT service, count(*) FROM requests r WHERE status >= 500 AND EXISTS (SELECT 1 FROM logs l WHERE l.trace_id = r.trace_id AND l.level = 'error') GROUP BY 1

-- services that nobody owns
SELECT DISTINCT service FROM requests WHERE NOT EXISTS (SELECT * FROM services WHERE name = service)

-- owned services with no traffic
SELECT name FROM services s WHERE NOT EXISTS (SELECT FROM requests WHERE requests.service = s.name)

-- is anything wrong
SELECT EXISTS (SELECT 1 FROM logs WHERE level = 'error'), EXISTS (SELECT 1 FROM logs WHERE level = 'fatal')

-- a stat panel of several datasets
SELECT (SELECT count(*) FROM requests) AS requests, (SELECT count(*) FROM logs WHERE level = 'error') AS errors, (SELECT max(cpu) FROM metrics) AS cpu

-- a lookup for each group
SELECT service, count(*), (SELECT team FROM services WHERE name = r.service) FROM requests r GROUP BY service

-- errors in the ten minutes after each deploy
SELECT version, (SELECT count(*) FROM requests r WHERE r.service = d.service AND r.status >= 500 AND r.time BETWEEN d.time AND d.time + interval '10 minutes') FROM deploys d

-- the version that served each failure
SELECT time, (SELECT version FROM deploys d WHERE d.service = r.service AND d.time <= r.time ORDER BY d.time DESC LIMIT 1) FROM requests r WHERE status = 503

-- a subquery two levels down
SELECT name FROM services s WHERE EXISTS (SELECT 1 FROM deploys d WHERE d.service = s.name AND EXISTS
(SELECT 1 FROM logs l WHERE l.service = s.name AND l.time > d.time AND l.time < d.time + interval '5 minutes'))

-- a subquery over a computed key
SELECT kind, count(*), (SELECT count(*) FROM logs WHERE upper(logs.service) = kind) FROM (SELECT upper(service) AS kind FROM requests) r GROUP BY kind

-- a limit from the data
SELECT count(*) FROM (SELECT time FROM logs ORDER BY time LIMIT (SELECT count(*) FROM deploys)) l

-- hosts that went silent
SELECT host FROM metrics GROUP BY host HAVING max(time) < (SELECT max(time) FROM metrics) - interval '15 minutes'

-- traffic by team
SELECT s.team, count(*), sum(r.bytes), avg(r.duration_ms) FROM requests r JOIN services s ON s.name = r.service GROUP BY 1

-- traffic by team and hour, owned or not
SELECT date_trunc('hour', r.time), coalesce(team, 'nobody'), count(*) FILTER (WHERE status >= 500), count(DISTINCT user_id)
FROM requests r LEFT JOIN services s ON s.name = r.service WHERE r.time < '2026-03-21' GROUP BY 1, 2

-- every service, with or without errors
SELECT name, count(r.time) FROM requests r RIGHT JOIN services ON name = service AND status = 503 GROUP BY 1

-- an old-style join
SELECT team, percentile_cont(0.9) WITHIN GROUP (ORDER BY duration_ms) FROM requests, services WHERE services.name = requests.service GROUP BY team

-- error budget left
SELECT name, 1 - (count(*) FILTER (WHERE status >= 500) * 1.0 / count(*)) / (1 - slo) AS budget FROM requests JOIN services ON name = service GROUP BY name, slo

-- a burn rate over two windows
WITH long AS (SELECT service, avg((status >= 500)::int) AS rate FROM requests WHERE time >= '2026-03-20T02:00:00Z' AND time < '2026-03-20T03:00:00Z' GROUP BY 1),
short AS (SELECT service, avg((status >= 500)::int) AS rate FROM requests WHERE time >= '2026-03-20T02:45:00Z' AND time < '2026-03-20T03:00:00Z' GROUP BY 1)
SELECT service, long.rate / (1 - slo), short.rate / (1 - slo) FROM long JOIN short USING (service) JOIN services ON name = service WHERE long.rate > 0.5 * (1 - slo)

-- a burn rate as a chart
SELECT t, sum(bad) OVER hour * 1.0 / sum(total) OVER hour / 0.001 FROM (SELECT date_bin('5 minutes', time, '1970-01-01') AS t,
count(*) FILTER (WHERE status >= 500) AS bad, count(*) AS total FROM requests GROUP BY 1) m WINDOW hour AS (ORDER BY t RANGE '55 minutes' PRECEDING)

-- this week against last
WITH this AS (SELECT service, count(*) AS n FROM requests WHERE time >= '2026-03-27' GROUP BY 1), last AS (SELECT service, count(*) AS n FROM requests WHERE time < '2026-03-27' GROUP BY 1)
SELECT service, this.n, last.n, round(100.0 * (this.n - last.n) / last.n, 1) FROM this FULL JOIN last USING (service)

-- each day against a week before (ordered)
WITH daily AS (SELECT date_trunc('day', time) AS d, count(*) AS n FROM requests GROUP BY 1)
SELECT a.d, a.n, b.n FROM daily a LEFT JOIN daily b ON b.d = a.d - interval '7 days' ORDER BY 1

-- two sources side by side
SELECT * FROM (SELECT date_trunc('hour', time) AS t, count(*) AS failures FROM requests WHERE status = 503 GROUP BY 1) a
FULL JOIN (SELECT date_trunc('hour', time) AS t, count(*) AS warnings FROM logs WHERE level = 'warn' GROUP BY 1) b USING (t)

-- a natural join
SELECT * FROM (SELECT host, count(*) AS n FROM requests GROUP BY 1) a NATURAL JOIN (SELECT host, max(cpu) AS peak FROM metrics GROUP BY 1) b

-- every column of two datasets
SELECT * FROM deploys d JOIN services s ON s.name = d.service

-- one side's columns
SELECT a.*, r.status FROM activity a JOIN requests r USING (user_id) WHERE r.duration_ms > 450

-- the slowest traces with their logs
WITH slow AS (SELECT trace_id, duration_ms FROM requests ORDER BY duration_ms DESC, time LIMIT 25)
SELECT s.trace_id, s.duration_ms, l.time, l.message FROM slow s LEFT JOIN logs l ON l.trace_id = s.trace_id

-- failures without logs
SELECT r.service, count(*) FROM requests r LEFT JOIN logs l ON l.trace_id = r.trace_id WHERE r.status >= 500 AND l.trace_id IS NULL GROUP BY 1

-- a map of services
SELECT p.service AS caller, c.service AS callee, count(*), avg(c.duration_ms) FROM spans c JOIN spans p ON p.span_id = c.parent_id AND p.trace_id = c.trace_id WHERE p.service <> c.service GROUP BY 1, 2

-- the time that a span spent itself
SELECT p.span_id, p.duration_ms - coalesce(sum(c.duration_ms), 0) FROM spans p LEFT JOIN spans c ON c.parent_id = p.span_id GROUP BY p.span_id, p.duration_ms

-- spans, logs and owners together
SELECT team, l.level, count(DISTINCT s.trace_id) FROM spans s JOIN logs l USING (trace_id) JOIN services o ON o.name = s.service WHERE s.parent_id IS NULL GROUP BY 1, 2

-- a trace's waterfall (ordered)
SELECT span_id, extract(epoch FROM time - min(time) OVER ()) * 1000 AS offset_ms, duration_ms FROM spans
WHERE trace_id = (SELECT trace_id FROM spans ORDER BY duration_ms DESC, span_id LIMIT 1) ORDER BY time

-- before and after each deploy
SELECT d.version, count(*) FILTER (WHERE r.time < d.time), count(*) FILTER (WHERE r.time >= d.time)
FROM deploys d JOIN requests r ON r.service = d.service AND r.time > d.time - interval '15 minutes' AND r.time < d.time + interval '15 minutes' GROUP BY 1

-- a filter inside an outer join's side
SELECT s.name, e.n, e.label FROM services s LEFT JOIN (SELECT service, 1 AS n, coalesce(version, 'none') AS label FROM deploys WHERE version > 'v5') e ON e.service = s.name

-- a condition on the left side of a left join
SELECT s.name, d.version FROM services s LEFT JOIN deploys d ON d.service = s.name AND s.team = 'core'

-- joins in brackets
SELECT s.name, count(l.time) FROM services s LEFT JOIN (deploys d JOIN logs l ON l.service = d.service AND l.time > d.time) ON d.service = s.name GROUP BY 1

-- NULL keys that should match
SELECT a.region, a.n, b.n FROM (SELECT region, count(*) AS n FROM requests GROUP BY 1) a JOIN (SELECT region, count(*) AS n FROM requests WHERE status = 500 GROUP BY 1) b ON a.region IS NOT DISTINCT FROM b.region

-- users that two services share
SELECT a.service, b.service, count(*) FROM (SELECT DISTINCT service, user_id FROM requests) a JOIN (SELECT DISTINCT service, user_id FROM requests) b ON a.user_id = b.user_id AND a.service < b.service GROUP BY 1, 2

-- a funnel
WITH viewed AS (SELECT user_id, min(time) AS t FROM activity WHERE action = 'view' GROUP BY 1),
added AS (SELECT a.user_id, min(a.time) AS t FROM activity a JOIN viewed v ON v.user_id = a.user_id AND a.time > v.t WHERE action = 'add' GROUP BY 1),
paid AS (SELECT a.user_id FROM activity a JOIN added d ON d.user_id = a.user_id AND a.time BETWEEN d.t AND d.t + interval '1 day' WHERE action = 'pay' GROUP BY 1)
SELECT count(v.user_id), count(d.user_id), count(p.user_id) FROM viewed v LEFT JOIN added d USING (user_id) LEFT JOIN paid p USING (user_id)

-- a funnel in one pass
SELECT count(viewed), count(*) FILTER (WHERE added > viewed), count(*) FILTER (WHERE paid > added AND added > viewed) FROM (SELECT min(time) FILTER (WHERE action = 'view') AS viewed,
min(time) FILTER (WHERE action = 'add') AS added, max(time) FILTER (WHERE action = 'pay') AS paid FROM activity GROUP BY user_id) u

-- a funnel's steps, with conversion (ordered)
WITH steps AS (SELECT 1 AS step, 'view' AS name, count(DISTINCT user_id) AS users FROM activity WHERE action = 'view'
UNION ALL SELECT 2, 'add', count(DISTINCT user_id) FROM activity WHERE action = 'add' UNION ALL SELECT 3, 'pay', count(DISTINCT user_id) FROM activity WHERE action = 'pay')
SELECT name, users, users * 1.0 / lag(users) OVER (ORDER BY step), users * 1.0 / first_value(users) OVER (ORDER BY step) FROM steps ORDER BY step

-- a funnel by lateral joins
SELECT count(*), count(p.time) FROM (SELECT user_id, min(time) AS t FROM activity WHERE action = 'signup' GROUP BY 1) s
LEFT JOIN LATERAL (SELECT time FROM activity WHERE user_id = s.user_id AND action = 'pay' AND time > s.t ORDER BY time LIMIT 1) p ON true

-- cohorts
WITH first AS (SELECT user_id, date_trunc('hour', min(time)) AS cohort FROM activity GROUP BY 1)
SELECT cohort, floor(extract(epoch FROM a.time - cohort) / 86400) AS day, count(DISTINCT user_id) FROM activity a JOIN first USING (user_id) GROUP BY 1, 2

-- next-day retention
WITH days AS (SELECT DISTINCT user_id, date_trunc('day', time) AS d FROM activity)
SELECT a.d, count(b.user_id) * 1.0 / count(*) FROM days a LEFT JOIN days b ON b.user_id = a.user_id AND b.d = a.d + interval '1 day' GROUP BY 1

-- weekly active users, for each day
SELECT d, count(DISTINCT user_id) FROM generate_series(timestamptz '2026-03-20', '2026-04-02', interval '1 day') d JOIN activity ON time >= d - interval '6 days' AND time < d + interval '1 day' GROUP BY d

-- the two latest logs of each service
SELECT s.name, l.time, l.message FROM services s CROSS JOIN LATERAL (SELECT * FROM logs WHERE service = s.name ORDER BY time DESC LIMIT 2) l

-- figures for each service, laterally
SELECT name, x.* FROM services, LATERAL (SELECT count(*) AS n, max(duration_ms) AS worst FROM requests WHERE service = name) x

-- naming a step of a calculation
SELECT class, count(*), max(seconds) FROM requests, LATERAL (SELECT floor(status / 100.0) AS class, duration_ms / 1000 AS seconds) c GROUP BY 1

-- columns to rows
SELECT host, metric, v FROM (SELECT host, min(cpu) AS lo, max(cpu) AS hi FROM metrics GROUP BY 1) m CROSS JOIN LATERAL (VALUES ('min', lo), ('max', hi)) AS u (metric, v)

-- zeros for empty minutes (ordered)
SELECT m, coalesce(n, 0) FROM generate_series('2026-03-20T00:30:00Z'::timestamptz, '2026-03-20T01:00:00Z', '1 minute') AS m
LEFT JOIN (SELECT date_trunc('minute', time) AS t, count(*) AS n FROM requests GROUP BY 1) c ON c.t = m ORDER BY m

-- zeros for empty minutes, joined to the events
SELECT g.t, count(r.time) FROM generate_series(timestamptz '2026-03-20 00:30', timestamptz '2026-03-20 01:00', interval '1 minute') g (t)
LEFT JOIN requests r ON date_trunc('minute', r.time) = g.t AND r.service = 'web' GROUP BY 1

-- zeros for empty minutes, by ranges
WITH minutes AS (SELECT generate_series(timestamptz '2026-03-20 00:30', timestamptz '2026-03-20 01:00', interval '2 minutes') AS t)
SELECT t, count(status), avg(duration_ms) FROM minutes LEFT JOIN requests ON time >= t AND time < t + interval '2 minutes' GROUP BY t

-- zeros for every series
SELECT t, s.service, coalesce(c.n, 0) FROM generate_series(timestamptz '2026-03-20', timestamptz '2026-03-20 03:00', '20 minutes') t CROSS JOIN (SELECT DISTINCT service FROM logs) s
LEFT JOIN (SELECT date_bin('20 minutes', time, '2026-01-01') AS t, service, count(*) AS n FROM logs WHERE level = 'warn' GROUP BY 1, 2) c USING (t, service)

-- a series as long as the data
SELECT d, (SELECT count(*) FROM deploys WHERE date_trunc('day', time) = d)
FROM generate_series((SELECT date_trunc('day', min(time)) FROM deploys), (SELECT max(time) FROM deploys), interval '1 day') d

-- minutes in which nothing came
SELECT generate_series(timestamptz '2026-03-20', timestamptz '2026-03-20 02:00', interval '1 minute') EXCEPT SELECT date_trunc('minute', time) FROM requests

-- every hour of the day (ordered)
SELECT h, count(time) FROM generate_series(0, 23) h LEFT JOIN deploys ON extract(hour FROM time) = h GROUP BY h ORDER BY h

-- a heat map with its empty cells
WITH cells AS (SELECT date_trunc('hour', time) AS t, width_bucket(duration_ms, 0, 500, 10) AS b, count(*) AS n FROM requests WHERE time < '2026-03-20 03:00' GROUP BY 1, 2)
SELECT t, b, coalesce(n, 0) FROM (SELECT DISTINCT t FROM cells) times CROSS JOIN generate_series(1, 11) AS b LEFT JOIN cells USING (t, b)

-- a heat map by weekday and hour, scaled
SELECT extract(dow FROM time), extract(hour FROM time), count(*) * 1.0 / max(count(*)) OVER () FROM requests GROUP BY 1, 2

-- a cumulative histogram (ordered)
SELECT le, count(*) FILTER (WHERE duration_ms <= le) FROM requests CROSS JOIN (VALUES (10), (50), (100), (500), (1000)) b (le) GROUP BY le ORDER BY le

-- named ranges
SELECT label, count(*) FROM requests JOIN (VALUES ('fast', 0, 50), ('fine', 50, 200), ('slow', 200, 1e9)) AS c (label, lo, hi) ON duration_ms >= lo AND duration_ms < hi GROUP BY 1

-- a threshold for each service
WITH limits (service, most) AS (VALUES ('web', 300), ('api', 250.5), ('cart', NULL))
SELECT service, count(*) FROM requests JOIN limits USING (service) WHERE duration_ms > most GROUP BY 1

-- VALUES alone (ordered)
VALUES (2, 'b', timestamptz '2026-01-01'), (1, 'a', '2026-01-02') ORDER BY 1

-- counting down, with numbers
SELECT * FROM generate_series(10, 1, -3) WITH ORDINALITY AS s (n, place)

-- months
SELECT generate_series(timestamptz '2026-01-31', timestamptz '2026-06-30', interval '1 month')

-- two series side by side
SELECT generate_series(1, 4), generate_series(1, 6, 3)

-- a series for each row
SELECT host, n FROM (SELECT host, count(DISTINCT status) AS kinds FROM requests GROUP BY 1) h, generate_series(1, kinds) n

-- one timeline from two datasets (ordered)
SELECT time, 'deploy' AS kind, version AS detail FROM deploys UNION ALL SELECT time, 'log', message FROM logs WHERE level = 'warn' ORDER BY time DESC LIMIT 30

-- every service that appears anywhere (ordered)
SELECT service FROM requests UNION SELECT service FROM logs UNION SELECT name FROM services ORDER BY 1

-- volume over several datasets
SELECT service, count(*) FROM (SELECT service, time FROM requests UNION ALL SELECT service, time FROM logs UNION ALL SELECT service, time FROM spans) e WHERE time < '2026-03-21' GROUP BY 1

-- a row for the total
SELECT service, count(*) FROM requests GROUP BY 1 UNION ALL SELECT 'total', count(*) FROM requests

-- users who both paid and met an error
SELECT user_id FROM activity WHERE action = 'pay' INTERSECT SELECT user_id FROM requests WHERE status = 503

-- users who left
SELECT user_id FROM activity WHERE time < '2026-03-27' EXCEPT SELECT user_id FROM activity WHERE time >= '2026-03-27'

-- set operations that count repeats
(SELECT service FROM deploys EXCEPT ALL SELECT name FROM services) UNION ALL (SELECT service FROM deploys INTERSECT ALL SELECT service FROM spans WHERE duration_ms > 390)

-- both extremes
(SELECT 'slow', duration_ms FROM requests ORDER BY 2 DESC LIMIT 3) UNION ALL (SELECT 'fast', duration_ms FROM requests ORDER BY 2 LIMIT 3)

-- a choice for a dashboard's variable (ordered)
SELECT 'All' AS region UNION SELECT DISTINCT region FROM requests ORDER BY region NULLS FIRST

-- the latest value of each host (ordered)
SELECT DISTINCT ON (host) host, time, cpu FROM metrics ORDER BY host, time DESC

-- the first payment on each plan
SELECT DISTINCT ON (user_id, plan) * FROM activity WHERE action = 'pay' ORDER BY user_id, plan, time

-- the latest value, by row number
SELECT host, cpu FROM (SELECT host, cpu, row_number() OVER (PARTITION BY host ORDER BY time DESC) AS n FROM metrics WHERE cpu IS NOT NULL) m WHERE n = 1

-- the commonest status of each path
SELECT DISTINCT ON (path) path, status, count(*) FROM requests GROUP BY 1, 2 ORDER BY path, count(*) DESC, status

-- the last reading in each ten minutes
SELECT DISTINCT ON (date_bin('10 minutes', time, '2026-01-01'), host) time, host, requests_total FROM metrics ORDER BY date_bin('10 minutes', time, '2026-01-01'), host, time DESC

-- users by their present plan
SELECT plan, count(*) FROM (SELECT DISTINCT ON (user_id) plan FROM activity ORDER BY user_id, time DESC) p GROUP BY 1

-- the top five, with ties
SELECT user_id, count(*) FROM activity GROUP BY 1 ORDER BY 2 DESC FETCH FIRST 5 ROWS WITH TIES

-- subtotals (ordered)
SELECT service, region, count(*), grouping(service, region) FROM requests GROUP BY ROLLUP (service, region) ORDER BY 4, 1, 2

-- every margin
SELECT region, status >= 500 AS failed, count(DISTINCT user_id), percentile_disc(0.5) WITHIN GROUP (ORDER BY duration_ms) FROM requests GROUP BY CUBE (region, status >= 500)

-- facets
SELECT CASE WHEN grouping(service) = 0 THEN 'service' WHEN grouping(host) = 0 THEN 'host' ELSE 'all' END, coalesce(service, host), count(*)
FROM requests GROUP BY GROUPING SETS ((service), (host), ()) HAVING count(*) > 100

-- subtotals over a join
SELECT team, name, sum(bytes) FROM requests JOIN services ON name = service GROUP BY ROLLUP (1, 2)

-- totals for each day
SELECT date_trunc('day', time) AS d, plan, sum(amount), rank() OVER (PARTITION BY grouping(plan) ORDER BY sum(amount) DESC NULLS LAST) FROM activity GROUP BY d, ROLLUP (plan)

-- a total over nothing
SELECT service, count(*) FROM requests WHERE status = 999 GROUP BY ROLLUP (service)

-- integer buckets through a subquery
SELECT ms / 100 * 100 AS bucket, count(*) FROM (SELECT bytes::int AS ms FROM requests ORDER BY time LIMIT 500) r GROUP BY 1

-- a page of groups (ordered)
SELECT *, count(*) OVER () AS pages FROM (SELECT user_id, count(*) AS n FROM activity GROUP BY 1) u ORDER BY n DESC, user_id LIMIT 10 OFFSET 20

-- an Apdex score against each service's own median
WITH typical AS (SELECT service, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms) AS t FROM requests GROUP BY 1)
SELECT service, (count(*) FILTER (WHERE duration_ms <= t) + count(*) FILTER (WHERE duration_ms > t AND duration_ms <= 4 * t) / 2.0) / count(*) FROM requests JOIN typical USING (service) GROUP BY 1

-- outliers by quartiles
WITH q AS (SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY duration_ms) AS q1, percentile_cont(0.75) WITHIN GROUP (ORDER BY duration_ms) AS q3 FROM requests)
SELECT service, count(*) FROM requests, q WHERE duration_ms > q3 + 1.5 * (q3 - q1) GROUP BY 1

-- messages that are new
SELECT service, message FROM logs WHERE time >= '2026-03-20 00:20' GROUP BY 1, 2 EXCEPT SELECT service, message FROM logs WHERE time < '2026-03-20 00:20'

-- what sets failures apart
WITH bad AS (SELECT host, count(*) * 1.0 / sum(count(*)) OVER () AS share FROM requests WHERE status >= 500 GROUP BY 1),
good AS (SELECT host, count(*) * 1.0 / sum(count(*)) OVER () AS share FROM requests WHERE status < 500 GROUP BY 1)
SELECT host, bad.share - good.share FROM bad JOIN good USING (host)

-- requests in flight
SELECT max(running) FROM (SELECT sum(change) OVER (ORDER BY t, change) AS running FROM
(SELECT time AS t, 1 AS change FROM requests UNION ALL SELECT time + duration_ms * interval '1 second', -1 FROM requests) e) c

-- minutes of uptime
SELECT service, avg(CASE WHEN bad * 10 < total THEN 1.0 ELSE 0 END) FROM (SELECT service, date_trunc('minute', time), count(*) FILTER (WHERE status >= 500) AS bad, count(*) AS total FROM requests GROUP BY 1, 2) m GROUP BY 1

-- an alert on three bad periods in a row
SELECT DISTINCT service FROM (SELECT service, bool_and(bad > 0) OVER w AND count(*) OVER w = 3 AS firing FROM
(SELECT service, date_bin('10 minutes', time, '1970-01-01') AS t, count(*) FILTER (WHERE status >= 500) AS bad FROM requests GROUP BY 1, 2) m
WINDOW w AS (PARTITION BY service ORDER BY t ROWS 2 PRECEDING)) a WHERE firing

-- requests by tag
SELECT tag, count(*) FROM requests, jsonb_array_elements_text(tags) AS tag GROUP BY 1

-- requests by tag, from the select list
SELECT jsonb_array_elements_text(tags) AS tag, count(*), avg(duration_ms) FROM requests GROUP BY 1

-- requests with no tags too
SELECT t.value, count(*) FROM requests LEFT JOIN LATERAL jsonb_array_elements_text(tags) t ON true GROUP BY 1

-- a span's events, in order
SELECT span_id, n, e->>'name', (e->>'at')::int FROM spans, jsonb_array_elements(events) WITH ORDINALITY AS x (e, n) WHERE duration_ms > 380

-- spans that had an exception
SELECT service, count(*) FROM spans WHERE EXISTS (SELECT 1 FROM jsonb_array_elements(events) e WHERE e->>'name' = 'exception') GROUP BY 1

-- which attributes are used
SELECT key, count(*) FROM logs, jsonb_each(attrs) GROUP BY 1

-- the commonest value of each attribute
SELECT DISTINCT ON (key) key, value, count(*) FROM logs CROSS JOIN LATERAL jsonb_each_text(attrs->'http') GROUP BY 1, 2 ORDER BY 1, 3 DESC, 2

-- the keys of an object
SELECT DISTINCT jsonb_object_keys(attrs) FROM logs

-- an object's member under a window
SELECT time, attrs->'http'->>'method', lag(attrs->>'attempt') OVER (PARTITION BY attrs->'http'->>'method' ORDER BY time) FROM logs

-- an object on the outer side of a join
SELECT l.attrs->'http'->>'method', count(*) FROM requests r LEFT JOIN logs l USING (trace_id) WHERE r.status = 503 AND coalesce(l.attrs->>'attempt', '0') <> '1' GROUP BY 1

-- an outer query's object in a subquery
SELECT count(*) FROM logs WHERE EXISTS (SELECT 1 FROM jsonb_each_text(attrs->'http') h WHERE h.value = 'POST')

-- the commonest words (ordered)
SELECT word, count(*) FROM logs, regexp_split_to_table(message, '\s+') word GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 8

-- every number in a message
SELECT m[1]::int, count(*) FROM logs, regexp_matches(message, '(\d+)', 'g') m GROUP BY 1

-- a path's segments
SELECT depth, segment, count(*) FROM requests, unnest(string_to_array(path, '/')) WITH ORDINALITY AS s (segment, depth) WHERE segment <> '' GROUP BY 1, 2

-- percentiles as rows
SELECT unnest(ARRAY[0.5, 0.9, 0.99]) AS p, unnest(percentile_cont(ARRAY[0.5, 0.9, 0.99]) WITHIN GROUP (ORDER BY duration_ms)) FROM requests

-- a list of wanted services
SELECT wanted, threshold, count(time) FROM unnest(ARRAY['web', 'mail'], ARRAY[100, 200]) AS w (wanted, threshold) LEFT JOIN requests ON service = wanted AND duration_ms > threshold GROUP BY 1, 2

-- the top three, as one string
SELECT string_agg(service, ' > '), array_agg(n) FROM (SELECT service, count(*) AS n FROM requests GROUP BY 1 ORDER BY 2 DESC LIMIT 3) t

-- each service's versions, as an array
SELECT name, ARRAY(SELECT version FROM deploys WHERE service = name ORDER BY time DESC) FROM services

-- the path so far
SELECT time, string_agg(action, ',') OVER (PARTITION BY user_id ORDER BY time ROWS 2 PRECEDING) FROM activity

-- the commonest journeys
SELECT journey, count(*) FROM (SELECT string_agg(action, '>' ORDER BY time) AS journey FROM activity WHERE time < '2026-03-20 01:00' GROUP BY user_id) j GROUP BY 1

-- a z-score
SELECT t, (n - avg(n) OVER w) / nullif(stddev(n) OVER w, 0) FROM (SELECT date_bin('10 minutes', time, '1970-01-01') AS t, count(*) AS n FROM requests WHERE time < '2026-03-20 03:00' GROUP BY 1) m
WINDOW w AS (ORDER BY t ROWS BETWEEN 6 PRECEDING AND 1 PRECEDING)

-- does load go with errors
SELECT host, corr(n, cpu), regr_slope(cpu, n) FROM (SELECT host, date_bin('10 minutes', time, '1970-01-01') AS t, count(*) AS n FROM requests GROUP BY 1, 2) r
JOIN (SELECT host, date_bin('10 minutes', time, '1970-01-01') AS t, avg(cpu) AS cpu FROM metrics GROUP BY 1, 2) m USING (host, t) GROUP BY 1

-- days in Berlin, through the change of clocks
SELECT d::date, count(time) FROM generate_series(timestamp '2026-03-26', timestamp '2026-04-01', '1 day') d LEFT JOIN requests ON (time AT TIME ZONE 'Europe/Berlin')::date = d::date GROUP BY 1

-- cohorts by date
WITH first AS (SELECT user_id, min(time)::date AS day FROM activity GROUP BY 1)
SELECT day::text, time::date - day AS age, count(DISTINCT user_id) FROM activity JOIN first USING (user_id) GROUP BY 1, 2

-- mean time between deploys
SELECT service, avg(gap), sum(gap) FROM (SELECT service, time - lag(time) OVER (PARTITION BY service ORDER BY time) AS gap FROM deploys) g GROUP BY 1

-- a report as JSON
SELECT jsonb_object_agg(service, n) FROM (SELECT service, count(*) AS n FROM logs GROUP BY 1) c

-- thresholds in tenths
SELECT step, count(*) FILTER (WHERE cpu / 100 > step) FROM metrics, generate_series(0.1, 0.9, 0.1) step GROUP BY 1

-- counting a dataset's rows through an outer join
SELECT name, count(d.*), count(d) FROM services LEFT JOIN deploys d ON service = name GROUP BY 1

-- rows as JSON
SELECT jsonb_agg(t) FROM (SELECT service, count(*) AS n, max(time) AS latest FROM deploys GROUP BY 1 ORDER BY 2 DESC, 1) t

-- each row as JSON
SELECT to_jsonb(t), row_to_json(t)->>'n' FROM (SELECT service, count(*) AS n FROM deploys GROUP BY 1) t
