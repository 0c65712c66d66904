package sql

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// Statements run in UTC, and PostgreSQL runs them in the session's time zone. A client may be unable
// to ask for UTC when it connects, as JDBC is. So the planner notes each place where PostgreSQL would
// consult that zone, and such a session's statement is refused if it has one.

// ZoneUse is such a place.
type ZoneUse struct {
	What string
	// SameIn, if set, reports whether a zone is sure to give the result that UTC gives.
	SameIn func(*zone.Zone) bool
}

// ZoneRefusal returns an error if PostgreSQL could give other rows in a session of the named time zone. "" is UTC.
func (p *Plan) ZoneRefusal(name string) error {
	if name == "" {
		return nil
	}
	z := ZoneOf(value.String(name))
	for _, use := range p.ZoneUses {
		if use.SameIn == nil || z == nil || !use.SameIn(z) {
			return DependsOnZone(use.What, name)
		}
	}
	return nil
}

// DependsOnZone is the refusal of something whose meaning depends on the session's zone.
func DependsOnZone(what, name string) error {
	return Errorf("%s depends on the session's time zone, %.63q, and statements run only in UTC here: run SET TIME ZONE 'UTC' first, "+
		"or name the zone with AT TIME ZONE, give each time its offset, and write intervals in hours", what, name)
}

// NamesInstant reports whether the text of a time says how far it is from UTC.
func NamesInstant(text string) bool {
	text = strings.ToLower(strings.TrimSpace(text))
	_, _, namesZone := CutZone(text)
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(text, suffix) }
	return namesZone || WithoutOffset(text) != text || slices.ContainsFunc([]string{"z", "utc", "gmt", "epoch", "infinity", "now"}, hasSuffix)
}
