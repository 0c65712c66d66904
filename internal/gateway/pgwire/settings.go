package pgwire

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational/catalog"
)

// setting is one of PostgreSQL's that clients look at.
type setting struct {
	name, value string
	// reported ones are sent to the client unasked.
	reported bool
	// accepts matches what SET may be given, in lower case. Unless changes is set, that means the same as value.
	accepts string
	changes bool
}

var settings = []setting{
	{name: "server_version", value: catalog.ServerVersion, reported: true},
	{name: "server_version_num", value: catalog.ServerVersionNumber},
	{name: "server_encoding", value: "UTF8", reported: true},
	{name: "client_encoding", value: "UTF8", reported: true, accepts: "utf-?8|unicode|sql_ascii"},
	{name: "DateStyle", value: "ISO, MDY", reported: true, accepts: `iso(\s*,\s*(mdy|us|noneuro(pean)?))?`},
	{name: "IntervalStyle", value: "postgres", reported: true, accepts: "postgres"},
	{name: "TimeZone", value: "UTC", reported: true, accepts: `(etc/)?(utc|gmt|uct|universal|zulu)|z|(utc|gmt)?[+-]?00?(:00)?`, changes: true},
	{name: "integer_datetimes", value: "on", reported: true},
	{name: "standard_conforming_strings", value: "on", reported: true, accepts: "on"},
	{name: "transaction_isolation", value: "read committed", accepts: "read committed"},
	{name: "transaction_read_only", value: "on", accepts: ".*"},
	{name: "default_transaction_read_only", value: "on", accepts: ".*"},
	{name: "default_transaction_isolation", value: "read committed", accepts: "read committed"},
	{name: "max_identifier_length", value: "256"},
	{name: "max_index_keys", value: "32"},
	{name: "is_superuser", value: "off", reported: true},
	{name: "search_path", value: "public", accepts: ".*"},
	{name: "extra_float_digits", value: "1", accepts: ".*"},
	{name: "application_name", accepts: ".*", changes: true},
	{name: "client_min_messages", value: "notice", accepts: `debug\d?|log|notice|warning|error`, changes: true},
	{name: "statement_timeout", value: "0", accepts: `\d{1,9} ?(ms|s|min|h)?`, changes: true},
	{name: "role", value: "none", accepts: "none"},
	{name: "session_authorization", accepts: "default"},
	{name: "lc_collate", value: "C"},
	{name: "lc_ctype", value: "C"},
	{name: "max_connections", value: "256"},
	{name: "in_hot_standby", value: "off", reported: true},
	{name: "bytea_output", value: "hex", accepts: "hex|escape"},
	// These tune what is not here, so any value is as good as another.
	{name: "jit", value: "off", accepts: ".*"},
	{name: "lock_timeout", value: "0", accepts: ".*"},
	{name: "idle_in_transaction_session_timeout", value: "0", accepts: ".*"},
	{name: "idle_session_timeout", value: "1h", accepts: ".*"},
	{name: "row_security", value: "on", accepts: ".*"},
	{name: "synchronous_commit", value: "on", accepts: ".*"},
	{name: "synchronize_seqscans", value: "off", accepts: ".*"},
	{name: "escape_string_warning", value: "off", accepts: ".*"},
	{name: "check_function_bodies", value: "on", accepts: ".*"},
	{name: "work_mem", value: "4MB", accepts: ".*"},
	{name: "max_parallel_workers_per_gather", value: "0", accepts: ".*"},
	{name: "plan_cache_mode", value: "auto", accepts: ".*"},
	// psql prints every notice, so there it starts out off.
	{name: "shardlog.report_positions", value: "on", accepts: "on|off", changes: true},
	// Most clients never show a warning, so here an unknown field is an error by default.
	{name: "shardlog.unknown_fields", value: "error", accepts: "error|null", changes: true},
	{name: "shardlog.weighted", value: "on", accepts: "on|off", changes: true},
	{name: "shardlog.priority", value: "normal", accepts: "normal|alert", changes: true},
}

// An application may keep values of its own in settings with a dot in their names, within these bounds.
const maxChangedSettings, maxSettingBytes = 64, 1 << 10

func isCustomSetting(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(strings.ToLower(name), "shardlog.")
}

func findSetting(name string) (setting, error) {
	i := slices.IndexFunc(settings, func(s setting) bool { return strings.EqualFold(s.name, name) })
	if i >= 0 {
		return settings[i], nil
	}
	if isCustomSetting(name) {
		return setting{name: strings.ToLower(name), accepts: "(?s).*", changes: true}, nil
	}
	return setting{}, errorf(noSuchSetting, "unrecognized configuration parameter %.63q", name)
}

// sessionSettings are the values that a session has given to settings, by their names.
type sessionSettings struct {
	current map[string]string
	initial map[string]string // what RESET goes back to
	// During a transaction, these are what current becomes at its end. Otherwise they are nil.
	ifCommitted, ifRolledBack map[string]string
}

// begin comes before each statement. Outside a block, those that are sent together are one transaction.
func (s *sessionSettings) begin() {
	if s.ifCommitted == nil {
		s.ifCommitted, s.ifRolledBack = maps.Clone(s.current), maps.Clone(s.current)
	}
}

func (s *sessionSettings) end(commits bool) {
	if s.ifCommitted == nil {
		return
	}
	s.current = s.ifRolledBack
	if commits {
		s.current = s.ifCommitted
	}
	s.ifCommitted, s.ifRolledBack = nil, nil
}

func (s *sessionSettings) get(name string) string {
	def, _ := findSetting(name)
	return cmp.Or(s.current[def.name], def.value)
}

// set changes a setting. A local change lasts until the transaction ends.
func (s *sessionSettings) set(name, to string, local bool) error {
	def, err := findSetting(name)
	if err != nil {
		return err
	}
	_, isKnown := s.current[def.name]
	if len(name)+len(to) > maxSettingBytes || !isKnown && len(s.current) >= maxChangedSettings {
		return errorf(notSupported, "a session may change %d settings, each of %d bytes", maxChangedSettings, maxSettingBytes)
	}
	accepted, _ := regexp.MatchString("^("+def.accepts+")$", strings.ToLower(to))
	if !accepted || def.accepts == "" {
		return errorf(notSupported, "%s cannot be %.63q here: it is %q", def.name, to, s.get(name))
	}
	if def.name == "TimeZone" {
		to = def.value // It only takes other names for UTC.
	} else if def.name != "application_name" && !isCustomSetting(name) {
		to = strings.ToLower(to)
	}
	if def.changes {
		s.store(def.name, to, local)
	}
	return nil
}

func (s *sessionSettings) store(name, to string, local bool) {
	name, to = strings.Clone(name), strings.Clone(to) // Either may be a slice of a megabyte.
	s.current[name] = to
	if s.ifCommitted != nil && !local {
		s.ifCommitted[name] = to
	}
}

func (s *sessionSettings) reset(name string) error { return s.setDefault(name, false) }

func (s *sessionSettings) setDefault(name string, local bool) error {
	def, err := findSetting(name)
	_, isChanged := s.current[def.name]
	if isChanged {
		s.store(def.name, s.initial[def.name], local)
	}
	return err
}

func (s *sessionSettings) resetAll() {
	s.current = maps.Clone(s.initial)
	if s.ifCommitted != nil {
		s.ifCommitted = maps.Clone(s.initial)
	}
}

func (s *session) setting(name string) string { return s.settings.get(name) }

// Settings returns all of the session's settings, for the system catalog.
func (s *session) Settings() map[string]string {
	all := maps.Clone(s.settings.current)
	for _, def := range settings {
		all[def.name] = cmp.Or(all[def.name], def.value)
	}
	all["session_authorization"] = s.user
	return all
}

// Set is for set_config.
func (s *session) Set(name, to string, local bool) error { return s.settings.set(name, to, local) }

// OtherZone names the session's time zone, unless that is UTC. Only a login can have chosen another.
func (s *session) OtherZone() string {
	if name := s.settings.current["TimeZone"]; name != "UTC" {
		return name
	}
	return ""
}

// ProcessID is the number by which the client can cancel the session's statements.
func (s *session) ProcessID() int64 { return int64(s.id) }

var (
	// decisiveSetting matches those that a client counts on for the meaning of its answers.
	decisiveSetting = lazily(`(?i)^(timezone|datestyle|(default_)?transaction_isolation|statement_timeout|role|shardlog\..*)$`)
	// optionWord is one of the words of a login's options, in which a backslash escapes a space.
	optionWord = lazily(`(?s)(?:\\.|[^\s\\])+`)
	escaped    = lazily(`(?s)\\(.)`)
)

// takeSettings applies those of a login, and refuses it if one that a person asked for can't be met.
// Drivers send an encoding and the like unasked, so those are no error: the client is told what holds instead.
// JDBC, which shows itself by its DateStyle, so sends the machine's time zone. Such a session is let in,
// and each statement that depends on its zone is refused.
func (s *session) takeSettings(asked map[string]string) error {
	if asked["application_name"] == "psql" {
		_ = s.Set("shardlog.report_positions", "off", false)
	}
	for name, to := range asked {
		switch err := s.Set(name, to, false); {
		case err == nil || !decisiveSetting().MatchString(name):
		case name == "TimeZone" && asked["DateStyle"] != "":
			s.settings.store(name, to[:min(len(to), maxSettingBytes)], false)
		default:
			return err
		}
	}
	for _, option := range optionWord().FindAllString(asked["options"], -1) {
		if option == "-c" {
			continue
		}
		name, to, _ := strings.Cut(strings.TrimLeft(strings.TrimPrefix(escaped().ReplaceAllString(option, "$1"), "-c"), "-"), "=")
		if err := s.Set(strings.ReplaceAll(name, "-", "_"), to, false); err != nil {
			return err
		}
	}
	s.settings.initial = maps.Clone(s.settings.current)
	return nil
}

// greet tells the client what holds. Times are always sent in UTC.
func (s *session) greet() {
	if name := s.OtherZone(); name != "" {
		s.notify(warningLevel, warning, fmt.Sprintf("statements that depend on the time zone %.63q are refused: run SET TIME ZONE 'UTC', or use AT TIME ZONE", name))
	}
	for _, def := range settings {
		if def.reported {
			s.wire.Send(&pgproto3.ParameterStatus{Name: def.name, Value: def.value})
		}
	}
}

// timeout is zero for the node's default.
func (s *session) timeout() time.Duration {
	text := strings.NewReplacer(" ", "", "min", "m").Replace(s.setting("statement_timeout"))
	d, err := duration.Parse(text)
	if err != nil {
		d, _ = time.ParseDuration(text + "ms")
	}
	return d
}

var (
	setForm = lazily(`(?is)^set\s+(?:(local)\s+|session\s+)??(time\s+zone\s|session\s+authorization\s|[\w."]+(?:\s*=|\s+to\b)|names\s|schema\s|role\s)\s*(.+?)\s*$`)
	// settingName is the start of setForm's second group.
	settingName  = lazily(`^(?:time\s+zone|session\s+authorization|[\w."]+)`)
	zoneInterval = lazily(`(?i)^interval\s+('[^']*')[a-z\s]*$`)
)

// otherSettingNames are those that SET has a syntax of their own for.
var otherSettingNames = map[string]string{"time zone": "timezone", "session authorization": "session_authorization",
	"names": "client_encoding", "schema": "search_path"}

// setCommand returns nil if text is not a SET that it knows the form of.
func (s *session) setCommand(text string) *command {
	parts := setForm().FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return nil
	}
	local, to := parts[1] != "", zoneInterval().ReplaceAllString(parts[3], "$1")
	name := strings.ReplaceAll(settingName().FindString(normalize(parts[2])), `"`, "")
	name = cmp.Or(otherSettingNames[name], name)
	return action("SET", func() error {
		if strings.EqualFold(to, "default") || name == "timezone" && strings.EqualFold(to, "local") {
			return s.settings.setDefault(name, local)
		}
		return s.Set(name, unquoteSetting(to), local)
	})
}

func unquoteSetting(text string) string {
	for _, quote := range []string{`'`, `"`} {
		if len(text) >= 2 && strings.HasPrefix(text, quote) && strings.HasSuffix(text, quote) {
			return strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote)
		}
	}
	return text
}

func textColumns(names ...string) (columns []column) {
	for _, name := range names {
		columns = append(columns, column{name: name, oid: pgtype.TextOID})
	}
	return columns
}

func (s *session) show(name string) *command {
	if name == "all" {
		return &command{columns: textColumns("name", "setting", "description"), tag: "SHOW", run: s.showAll}
	}
	def, err := findSetting(strings.ReplaceAll(name, `"`, ""))
	if err != nil {
		return action("SHOW", func() error { return err })
	}
	return &command{columns: textColumns(def.name), tag: "SHOW", run: func(context.Context) ([][]value.Value, error) {
		setting, exists := s.Settings()[def.name]
		if !exists {
			return nil, errorf(noSuchSetting, "unrecognized configuration parameter %.63q", name)
		}
		return [][]value.Value{{value.String(setting)}}, nil
	}}
}

func (s *session) showAll(context.Context) (rows [][]value.Value, _ error) {
	all := s.Settings()
	ignoringCase := func(a, b string) int { return strings.Compare(strings.ToLower(a), strings.ToLower(b)) }
	for _, name := range slices.SortedFunc(maps.Keys(all), ignoringCase) {
		rows = append(rows, []value.Value{value.String(name), value.String(all[name]), value.String("")})
	}
	return rows, nil
}
