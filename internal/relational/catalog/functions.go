package catalog

import "strings"

// Function returns the SQL expression that a system function stands for, or "".
// In it _1, _2 and _3 are the arguments, or NULL if left out, and _user is the user's name.
func Function(name string) string {
	if strings.HasPrefix(name, "pg_") && strings.HasSuffix(name, "_is_visible") && functions[name] == "" {
		return "true"
	}
	return functions[name]
}

const (
	noText = "NULL::text"
	// A privilege is its function's last argument. Everything may be read, and nothing changed.
	privilege = "coalesce(_4, _3, _2)::text ~* 'select|usage|connect|execute|member'"
	size      = "coalesce((SELECT bytes FROM pg_catalog.shardlog_datasets WHERE oid = _1::text::regclass), 0)"
)

// ProcedureOID is the function that gives the OID of a procedure's name.
const ProcedureOID = "shardlog_procedure_oid"

var functions = map[string]string{
	"version":          "'PostgreSQL " + ServerVersion + "'::text",
	"current_user":     "_user",
	"session_user":     "_user",
	"current_role":     "_user",
	"current_database": "_user",
	"current_catalog":  "_user",
	"current_schema":   "'public'::text",
	"current_schemas":  "CASE WHEN _1 THEN ARRAY['pg_catalog', 'public'] ELSE ARRAY['public'] END",
	"current_setting":  "(SELECT setting FROM pg_catalog.pg_settings WHERE lower(name) = lower(_1))",

	"pg_backend_pid":          "(SELECT pid FROM pg_catalog.pg_stat_activity)",
	"pg_client_encoding":      "'UTF8'::text",
	"getdatabaseencoding":     "'UTF8'::text",
	"inet_server_addr":        noText, // as over a Unix socket
	"inet_client_addr":        noText,
	"inet_server_port":        "NULL::int8",
	"pg_my_temp_schema":       "0",
	"pg_is_other_temp_schema": "false",

	"pg_is_in_recovery":      "false",
	"pg_advisory_unlock_all": "''::text", // No lock can be taken.
	"pg_get_userbyid":        "_user",
	"pg_encoding_to_char":    "'UTF8'::text",
	"pg_tablespace_location": "''::text",

	"has_table_privilege":      privilege,
	"has_column_privilege":     privilege,
	"has_any_column_privilege": privilege,
	"has_schema_privilege":     privilege,
	"has_database_privilege":   privilege,
	"pg_has_role":              privilege,

	"pg_table_is_visible": "_1 NOT IN (SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace AND nspname = 'information_schema')",
	"format_type":         "(SELECT display_name FROM pg_catalog.pg_type WHERE oid = _1)",

	"pg_table_size":          size,
	"pg_relation_size":       size,
	"pg_total_relation_size": size,
	"pg_indexes_size":        "0",
	"pg_database_size":       "(SELECT coalesce(sum(bytes), 0) FROM pg_catalog.shardlog_datasets)",
	"pg_size_pretty": `CASE WHEN abs(_1) < 10240 THEN _1::int8 || ' bytes' WHEN abs(_1) < 10485248 THEN round(_1::numeric / 1024.0)::int8 || ' kB'
		WHEN abs(_1) < 10736893952 THEN round(_1::numeric / 1048576.0)::int8 || ' MB' WHEN abs(_1) < 10994579406848 THEN round(_1::numeric / 1073741824.0)::int8 || ' GB'
		ELSE round(_1::numeric / 1099511627776.0)::int8 || ' TB' END`,

	// These tell of things that no dataset has.
	"obj_description":                    noText,
	"col_description":                    noText,
	"shobj_description":                  noText,
	"pg_get_expr":                        noText,
	"pg_get_constraintdef":               noText,
	"pg_get_indexdef":                    noText,
	"pg_get_viewdef":                     noText,
	"pg_get_ruledef":                     noText,
	"pg_get_triggerdef":                  noText,
	"pg_get_partkeydef":                  noText,
	"pg_get_serial_sequence":             noText,
	"pg_get_statisticsobjdef_columns":    noText,
	"pg_get_function_result":             noText,
	"pg_get_function_arguments":          noText,
	"pg_get_function_identity_arguments": noText,
	"pg_relation_is_publishable":         "false",
	"_pg_expandarray":                    "NULL",

	// A cast of a name to one of the reg types calls the first of a pair, and a cast of an OID the second.
	"to_regclass": `coalesce(nullif(regexp_replace(_1, '^.*[^0-9].*$', ''), '')::int8, (SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE CASE WHEN _1 LIKE '%"%' THEN replace(_1, '"', '') ELSE lower(_1) END IN (relname, nspname || '.' || relname) ORDER BY nspname DESC LIMIT 1))`,
	"from_regclass":     "(SELECT relname FROM pg_catalog.pg_class WHERE oid = _1)",
	"to_regtype":        "(SELECT oid FROM pg_catalog.pg_type WHERE replace(lower(_1), 'pg_catalog.', '') IN (typname, display_name))",
	"from_regtype":      "format_type(_1)",
	"to_regnamespace":   "(SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = _1)",
	"from_regnamespace": "(SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = _1)",
	"to_regrole":        "(SELECT oid FROM pg_catalog.pg_roles WHERE rolname = _1)",
	"from_regrole":      "_user",
	"to_regproc":        "replace(_1, 'pg_catalog.', '')",
	"from_regproc":      "(SELECT proname FROM pg_catalog.pg_proc WHERE oid = _1)",
	ProcedureOID:        "coalesce((SELECT oid FROM pg_catalog.pg_proc WHERE proname = _1), 0)",
}
