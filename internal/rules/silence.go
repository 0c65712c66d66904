package rules

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// The machine decides which changes are silenced as it records them, so every node agrees, and a
// silence holds from its own record on. Only a beginning is matched. Its end is silenced just if it was.
// An evaluator that finds the silence over records the beginning again, and that change is sent.

// RuleLabel is the name under which a silence matches a rule's name.
const RuleLabel = "alertname"

// OwnerLabel names the rule of an alert that goes out under another name, which it has as its RuleLabel.
// Prometheus lets rules share a name, and allows any text in one.
const OwnerLabel = "shardlog_rule"

// AlertName returns the name under which a rule's alert goes out.
func AlertName(rule, labelsJSON string) string {
	var labels map[string]string
	if strings.Contains(labelsJSON, OwnerLabel) {
		_ = json.Unmarshal([]byte(labelsJSON), &labels) // it is an object of strings
	}
	if labels[OwnerLabel] != rule {
		return rule
	}
	return cmp.Or(labels[RuleLabel], rule)
}

// Silence keeps the alerts that have some labels from being sent.
type Silence struct {
	Name string
	// Match has labels' values. An empty one also matches an alert that lacks the label.
	Match   map[string]string
	Until   logtypes.Time
	Comment string
	Defined logtypes.Position
}

// Equal ignores when the two were defined.
func (s Silence) Equal(other Silence) bool {
	return s.Until == other.Until && s.Comment == other.Comment && maps.Equal(s.Match, other.Match)
}

// Size is about the memory that it takes.
func (s Silence) Size() int {
	size := itemBytes + len(s.Name) + len(s.Comment)
	for name, text := range s.Match {
		size += itemBytes + len(name) + len(text)
	}
	return size
}

// Silences are a tenant's, by name. A list is replaced, never changed.
type Silences []Silence

// Muting silences every alert for as long as it is in force.
var Muting = Silences{{Until: math.MaxInt64}}

// Find returns the index of a name, or where it would go.
func (all Silences) Find(name string) (int, bool) {
	return slices.BinarySearchFunc(all, name, func(s Silence, name string) int { return cmp.Compare(s.Name, name) })
}

// InForce returns those that have not ended by a time.
func (all Silences) InForce(now logtypes.Time) Silences {
	return slices.DeleteFunc(slices.Clone(all), func(s Silence) bool { return s.Until <= now })
}

// Until returns the latest end of those that match a rule's alert under the rule's name or its own, or zero.
func (all Silences) Until(rule, labelsJSON string) logtypes.Time {
	until := all.untilUnder(rule, labelsJSON)
	if len(all) > 0 {
		if name := AlertName(rule, labelsJSON); name != rule {
			until = max(until, all.untilUnder(name, labelsJSON))
		}
	}
	return until
}

// matcher is Silences.Until, or what stood for it before cluster version 4.
type matcher func(rule, labelsJSON string) logtypes.Time

func (all Silences) untilUnder(rule, labelsJSON string) (until logtypes.Time) {
	var labels map[string]string
	for _, s := range all {
		if name, named := s.Match[RuleLabel]; s.Until <= until || named && name != rule {
			continue
		}
		if labels == nil {
			labels = map[string]string{}
			_ = json.Unmarshal([]byte(labelsJSON), &labels) // it is an object of strings, or empty
			labels[RuleLabel] = rule
		}
		matches := true
		for name, text := range s.Match {
			matches = matches && labels[name] == text
		}
		if matches {
			until = s.Until
		}
	}
	return until
}

// silence marks those of an answer's changes, and of the alerts after it, that are silenced. It
// leaves out the second firing of an alert that still is, or that is untold and has been silenced since.
func (r *ruleState) silence(changes []Change, after []Alert, silencedUntil matcher, now logtypes.Time) []Change {
	kept := changes[:0]
	for _, change := range changes {
		if change.State == Firing && silencedUntil(r.ID.Name, change.Labels) > now {
			i, _ := FindAlert(after, change.Labels)
			after[i].Silenced, after[i].Untold, change.Silenced = change.For == 0, change.For, true
		}
		if !change.Silenced || !change.Released {
			kept = append(kept, change)
		}
	}
	return kept
}

// PutSilence creates or replaces a silence, or deletes it if Until is zero. It also forgets those that have ended.
//
// Outcomes: Applied, Stale.
type PutSilence struct {
	Tenant  logtypes.TenantID
	Silence Silence
	// Seen is as in PutRule.
	Seen logtypes.Position
	// Now is the writer's time, since the record's stamp may trail.
	Now logtypes.Time
}

func (r *PutSilence) Code(c *codec.Codec, call []codec.Section) {
	codec.Number(c, &r.Tenant)
	codeSilence(c, &r.Silence)
	codec.Number(c, &r.Seen)
	codec.Signed(c, &r.Now)
	c.Sections(call...)
}

func (r *PutSilence) judge(m *Machine, at Entry) Outcome {
	t, s := m.tenant(r.Tenant), r.Silence
	old := Silence{Defined: t.removed}
	if i, exists := t.silences.Find(s.Name); exists {
		old = t.silences[i]
	}
	if old.Defined > r.Seen || old.Equal(s) {
		return Stale
	}
	if at.Overtaken {
		return Late
	}
	s.Defined = at.Position
	all := slices.DeleteFunc(slices.Clone(t.silences), func(other Silence) bool { return other.Name == s.Name })
	i, _ := all.Find(s.Name)
	all = slices.Insert(all, i, s)
	t.silences, t.silencesTouched = all.InForce(max(r.Now, at.Time)), at.Position
	if len(t.silences) < len(all) {
		t.removed = at.Position
	}
	lazymap.Put(&m.tenants, r.Tenant, t)
	t.audit(at, SilenceObject, s.Name, s.Until == 0)
	return Applied
}

// AskSilences asks for a tenant's silences. Some may have ended.
type AskSilences struct {
	Tenant logtypes.TenantID

	Silences Silences
}

func (q *AskSilences) CodeQuestion(c *codec.Codec) { codec.Number(c, &q.Tenant) }
func (q *AskSilences) answer(m *Machine)           { q.Silences = m.tenant(q.Tenant).silences }
func (q *AskSilences) CodeAnswer(c *codec.Codec)   { codeSilences(c, &q.Silences) }

func codeSilence(c *codec.Codec, s *Silence) {
	c.Text(&s.Name)
	codec.Table(c, &s.Match, cmp.Compare, func(c *codec.Codec, name, text *string) {
		c.Text(name)
		c.Text(text)
	})
	codec.Signed(c, &s.Until)
	c.Text(&s.Comment)
	codec.Number(c, &s.Defined)
}

func codeSilences(c *codec.Codec, all *Silences) { codec.List(c, (*[]Silence)(all), codeSilence) }
