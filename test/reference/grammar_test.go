package reference

// symbol is one kind of expression. Its alternatives are separated by semicolons.
type symbol struct{ leaves, rules string }

// grammar generates what PostgreSQL accepts, with a symbol for each of its types.
//
// It leaves out the differences that the contract itself asks for, which
// docs/reference/sql.md lists, such as / on integer fields and -0. An <inexact> number may differ
// in its last digits, so nothing is ever computed from one.
var grammar = map[string]symbol{
	"any": {rules: `<int>; <numeric>; <float>; <inexact>; <text>; <text>; <text>; <bool>; <instant>; <timestamp>; <date>; <interval>; <clock>;
		<json>; <json>; <texts>; <ints>; <times>`},
	"key": {rules: `<int>; <text>; <bool>; <instant>; <date>; <timestamp>; <numeric>;
		date_trunc(<unit>, time, <zone>); extract(<part> from time AT TIME ZONE <zone>); to_char(time AT TIME ZONE <zone>, <layout>)`},

	"small": {leaves: `0; 1; 2; 3; 5; (-1); (-2); n::int`},
	"count": {leaves: `1; 2; 3; 7; 60`},
	"int": {
		leaves: `n; n; status; id; 0; 1; 7; (-3); 100`,
		rules: `(<int> + <int>); (<int> - <int>); (<int> * <small>); (- <int>); (<int> % <count>); mod(<int>, <count>); abs(<int>);
			(<int>::int / <count>); (<float>::int / <count> * 10); (<int> & <int>); (<int> | <int>); (<int> # <int>);
			<float>::int; <float>::bigint; <numeric>::bigint; <either>::bigint; <bool>::int; <int>::text::bigint;
			length(<text>); octet_length(<text>); ascii(<text>); strpos(<text>, <text>); position(<text> in <text>);
			(<date> - <date>); (<date> - '2027-01-01'); width_bucket(<float>, 0, 10, <count>); width_bucket(<int>, 10, -2, 4);
			gcd(<int>, <int>); (<int> >> 2); (<small> << 3); bit_length(<text>); num_nulls(<text>, <int>, ok); regexp_count(<text>, <pattern>);
			regexp_instr(<text>, <pattern>); regexp_instr(<text>, <pattern>, 1, 2, 1); jsonb_array_length(tags);
			(doc->'n')::int; (doc#>>'{in,n}')::int; cardinality(<texts>); array_length(<ints>, 1); array_upper(words, 1); array_lower(<texts>, <small>);
			(<ints>)[<small>]; codes[1]; array_position(<texts>, <text>); array_position(codes, <int>); width_bucket(<int>, ARRAY[0, 3, 250]);
			width_bucket(<numeric>, 0.1, 1.1, 10); coalesce(<int>, <int>); nullif(<int>, <int>); greatest(<int>, <int>); least(<int>, <int>, <int>);
			CASE WHEN <bool> THEN <int> ELSE <int> END; CASE <int> WHEN 1 THEN <int> WHEN 200 THEN 2 END`,
	},
	"numeric": {
		leaves: `0.1; 0.5; 2.5; 1.50; (-0.25); 100.0; 0.07; 1e2; n::numeric; ms::numeric(10,2); half::numeric; '1.10'::numeric`,
		rules: `(<numeric> + <numeric>); (<numeric> - <numeric>); (<numeric> * <count>); (half::numeric * <numeric>); (- <numeric>);
			(<numeric> % 0.3); (length(word) * 0.1); div(<numeric>, 0.1); abs(<numeric>); sign(<numeric>);
			round(<numeric>); round(<numeric>, <small>); trunc(<numeric>); trunc(<numeric>, <small>); floor(<numeric>); ceil(<numeric>);
			round(<numeric> / <count>, 2); round(<float>::numeric, 2); round(<int>, 1); <int>::numeric; <numeric>::numeric(20,1);
			extract(<part> from <instant>); extract(<part> from <timestamp>); extract(<datepart> from <date>); extract(<spanpart> from <interval>);
			floor(extract(epoch from <instant>) / 300) * 300; (extract(epoch from <instant>) * 1000)::bigint::numeric;
			coalesce(<numeric>, 0); greatest(<numeric>, <numeric>); CASE WHEN <bool> THEN <numeric> ELSE <numeric> END`,
	},
	// Whether these are numeric or double precision depends on a field's type.
	"either": {leaves: `(n * 0.5); (status / 100.0); (half * 1.0); (half / 2); (status * 0.07); (ms / 0.1); (n + 0.5)`},
	"float": {
		leaves: `half; half; ms; 2.5::float8; n::float8; 0.1::float8`,
		rules: `(<float> + <float>); (<float> - <int>); (<float> * 0.5); (<float> * <small>); (<float> / 4); (<int>::float8 / <count>); (- <float>);
			abs(<float>); sign(<float>); round(<float>); trunc(<float>); floor(<float>); ceil(<float>); round(<int>); sqrt(abs(<float>));
			round(<either>)::float8; floor(<either>)::float8; ceil(<either>)::float8; <numeric>::float8; <float>::text::float8;
			(half::real * ms::real)::float8; date_part('<part>', <instant>); date_part('<spanpart>', <interval>);
			coalesce(<float>, 0); greatest(<float>, 1); least(<float>, <float>); CASE WHEN <bool> THEN <float> ELSE 0.5 END`,
	},
	"inexact": {rules: `ln(abs(<float>) + 1); log(abs(<float>) + 1); log(2, abs(<numeric>) + 1); exp(half); power(<float>, 2); (abs(<float>) ^ 0.5);
		cbrt(<float>); sin(<float>); cos(half); atan(<float>); atan2(<float>, 3); degrees(<float>); radians(<float>); (pi() * <float>);
		(<numeric> / 7); (<int> / 3.0); (big * 1.5); <either>`},

	"text": {
		leaves: `word; word; msg; g; 'a'::text; ''::text; ' b,c '::text; 'é'::text`,
		rules: `lower(<text>); upper(<text>); initcap(<text>); reverse(<text>); md5(<text>); (<text> || <text>); (<text> || <printable>);
			concat(<printable>, <text>, <printable>); concat_ws('-', <text>, <printable>, <text>); <printable>::text; <printable>::text; <printable>::varchar(5);
			substr(<text>, <small>); substr(<text>, <small>, <count>); substr(<text>, '2'); substring(<text> from <small> for <count>);
			left(<text>, <small>); right(<text>, <small>); split_part(<text>, <separator>, <count>); split_part(<text>, <separator>, -1);
			replace(<text>, <separator>, <text>); translate(<text>, 'abé', 'xy'); trim(<text>); trim(leading 'a' from <text>); rtrim(<text>, 'bc');
			lpad(<text>, <small>); rpad(<text>, 7, <text>); repeat(<text>, <small>); chr(64 + <count>);
			substring(<text> from <pattern>); regexp_replace(<text>, <pattern>, <replacement>); regexp_replace(<text>, <pattern>, <replacement>, <flags>);
			to_char(<instant>, <layout>); to_char(<timestamp>, <layout>); to_char(<date>, <layout>);
			to_char(<instant> AT TIME ZONE <zone>, <layout>); to_char(<numeric>, <digits>); to_char(abs(<float>), <digits>); to_char(<int>, <digits>); to_char(<either>, <digits>);
			format('%s: %L, %% %1$5s|%2$-4s|', <printable>, <text>); overlay(<text> placing 'XY' from <count>); overlay(<text> placing <text> from 2 for 3);
			quote_literal(<text>); to_char(<clock>, 'HH24:MI'); to_char(interval '1 day' + ms * interval '17 minutes', 'FMDD"d" HH24:MI:SS.MS'); to_hex(abs(<int>)); regexp_substr(<text>, <pattern>); regexp_substr(<text>, <pattern>, 1, 2, 'i', 1); (regexp_match(<text>, <pattern>))[1];
			(<json> ->> <member>); (<json> ->> <small>); (<json> #>> <path>); (doc->>'k'); (doc->'in'->>'k'); (body::jsonb ->> <member>); (body::json ->> <member>);
			jsonb_typeof(<json>); jsonb_extract_path_text(<json>, 'in', 'k'); (<json>)::text; (<texts>)::text; (<ints>)::text; (<times>)::text;
			(<texts>)[<small>]; words[2]; array_to_string(<texts>, ','); array_to_string(<ints>, '', '*'); array_to_string(<times>, <text>);
			coalesce(<text>, 'none'); nullif(<text>, 'a'); greatest(<text>, <text>); CASE WHEN <bool> THEN <text> ELSE 'no' END`,
	},
	"printable": {rules: `<int>; <numeric>; (<float> + 0); <bool>; <instant>; <timestamp>; <date>; <interval>; <clock>;
		tiny; big; big::float8; ms::real; (tiny * 1e24::float8); <either>; round(<either>::numeric, 1)`},
	"separator":   {leaves: `','; ' '; '/'; 'ab'; ''`},
	"pattern":     {leaves: `'a'; 'a|ab'; '[0-9]+'; '\d+ms'; '^(\S+) (\S+)'; 'b*'; '.*'; '^'; '$'; '/v(\d)/'; '(a)|(b)'; 'panic.*db'; '^(.*?) '; '\s+'; 'a.*?b'; '(.*?)(\d+)'; '[A-Z]{2,}'`},
	"replacement": {leaves: `''; 'X'; '[\&]'; '\2-\1'; '\\'`},
	"flags":       {leaves: `'g'; 'i'; 'gi'`},
	"layout": {leaves: `'YYYY-MM-DD'; 'HH24:MI:SS.MS'; 'Dy DD Mon YY'; 'HH12:MI AM'; 'YYYY-MM-DD"T"HH24:MI:SS.US'; 'DDD';
		'FMDay, FMDDth FMMonth'; 'DAY mon Month|'; 'IYYY-"W"IW-ID Q WW W D'; 'FMHH12:MI pm TZ OF'; 'SSSS FF2 YYY Y'; 'yyyy-mm-dd hh24'`},
	"digits": {leaves: `'999'; 'FM999'; '9,999,990.00'; 'FM999,999.99'; 'FM990.0%'; '0000'; '99.9'; 'FM999990.009'; '999G999D99 "ms"'; 'FM00.99'`},

	"member": {leaves: `'k'; 'n'; 'in'; 'list'; 'b'; 'none'; '0'; g`},
	"path":   {leaves: `'{}'; '{k}'; '{in,k}'; '{list,1}'; '{in,list,1,z}'; '{0,k}'; '{-1}'; ARRAY['in', 'n']; ARRAY[g]`},
	"document": {leaves: `'{"k": "v"}'; '{"n": 7.0}'; '{"in": {"k": "deep"}}'; '{"list": [3, 1]}'; '{"list": 1}'; '{"in": {}}'; '{}'; '[]'; '["a"]'; '"a"'; '[[2]]';
		'[{"n": 1}]'; '2.5'; 'true'; 'null'; '"v"'`},
	"json": {
		leaves: `doc::jsonb; doc::jsonb; tags::jsonb; body::jsonb; <document>::jsonb; (doc->'in'); (tags->0); (doc->'list'); doc['in']['list']`,
		rules: `(<json> -> <member>); (<json> -> <small>); (<json> #> <path>); (doc #> <path>); (<json> || <json>); (tags::jsonb - 'a'); (tags::jsonb - <small>);
			(doc::jsonb - 'k'); (<json>)[0]; to_jsonb(<printable>); to_jsonb(<text>); to_jsonb(doc); to_jsonb(tags); to_jsonb(<texts>); to_jsonb(<times>);
			jsonb_build_object('a', <any>, 'bb', <json>, 'a2', tags); jsonb_build_array(<int>, <text>, doc); coalesce(<json>, '{}'); nullif(<json>, '[]');
			CASE WHEN <bool> THEN <json> ELSE <document> END; (<json>)::text::jsonb`,
	},
	"texts": {
		leaves: `words::text[]; words::text[]; '{a,"b c",NULL}'::text[]; '{}'::text[]; ARRAY['a', word]`,
		rules: `ARRAY[<text>, <text>]; string_to_array(<text>, <separator>); string_to_array(<text>, NULL); string_to_array(<text>, ',', 'a');
			regexp_match(<text>, <pattern>); regexp_match(<text>, <pattern>, 'i'); regexp_split_to_array(<text>, <pattern>); (<texts> || <texts>); (<texts> || <text>::text);
			(<texts> || '{z}'); array_append(<texts>, 'z'); array_prepend(<text>, <texts>); array_cat(words, <texts>); array_remove(<texts>, 'a'); array_remove(<texts>, NULL);
			(<texts>)[<small>:2]; (<texts>)[2:]; (<ints>)::text[]; coalesce(<texts>, '{}')`,
	},
	"ints": {
		leaves: `codes::bigint[]; '{1,200}'::bigint[]; ARRAY[n, 2]`,
		rules:  `ARRAY[<int>, <int>]::bigint[]; (<ints> || <int>::bigint); array_remove(<ints>, 200); (<ints>)::text[]::bigint[]; (<ints>)[:1]; ARRAY[<float>]::bigint[]`,
	},
	"times": {rules: `ARRAY[<instant>, time]; ARRAY[<date>]; ARRAY[<timestamp>, NULL]; ARRAY[<interval>]; ARRAY[<bool>, ok]; ARRAY[<float> + 0, 1]`},

	"comparison": {leaves: `=; <>; <; <=; >; >=`},
	"bool": {
		leaves: `ok; (n > 2); (status >= '500'); (word = 'a'); (time > '2027-01-01'); true`,
		rules: `(<int> <comparison> <int>); (<float> <comparison> <float>); (<float> <comparison> <int>); (<numeric> <comparison> <numeric>); (<either> <comparison> <numeric>);
			(<text> <comparison> <text>); (<instant> <comparison> <instant>); (<date> <comparison> <instant>); (<interval> <comparison> <interval>);
			(<instant> <comparison> <moment>); (<date> <comparison> <moment>); (<timestamp> <comparison> <moment>); (<clock> <comparison> '02:30');
			(<date> BETWEEN '2026-12-31' AND '2027-01-03 12:00'); (<date> IN ('2027-01-04', '2026-10-25 01:00')); (started > time);
			((time AT TIME ZONE <zone>)::date <comparison> '2026-10-25'); (date_trunc(<unit>, time, <zone>) <comparison> <moment>);
			((time AT TIME ZONE <zone>) <comparison> <moment>);
			(<bool> AND <bool>); (<bool> OR <bool>); (NOT <bool>); (<bool> = <bool>); (<bool> IS TRUE); (<bool> IS NOT FALSE); (<any> IS NULL);
			(<int> IN (1, 2, 200)); (<int> NOT IN (0, NULL)); (<int> IN ('1', '503')); (<text> IN ('a', 'GET')); (<int> BETWEEN <int> AND <int>);
			(<float> NOT BETWEEN SYMMETRIC 5 AND 0.5); (<int> IS DISTINCT FROM <int>); (<text> IS NOT DISTINCT FROM <text>);
			(<int> > ALL (ARRAY[1, <int>])); (<text> = ANY (ARRAY['a', 'ab'])); (<text> LIKE <wildcard>); (<text> NOT ILIKE <wildcard>);
			(<json> @> <document>); (<json> @> <json>); (doc @> <document>::jsonb); (tags @> '["a"]'); (doc @> '{"k": "v"}'); (<json> <@ <json>); (<json> ? <member>); (doc ? <member>);
			(tags ? 'a'); (<json> ?| ARRAY['k', 'a']); (doc ?& '{k,n}'); (<json> <comparison> <json>); (<json> = <document>); (<json> IN ('"v"', '7'));
			(<text> = ANY (words)); (<text> <> ALL (<texts>)); ('200' = ANY (codes)); (<int> <comparison> ANY (codes)); (<int> <comparison> ALL (<ints>));
			(status = ANY ('{200,404}')); (word <> ALL ('{a,ab}')); (<text> LIKE ANY ('{a%,%c}')); (words @> '{a}'); (codes @> '{200,404}'); (codes && '{404,1}');
			(words @> <texts>); (<texts> <@ <texts>); (<ints> && <ints>); (<texts> <comparison> <texts>); (<ints> = '{200}'); (<text> SIMILAR TO '%(b|c)_?');
			(<text> NOT SIMILAR TO '[a-c.]+'); (<text> ~ <pattern>); (<text> !~* <pattern>); starts_with(<text>, <text>); <int>::int::boolean; <bool>::text::boolean`,
	},
	"wildcard": {leaves: `'a%'; '%b'; '%a%b%'; '_'; 'a\_b'; 'a_b'; '%\%%'; 'g_t%'; ''; '%'`},

	"moment": {leaves: `'2027-01-04'; '2027-01-03 12:00'; '2026-10-25T02:30:00+02:00'; '2026-12-31T22:00:00-05:00'; '2026-03-29T01:00:00Z';
		'2026-10-25 02:30 Europe/Berlin'; '2027-01-03 23:00 PST'`},
	"zone": {leaves: `'UTC'; 'Europe/Berlin'; 'Europe/Berlin'; 'america/new_york'; 'Asia/Kathmandu'; 'Australia/Lord_Howe'; 'America/Havana'; 'PST'; 'CET'; 'UTC+3'; '-05:30'`},
	"unit": {leaves: `'second'; 'minute'; 'hour'; 'day'; 'week'; 'month'; 'quarter'; 'year'; 'decade'; 'milliseconds'`},
	"part": {leaves: `epoch; microseconds; milliseconds; second; minute; hour; day; dow; isodow; doy; week; month; quarter; year; isoyear;
		decade; century`},
	"datepart": {leaves: `epoch; day; dow; doy; week; month; year`},
	"spanpart": {leaves: `epoch; milliseconds; second; minute; hour; day; month; year`},
	"instant": {
		leaves: `time; time; started::timestamptz; <moment>::timestamptz`,
		rules: `(<instant> + <interval>); (<instant> - <interval>); (<instant> + '90 minutes'); (started + interval '1 day'); date_trunc(<unit>, <instant>);
			date_trunc(<unit>, started); date_trunc(<unit>, <date>); date_trunc(<unit>, <instant>, <zone>); date_bin('7 minutes', <instant>, '2027-01-01');
			date_bin('1 day', <instant>, '2030-01-01 06:00'); to_timestamp(<int> * 1000); to_timestamp(half);
			to_timestamp(floor(extract(epoch from <instant>) / 60) * 60); <timestamp>::timestamptz; <date>::timestamptz; <instant>::text::timestamptz;
			(<timestamp> AT TIME ZONE <zone>); make_timestamptz(2026, 10, 25, 2, <count> % 60, 1.5, 'Europe/Berlin');
			to_timestamp(to_char(<instant>, 'DD/Mon/YYYY:HH24:MI:SS.US') || ' -0130', 'DD/Mon/YYYY:HH24:MI:SS.US TZHTZM');
			to_timestamp(to_char(<instant>, 'Dy FMMonth DD YY HH:MI PM'), 'Dy FMMonth DD YY HH:MI PM'); coalesce(<instant>, <moment>); greatest(<instant>, <instant>); least(<instant>, <date>)`,
	},
	"timestamp": {
		leaves: `time::timestamp; started::timestamp; <moment>::timestamp`,
		rules: `<instant>::timestamp; <date>::timestamp; (<instant> AT TIME ZONE <zone>); (<timestamp> + <interval>); (<date> - <interval>); (<date> + <clock>);
			date_trunc(<unit>, <timestamp>); date_bin('15 minutes', <timestamp>, '2027-01-01'); coalesce(<timestamp>, <date>); coalesce(<timestamp>, <moment>);
			(<instant> AT TIME ZONE interval '-8 hours'); make_timestamp(2027, 1, 4, 9, 0, abs(half)); timezone(<zone>, <instant>)`,
	},
	"date": {
		leaves: `time::date; date(time); started::date; <moment>::date`,
		rules: `<instant>::date; date(<timestamp>); (<date> + <small>); (<small> + <date>); (<date> - <count>); <date>::text::date;
			make_date(2024, 2, 29); to_date(to_char(<date>, 'YYYYMMDD'), 'YYYYMMDD'); (ARRAY[<date>])[1]; greatest(<date>, <date>); coalesce(<date>, <moment>); CASE WHEN <bool> THEN <date> END`,
	},
	"clock": {leaves: `time::time; '09:30'::time`, rules: `<instant>::time; <timestamp>::time; (<clock> + <interval>); (<clock> - interval '3 hours')`},
	"interval": {
		leaves: `interval '1 day'; interval '36 hours'; interval '90 minutes'; interval '1 month'; interval '1.5 days'; interval '-1 day 2 hours';
			interval '1 year 2 months 3 days 04:05:06.5'; interval '1.55 years'; interval '0.5 months'; interval 'P1DT2H'; interval '2 weeks ago';
			interval '5' minute; (time - started)`,
		rules: `(<instant> - <instant>); (<timestamp> - <date>); (<clock> - <clock>); (<interval> + <interval>); (<interval> - <interval>); (- <interval>);
			(<interval> * <small>); (interval '1 month 3 days 1 hour' * half); (interval '3 days 5 hours' / 2); (<int> * interval '1 hour');
			make_interval(days => <small>, hours => 30); make_interval(secs => ms);
			age(<instant>, <instant>); age(<timestamp>, <date>); justify_hours(<interval>); justify_days(<interval>); justify_interval(<interval>);
			date_trunc('hour', <interval>); date_trunc('day', <interval>); (interval '1 hour' / <count>); (n || ' hours')::interval; <interval>::text::interval`,
	},

	"filter": {leaves: `; ; FILTER (WHERE <bool>)`},
	"aggregate": {rules: `count(<any>) <filter>; count(DISTINCT <key>) <filter>; sum(<int>) <filter>; sum(big); sum(<float>); sum(<numeric>);
		avg(<int>) <filter>; avg(<float>); avg(<numeric>); avg(big)::float8; min(<ordered>) <filter>; max(<ordered>); min(<date>)::text; max(<timestamp>)::text;
		(max(<instant>) - min(time)); (max(<date>) - min(<date>)); bool_and(<bool>); bool_or(<bool>) <filter>;
		percentile_disc(<fraction>) WITHIN GROUP (ORDER BY <ordered> <direction>); percentile_cont(<fraction>) WITHIN GROUP (ORDER BY <float> <direction>);
		avg(n)::int; avg(half)::int; avg(length(word))::int; round(avg(<int>)); round(avg(half)); round(avg(<int>), 2)::text; sum(half)::int; sum(<int>)::text;
		percentile_cont(0.5) WITHIN GROUP (ORDER BY <int>)::int; round(100.0 * count(*) FILTER (WHERE <bool>) / nullif(count(*), 0), 1) || '%';
		<statistic>(<int> % 1000) <filter>; <statistic>(<float>); <statistic>(ms::numeric); <pairstatistic>(half, <int> + 0.0) <filter>; <pairstatistic>(ms, half);
		round(stddev(n), 2)::text; sum(DISTINCT <int>); avg(DISTINCT <float>); sum(<interval>); avg(time - started) <filter>; count(DISTINCT <json>);
		mode() WITHIN GROUP (ORDER BY <ordered> <direction>); percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY <ordered>);
		percentile_cont('{0.25,0.99}'::float8[]) WITHIN GROUP (ORDER BY <float>); percentile_cont(0.5) WITHIN GROUP (ORDER BY ms * interval '1 second');
		string_agg(<text>, ', ' ORDER BY <sortkey>, id) <filter>; string_agg(DISTINCT word, '' ORDER BY word <direction>); string_agg(DISTINCT <text>, NULL);
		array_agg(<ordered> ORDER BY <sortkey>, id DESC) <filter>; array_agg(DISTINCT <ordered>); array_agg(<json> ORDER BY id); (array_agg(<ordered> ORDER BY <sortkey>, id))[1];
		(array_agg(word ORDER BY time <direction>, id) <filter>)[1]; (array_agg(<text> ORDER BY id DESC) <filter>)[2]; array_to_string(array_agg(<date> ORDER BY id), ' '); jsonb_agg(<any> ORDER BY id); jsonb_agg(doc ORDER BY id);
		jsonb_object_agg(coalesce(word, '?'), <any> ORDER BY id); json_agg(tags ORDER BY id);
		(count(*) * 0.1 >= 0.7); (count(*) * 0.1 = 0.3); count(<text>)::float8 / nullif(count(*), 0)`},
	"ordered":       {rules: `<int>; <float>; <text>; <instant>; <date>; <numeric>`},
	"sortkey":       {rules: `<sortable> <direction>; <sortable> <direction> NULLS FIRST; big DESC NULLS LAST`},
	"sortable":      {rules: `<ordered>; <ordered>; <interval>; <bool>; <json>; <ints>; <texts>`},
	"statistic":     {leaves: `stddev; stddev_pop; stddev_samp; variance; var_pop; var_samp`},
	"pairstatistic": {leaves: `corr; covar_pop; covar_samp; regr_slope; regr_intercept; regr_count; regr_r2; regr_avgx; regr_avgy; regr_sxx; regr_syy; regr_sxy`},
	"fraction":      {leaves: `0; 0.1; 0.5; 0.9; 0.99; 1`},
	"direction":     {leaves: `; DESC`},
}
