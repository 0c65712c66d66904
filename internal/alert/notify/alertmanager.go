package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
)

const (
	// unknownAlert is the alert that fires while a rule is unknown.
	unknownAlert = "ShardlogRuleUnknown"
	// Lease is how long an Alertmanager keeps an alert firing without hearing of it again.
	// It is long, so that an outage of this cluster does not look like a recovery.
	Lease = 2 * time.Hour
	// noticeLease is short, because no end is owed for a notice.
	noticeLease = time.Minute
	// takenPrefix goes before a name that another label has already.
	takenPrefix = "exported_"
)

// postableAlert is an item of the body of Alertmanager's POST /api/v2/alerts.
type postableAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt,omitzero"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// alertmanagerBody is the JSON array of some alerts, which it encodes one at a time as it is read. Each
// repeats the rule's annotations, so the whole can be many megabytes for each target of each rule.
type alertmanagerBody struct {
	ctx       context.Context
	messages  []Message
	now       time.Time
	publicURL string
	encoded   int // how many of the messages
	unread    bytes.Buffer
}

func (b *alertmanagerBody) Read(p []byte) (int, error) {
	if b.unread.Len() == 0 && b.encoded < len(b.messages) {
		separator := byte(',')
		if b.encoded == 0 {
			separator = '['
		}
		b.unread.WriteByte(separator)
		encoder := json.NewEncoder(&b.unread)
		encoder.SetEscapeHTML(false)
		m := b.messages[b.encoded]
		a := m.postable(b.now)
		a.GeneratorURL = m.link(b.publicURL)
		if err := cmp.Or(b.ctx.Err(), encoder.Encode(a)); err != nil {
			return 0, err
		}
		b.encoded++
		if b.encoded == len(b.messages) {
			b.unread.WriteByte(']')
		}
	}
	return b.unread.Read(p)
}

func (m Message) postable(now time.Time) postableAlert {
	a := postableAlert{
		Labels:      map[string]string{"alertname": m.rule.ID.Name, "tenant": m.rule.TenantName},
		Annotations: map[string]string{},
	}
	switch m.change.State {
	case rules.Unknown, rules.Known, rules.Withdrawn:
		a.Labels["alertname"], a.Labels["rule"] = unknownAlert, m.rule.ID.Name
	}
	if m.set.Error != "" {
		a.Annotations["error"] = m.set.Error
	}
	labels := PlainLabels(m.change.Labels)
	if labels != m.change.Labels {
		a.Labels[namesLabel] = namesIn(labels)
	}
	addAll(a.Labels, labels)
	if name := rules.AlertName(m.rule.ID.Name, labels); name != m.rule.ID.Name && m.isOfAnAlert() {
		a.Labels[rules.RuleLabel] = name
		delete(a.Labels, takenPrefix+rules.RuleLabel) // which addAll made of it
	}
	addAll(a.Annotations, string(encode(m.annotations())))
	addAll(a.Annotations, m.values())

	// A time that is ahead of the Alertmanager's clock would leave a resolved alert firing.
	changed := now
	if at := max(m.set.Now, m.change.Start); at != 0 && at.Std().Before(now) {
		changed = at.Std()
	}
	switch start := m.change.Start; {
	case m.notice:
		a.StartsAt, a.EndsAt = changed, now.Add(noticeLease)
	case m.change.Released && start != 0 && !start.Std().After(changed):
		a.StartsAt, a.EndsAt = start.Std(), now.Add(Lease)
	case !m.change.State.IsEnd():
		a.StartsAt, a.EndsAt = changed, now.Add(Lease)
	case start != 0 && !start.Std().After(changed):
		a.StartsAt, a.EndsAt = start.Std(), changed // without it, a repeat would start at its end
	default:
		a.EndsAt = changed
	}
	return a
}

// WithoutSharedEnds leaves out the end of each alert that an Alertmanager can't tell from another that fires.
// MarkAmbiguous keeps the alerts of one answer apart, but not those from before and after a rule's
// columns were renamed, nor those that an earlier build began. Such an alert must fire for as long as any of them does.
func WithoutSharedEnds(rule *rules.Rule, batch []Message) []Message {
	isEnd := func(m Message) bool { return m.change.State == rules.Resolved }
	if !slices.ContainsFunc(batch, isEnd) {
		return batch
	}
	firing := map[string][]string{} // the alerts' own labels, by identity
	for _, m := range Active(rule, rule.Alerts, "") {
		firing[m.identity()] = append(firing[m.identity()], m.change.Labels)
	}
	return slices.DeleteFunc(slices.Clone(batch), func(m Message) bool {
		return isEnd(m) && slices.ContainsFunc(firing[m.identity()], func(labels string) bool { return labels != m.change.Labels })
	})
}

// Ends describes those of some ends whose alerts do not fire now, as an Alertmanager tells them apart.
// current is the rule that now has the same names. It differs from rule only once rule's tenant has been dropped.
func Ends(rule, current *rules.Rule, ends []rules.End, annotations string) []Message {
	firing := map[string]bool{}
	for _, m := range Active(current, current.Alerts, "") {
		firing[m.identity()] = true
	}
	var messages []Message
	for _, end := range ends {
		m := Message{Seq: end.Seq, rule: rule, set: &rules.ChangeSet{Now: end.Now, Annotations: annotations}, change: end.Change}
		if len(firing) == 0 || !firing[m.identity()] {
			messages = append(messages, m)
		}
	}
	return messages
}

// identity is what an Alertmanager tells alerts apart by.
func (m Message) identity() string {
	m.set, m.change.Values = new(rules.ChangeSet), "" // annotations are no part of it, and can be many
	labels := m.postable(time.Time{}).Labels
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	text, _ := json.Marshal(labels) // they are strings
	return string(text)
}

// addAll adds the members of a JSON object under names that Alertmanager takes. A name that
// is taken gets the prefix "exported_", as in Prometheus, so that alerts which differ only
// in that label stay apart. Past maxPrefixes it gets a number instead, or a thousand names that
// all become "_" would grow to megabytes.
func addAll(to map[string]string, objectJSON string) {
	var members map[string]any
	decoder := json.NewDecoder(strings.NewReader(objectJSON))
	decoder.UseNumber()
	_ = decoder.Decode(&members) // it is an object, or empty
	const maxPrefixes = 4
	isTaken := func(name string) bool { _, taken := to[name]; return taken }
	number := 0
	for _, original := range slices.Sorted(maps.Keys(members)) {
		name := labelName(original)
		for prefixes := 0; isTaken(name) && prefixes < maxPrefixes; prefixes++ {
			name = takenPrefix + name
		}
		for isTaken(name) {
			number++
			name = fmt.Sprintf("%s_%d", labelName(original), number)
		}
		switch v := members[original].(type) {
		case string:
			to[name] = v
		case json.Number:
			to[name] = v.String()
		}
	}
}

// labelName makes a name match [a-zA-Z_][a-zA-Z0-9_]*.
func labelName(name string) string {
	name = strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' || r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' {
			return r
		}
		return '_'
	}, name)
	if name == "" || name[0] <= '9' {
		return "_" + name
	}
	return name
}
