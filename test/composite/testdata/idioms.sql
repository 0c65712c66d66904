SELECT 'x' AS metric, count(*) FROM requests GROUP BY metric
SELECT to_jsonb(service), tags->>0, tags ? 'beta', tags @> '["beta"]', count(*) FROM requests GROUP BY service, tags
SELECT jsonb_build_object('s', service, 'n', count(*)), rank() OVER (ORDER BY service) FROM requests GROUP BY service
SELECT jsonb_agg(o ORDER BY s) FROM (SELECT service s, jsonb_build_object('s', service, 'n', count(*)) o FROM requests GROUP BY service) t
SELECT DISTINCT to_jsonb(service) FROM requests
SELECT time FROM deploys WHERE time::date > '3/21/2026 11:00 pm' AND time::timestamp < 'Mar 30, 2026 10:00+05' AND time < '2026-03-29 12:30 am Europe/Berlin'
SELECT 'March 21, 2026'::date, '20260321 101112'::timestamp, '2026-03-21 12:15 AM'::timestamptz, '12-Mar-2026'::date, 'Saturday, March 21, 2026 1:02:03.5 PM UTC'::timestamptz, '03/21/2026 10:00 +0100'::timestamptz,  '03/21/2026 10:00 +0100'::timestamp, '21 Mar 2026 10:00 PST'::timestamptz
SELECT 'today'::date = current_date, 'tomorrow'::date - 'yesterday'::date, 'now'::timestamptz = now(), 'today 10:00'::timestamp - current_date, current_date = 'now'
SELECT (time + interval '0.5 s')::timestamp(0), '1999-01-01 00:00:00.5'::timestamp(0), '23:59:59.9'::time(0), interval '-1.5 s'::interval(0), (time - '2026-01-01')::interval(1), '2026-01-01 10:00:00.126'::timestamptz(2)::text FROM deploys
SELECT (a, b) OVERLAPS (c, d) x, count(*), min(concat(a,b,c,d)) FROM (VALUES ('2026-01-01'::timestamptz), ('2026-01-02'), ('2026-01-03'), (NULL)) p(a), (VALUES ('2026-01-01'::timestamptz), ('2026-01-02'), ('2026-01-03'), (NULL)) q(b), (VALUES ('2026-01-01'::timestamptz), ('2026-01-02'), ('2026-01-03'), (NULL)) r(c), (VALUES ('2026-01-01'::timestamptz), ('2026-01-02'), ('2026-01-03'), (NULL)) s(d) GROUP BY 1, a, b, c, d
SELECT version FROM deploys WHERE (time, interval '1 day') OVERLAPS (date '2026-03-21', date '2026-03-25')
SELECT a, b, a::inet << b::inet, a::inet <<= b::inet, a::inet >> b::inet, a::inet >>= b::inet, a::inet && b::inet, a::inet = b::inet FROM unnest('{10.0.0.1,10.0.0.0/8,10.0.0.1/8,10.1.0.0/16,::1,::/0,0.0.0.0/0,::ffff:10.0.0.1}'::text[]) a, unnest('{10.0.0.1,10.0.0.0/8,10.0.0.1/8,10.1.0.0/16,::1,::/0,0.0.0.0/0}'::text[]) b
SELECT count(*) FROM requests r JOIN (VALUES ('10.0.200.0/24')) n(net) ON ('10.0.' || status % 256 || '.1')::inet <<= net::cidr
SELECT 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'::uuid, md5(name)::uuid::text FROM services
SELECT j, p, jsonb_set(j, p::text[], '"z"'), jsonb_set(j, p::text[], '[9]', false), j #- p::text[], jsonb_strip_nulls(j), jsonb_pretty(j), j - p::text[] FROM (VALUES ('{"1":[1,null,{"a":null}],"0":{"2":3,"x":{}}, "s":"a,{\"b"}'::jsonb), ('[[],["0",2],"1"]'), ('[]'), ('{}')) v(j), unnest(ARRAY['{}','{1}','{1,0}','{1,-1}','{1,9}','{1,-9}','{0,2}','{0,2,3}','{7,7}','{-9}','{0,0}','{5}']) p
SELECT jsonb_pretty('1'), json_strip_nulls('{"a":null}')
SELECT array_replace(ARRAY[service, region], 'web', 'www'), array_replace(ARRAY[region], NULL, 'none'), array_replace(ARRAY[status, 1], 200, NULL), array_positions(ARRAY[service, host, service], service), array_dims(ARRAY[1,2]), array_ndims(ARRAY[1]), trim_array(ARRAY[1,2,3], 1) FROM requests
SELECT service, rank(50) WITHIN GROUP (ORDER BY bytes DESC), dense_rank(300) WITHIN GROUP (ORDER BY bytes NULLS FIRST), percent_rank(300) WITHIN GROUP (ORDER BY duration_ms) FILTER (WHERE status = 1), cume_dist(100) WITHIN GROUP (ORDER BY duration_ms) FILTER (WHERE status = 200), rank() OVER (ORDER BY service) FROM requests GROUP BY 1
SELECT s.team, cume_dist(100) WITHIN GROUP (ORDER BY duration_ms), bit_or(status), bit_xor(bytes) FROM requests r JOIN services s ON s.name = r.service GROUP BY 1
SELECT lcm(4, -6), lcm(0,0), asinh(1), ||/ 27, extract(timezone from time), extract(millennium from time) FROM deploys
SELECT regexp_match(message, 'R(\w+)', 'ic'), regexp_match(message, 'R(\w+)', 'cis') FROM logs
SELECT x.* FROM spans s LEFT JOIN LATERAL jsonb_to_recordset(s.events) AS x(name text, at int, z jsonb) ON x.at > 3
SELECT x.* FROM jsonb_to_record('{"a":1,"B":null,"c":"2026-01-01","d":[1,2]}') AS x(a int, "B" jsonb, c date, d int[])
SELECT service, int4(bytes) / 100, int8(2.5) FROM requests
SELECT service, count(*) FROM requests GROUP BY 1 HAVING count(*) > 100 ORDER BY 1 OFFSET 1 ROWS FETCH NEXT 2 ROWS ONLY;
SELECT upper(service) AS service, count(*) FROM requests GROUP BY service ORDER BY upper(service) DESC;
SELECT -status AS status FROM requests ORDER BY status + 0, time LIMIT 3;
SELECT -status AS status, count(*) FROM requests GROUP BY 1 ORDER BY status;
SELECT date_trunc('hour', time) AS time, count(*) FROM requests GROUP BY time
SELECT date_trunc('hour', time) AS time, count(*) FROM requests GROUP BY date_trunc('hour', time) ORDER BY time;
SELECT service, sum(bytes) AS bytes FROM requests GROUP BY 1 HAVING sum(bytes) > 5000000 ORDER BY max(bytes), sum(bytes) DESC;
SELECT DISTINCT ON (host) host, time, cpu FROM metrics ORDER BY host, time DESC
SELECT DISTINCT ON (service) * FROM deploys ORDER BY service, time DESC
SELECT DISTINCT ON (service) service, attrs->'http' FROM logs ORDER BY service, time DESC
SELECT * FROM (SELECT *, rank() OVER (PARTITION BY service ORDER BY bytes DESC NULLS LAST) r FROM requests) t WHERE r <= 2
SELECT service, a->>'attempt' FROM (SELECT service, attrs AS a FROM logs) t
SELECT l.attrs->'http'->>'method', count(*) FROM requests r LEFT JOIN logs l USING (trace_id) GROUP BY 1
SELECT coalesce(l.attrs->>'attempt', 'none'), count(*) FROM requests r LEFT JOIN logs l USING (trace_id) GROUP BY 1
SELECT jsonb_build_object('a', l.attrs) FROM requests r JOIN logs l USING (trace_id)
SELECT jsonb_build_object('a', l.attrs, 's', r.service) FROM requests r JOIN logs l USING (trace_id)
SELECT r.service, jsonb_agg(l.attrs ORDER BY l.time, r.time) FROM requests r JOIN logs l USING (trace_id) GROUP BY 1
SELECT attrs->k FROM logs, unnest(ARRAY['attempt']) k
SELECT count(*) FROM logs a JOIN logs b ON a.attrs->'http' = b.attrs->'http' AND a.trace_id = b.trace_id
SELECT lag(attrs->>'attempt') OVER (ORDER BY time) FROM logs
SELECT jsonb_typeof(tags), tags->>-1, tags->0 = '"edge"', tags #>> '{0}' FROM requests
SELECT events->0->>'name', (events->-1->'at')::int FROM spans
SELECT sum(bytes) OVER (ORDER BY time RANGE BETWEEN interval '1 hour' PRECEDING AND interval '1 hour' FOLLOWING EXCLUDE CURRENT ROW) FROM requests
SELECT ntile(4) OVER (ORDER BY duration_ms, time), time FROM requests
SELECT avg(bytes)::int, avg(bytes)::numeric(10,1), trunc(avg(bytes)), ceil(avg(duration_ms)), round(avg(bytes), -2), sum(bytes) % 7, sum(bytes)::float8 / 3, max(bytes) >> 10 FROM requests GROUP BY service
SELECT corr(bytes, duration_ms), regr_slope(cpu, extract(epoch from m.time)) FROM requests r JOIN metrics m ON m.host = r.host AND date_trunc('minute', r.time) = date_trunc('minute', m.time)
SELECT host, regr_slope(requests_total, extract(epoch from time)) * 3600, regr_r2(cpu, extract(epoch from time)), regr_intercept(cpu, extract(epoch from time) - 1773964800) FROM metrics GROUP BY 1
SELECT mode() WITHIN GROUP (ORDER BY path), mode() WITHIN GROUP (ORDER BY extract(hour from time)) FROM requests GROUP BY service
SELECT date_trunc('day', time AT TIME ZONE 'America/New_York') AT TIME ZONE 'America/New_York', count(*) FROM requests GROUP BY 1
SELECT time AT TIME ZONE CASE region WHEN 'eu' THEN 'Europe/Berlin' ELSE 'Asia/Tokyo' END FROM requests
SELECT z, date_trunc('day', time, z), count(*) FROM deploys, unnest(ARRAY['Asia/Tokyo','UTC']) z GROUP BY 1, 2
SELECT date_part('day', max(time) - min(time)), extract(days from age(max(time), min(time))), extract(epoch from max(time) - min(time)) / 3600 FROM requests
SELECT min(time) + (max(time) - min(time)) / 2, (max(time) - min(time)) / count(*), (max(time) - min(time)) * 0.1 FROM requests
SELECT count(*) FROM requests WHERE time BETWEEN '2026-03-20' AND '2026-03-20 23:59:59.999999999'
SELECT count(*) FROM requests WHERE to_char(time, 'YYYY-MM-DD') = '2026-03-20' AND time::text LIKE '2026-03-20 01%'
SELECT count(*) FROM requests WHERE status::text ~ '^5' AND status::text LIKE '5%' AND trace_id > 't01' AND path NOT SIMILAR TO '/(cart|pay)%'
SELECT count(*) FROM requests WHERE status IN (200.0, 2e2, '404') AND duration_ms BETWEEN '1' AND '99.5' AND bytes > '1e3'::float
SELECT substring(path, 2, 3), substring(path from '/([a-z]+)'), position('a' in path), overlay(path placing '*' from 2), translate(path, '/', ''), reverse(path), right(path, -1), lpad(status::text, 5, '0') FROM requests
SELECT (regexp_matches(message, '(\d+) of (\d+)'))[2]::int, (regexp_match(message, '^(\w+)'))[1] FROM logs
SELECT m[1], count(*) FROM logs, regexp_matches(message, '\w+', 'g') m GROUP BY 1
SELECT regexp_replace(message, '(\w+) (\w+)', '\2 \1'), regexp_replace(message, '[aeiou]', '', 'g'), regexp_replace(message, '^', '> '), regexp_replace(message, '[\s\d]+', '_', 'g'), regexp_replace(message, '[^[:alpha:]]', '', 'g') FROM logs
SELECT message ~ '\Atime', message ~ 'a{,2}', message ~ '[\w-]+', message ~ '\x61', message ~ '\141', message ~ E'\\.', message ~ '(?:db|peer)$' FROM logs
SELECT string_agg(service, ', ' ORDER BY n DESC, service), array_agg(n ORDER BY n) FROM (SELECT service, count(*) n FROM requests GROUP BY 1) t
SELECT string_agg(service || ':' || n, E'\n') FROM (SELECT service, count(*) n FROM requests GROUP BY 1 ORDER BY 2 DESC) t
SELECT array_agg(action ORDER BY time) @> ARRAY['pay'], array_position(array_agg(action ORDER BY time), 'pay'), string_agg(action, '>' ORDER BY time) ~ 'view.*pay' FROM activity GROUP BY user_id
SELECT array_agg(DISTINCT status ORDER BY status DESC), cardinality(array_agg(DISTINCT region)) FROM requests
SELECT array_agg(action) OVER (PARTITION BY user_id ORDER BY time ROWS 2 PRECEDING) p, time FROM activity
SELECT p, count(*) FROM (SELECT array_agg(action ORDER BY time) p FROM activity GROUP BY user_id) t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
SELECT * FROM unnest(ARRAY['a','b'], ARRAY[1]) WITH ORDINALITY t(a, b, n)
SELECT * FROM ROWS FROM (generate_series(1, 2), unnest(ARRAY['x'])) t
SELECT * FROM generate_series(10, 1, -3), generate_series('2026-01-31'::date, '2026-04-30', '1 month') d
SELECT lo, count(r.time) FROM (SELECT generate_series(0, 900, 100) lo) b LEFT JOIN requests r ON duration_ms >= lo AND duration_ms < lo + 100 GROUP BY 1
SELECT service, count(*) FROM requests WHERE service NOT IN (SELECT name FROM services) GROUP BY 1 UNION ALL SELECT name, 0 FROM services WHERE NOT EXISTS (SELECT FROM requests WHERE service = name)
SELECT count(*) FROM requests WHERE duration_ms > ALL (SELECT duration_ms FROM spans) OR duration_ms > (SELECT avg(duration_ms) + 3 * stddev(duration_ms) FROM requests)
SELECT CASE WHEN count(*) > 0 THEN (SELECT 1 / count(*) FROM requests WHERE false) END FROM deploys WHERE false
SELECT count(*) FROM requests WHERE status = ANY (ARRAY['200', '404']::int[]) OR status::text = ANY ('{500}')
SELECT sum(bytes) FILTER (WHERE status = '200') > '1000', count(*) = '3000' FROM requests
SELECT NULL UNION SELECT 1 UNION SELECT 2.5
SELECT time::date FROM deploys UNION SELECT time FROM deploys
SELECT x::text FROM (SELECT time::date x FROM deploys UNION SELECT time::timestamp FROM deploys) t
SELECT true::text, 'TRUE'::bool::int, (1 = 1)::varchar(2), concat(NULL::int, true, 1.0, date '2026-01-01')
SELECT initcap('o''neil mc_donald 3rd'), upper('straße'), lower('İ'), length('👨‍👩‍👧'), ascii(''), left('abc', 0), split_part('abc', '', 1), strpos('abc', ''), replace('', '', 'x'), lpad('abc', -1), trim(both from '  a ')
SELECT 5 % -2, -5 / 2.0, div(-5, 2), 2 ^ -1, 0 ^ 0, (-8) ^ 2, -2 ^ 2, sqrt(2), log(100.0), ln(10), exp(1), sign(0), ceil(-0.5), round(-0.4), trunc(-2.7), 7 # 2, ~ 5
SELECT floor(extract(epoch from "time")/60)*60 AS "time", service AS metric, avg(duration_ms) AS value FROM requests WHERE "time" BETWEEN '2026-03-20T00:00:00Z' AND '2026-03-20T03:00:00.123Z' AND service IN ('web','api') GROUP BY 1,2 ORDER BY 1,2;
SELECT extract(epoch from time)::int / 300 * 300 AS t, count(*) FROM requests GROUP BY 1
SELECT (extract(epoch from time) * 1000)::bigint AS ms, status FROM requests ORDER BY time LIMIT 5;
SELECT to_timestamp(round(extract(epoch from time) / 600) * 600) t, count(*) FROM requests GROUP BY t
SELECT date_trunc('hour', time) + (extract(minute from time)::int / 15) * interval '15 min' AS t, count(*) FROM requests GROUP BY 1
SELECT date_trunc('hour', time) + date_part('minute', time)::int / 5 * interval '5 min' AS t, count(*) FROM requests GROUP BY 1
SELECT timestamptz 'epoch' + floor(extract(epoch from time) / 900) * 900 * interval '1 second' AS t, count(*) FROM requests GROUP BY 1
SELECT left(status::text, 1) || 'xx', count(*) FROM requests GROUP BY 1
SELECT sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END)::float / count(*) FROM requests
SELECT avg((status >= 500)::int) FROM requests
SELECT sum((duration_ms < 100)::int + (duration_ms < 400)::int) / (2.0 * count(*)) AS apdex FROM requests
SELECT pg_size_pretty(sum(bytes)) FROM requests
SELECT service, pg_size_pretty(avg(bytes)::bigint) FROM requests GROUP BY 1
SELECT round(avg(duration_ms)::numeric, 2), round(stddev(duration_ms)::numeric, 3), round(cast(max(duration_ms) as decimal), 1) FROM requests
SELECT cast(avg(duration_ms) AS decimal(10,2)), cast(status AS varchar), cast(max(bytes) AS double precision) FROM requests GROUP BY status
SELECT count(*) FROM requests WHERE time >= timestamp '2026-03-20' AND time < timestamp with time zone '2026-03-21 00:00:00+01'
SELECT count(*) FROM requests WHERE time >= date '2026-03-20' + 1
SELECT count(*) FROM requests WHERE time > 'March 21, 2026'
SELECT count(*) FROM requests WHERE time > '03/21/2026'
SELECT count(*) FROM requests WHERE time > '20260321'
SELECT count(*) FROM requests WHERE time > '2026/03/21 10:00'
SELECT count(*) FROM requests WHERE time > '21 Mar 2026 10:00:00 GMT'
SELECT count(*) FROM requests WHERE time > '2026-03-21 10:00 PM'
SELECT count(*) FROM requests WHERE time > '2026-03-21 10:00:00.000 +0100'
SELECT count(*) FROM requests WHERE time > '20260321T100000Z'
SELECT count(*) FROM requests WHERE time < 'today'
SELECT count(*) FROM requests WHERE time < 'yesterday'::date
SELECT count(*) FROM requests WHERE time < 'now'
SELECT count(*) FROM requests WHERE time < current_timestamp(0)
SELECT count(*) FROM requests WHERE time < now()::timestamp(0)
SELECT time::timestamptz(0), time::timestamp(3), time::time(0) FROM deploys
SELECT count(*) FROM requests WHERE time < now() at time zone 'utc' - interval '1' day
SELECT count(*) FROM requests WHERE time < now() - '1 day'::interval * 2
SELECT count(*) FROM requests WHERE (time, time + interval '1 minute') OVERLAPS (timestamptz '2026-03-20 01:00', timestamptz '2026-03-20 02:00')
SELECT count(*) FROM requests WHERE time::time BETWEEN '01:00' AND '02:00'
SELECT isfinite(time) FROM deploys
SELECT to_char(duration_ms, 'FM999999999.00'), to_char(bytes, 'FM9G999G999'), to_char(duration_ms, '9999.99') FROM requests
SELECT date_bin('1 week', time, '2026-03-16'), count(*) FROM requests GROUP BY 1
SELECT date_bin(interval '5 minutes', time, (SELECT min(time) FROM requests)), count(*) FROM requests GROUP BY 1
SELECT date_bin(i, time, '2026-01-01'), i, count(*) FROM deploys, (VALUES (interval '1 hour'), ('1 day')) v(i) GROUP BY 1, 2
SELECT u, date_trunc(u, time), count(*) FROM deploys, unnest(ARRAY['hour','day']) u GROUP BY 1, 2
SELECT time::date - 1, time::date + time::time, time - time::date FROM deploys
SELECT extract(dow from time) IN (0, 6) AS weekend, count(*) FROM requests GROUP BY 1
SELECT regexp_replace(path, '^/(?:api/)?([^/]*).*$', '\1') k, avg(length(path)) l, count(*) c, min(path) FROM requests WHERE path <> '' GROUP BY k HAVING count(*) > 10 ORDER BY l DESC, k LIMIT 25;
SELECT 1, path, count(*) c FROM requests GROUP BY 1, path ORDER BY c DESC LIMIT 10;
SELECT bytes, bytes - 1, bytes - 2, count(*) c FROM requests GROUP BY bytes, bytes - 1, bytes - 2 ORDER BY c DESC, 1 LIMIT 10;
SELECT CASE WHEN status = 200 AND bytes > 0 THEN path ELSE '' END AS src, count(*) FROM requests GROUP BY src
SELECT count(*) FROM logs WHERE message ~ '(?i)TIMEOUT'
SELECT count(*) FROM logs WHERE message ILIKE ANY (ARRAY['%TIME%', '%reset%']) AND message NOT ILIKE ALL (ARRAY['%db'])
SELECT count(*) FROM logs WHERE message ~ ANY (ARRAY['time', 'res+et'])
SELECT count(*) FROM logs WHERE message LIKE ANY (SELECT '%' || w || '%' FROM unnest(ARRAY['db','peer']) w)
SELECT count(*) FROM logs WHERE message LIKE '%' || 'db' || '%' OR message LIKE concat('%', level, '%')
SELECT count(*) FROM logs WHERE ('' = '' OR service = '') AND ('All' IN ('All') OR level IN ('All'))
SELECT count(*) FROM activity WHERE md5(user_id) < '2'
SELECT md5(user_id)::uuid FROM activity
SELECT ('10.0.' || status % 256 || '.1')::inet << '10.0.200.0/24', count(*) FROM requests GROUP BY 1
SELECT quote_nullable(region), format('%I.%s', service, host), format('%5s', status) FROM requests
SELECT service || NULL, concat(service, ':', region), string_to_array(path, '/'), (string_to_array(path, '/'))[2], split_part(path, '/', 2) FROM requests
SELECT array_length(regexp_split_to_array(message, '\s+'), 1), array_to_string((string_to_array(message, ' '))[1:2], ' ') FROM logs
SELECT w, count(*) FROM logs, regexp_split_to_table(lower(message), '\W+') w GROUP BY 1
SELECT array_replace(ARRAY[service, region], 'web', 'www') FROM requests
SELECT (array_agg(status ORDER BY time DESC))[1:3], array_agg(DISTINCT region) FILTER (WHERE region IS NOT NULL) FROM requests GROUP BY service
SELECT bit_or(status), bit_and(status), bit_xor(status), every(status > 0) FROM requests
SELECT string_agg(status::text, ',' ORDER BY time) FROM requests WHERE time < '2026-03-20 00:01'
SELECT string_agg(DISTINCT status::text, ',') FROM requests
SELECT rank(300) WITHIN GROUP (ORDER BY duration_ms), percent_rank(300) WITHIN GROUP (ORDER BY duration_ms), cume_dist(300) WITHIN GROUP (ORDER BY duration_ms) FROM requests
SELECT unnest(ARRAY[0.5, 0.9]), unnest(percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY duration_ms)) FROM requests
SELECT percentile_cont(95 / 100.0) WITHIN GROUP (ORDER BY duration_ms), percentile_disc(.5) WITHIN GROUP (ORDER BY bytes) FILTER (WHERE status = 200) FROM requests
SELECT count(DISTINCT (user_id, service)), count(DISTINCT user_id || service) FROM requests
SELECT exp(avg(ln(duration_ms + 1))), sqrt(avg(power(duration_ms, 2))), 2 ^ ceil(log(2, (duration_ms + 1)::numeric)) FROM requests GROUP BY 3
SELECT power(2, floor(log(2.0, bytes + 1))) b, count(*) FROM requests GROUP BY 1
SELECT repeat('*', (count(*)::float / max(count(*)) OVER () * 30)::int) FROM requests GROUP BY service
SELECT attrs->'http'->>'method', (attrs#>>'{http,code}')::int, count(*) FROM logs GROUP BY 1, 2
SELECT count(*) FROM logs WHERE attrs @> '{"http": {"method": "GET"}}' AND (attrs->>'attempt')::int > 0
SELECT count(*) FROM logs WHERE attrs->'attempt' = '1' OR attrs->'http'->'code' > '499'
SELECT jsonb_pretty(attrs) FROM logs
SELECT jsonb_strip_nulls(jsonb_build_object('r', region, 's', service)) FROM requests
SELECT jsonb_set(attrs, '{attempt}', '9') FROM logs
SELECT attrs #- '{http,code}' FROM logs
SELECT attrs::jsonb - ARRAY['http'] FROM logs
SELECT k, count(*) FROM logs, jsonb_object_keys(attrs) k GROUP BY 1
SELECT key, value, count(*) FROM logs, jsonb_each_text(attrs->'http') GROUP BY 1, 2
SELECT e->>'name', avg((e->>'at')::int) FROM spans, jsonb_array_elements(events) e GROUP BY 1
SELECT x.name, x.at FROM spans, jsonb_to_recordset(events) AS x(name text, at int)
SELECT count(*) FROM spans WHERE events @> '[{"name": "exception"}]'
SELECT count(*) FROM spans WHERE EXISTS (SELECT 1 FROM jsonb_array_elements(events) e WHERE e->>'name' = 'exception')
SELECT count(*) FROM requests WHERE tags ?| ARRAY['beta', 'edge'] AND NOT tags ? 'mobile' AND jsonb_array_length(tags) > 0
SELECT t, count(*) FROM requests, jsonb_array_elements_text(tags) t GROUP BY 1
SELECT ARRAY(SELECT jsonb_array_elements_text(tags)) a, count(*) FROM requests GROUP BY 1
SELECT json_agg(t ORDER BY service) FROM (SELECT service, count(*) n FROM requests GROUP BY 1) t
SELECT row_to_json(t) FROM (SELECT service, count(*) n FROM requests GROUP BY 1) t
SELECT json_object_agg(service, n) FROM (SELECT service, count(*) n FROM requests GROUP BY 1) t
SELECT json_build_object('service', service, 'p', avg(duration_ms), 'n', count(*), 'r', round(avg(bytes), 1)) FROM requests GROUP BY service
SELECT jsonb_build_object('a', avg(bytes), 'ratio', count(*) / 7.0) FROM requests
SELECT jsonb_object(ARRAY['a','b'], ARRAY[service, host]) FROM requests
SELECT array_to_json(array_agg(row_to_json(t) ORDER BY name)) FROM (SELECT name, team FROM services) t
SELECT service FROM requests GROUP BY service HAVING bool_or(status = 503) AND count(*) > 0.1 * (SELECT count(*) FROM requests)
SELECT service, count(*) FROM requests GROUP BY 1 ORDER BY count(*) DESC FETCH FIRST 3 ROWS ONLY;
SELECT service FROM requests GROUP BY 1 ORDER BY array_position(ARRAY['cart','web'], service), 1 LIMIT ALL;
SELECT service FROM requests GROUP BY 1 ORDER BY service COLLATE "C" DESC;
TABLE services
SELECT * FROM ONLY services
SELECT s.* FROM public.services AS s WHERE s.slo NOTNULL
SELECT public.services.name FROM public.services
SELECT "services"."name" AS "Name" FROM "public"."services" LIMIT 1048575
SELECT count(*) FROM (SELECT FROM services) t
SELECT count(1), count(NULL), count('x'), sum(1), max(NULL::int) FROM requests WHERE 1 = 0
SELECT (service, region) IS NULL, (service, region) IS NOT NULL FROM requests
SELECT count(*) FROM requests WHERE (service, region) IS DISTINCT FROM ('web', 'eu')
SELECT count(*) FROM requests WHERE (service, status) IN (('web', 200), ('api', 500))
SELECT count(*) FROM requests WHERE (service, status) IN (VALUES ('web', 200), ('api', 500))
SELECT time, trace_id FROM requests WHERE (time, trace_id) < ('2026-03-20 01:00', 't0500') ORDER BY time DESC, trace_id DESC LIMIT 10;
SELECT count(*) FROM requests WHERE (service, time) = (SELECT service, time FROM requests ORDER BY time LIMIT 1)
SELECT count(*) FROM requests WHERE status = ANY (VALUES (200), (500))
SELECT count(*) FROM requests WHERE service = ANY (string_to_array('web,api', ','))
SELECT count(*) FROM requests WHERE service = ANY (ARRAY(SELECT name FROM services))
SELECT count(*) FROM requests WHERE service = ANY ((SELECT array_agg(name) FROM services)::text[])
SELECT count(*) FROM requests WHERE service = ANY ('{web,api}'::varchar[])
SELECT count(*) FROM requests WHERE region NOT IN (SELECT region FROM requests WHERE status = 503)
WITH a AS MATERIALIZED (SELECT service, count(*) n FROM requests GROUP BY 1), b AS NOT MATERIALIZED (SELECT * FROM a) SELECT * FROM b
SELECT service, count(*), sum(count(*)) OVER (ORDER BY count(*) DESC, service ROWS UNBOUNDED PRECEDING) / sum(count(*)) OVER () FROM requests GROUP BY 1
SELECT host, time, greatest(requests_total - lag(requests_total) OVER w, 0) / extract(epoch from time - lag(time) OVER w) FROM metrics WINDOW w AS (PARTITION BY host ORDER BY time)
SELECT host, time, avg(cpu) OVER (PARTITION BY host ORDER BY time RANGE BETWEEN '5 minutes' PRECEDING AND CURRENT ROW) FROM metrics
SELECT host, time, first_value(cpu) OVER (PARTITION BY host, grp ORDER BY time) FROM (SELECT *, count(cpu) OVER (PARTITION BY host ORDER BY time) grp FROM metrics) t
SELECT host, time, (cpu - avg(cpu) OVER w) / nullif(stddev(cpu) OVER w, 0) FROM metrics WINDOW w AS (PARTITION BY host ORDER BY time ROWS BETWEEN 10 PRECEDING AND 1 PRECEDING)
SELECT host, count(*) FILTER (WHERE cpu > 50) OVER (PARTITION BY host ORDER BY time), bool_and(cpu > 10) OVER (PARTITION BY host ORDER BY time ROWS 4 PRECEDING) FROM metrics
SELECT user_id, sum(new) OVER (PARTITION BY user_id ORDER BY time) FROM (SELECT *, (time - lag(time, 1, time - interval '1 day') OVER (PARTITION BY user_id ORDER BY time) > interval '30 minutes')::int AS new FROM activity) t
SELECT user_id, min(d), count(*) FROM (SELECT user_id, d, d - (row_number() OVER (PARTITION BY user_id ORDER BY d))::int g FROM (SELECT DISTINCT user_id, time::date d FROM activity) x) y GROUP BY user_id, g
SELECT user_id, count(*) FROM (SELECT user_id, d - row_number() OVER (PARTITION BY user_id ORDER BY d) * interval '1 day' g FROM (SELECT DISTINCT user_id, date_trunc('day', time) d FROM activity) x) y GROUP BY user_id, g
SELECT count(*) / 60 AS per_second FROM requests
SELECT sum(bytes) / 1024 / 1024 AS mb, sum(bytes) / count(*) FROM requests
SELECT d::date, count(r.time) FROM generate_series('2026-03-20'::timestamp, '2026-03-25', '1 day') d LEFT JOIN requests r ON r.time >= d AND r.time < d + '1 day' GROUP BY 1
SELECT d, count(r.*) FROM generate_series(date '2026-03-20', date '2026-03-25', interval '1 day') d LEFT JOIN requests r ON r.time::date = d GROUP BY 1
SELECT h, coalesce(n, 0) FROM generate_series(0, 23) h LEFT JOIN (SELECT extract(hour from time) h, count(*) n FROM requests GROUP BY 1) t USING (h)
SELECT generate_series(min(time)::date, max(time)::date, '1 day')::date FROM requests
SELECT date '2026-03-20' + i, (SELECT count(DISTINCT user_id) FROM activity WHERE time::date BETWEEN date '2026-03-20' + i - 6 AND date '2026-03-20' + i) FROM generate_series(0, 10) i
SELECT d.version, x.* FROM deploys d, LATERAL (SELECT count(*) n, avg(duration_ms) FROM requests r WHERE r.service = d.service AND r.time BETWEEN d.time AND d.time + interval '10 min') x
SELECT r.time, d.version FROM requests r LEFT JOIN LATERAL (SELECT version FROM deploys d WHERE d.service = r.service AND d.time <= r.time ORDER BY d.time DESC LIMIT 1) d ON true
SELECT service, m.* FROM (SELECT service, count(*) a, sum(bytes) b FROM requests GROUP BY 1) t CROSS JOIN LATERAL (VALUES ('n', a), ('b', b)) m(k, v)
SELECT coalesce(service, 'all'), coalesce(region, 'all'), count(*), grouping(service, region) FROM requests GROUP BY ROLLUP (service, region)
SELECT service, count(*) FROM requests GROUP BY ROLLUP (1)
(SELECT service, duration_ms FROM requests ORDER BY 2 DESC LIMIT 1) UNION ALL (SELECT 'x', NULL) ORDER BY 1;
SELECT 'errors' AS "__text", 1 AS "__value" UNION SELECT DISTINCT service, 2 FROM logs
SELECT time AS "time", message AS "body", level AS severity FROM logs WHERE level = 'error' ORDER BY 1 DESC LIMIT 100;
SELECT count(*) FROM requests r JOIN services s ON s.name = r.service OR s.team = r.host
SELECT count(*) FROM requests r JOIN services s ON r.path LIKE '%' || s.name || '%'
SELECT s.name, (SELECT string_agg(DISTINCT host, ',') FROM requests WHERE service = s.name) FROM services s
SELECT s.name, s.team, count(*) FROM services s JOIN requests r ON r.service = s.name GROUP BY s.name, s.team HAVING avg((r.status < 500)::int) < min(s.slo)
SELECT int4(1.5), float8(3), text(5), date('2026-03-20 10:00'), timestamptz('2026-03-20')
SELECT nullif(region, 'eu') IS NULL, region ISNULL, NOT (region = 'eu') IS TRUE FROM requests
SELECT CASE WHEN count(*) = 0 THEN 0 ELSE sum(bytes) * 1.0 / count(*) END, coalesce(sum(bytes) FILTER (WHERE false), 0) FROM requests
SELECT round(100.0 * count(*) FILTER (WHERE status >= 500) / count(*), 2) || '%', (count(*) * 100.0 / 7)::numeric(5,0) FROM requests
SELECT round(count(*) FILTER (WHERE status >= 500)::numeric / count(*) * 100, 2), service FROM requests GROUP BY 2
SELECT host, path, service, round((1 - count(*) FILTER (WHERE status >= 500)::numeric / count(*)) * 100, 3) FROM requests GROUP BY 1,2,3
SELECT host, path, (count(*) FILTER (WHERE status >= 500) * 1.0 / count(*)) / (1 - 0.999) > 14.4 FROM requests GROUP BY 1,2
SELECT round(avg(duration_ms)::numeric, 2) || ' ms', max(duration_ms) || ' ms', sum(bytes) || ' B' FROM requests
SELECT avg(duration_ms) * interval '1 ms', make_interval(secs => sum(duration_ms) / 1000), (max(duration_ms) || ' ms')::interval FROM requests
SELECT to_char(max(time) - min(time), 'DD"d" HH24"h"'), date_trunc('second', max(time) - min(time)), justify_interval(max(time) - min(time)) FROM requests
SELECT max(time - prev), avg(time - prev), percentile_disc(0.5) WITHIN GROUP (ORDER BY time - prev) FROM (SELECT time, lag(time) OVER (ORDER BY time) prev FROM deploys) t
SELECT to_timestamp(avg(extract(epoch from time))) FROM deploys
SELECT count(*) FROM requests WHERE time >= to_timestamp(1773964800999 / 1000) AND extract(epoch from time) <= 1773970000
SELECT count(*) FROM requests WHERE time >= make_timestamptz(2026, 3, 21, 0, 0, 0) AND date_part('year', time) = 2026
SELECT count(*) FROM requests WHERE time::time BETWEEN '1:00 AM' AND '2026-03-21 10:00:00.000 +0100'
SELECT '12:15 AM'::time, '5:00 pm'::time, '24:00'::time, '10:00+02'::time, '03/21/2026 10:00 +0100'::time, '09:30:01.5'::time
SELECT avg(bytes) AS service, count(*) FROM requests GROUP BY service
SELECT avg(bytes) AS service, sum(count(*)) OVER () FROM requests GROUP BY service
SELECT DISTINCT ON (tag) jsonb_array_elements_text(tags) AS tag, time FROM requests ORDER BY tag, time
SELECT service, max(ARRAY[duration_ms, status]), min(ARRAY[region, host]) FILTER (WHERE status = 500) FROM requests GROUP BY 1
SELECT s.team, max(ARRAY[status, bytes]) FROM requests r JOIN services s ON s.name = r.service GROUP BY 1
SELECT time, min(ARRAY[length(service), length(version)]) OVER (ORDER BY time ROWS 2 PRECEDING) FROM deploys
SELECT regexp_replace(message, '\d+', 'N', 1, 2), regexp_replace(message, 'e', 'E', 3), regexp_replace(message, 'E', '<\&>', 4, 0, 'i'), regexp_replace(message, 'e', 'E', 40), regexp_replace(message, 'e', 'E', 1, 1, 'g') FROM logs
SELECT regexp_count(message, 'e', 5), regexp_instr(message, 'e', 5), regexp_instr(message, 'e.', 5, 2, 1), regexp_substr(message, '\w+', 4, 2), regexp_count(message, 'b$', 99) FROM logs
SELECT regexp_like(E'a\nb', '^b$', 'n'), regexp_like(E'a\nb', 'a.b', 'm'), regexp_replace(E'a\nb', '^', '> ', 'gn'), regexp_match(E'k=1\nj=2', '^j=(.*)$', 'n'), regexp_like(E'a\nb', 'a.b', 'ns'), regexp_count(E'a\nb\n', '$', 1, 'n')
SELECT * FROM regexp_matches(E'at a.go\nat b.go', '^at (.*)$', 'gm')
