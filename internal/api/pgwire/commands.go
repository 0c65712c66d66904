package pgwire

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// command is a statement that the session answers itself.
type command struct {
	columns         []column
	tag             string
	endsTransaction bool
	run             func(context.Context) ([][]value.Value, error)
}

// maxCommandBytes is more than any driver's or Grafana's statement.
const maxCommandBytes = 8 << 10

// setting is one of PostgreSQL's that clients look at.
type setting struct {
	name, value string
	// reported ones are sent to the client unasked.
	reported bool
	// accepts matches what SET may be given. Unless changes is set, that means the same as value.
	accepts string
	changes bool
}

var settings = []setting{
	{name: "server_version", value: "16.0 (Shardlog)", reported: true},
	{name: "server_version_num", value: "160000"},
	{name: "server_encoding", value: "UTF8", reported: true},
	{name: "client_encoding", value: "UTF8", reported: true, accepts: "utf-?8|unicode|sql_ascii"},
	{name: "DateStyle", value: "ISO, MDY", reported: true, accepts: "iso.*"},
	{name: "IntervalStyle", value: "postgres", reported: true, accepts: "postgres"},
	{name: "TimeZone", value: "UTC", reported: true, accepts: `(etc/)?(utc|gmt)|z|[+-]?00?(:00)?`},
	{name: "integer_datetimes", value: "on", reported: true},
	{name: "standard_conforming_strings", value: "on", reported: true, accepts: "on"},
	{name: "transaction_isolation", value: "read committed", accepts: "read committed"},
	{name: "transaction_read_only", value: "on", accepts: ".*"},
	{name: "default_transaction_read_only", value: "on", accepts: ".*"},
	{name: "search_path", value: "public", accepts: ".*"},
	{name: "extra_float_digits", value: "1", accepts: ".*"},
	{name: "application_name", accepts: ".*", changes: true},
	{name: "client_min_messages", value: "notice", accepts: `debug\d?|log|notice|warning|error`, changes: true},
	{name: "statement_timeout", value: "0", accepts: `\d{1,9} ?(ms|s|min|h)?`, changes: true},
}

func findSetting(name string) (setting, error) {
	i := slices.IndexFunc(settings, func(s setting) bool { return strings.EqualFold(s.name, name) })
	if i < 0 {
		return setting{}, errorf(noSuchSetting, "unrecognized configuration parameter %.63q", name)
	}
	return settings[i], nil
}

func (s *session) setting(name string) string {
	def, _ := findSetting(name)
	return cmp.Or(s.settings[def.name], def.value)
}

func (s *session) set(name, to string) error {
	def, err := findSetting(name)
	if err != nil {
		return err
	}
	if to == "default" {
		s.settings[def.name] = s.initial[def.name]
		return nil
	}
	if ok, _ := regexp.MatchString("^("+def.accepts+")$", to); !ok || def.accepts == "" {
		return errorf(notSupported, "%s cannot be %.63q here: it is %q", def.name, to, s.setting(name))
	}
	if def.changes {
		s.settings[def.name] = to
	}
	return nil
}

// greet takes what settings it can. Drivers send their own time zone and the like
// unasked, so the others are no error: the client is told what holds instead.
func (s *session) greet(asked map[string]string) {
	for name, to := range asked {
		_ = s.set(name, strings.ToLower(to))
	}
	for _, option := range strings.Fields(strings.ToLower(asked["options"])) {
		name, to, _ := strings.Cut(strings.TrimLeft(strings.TrimPrefix(option, "-c"), "-"), "=")
		_ = s.set(name, to)
	}
	s.initial = maps.Clone(s.settings)
	for _, def := range settings {
		if def.reported {
			s.wire.Send(&pgproto3.ParameterStatus{Name: def.name, Value: def.value})
		}
	}
}

// timeout is zero for the node's default.
func (s *session) timeout() time.Duration {
	text := strings.NewReplacer(" ", "", "min", "m").Replace(s.setting("statement_timeout"))
	d, err := time.ParseDuration(text)
	if err != nil {
		d, _ = time.ParseDuration(text + "ms")
	}
	return d
}

// lazily spares the nodes that have no PostgreSQL clients the compiling.
func lazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

var (
	setForm      = lazily(`^set (?:session |local )?(time zone |[\w.]+(?: ?= ?| to ))(.+)$`)
	functionForm = lazily(`^select (?:pg_catalog\.)?(version|current_schema|current_database|current_user|session_user)(?:\(\))?(?: as "?(\w+)"?)?$`)
	settingForm  = lazily(`^select (?:pg_catalog\.)?current_setting\('(\w+)'\)(?: as "?(\w+)"?)?$`)
	tableLiteral = lazily(`(?:parse_ident\(|table_name\)? ?= ?)'([^']*)'`)
)

func normalize(text string) string {
	if len(text) > maxCommandBytes {
		return "?"
	}
	return strings.ToLower(strings.Join(strings.Fields(text), " "))
}

func action(tag string, do func() error) *command {
	return &command{tag: tag, run: func(context.Context) ([][]value.Value, error) { return nil, do() }}
}

func constant(c column, values ...value.Value) *command {
	return &command{columns: []column{c}, run: func(context.Context) ([][]value.Value, error) {
		return slices.Collect(slices.Chunk(values, 1)), nil
	}}
}

// command recognizes what drivers send by themselves, or returns nil.
func (s *session) command(original string) *command {
	text := normalize(original)
	verb, rest, _ := strings.Cut(text, " ")
	switch verb {
	case "":
		return action("", func() error { return nil })
	case "select":
		return s.introspection(text)
	case "show":
		return s.show(strings.NewReplacer("time zone", "timezone", "transaction isolation level", "transaction_isolation").Replace(rest), "")
	case "begin", "start":
		return action("BEGIN", func() error {
			if err := checkIsolation(rest); err != nil {
				return err
			}
			s.transaction = inTransaction
			return nil
		})
	case "commit", "end", "rollback", "abort":
		if rest != "" && rest != "work" && rest != "transaction" {
			return nil
		}
		c := action("ROLLBACK", func() error { s.transaction = idle; return nil })
		if c.endsTransaction = true; (verb == "commit" || verb == "end") && s.transaction != aborted {
			c.tag = "COMMIT"
		}
		return c
	case "set":
		if m := setForm().FindStringSubmatch(text); m != nil {
			name := strings.ReplaceAll(strings.TrimRight(strings.TrimSuffix(m[1], " to "), " ="), " ", "")
			return action("SET", func() error { return s.set(name, strings.Trim(m[2], `'"`)) })
		} else if strings.HasPrefix(rest, "transaction ") || strings.HasPrefix(rest, "session characteristics ") {
			return action("SET", func() error { return checkIsolation(rest) })
		}
	case "reset", "discard", "deallocate":
		return action(strings.ToUpper(verb), func() error { return s.forget(verb, strings.TrimPrefix(rest, "prepare ")) })
	}
	return nil
}

func checkIsolation(modes string) error {
	if strings.Contains(modes, "serializable") || strings.Contains(modes, "repeatable") {
		return errorf(notSupported, "only READ COMMITTED is supported: each statement sees the latest events")
	}
	return nil
}

func (s *session) forget(verb, what string) error {
	if verb == "reset" && what != "all" {
		return s.set(what, "default")
	}
	if verb != "deallocate" && what == "all" {
		s.settings = maps.Clone(s.initial)
	}
	for name := range s.statements {
		if verb != "reset" && what == "all" || verb == "deallocate" && strings.EqualFold(name, strings.Trim(what, `"`)) {
			s.dropStatement(name)
		}
	}
	return nil
}

func (s *session) show(name, as string) *command {
	def, err := findSetting(name)
	if err != nil {
		return action("SHOW", func() error { return err })
	}
	c := constant(column{cmp.Or(as, def.name), pgtype.TextOID}, value.String(s.setting(name)))
	if as == "" {
		c.tag = "SHOW"
	}
	return c
}

// introspection matches whole statements only.
func (s *session) introspection(text string) *command {
	switch text {
	case "select current_setting('server_version_num')::int/100 as version":
		return constant(column{"version", pgtype.Int8OID}, value.Int(1600))
	case "select extversion from pg_extension where extname = 'timescaledb'":
		return constant(column{"extversion", pgtype.TextOID})
	}
	if m := settingForm().FindStringSubmatch(text); m != nil {
		return s.show(m[1], cmp.Or(m[2], "current_setting"))
	}
	if m := functionForm().FindStringSubmatch(text); m != nil {
		answer := cmp.Or(map[string]string{"version": "PostgreSQL " + s.setting("server_version"), "current_schema": "public"}[m[1]], s.user)
		return constant(column{cmp.Or(m[2], m[1]), pgtype.TextOID}, value.String(answer))
	}
	return nil
}

// catalog recognizes Grafana's and psql's listings by their shape, or returns nil.
// They are full of subqueries about the search path, which here has one schema.
func (s *session) catalog(original string) *command {
	text := normalize(original)
	has := func(parts ...string) bool {
		return strings.HasPrefix(text, "select ") && !slices.ContainsFunc(parts, func(p string) bool { return !strings.Contains(text, p) })
	}
	switch {
	case has(`as "column"`, `as "type"`, "from information_schema.columns"):
		if m := tableLiteral().FindStringSubmatch(text); m != nil {
			return s.listFields(strings.TrimPrefix(strings.ReplaceAll(m[1], `"`, ""), "public."))
		}
	case has(`as "table"`, "from information_schema.tables"):
		return s.listDatasets([]string{"table"}, func(name string) []string { return []string{sql.QuoteName(name)} })
	case has("schema_name", "from information_schema.schemata"):
		name := "schema_name"
		if has(`as "schema"`) {
			name = "schema"
		}
		return constant(column{name, pgtype.TextOID}, value.String("public"))
	case has(`as "schema"`, `as "owner"`, "from pg_catalog.pg_class c", "c.relkind in ('r'") && !has("operator(pg_catalog.~)"):
		return s.listDatasets([]string{"Schema", "Name", "Type", "Owner"}, func(name string) []string {
			return []string{"public", name, "table", s.user}
		})
	}
	return nil
}

func textRow(texts ...string) []value.Value {
	row := make([]value.Value, len(texts))
	for i, text := range texts {
		row[i] = value.String(text)
	}
	return row
}

func (s *session) listDatasets(headings []string, row func(name string) []string) *command {
	c := &command{run: func(ctx context.Context) (rows [][]value.Value, err error) {
		names, err := s.server.cfg.Reads.Datasets(ctx, s.tenant)
		for _, name := range names {
			rows = append(rows, textRow(row(name)...))
		}
		return rows, err
	}}
	for _, name := range headings {
		c.columns = append(c.columns, column{name, pgtype.TextOID})
	}
	return c
}

var catalogTypes = map[value.Type]string{
	value.TypeBool: "boolean", value.TypeNumber: "numeric", value.TypeTime: "timestamp with time zone",
}

func (s *session) listFields(dataset string) *command {
	columns := []column{{"column", pgtype.TextOID}, {"type", pgtype.TextOID}}
	return &command{columns: columns, run: func(ctx context.Context) (rows [][]value.Value, err error) {
		d, err := s.server.cfg.Reads.Describe(ctx, s.tenant, dataset)
		if err != nil {
			return nil, err
		}
		for _, f := range d.Fields {
			rows = append(rows, textRow(sql.QuoteName(f.Name), cmp.Or(catalogTypes[typeOfField(f.Types)], "text")))
		}
		return rows, nil
	}}
}
