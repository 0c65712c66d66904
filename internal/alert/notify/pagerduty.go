package notify

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/rules"
)

const (
	// pagerDutyURL is where events go unless their target has a URL. The operator must still allow it.
	pagerDutyURL = "https://events.pagerduty.com/v2/enqueue"
	// summaryAnnotation is the annotation that people read first.
	summaryAnnotation = "summary"

	maxSummaryBytes = 1024
	// maxDetailBytes keeps an event within PagerDuty's 512 KB, also if every byte of its three lists is escaped.
	maxDetailBytes = 24 << 10
)

// URLOf returns what is called for an address.
func URLOf(to rules.Address) string {
	if to.Type == PagerDuty {
		return cmp.Or(to.URL, pagerDutyURL)
	}
	return to.URL
}

// pagerDutyBody is an event of the Events API v2.
func (m Message) pagerDutyBody(routingKey, publicURL string) []byte {
	event := map[string]any{"routing_key": routingKey, "dedup_key": m.dedupKey(), "event_action": "resolve"}
	if m.change.State.IsEnd() {
		return encode(event)
	}
	labels, annotations := m.labels(), pairsOf(string(encode(m.annotations())))
	summary := cmp.Or(strings.TrimSpace(template.TextOf(annotations, summaryAnnotation)), m.headline())
	if m.change.State == rules.Unknown {
		summary, annotations = m.rule.ID.Name+" is unknown: "+m.set.Error, nil
	}
	severity := template.TextOf(labels, "severity")
	if !slices.Contains([]string{"error", "warning", "info"}, severity) {
		severity = "critical"
	}
	event["event_action"], event["client"] = "trigger", "Shardlog"
	event["payload"] = map[string]any{
		"summary": template.Clip(summary, maxSummaryBytes), "severity": severity, "source": m.rule.TenantName, "class": m.rule.ID.Name,
		"timestamp": m.set.Now.Std().Format(time.RFC3339),
		"custom_details": map[string]any{
			"id": m.id(), "seq": m.Seq, "labels": clipAll(labels), "values": clipAll(pairsOf(m.values())), "annotations": clipAll(annotations),
		},
	}
	if link := m.link(publicURL); link != "" {
		event["client_url"], event["links"] = link, []map[string]string{{"href": link, "text": "Open in Shardlog"}}
	}
	return encode(event)
}

// dedupKey is that of one stretch of an alert's firing, or of a rule's being unknown, so that an end which comes late
// or twice can't close the next, nor another cluster's. Before cluster version 3, the latter has one key for good.
func (m Message) dedupKey() string { return fmt.Sprintf("%s/%x", m.rule.ID.Name, m.keyHash()) }

func (m Message) keyHash() rules.DedupKey {
	if m.key != (rules.DedupKey{}) {
		return m.key
	}
	subject := fmt.Sprint(m.rule.ID)
	if m.isOfAnAlert() {
		subject = fmt.Sprint(subject, cmp.Or(m.change.Start, m.set.Now), m.change.Labels)
	} else if m.change.Outage != 0 {
		subject = fmt.Sprint(subject, m.change.Outage)
	}
	return xxh3.HashString128(subject).Bytes()
}

// ResolveKeys returns PagerDuty's keys of the ends among some changes. It leaves out one whose repeat could close a later alert.
func ResolveKeys(changes []Message) (keys []rules.DedupKey) {
	for _, m := range changes {
		if m.IsEnd() && (m.isOfAnAlert() || m.change.Outage != 0) {
			keys = append(keys, m.keyHash())
		}
	}
	return keys
}

// OutageKey returns PagerDuty's key for a stretch of a rule's being unknown.
func OutageKey(rule rules.ID, name uint64) rules.DedupKey {
	return Message{rule: &rules.Rule{ID: rule}, change: rules.Change{State: rules.Unknown, Outage: name}}.keyHash()
}

// Resolve returns as much of an end as PagerDuty needs.
func Resolve(rule rules.ID, key rules.DedupKey) Message {
	return Message{rule: &rules.Rule{ID: rule}, set: new(rules.ChangeSet), change: rules.Change{State: rules.Resolved}, key: key}
}

// clipAll returns as much of some pairs as fits in maxDetailBytes.
func clipAll(pairs []template.Pair) map[string]string {
	object, capacity := map[string]string{}, maxDetailBytes
	for _, p := range pairs {
		capacity -= len(p.Name) + 1
		if capacity > 0 {
			object[p.Name] = template.Clip(p.Text, capacity/2)
			capacity -= len(object[p.Name])
		}
	}
	return object
}
