SELECT abs(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT abs(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT acos(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT acos(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT acosh(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT acosh(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT age(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT age(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT age(time, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT age(s, time), count(*) FROM d WHERE odd GROUP BY 1
SELECT approx_count_distinct(ip), n FROM d WHERE odd GROUP BY 2
SELECT approx_count_distinct(a), n FROM d WHERE odd GROUP BY 2
SELECT approx_percentile(a, 0.5), n FROM d WHERE odd GROUP BY 2
SELECT approx_percentile(b, 0.5), n FROM d WHERE odd GROUP BY 2
SELECT array_agg(time), n FROM d WHERE odd GROUP BY 2
SELECT array_agg(u), n FROM d WHERE odd GROUP BY 2
SELECT array_append(ARRAY[n, 1], a), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_append(s, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_cat(ARRAY[n, 1], j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_cat(j, ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_dims(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_dims(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_length('{k,0}', x), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_length('{k,0}', n), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_lower(j, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_lower(ARRAY[n, 1], b), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_ndims(ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_ndims(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_position(j, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_position(j, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_positions(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_positions(j, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_prepend(s, j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_prepend(b, ip), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_remove(ARRAY[n, 1], x), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_remove(ARRAY[n, 1], u), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_replace(ARRAY[n, 1], x, j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_replace(ARRAY[n, 1], x, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_to_json(ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_to_json(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_to_string(ARRAY[n, 1], ip), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_to_string(ARRAY[n, 1], j), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_to_string(ARRAY[n, 1], ip, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_to_string(ARRAY[n, 1], ip, '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_upper('{k,0}', b), count(*) FROM d WHERE odd GROUP BY 1
SELECT array_upper('{k,0}', n), count(*) FROM d WHERE odd GROUP BY 1
SELECT as_written(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT as_written(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT ascii(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT ascii(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT asin(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT asin(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT asinh(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT asinh(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT atan(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT atan(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT atan2(2, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT atan2(0.5, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT atanh(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT atanh(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT avg(n), n FROM d WHERE odd GROUP BY 2
SELECT avg(b), n FROM d WHERE odd GROUP BY 2
SELECT bit_and(n), n FROM d WHERE odd GROUP BY 2
SELECT bit_and(a), n FROM d WHERE odd GROUP BY 2
SELECT bit_length(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT bit_length(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT bit_or(n), n FROM d WHERE odd GROUP BY 2
SELECT bit_or(a), n FROM d WHERE odd GROUP BY 2
SELECT bit_xor(b), n FROM d WHERE odd GROUP BY 2
SELECT bit_xor(a), n FROM d WHERE odd GROUP BY 2
SELECT bitand(a, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT bitand(n, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT bitor(b, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT bitor(b, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT bitxor(2, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT bitxor(b, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT bool(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT bool(n > 1), count(*) FROM d WHERE odd GROUP BY 1
SELECT bool_and(a), n FROM d WHERE odd GROUP BY 2
SELECT bool_and(n > 1), n FROM d WHERE odd GROUP BY 2
SELECT bool_or(n > 1), n FROM d WHERE odd GROUP BY 2
SELECT bool_or(a), n FROM d WHERE odd GROUP BY 2
SELECT btrim(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT btrim(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT btrim(s, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT btrim(s, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT canonical_form(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT canonical_form(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT cardinality(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT cardinality(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT cbrt(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT cbrt(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT ceil(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT ceil(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT chr(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT chr(n), count(*) FROM d WHERE odd GROUP BY 1
SELECT corr(a, b), n FROM d WHERE odd GROUP BY 2
SELECT corr(b, a), n FROM d WHERE odd GROUP BY 2
SELECT cos(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT cos(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT cosh(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT cosh(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT cot(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT cot(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT count(a), n FROM d WHERE odd GROUP BY 2
SELECT count('10.0.0.0/8'), n FROM d WHERE odd GROUP BY 2
SELECT covar_pop(b, b), n FROM d WHERE odd GROUP BY 2
SELECT covar_pop(x, b), n FROM d WHERE odd GROUP BY 2
SELECT covar_samp(x, x), n FROM d WHERE odd GROUP BY 2
SELECT covar_samp(b, b), n FROM d WHERE odd GROUP BY 2
SELECT degrees(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT degrees(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT div(2, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT div(a, 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT ends_with('hex', ip), count(*) FROM d WHERE odd GROUP BY 1
SELECT ends_with('a', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT exp(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT exp(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT first_in_order(x), n FROM d WHERE odd GROUP BY 2
SELECT first_in_order(u), n FROM d WHERE odd GROUP BY 2
SELECT float4(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT float4(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT float8(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT float8(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT floor(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT floor(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT format('a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT format(','), count(*) FROM d WHERE odd GROUP BY 1
SELECT format('YYYY-MM-DD', '10.0.0.0/8'), count(*) FROM d WHERE odd GROUP BY 1
SELECT format('1 hour', time), count(*) FROM d WHERE odd GROUP BY 1
SELECT format('hex', ip, u), count(*) FROM d WHERE odd GROUP BY 1
SELECT format('[a-z]+', 'a', n), count(*) FROM d WHERE odd GROUP BY 1
SELECT gcd(b, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT gcd(a, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT initcap(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT initcap(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT int2(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT int2(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT int4(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT int4(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT int8(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT int8(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT isfinite(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT isfinite('[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_agg(n), n FROM d WHERE odd GROUP BY 2
SELECT json_agg(a), n FROM d WHERE odd GROUP BY 2
SELECT json_array_length(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_array_length(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array(), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array(x, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array(s, j), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array(u, '[a-z]+', '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_array('1 hour', a, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_object(), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_object(0.5, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_build_object(time, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_extract_path(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_extract_path(j, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_extract_path_text(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_extract_path_text(j, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_object(ARRAY[n, 1], ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_object(j, j), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_object_agg(ARRAY[n, 1], n > 1), n FROM d WHERE odd GROUP BY 2
SELECT json_object_agg('10.0.0.0/8', time), n FROM d WHERE odd GROUP BY 2
SELECT json_strip_nulls(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_strip_nulls(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_typeof(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT json_typeof(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_agg(x), n FROM d WHERE odd GROUP BY 2
SELECT jsonb_agg(a), n FROM d WHERE odd GROUP BY 2
SELECT jsonb_array_length(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_array_length(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array(), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array('10.0.0.0/8', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array(2, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array('[a-z]+', a, '10.0.0.0/8'), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_array('hex', u, u), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_object(), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_object(0.5, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_build_object('[a-z]+', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_exists(j, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_exists(n > 1, '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_extract_path(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_extract_path(j, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_extract_path_text(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_extract_path_text(j, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_object(ARRAY[n, 1], '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_object('{k,0}', ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_object_agg(ARRAY[n, 1], n > 1), n FROM d WHERE odd GROUP BY 2
SELECT jsonb_object_agg('10.0.0.0/8', a), n FROM d WHERE odd GROUP BY 2
SELECT jsonb_pretty(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_pretty(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_set(ARRAY[n, 1], ARRAY[n, 1], ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_set(j, ARRAY[n, 1], 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_strip_nulls(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_strip_nulls(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_typeof(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT jsonb_typeof(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT justify_days('1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT justify_hours('1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT justify_interval('1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT lcm(b, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT lcm(2, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT left(u, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT left(s, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT length(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT length(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT ln(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT ln(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(2, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(0.5, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log10(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log10(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT log2(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log2(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT lower(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT lower(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT lpad(u, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT lpad(u, 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT lpad(u, 2, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT lpad(u, 0.5, j), count(*) FROM d WHERE odd GROUP BY 1
SELECT ltrim(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT ltrim(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT ltrim(s, '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT ltrim(s, '1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT make_date(0.5, 0.5, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT make_time(b, 2, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT make_time(b, b, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT make_timestamp(2, 2, n, n, 2, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT make_timestamptz(b, 2, n, 2, n, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT max(a), n FROM d WHERE odd GROUP BY 2
SELECT max(n), n FROM d WHERE odd GROUP BY 2
SELECT max_by(n, 0.5), n FROM d WHERE odd GROUP BY 2
SELECT max_by(a, 0.5), n FROM d WHERE odd GROUP BY 2
SELECT md5(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT md5(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT median(b), n FROM d WHERE odd GROUP BY 2
SELECT median(a), n FROM d WHERE odd GROUP BY 2
SELECT min(u), n FROM d WHERE odd GROUP BY 2
SELECT min(a), n FROM d WHERE odd GROUP BY 2
SELECT min_by(x, 'hex'), n FROM d WHERE odd GROUP BY 2
SELECT min_by(x, '10.0.0.0/8'), n FROM d WHERE odd GROUP BY 2
SELECT mode() WITHIN GROUP (ORDER BY b), n FROM d WHERE odd GROUP BY 2
SELECT num_nonnulls(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nonnulls(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nonnulls(b, time), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nonnulls(s, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nonnulls(ARRAY[n, 1], u, '10.0.0.0/8'), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nonnulls(ip, 2, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nulls(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nulls(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nulls(a, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nulls(n, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nulls(a, time, 'YYYY-MM-DD'), count(*) FROM d WHERE odd GROUP BY 1
SELECT num_nulls(b, ip, 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT octet_length(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT octet_length(j), count(*) FROM d WHERE odd GROUP BY 1
SELECT overlaps(s, s, s, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT overlay(s, '[a-z]+', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT overlay('YYYY-MM-DD', s, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT parse_ident(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT parse_ident(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT partial_sum(b), n FROM d WHERE odd GROUP BY 2
SELECT partial_sum(n), n FROM d WHERE odd GROUP BY 2
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY b), n FROM d WHERE odd GROUP BY 2
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY b), n FROM d WHERE odd GROUP BY 2
SELECT pi(), count(*) FROM d WHERE odd GROUP BY 1
SELECT power(2, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT power(0.5, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT quote_ident(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT quote_ident(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT quote_literal(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT quote_literal(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT quote_nullable(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT quote_nullable(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT radians(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT radians(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_count(j, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_count(j, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_count(u, '[a-z]+', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_count('[a-z]+', 'YYYY-MM-DD', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_instr(j, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_instr(j, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_instr(s, ',', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_instr(ip, '10.0.0.0/8', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_match(u, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_match(s, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_matches_array(s, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_matches_array(u, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_split_to_array(s, '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_split_to_array(s, '1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_substr(u, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_substr(s, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_substr(s, '[a-z]+', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_substr(j, '[a-z]+', 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regr_avgx(0.5, n), n FROM d WHERE odd GROUP BY 2
SELECT regr_avgx(a, a), n FROM d WHERE odd GROUP BY 2
SELECT regr_avgy(b, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_avgy(n, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_count(a, b), n FROM d WHERE odd GROUP BY 2
SELECT regr_count(b, a), n FROM d WHERE odd GROUP BY 2
SELECT regr_intercept(n, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_intercept(x, b), n FROM d WHERE odd GROUP BY 2
SELECT regr_r2(x, b), n FROM d WHERE odd GROUP BY 2
SELECT regr_r2(a, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_slope(x, b), n FROM d WHERE odd GROUP BY 2
SELECT regr_slope(a, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_sxx(2, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_sxx(b, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_sxy(x, x), n FROM d WHERE odd GROUP BY 2
SELECT regr_sxy(b, b), n FROM d WHERE odd GROUP BY 2
SELECT regr_syy(b, b), n FROM d WHERE odd GROUP BY 2
SELECT regr_syy(b, 0.5), n FROM d WHERE odd GROUP BY 2
SELECT repeat(s, 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT repeat(s, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT replace(ARRAY[n, 1], ',', ip), count(*) FROM d WHERE odd GROUP BY 1
SELECT replace(s, ARRAY[n, 1], '10.0.0.0/8'), count(*) FROM d WHERE odd GROUP BY 1
SELECT reverse(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT reverse(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT right(u, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT right(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(b, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(a, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT rpad(u, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT rpad(u, 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT rpad(u, 2, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT rpad(u, 2, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT rtrim(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT rtrim(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT rtrim(s, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT rtrim(s, '1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search('a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search(','), count(*) FROM d WHERE odd GROUP BY 1
SELECT search(j, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search(s, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search_event(time, '1 hour'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search_event(time, '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT shift_left(b, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT shift_left(b, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT shift_right(b, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT shift_right(a, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT sign(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT sign(n), count(*) FROM d WHERE odd GROUP BY 1
SELECT sin(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT sin(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT sinh(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT sinh(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT split_part(j, 'a', n), count(*) FROM d WHERE odd GROUP BY 1
SELECT split_part(u, 'YYYY-MM-DD', n), count(*) FROM d WHERE odd GROUP BY 1
SELECT sqrt(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT sqrt(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT starts_with('[a-z]+', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT starts_with(',', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT stddev_pop(b), n FROM d WHERE odd GROUP BY 2
SELECT stddev_pop(a), n FROM d WHERE odd GROUP BY 2
SELECT stddev_samp(b), n FROM d WHERE odd GROUP BY 2
SELECT stddev_samp(a), n FROM d WHERE odd GROUP BY 2
SELECT string_agg(ARRAY[n, 1], 'hex'), n FROM d WHERE odd GROUP BY 2
SELECT string_agg(s, 'YYYY-MM-DD'), n FROM d WHERE odd GROUP BY 2
SELECT string_to_array(s, '{k,0}'), count(*) FROM d WHERE odd GROUP BY 1
SELECT string_to_array(s, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT string_to_array(s, j, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT string_to_array(s, n, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT strpos(s, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT strpos(j, 'a'), count(*) FROM d WHERE odd GROUP BY 1
SELECT substr(s, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT substr(s, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT substr(s, 2, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT substr(s, 2, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT sum(b), n FROM d WHERE odd GROUP BY 2
SELECT sum(a), n FROM d WHERE odd GROUP BY 2
SELECT tan(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT tan(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT tanh(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT tanh(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT text(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT text(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT timestamptz(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT timestamptz(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_date(s, 'YYYY-MM-DD'), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_hex(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_hex(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_json(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_json(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_jsonb(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_jsonb(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_timestamp(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_timestamp(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_timestamp(s, 'YYYY-MM-DD'), count(*) FROM d WHERE odd GROUP BY 1
SELECT translate(j, j, ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT translate(ARRAY[n, 1], j, 'YYYY-MM-DD'), count(*) FROM d WHERE odd GROUP BY 1
SELECT trim_array(ARRAY[n, 1], x), count(*) FROM d WHERE odd GROUP BY 1
SELECT trim_array(j, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(x, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(a, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT typeof(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT typeof(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT upper(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT upper(u), count(*) FROM d WHERE odd GROUP BY 1
SELECT var_pop(b), n FROM d WHERE odd GROUP BY 2
SELECT var_pop(x), n FROM d WHERE odd GROUP BY 2
SELECT var_samp(x), n FROM d WHERE odd GROUP BY 2
SELECT var_samp(b), n FROM d WHERE odd GROUP BY 2
SELECT width_bucket(b, ARRAY[n, 1]), count(*) FROM d WHERE odd GROUP BY 1
SELECT width_bucket(2, j), count(*) FROM d WHERE odd GROUP BY 1
SELECT floor(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT floor(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(x, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT trunc(a, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(x, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT round(b, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(2, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT log(b, 0.5), count(*) FROM d WHERE odd GROUP BY 1
SELECT mod(x, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT mod(b, x), count(*) FROM d WHERE odd GROUP BY 1
SELECT substring(s, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT substring(s, n), count(*) FROM d WHERE odd GROUP BY 1
SELECT substring(u, 2, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT substring(ip, n, 2), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_like(u, ','), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_like('a', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_replace(s, 'YYYY-MM-DD', '[a-z]+'), count(*) FROM d WHERE odd GROUP BY 1
SELECT regexp_replace(s, ',', ip), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat(x), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat(s, a), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat('a', time), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat(x, '10.0.0.0/8', s), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat(n > 1, ARRAY[n, 1], time), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat_ws('[a-z]+', time), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat_ws('hex', x), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat_ws('1 hour', ip, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT concat_ws('[a-z]+', ARRAY[n, 1], b), count(*) FROM d WHERE odd GROUP BY 1
SELECT date(time), count(*) FROM d WHERE odd GROUP BY 1
SELECT date(s), count(*) FROM d WHERE odd GROUP BY 1
SELECT pg_typeof(a), count(*) FROM d WHERE odd GROUP BY 1
SELECT pg_typeof(b), count(*) FROM d WHERE odd GROUP BY 1
SELECT date_trunc('day', time, 'Europe/Berlin'), count(*) FROM d WHERE odd GROUP BY 1
SELECT date_trunc('hour', time, 'Asia/Kolkata'), count(*) FROM d WHERE odd GROUP BY 1
SELECT time AT TIME ZONE 'America/New_York', count(*) FROM d WHERE odd GROUP BY 1
SELECT date_trunc('week', time), count(*) FROM d WHERE odd GROUP BY 1
SELECT date_bin('7 minutes', time, '2001-01-01'), count(*) FROM d WHERE odd GROUP BY 1
SELECT time_bucket('1 week', time), count(*) FROM d WHERE odd GROUP BY 1
SELECT extract(dow FROM time), count(*) FROM d WHERE odd GROUP BY 1
SELECT date_part('epoch', time), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_char(time, 'Dy DD Mon YYYY HH24:MI'), count(*) FROM d WHERE odd GROUP BY 1
SELECT to_char(b, '9990.00'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search(s, 'οδος'), count(*) FROM d WHERE odd GROUP BY 1
SELECT search(s, 'wor*'), count(*) FROM d WHERE odd GROUP BY 1
SELECT s ILIKE '%STRA_E%', count(*) FROM d WHERE odd GROUP BY 1
SELECT s ~* 'o.*L', count(*) FROM d WHERE odd GROUP BY 1
SELECT s SIMILAR TO '%(1|a)%', count(*) FROM d WHERE odd GROUP BY 1
SELECT a::text, count(*) FROM d WHERE odd GROUP BY 1
SELECT s::numeric, count(*) FROM d WHERE odd GROUP BY 1
SELECT u::int, count(*) FROM d WHERE odd GROUP BY 1
SELECT u::boolean, count(*) FROM d WHERE odd GROUP BY 1
SELECT s::timestamptz, count(*) FROM d WHERE odd GROUP BY 1
SELECT s::interval, count(*) FROM d WHERE odd GROUP BY 1
SELECT s::date, count(*) FROM d WHERE odd GROUP BY 1
SELECT b::float8, count(*) FROM d WHERE odd GROUP BY 1
SELECT a + b, count(*) FROM d WHERE odd GROUP BY 1
SELECT a - b, count(*) FROM d WHERE odd GROUP BY 1
SELECT a * b, count(*) FROM d WHERE odd GROUP BY 1
SELECT a / b, count(*) FROM d WHERE odd GROUP BY 1
SELECT a % b, count(*) FROM d WHERE odd GROUP BY 1
SELECT a || s, count(*) FROM d WHERE odd GROUP BY 1
SELECT a < b, count(*) FROM d WHERE odd GROUP BY 1
SELECT greatest(a, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT least(a, b), count(*) FROM d WHERE odd GROUP BY 1
SELECT nullif(a, 200), count(*) FROM d WHERE odd GROUP BY 1
SELECT coalesce(a, s), count(*) FROM d WHERE odd GROUP BY 1
SELECT j::jsonb -> 'k', count(*) FROM d WHERE odd GROUP BY 1
SELECT j::jsonb ->> 0, count(*) FROM d WHERE odd GROUP BY 1
SELECT time + interval '1 month', count(*) FROM d WHERE odd GROUP BY 1
SELECT approx_count_distinct(many) FROM d
SELECT approx_count_distinct('u' || many) FROM d
SELECT count(DISTINCT many) FROM d
SELECT approx_percentile(many, 0.9) FROM d
SELECT percentile_cont(0.37) WITHIN GROUP (ORDER BY many) FROM d
SELECT sum(many * 0.1), stddev(many) FROM d
SELECT sum(flag), count(DISTINCT name + 0.25) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT approx_count_distinct(mostly), count(*) FROM d WHERE usual AND time <> '2027-01-04T09:10:39Z' GROUP BY raw > 0
SELECT approx_count_distinct(coalesce(raw, small)) FILTER (WHERE note <> 0), count(DISTINCT name - 7) FROM d WHERE usual GROUP BY raw > 0
SELECT count(ms), percentile_cont(0.5) WITHIN GROUP (ORDER BY small) FROM d WHERE usual GROUP BY raw > 0
SELECT count(*), max(CASE WHEN (who IN ('note 1', '0000000000000001') AND mostly <> 404) THEN mixed ELSE NULL END) FROM d WHERE usual GROUP BY raw > 0
SELECT min(time), min(time) FROM d WHERE usual AND who LIKE '%1%' GROUP BY name
SELECT avg(name), count(DISTINCT wide) FROM d WHERE usual AND (small <> 0.5 OR 500 * 4294967297 = 200) GROUP BY raw > 0
SELECT count(CASE WHEN (small IS NOT NULL OR hex < 'a') THEN nowhere ELSE NULL END), count((4294967297 - wide) * mostly / wide) FILTER (WHERE NOT (mostly = 0)) FROM d WHERE usual AND (mostly IS DISTINCT FROM 'T' AND ms IS NOT NULL) GROUP BY date_trunc('minute', time)
SELECT min(wide), count(DISTINCT tiny) FILTER (WHERE small <= 404) FROM d WHERE usual GROUP BY name
SELECT sum(who), approx_percentile(CASE WHEN wide > 9223372036854775807 THEN small ELSE 0 END, 0.9) FILTER (WHERE time = '2027-01-04T09:05:00Z') FROM d WHERE usual AND time <= '2027-01-04T09:10:00Z' GROUP BY small
SELECT count(coalesce(lower(mostly), small)), approx_count_distinct(coalesce(mostly, flag)) FROM d WHERE usual GROUP BY small
SELECT count(DISTINCT raw), count(DISTINCT who) FROM d WHERE usual AND small <> 200 GROUP BY name
SELECT count(*), avg(CASE WHEN who IS NULL THEN nowhere ELSE 0 END) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT max(ms) FILTER (WHERE wide - who <= -1), min(time) FROM d WHERE usual GROUP BY small, flag
SELECT min(time), percentile_disc(0) WITHIN GROUP (ORDER BY raw DESC) FILTER (WHERE tiny <> huge) FROM d WHERE usual GROUP BY name
SELECT count(*) FILTER (WHERE raw IS NOT NULL), avg(name) FROM d WHERE usual GROUP BY raw > 0
SELECT approx_percentile(raw, 0.9), count(DISTINCT huge) FILTER (WHERE small IS NOT NULL) FROM d WHERE usual GROUP BY small, flag
SELECT min(coalesce(name, raw)), sum(coalesce(mostly, note)) FROM d WHERE usual GROUP BY small, flag
SELECT count(DISTINCT note), min(time) FILTER (WHERE name - note > 300000) FROM d WHERE usual GROUP BY small
SELECT percentile_disc(1) WITHIN GROUP (ORDER BY CASE WHEN small - 300000 <> 200 THEN hex ELSE 0 END) FILTER (WHERE (tiny <= -1 AND flag = 9223372036854775807)), count(DISTINCT extract(epoch FROM date_trunc('hour', time))) FROM d WHERE usual GROUP BY raw > 0
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY time), approx_percentile(wide, 0.9) FROM d WHERE usual AND (flag = true AND time = '2027-01-04T09:08:00Z') GROUP BY raw > 0
SELECT min(coalesce(huge, small)), percentile_disc(0.5) WITHIN GROUP (ORDER BY time) FILTER (WHERE (small NOT IN ('u7', 404) OR mixed <= -9223372036854775808)) FROM d WHERE usual AND (huge > -1 OR flag IS DISTINCT FROM 'u7') GROUP BY name
SELECT percentile_cont(0) WITHIN GROUP (ORDER BY (nowhere - nowhere) * wide / tiny) FILTER (WHERE mixed LIKE '%1%'), percentile_cont(1) WITHIN GROUP (ORDER BY raw) FROM d WHERE usual GROUP BY small
SELECT count(*), avg(small) FROM d WHERE usual GROUP BY raw > 0
SELECT max(tiny) FILTER (WHERE raw <> -1), sum(mixed) FILTER (WHERE NOT (date_trunc('minute', time) <> '2027-01-04T09:08:52Z')) FROM d WHERE usual GROUP BY small, flag
SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY huge DESC), count(DISTINCT date_trunc('minute', time)) FILTER (WHERE raw + 1 >= 200) FROM d WHERE usual AND (flag BETWEEN 0 AND 9223372036854775808.0 OR name <> '') GROUP BY flag
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY CASE WHEN (small BETWEEN 0 AND 2.5 OR time >= '2027-01-04T09:00:41Z') THEN note ELSE 0 END), percentile_disc(1) WITHIN GROUP (ORDER BY flag DESC) FILTER (WHERE (mixed = false OR small < 1e300)) FROM d WHERE usual AND ms <> -1 GROUP BY small, flag
SELECT max(time), min(tiny) FROM d WHERE usual AND (who + 1 = 0 OR huge + 1 > 200) GROUP BY date_trunc('minute', time)
SELECT sum(tiny), min(hex) FILTER (WHERE 500 - nowhere <> 500) FROM d WHERE usual GROUP BY raw > 0
SELECT count(DISTINCT raw) FILTER (WHERE huge <= 500), sum(mixed) FROM d WHERE usual AND (date_trunc('minute', time) <= '2027-01-04T09:01:07Z' OR huge <= flag) GROUP BY small, flag
SELECT count(*), percentile_disc(0.99) WITHIN GROUP (ORDER BY tiny / 1000) FROM d WHERE usual GROUP BY small
SELECT count(tiny) FILTER (WHERE mostly - mostly >= 0), count(length(nowhere)) FROM d WHERE usual GROUP BY name
SELECT approx_percentile(wide, 0.9), approx_count_distinct(small) FROM d WHERE usual AND small <> -1 GROUP BY small, flag
SELECT count(DISTINCT time), count(DISTINCT CASE WHEN mostly BETWEEN 0 AND 252 THEN tiny ELSE 0 END) FILTER (WHERE NOT (who LIKE '%1%')) FROM d WHERE usual AND (flag AND mixed IS NOT NULL) GROUP BY flag
SELECT avg(who), min(abs(nowhere)) FROM d WHERE usual GROUP BY small, flag
SELECT count(name + 0.25) FILTER (WHERE mostly IN ('2.5', '200')), sum(mixed) FROM d WHERE usual GROUP BY name
SELECT avg(coalesce(small, huge)), percentile_disc(1) WITHIN GROUP (ORDER BY huge) FILTER (WHERE (mostly LIKE '%1%' OR who IS DISTINCT FROM 'b')) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT count(DISTINCT flag), max(CASE WHEN (note < small AND small <= 252) THEN small ELSE NULL END) FROM d WHERE usual AND (coalesce(raw, name) IN ('zz', '') OR ms <> 300000) GROUP BY name
SELECT count(*), count(DISTINCT coalesce(small, who)) FROM d WHERE usual AND small BETWEEN 0 AND 252 GROUP BY small, flag
SELECT count(huge), percentile_cont(1) WITHIN GROUP (ORDER BY ms * wide DESC) FROM d WHERE usual GROUP BY small, flag
SELECT percentile_cont(0) WITHIN GROUP (ORDER BY wide DESC), approx_percentile(coalesce(who, mostly), 0.9) FILTER (WHERE NOT (note NOT IN ('2.5', 404))) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT count(DISTINCT (4294967297 - 4294967297) * name / wide), count(DISTINCT mostly) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT count(*) FILTER (WHERE (ms <> -9223372036854775808 AND name + 1 = 9223372036854775807)), percentile_disc(0) WITHIN GROUP (ORDER BY tiny - 7) FILTER (WHERE huge = 9223372036854775808.0) FROM d WHERE usual AND date_trunc('minute', time) <= '2027-01-04T09:00:00Z' GROUP BY name
SELECT max(time), approx_percentile(hex, 0.9) FROM d WHERE usual AND name IS DISTINCT FROM 'note 0' GROUP BY small, flag
SELECT approx_percentile(coalesce(hex, mostly), 0.9), percentile_disc(0.5) WITHIN GROUP (ORDER BY nowhere) FILTER (WHERE (mostly * tiny <> 200 AND 4294967297 / small < 9223372036854775808.0)) FROM d WHERE usual AND flag < true GROUP BY date_trunc('minute', time)
SELECT count(*), approx_percentile(huge, 0.9) FROM d WHERE usual AND mostly / wide <> 0.5 GROUP BY flag
SELECT sum(CASE WHEN (tiny + 1 <> -3 OR name IS DISTINCT FROM 'u7') THEN name ELSE NULL END), sum(mixed - '3') FROM d WHERE usual GROUP BY small, flag
SELECT min(time), count(DISTINCT who) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT approx_percentile(small, 0.9), sum(small) FILTER (WHERE (ms <= 9223372036854775807 AND tiny IS NULL)) FROM d WHERE usual AND who < 'zz' GROUP BY small
SELECT max(wide), approx_count_distinct(tiny) FROM d WHERE usual AND (note IS DISTINCT FROM 'a' AND huge < 1e300) GROUP BY date_trunc('minute', time)
SELECT count(DISTINCT mixed) FILTER (WHERE tiny < 404), count(DISTINCT note) FROM d WHERE usual GROUP BY raw > 0
SELECT max(name) FILTER (WHERE (ms >= 2.5 AND mixed LIKE '%1%')), sum(small) FILTER (WHERE (raw >= -3 OR small = 1e300)) FROM d WHERE usual GROUP BY flag
SELECT approx_count_distinct(small), percentile_cont(0) WITHIN GROUP (ORDER BY mixed DESC) FROM d WHERE usual GROUP BY raw > 0
SELECT avg(ms), count(flag) FILTER (WHERE date_trunc('minute', time) = '2027-01-04T09:04:38Z') FROM d WHERE usual GROUP BY small, flag
SELECT min(coalesce(huge, name)), count(DISTINCT wide * 7) FROM d WHERE usual GROUP BY small
SELECT approx_percentile(CASE WHEN ms < raw THEN note ELSE 0 END, 0.9), percentile_disc(1) WITHIN GROUP (ORDER BY who DESC) FROM d WHERE usual GROUP BY small, flag
SELECT avg(huge), count(DISTINCT raw) FILTER (WHERE mostly = 0) FROM d WHERE usual AND (tiny >= 0.123 OR mostly BETWEEN 0 AND 1e300) GROUP BY raw > 0
SELECT max(time), sum(coalesce(flag, who)) FROM d WHERE usual GROUP BY small
SELECT approx_count_distinct(coalesce(lower(note), small)), avg(coalesce(flag, ms)) FROM d WHERE usual AND (ms IS NULL OR mixed IN ('note 1', 'note 1')) GROUP BY date_trunc('minute', time)
SELECT count(DISTINCT mixed % 0.25), sum(huge) FROM d WHERE usual GROUP BY raw > 0
SELECT max(time), count(DISTINCT name) FILTER (WHERE mixed / ms = -9223372036854775808) FROM d WHERE usual GROUP BY small
SELECT max(time), count(DISTINCT small) FILTER (WHERE hex LIKE '%1%') FROM d WHERE usual GROUP BY small
SELECT max(mostly) FILTER (WHERE (time <= '2027-01-04T09:10:39Z' AND name < 'note 0')), approx_count_distinct(name) FROM d WHERE usual AND (raw <> name OR who LIKE '%1%') GROUP BY small
SELECT count(*) FILTER (WHERE tiny / wide = 0), approx_percentile(CASE WHEN raw > 0.123 THEN mostly ELSE NULL END, 0.9) FILTER (WHERE mostly >= -1) FROM d WHERE usual GROUP BY name
SELECT count(DISTINCT name) FILTER (WHERE (small / 0.0 <= 0 OR flag)), sum((mostly - wide) * mostly / tiny) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT count(who), percentile_disc(0.5) WITHIN GROUP (ORDER BY time) FROM d WHERE usual GROUP BY small, flag
SELECT max(hex) FILTER (WHERE mostly <> hex), approx_percentile(wide, 0.9) FROM d WHERE usual GROUP BY flag
SELECT count(*) FILTER (WHERE date_trunc('minute', time) <= '2027-01-04T09:05:00Z'), sum(mixed) FROM d WHERE usual AND time < '2027-01-04T09:08:59Z' GROUP BY date_trunc('minute', time)
SELECT max(time), count(DISTINCT date_trunc('minute', time)) FROM d WHERE usual GROUP BY name
SELECT count(DISTINCT flag) FILTER (WHERE mostly * 4294967297 < 300000), count(DISTINCT date_trunc('second', time)) FROM d WHERE usual GROUP BY raw > 0
SELECT approx_percentile(flag, 0.9), percentile_cont(1) WITHIN GROUP (ORDER BY note DESC) FILTER (WHERE (ms + 1 > 200 AND huge IS NULL)) FROM d WHERE usual GROUP BY small
SELECT percentile_cont(1) WITHIN GROUP (ORDER BY huge), min((300000 - mostly) * tiny / name) FROM d WHERE usual GROUP BY name
SELECT min(tiny), approx_percentile(mostly, 0.9) FROM d WHERE usual AND huge IS NOT NULL GROUP BY small, flag
SELECT percentile_cont(1) WITHIN GROUP (ORDER BY CASE WHEN time > '2027-01-04T09:08:56Z' THEN small ELSE NULL END DESC), min((wide - 4294967297) * wide / wide) FROM d WHERE usual GROUP BY small, flag
SELECT min(raw % 0.25) FILTER (WHERE (flag < '0000000000000001' OR small - wide >= 200)), count(DISTINCT time) FILTER (WHERE tiny > 2.5) FROM d WHERE usual GROUP BY small
SELECT approx_percentile(hex, 0.9), approx_percentile(huge, 0.9) FROM d WHERE usual GROUP BY flag
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY ms / '3'), max(time) FROM d WHERE usual GROUP BY name
SELECT count(*) FILTER (WHERE 4294967297 * tiny < 0), min(mixed) FILTER (WHERE huge >= 9223372036854775808.0) FROM d WHERE usual AND note IS NOT NULL GROUP BY small
SELECT min(CASE WHEN wide >= 9223372036854775808.0 THEN tiny ELSE NULL END), percentile_disc(0) WITHIN GROUP (ORDER BY hex DESC) FILTER (WHERE time <= '2027-01-04T09:09:54Z') FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT min(mostly), approx_count_distinct(hex) FROM d WHERE usual AND flag GROUP BY raw > 0
SELECT avg(flag), approx_count_distinct(note) FROM d WHERE usual AND small <> 0.5 GROUP BY date_trunc('minute', time)
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY flag), min(note) FILTER (WHERE (small NOT IN ('0000000000000001', 404) AND huge < 9007199254740993)) FROM d WHERE usual AND mostly IS DISTINCT FROM 'u7' GROUP BY name
SELECT sum(hex), min(name) FROM d WHERE usual AND (ms <> 0.5 OR note < 0.123) GROUP BY flag
SELECT sum(wide), approx_percentile(coalesce(lower(mixed), small), 0.9) FROM d WHERE usual GROUP BY small
SELECT count(DISTINCT raw), count(DISTINCT mostly) FILTER (WHERE huge + 1 <> 0.5) FROM d WHERE usual AND time = '2027-01-04T09:04:47Z' GROUP BY flag
SELECT min(who), avg(small) FROM d WHERE usual GROUP BY name
SELECT approx_percentile(flag, 0.9), count(DISTINCT name) FROM d WHERE usual GROUP BY flag
SELECT approx_percentile(flag, 0.9), min(time) FROM d WHERE usual GROUP BY name
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY who - mixed) FILTER (WHERE (tiny > 9007199254740993 OR -3 / wide < 404)), max(time) FILTER (WHERE ms = 0.123) FROM d WHERE usual AND date_trunc('minute', time) <= '2027-01-04T09:08:33Z' GROUP BY small
SELECT count(DISTINCT CASE WHEN date_trunc('minute', time) < '2027-01-04T09:01:24Z' THEN name ELSE NULL END), sum(mostly) FILTER (WHERE time > '2027-01-04T09:10:00Z') FROM d WHERE usual GROUP BY raw > 0
SELECT sum((ms - 404) * wide / mostly) FILTER (WHERE who BETWEEN 0 AND 9223372036854775807), approx_count_distinct(flag) FROM d WHERE usual GROUP BY name
SELECT count(*), sum(ms) FILTER (WHERE ms > 0) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT min(hex), min(time) FROM d WHERE usual AND raw BETWEEN 0 AND 200 GROUP BY small, flag
SELECT avg(raw / mostly), count(coalesce(lower(ms), small)) FROM d WHERE usual GROUP BY flag
SELECT sum((hex - nowhere) * ms / tiny), count(*) FROM d WHERE usual AND (ms < 200 OR ms >= 0) GROUP BY name
SELECT count(*), avg(flag) FROM d WHERE usual AND mixed > -9223372036854775808 GROUP BY small
SELECT count(DISTINCT CASE WHEN (tiny / mostly >= 9007199254740993 OR flag IS NULL) THEN tiny ELSE NULL END), max(ms % 1000) FROM d WHERE usual GROUP BY raw > 0
SELECT sum(name), max(time) FROM d WHERE usual AND (small NOT IN (200, NULL) OR mostly BETWEEN 0 AND 200) GROUP BY small
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY nowhere), approx_percentile(huge + 'x', 0.9) FROM d WHERE usual GROUP BY small, flag
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY nowhere), count(mostly) FROM d WHERE usual AND time >= '2027-01-04T09:08:44Z' GROUP BY small
SELECT min(time) FILTER (WHERE flag <> -1), count(DISTINCT CASE WHEN tiny + 1 >= 300000 THEN raw ELSE 0 END) FROM d WHERE usual GROUP BY flag
SELECT sum(ms), approx_percentile(length(small), 0.9) FILTER (WHERE (mostly / who > 300000 AND mixed = false)) FROM d WHERE usual GROUP BY flag
SELECT count(coalesce(ms, raw)), percentile_cont(1) WITHIN GROUP (ORDER BY mostly * 0.25 DESC) FROM d WHERE usual AND (flag AND wide > mostly) GROUP BY date_trunc('minute', time)
SELECT sum(coalesce(mostly, nowhere)), sum(wide) FROM d WHERE usual GROUP BY name
SELECT percentile_cont(1) WITHIN GROUP (ORDER BY coalesce(ms, name) DESC), avg(CASE WHEN (small >= mostly AND who IS NULL) THEN huge ELSE NULL END) FROM d WHERE usual GROUP BY small, flag
SELECT count(DISTINCT date_trunc('second', time)), count(DISTINCT huge) FROM d WHERE usual GROUP BY raw > 0
SELECT avg(ms - 7) FILTER (WHERE (name IN ('200', 'b') AND flag)), percentile_disc(0.5) WITHIN GROUP (ORDER BY ms * '3' DESC) FROM d WHERE usual GROUP BY flag
SELECT avg(flag), percentile_cont(1) WITHIN GROUP (ORDER BY wide DESC) FROM d WHERE usual GROUP BY small, flag
SELECT max(time), avg((4294967297 - wide) * small / who) FROM d WHERE usual AND name IN ('200'::text, '200'::text) GROUP BY date_trunc('minute', time)
SELECT avg(name), sum(coalesce(wide, ms)) FILTER (WHERE tiny + 1 <= 9223372036854775808.0) FROM d WHERE usual GROUP BY name
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY small), percentile_disc(1) WITHIN GROUP (ORDER BY nowhere * 1000 DESC) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT max(time), min(time) FILTER (WHERE mostly NOT IN ('2.5', 404)) FROM d WHERE usual GROUP BY small, flag
SELECT sum(small), sum(tiny / 1000) FILTER (WHERE mostly = -9223372036854775808) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT min(hex), sum(ms) FROM d WHERE usual GROUP BY raw > 0
SELECT percentile_cont(1) WITHIN GROUP (ORDER BY length(small) DESC), max(who) FROM d WHERE usual GROUP BY date_trunc('minute', time)
SELECT sum(mixed), count(DISTINCT mixed) FROM d WHERE usual AND small IS DISTINCT FROM '200'::text GROUP BY small
SELECT sum(name), max(time) FROM d WHERE usual AND flag GROUP BY name
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY wide DESC), max(time) FROM d WHERE usual AND (4294967297 * tiny < 9223372036854775807 OR small + 1 >= 300000) GROUP BY date_trunc('minute', time)
SELECT approx_count_distinct(hex), count(DISTINCT coalesce(lower(hex), small)) FILTER (WHERE tiny < 404) FROM d WHERE usual AND mixed <> 1e300 GROUP BY flag
SELECT approx_percentile(note, 0.9), approx_percentile(who, 0.9) FROM d WHERE usual AND note IS NOT NULL GROUP BY small
SELECT min(coalesce(missing, '[' || length(s) || ']')), max(coalesce(missing, '2026-03-21T12:00:00+0' || length(s) % 10 || ':00')) FROM d
SELECT array_position('{1,t,a}', x), array_append(j, '7'), count(*) FROM d WHERE odd GROUP BY 1, 2
SELECT try(x + 1), to_jsonb_event(time) IS NULL, count(*) FROM d WHERE odd GROUP BY 1, 2
SELECT time_bucket('45 minutes', time, 'Europe/Paris'), max(to_timestamp(small * 0.001::float8)), count(*) FROM d GROUP BY 1
SELECT array_replace(j, '1', '7'), count(*) FROM d WHERE odd GROUP BY 1
SELECT dotted_json(jsonb_build_object('u.x', x, 'k', 1))->'u', dotted_json(jsonb_build_object('u', jsonb_build_object('x', x)))->>'u.x', count(*) FROM d WHERE odd GROUP BY 1, 2
SELECT dotted_json(jsonb_build_object('u.x', x, 'u.y', 1)) #- '{u,y}', dotted_json(jsonb_build_object('u.x', x, 'k', 1)) - ARRAY['u'], dotted_json(jsonb_build_object('u.x', x)) @> '{"u": {}}', count(*) FROM d WHERE odd GROUP BY 1, 2, 3
