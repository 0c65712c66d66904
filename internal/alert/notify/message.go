// Package notify puts a rule's changes into the words of webhooks, Alertmanager, Slack and PagerDuty,
// and sends them to the addresses that the operator allows.
package notify

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// The types of target.
const (
	Webhook      = "webhook"
	Alertmanager = "alertmanager"
	Slack        = "slack"
	PagerDuty    = rules.PagerDuty
)

// Types lists them.
var Types = []string{Webhook, Alertmanager, Slack, PagerDuty}

// Message is one change. It is a pure function of the log, so every node sends the same.
type Message struct {
	Seq      uint64
	Recorded logtypes.Time

	rule   *rules.Rule
	set    *rules.ChangeSet
	change rules.Change
	notice bool
	// key is set in a bare resolve, which has no change to make it from.
	key rules.DedupKey
}

// Messages lists the changes in some of a rule's sets.
func Messages(rule *rules.Rule, sets []rules.ChangeSet) []Message {
	var messages []Message
	for _, set := range sets {
		for i, change := range set.Changes {
			messages = append(messages, Message{Seq: set.First + uint64(i), Recorded: set.Recorded, rule: rule, set: &set, change: change})
		}
	}
	return messages
}

// Notice says that a rule is unknown, before the log has taken the record of that. Its Seq is 0.
func Notice(rule *rules.Rule, record *rules.Evaluation) Message {
	set := &rules.ChangeSet{Now: record.Now, Annotations: record.Annotations, Error: record.Error}
	return Message{Recorded: record.Now, rule: rule, set: set, change: rules.Change{State: rules.Unknown, Labels: record.Labels, Outage: record.Outage}, notice: true}
}

// Active describes what fires now as if each alert had just fired.
func Active(rule *rules.Rule, alerts []rules.Alert, annotations string) []Message {
	return ActiveFor(rules.Target{}, rule, alerts, annotations)
}

// ActiveFor leaves out what a target has yet to be told.
func ActiveFor(to rules.Target, rule *rules.Rule, alerts []rules.Alert, annotations string) []Message {
	var messages []Message
	for _, a := range alerts {
		if a.Firing && !a.Silenced && to.MayKnow(a.Untold) {
			set := &rules.ChangeSet{Now: a.Since, Annotations: annotations}
			change := rules.Change{State: rules.Firing, Labels: a.Labels, Values: a.Values, Start: a.Start}
			messages = append(messages, Message{rule: rule, set: set, change: change})
		}
	}
	if rule.Error != "" && !rule.UnknownSilenced && to.MayKnow(rule.UnknownUntold) {
		set := &rules.ChangeSet{Annotations: annotations, Error: rule.Error}
		messages = append(messages, Message{rule: rule, set: set, change: rules.Change{State: rules.Unknown, Labels: rule.UnknownLabels, Outage: rule.Outage}})
	}
	return messages
}

// id includes the record's time, since a cluster that is restored from a backup uses
// numbers again for other changes.
func (m Message) id() string {
	hash := xxh3.HashString128(fmt.Sprint(m.rule.ID, m.Seq, m.Recorded)).Bytes()
	return fmt.Sprintf("%x", hash[:])
}

// Erased reports whether the change has lost labels that came from deleted events.
func (m Message) Erased() bool { return m.change.Erased() }

// IsFor reports whether the change is one to send to a target.
func (m Message) IsFor(t rules.Target) bool { return t.Gets(m.Seq, m.change) }

// IsEnd reports whether it ends an alert, or a rule's being unknown.
func (m Message) IsEnd() bool { return m.change.State.IsEnd() }

// IsOfPresentOutage reports whether it is about the stretch for which its rule is unknown, as of the reading that it came from.
func (m Message) IsOfPresentOutage() bool {
	return m.change.Outage != 0 && m.change.Outage == m.rule.Outage
}

// link returns the address of the rule's page at the change's time, or nothing without the cluster's public URL.
func (m Message) link(publicURL string) string {
	if publicURL == "" {
		return ""
	}
	link := strings.TrimSuffix(publicURL, "/") + "/#view=alerts&rule=" + url.QueryEscape(m.rule.ID.Name)
	if m.set.Now != 0 {
		link += "&at=" + m.set.Now.Std().Format(time.RFC3339)
	}
	if m.Seq != 0 {
		link += fmt.Sprint("&seq=", m.Seq)
	}
	return link
}

// values are empty but in a firing. An end may have them only for its annotations.
func (m Message) values() string {
	if m.Erased() || m.change.State != rules.Firing {
		return ""
	}
	return PlainValues(m.change.Values)
}

// JSON is the body that a webhook gets.
func (m Message) JSON(publicURL string) []byte {
	body := struct {
		ID          string                               `json:"id"`
		Seq         uint64                               `json:"seq"`
		Tenant      string                               `json:"tenant"`
		Rule        string                               `json:"rule"`
		State       string                               `json:"state"`
		Labels      json.RawMessage                      `json:"labels"`
		Values      json.RawMessage                      `json:"values"`
		Annotations map[string]string                    `json:"annotations,omitempty"`
		Now         time.Time                            `json:"now"`
		Positions   map[logtypes.Shard]logtypes.Position `json:"positions,omitzero"`
		Error       string                               `json:"error,omitempty"`
		Reason      string                               `json:"reason,omitempty"`
		Erased      bool                                 `json:"erased,omitempty"`
		Silenced    bool                                 `json:"silenced,omitempty"`
		URL         string                               `json:"url,omitempty"`
	}{
		ID: m.id(), Seq: m.Seq, Tenant: m.rule.TenantName, Rule: m.rule.ID.Name, State: m.change.State.String(),
		Labels: object(PlainLabels(m.change.Labels)), Values: object(m.values()), Annotations: m.annotations(),
		Now: m.set.Now.Std(), Error: m.set.Error, Erased: m.Erased(), Silenced: m.change.Silenced, URL: m.link(publicURL),
	}
	if m.change.State == rules.Withdrawn {
		body.State = rules.Known.String()
	}
	switch {
	case m.IsEnd():
	case m.change.For == rules.Everyone:
		body.Reason = "rollback"
	case m.change.For != 0:
		body.Reason = "target_added"
	case m.change.Released:
		body.Reason = "silence_ended"
	}
	switch {
	case m.set.Deleted:
		body.Reason = "deleted"
	case m.set.Unverified:
		body.Reason = "unverified"
	case m.set.Erasure:
		body.Reason = "events_deleted"
	case m.Seq == 0 && m.IsEnd():
		body.Reason = "notice_ended"
	case m.set.Error == "":
		body.Positions = PositionsByShard(m.set.Positions)
	}
	return encode(body)
}

func encode(body any) []byte {
	var buf bytes.Buffer
	encoder := json.NewEncoder(&buf)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(body) // the raw parts were encoded by the evaluator
	return bytes.TrimSpace(buf.Bytes())
}

func object(text string) json.RawMessage { return json.RawMessage(cmp.Or(text, "{}")) }

// PositionsByShard returns positions as answers have them.
func PositionsByShard(positions []rules.ShardPosition) map[logtypes.Shard]logtypes.Position {
	byShard := make(map[logtypes.Shard]logtypes.Position, len(positions))
	for _, p := range positions {
		byShard[p.Shard] = p.Position
	}
	return byShard
}

// NextBatch returns the first messages of a list that go in one call. For a webhook and for
// PagerDuty that is one. For Slack it is some of one record. An Alertmanager takes all, in their order.
func NextBatch(targetType string, messages []Message) []Message {
	if targetType == Alertmanager {
		return messages
	}
	n := 1
	for targetType == Slack && n < min(len(messages), changesPerSlackMessage) && messages[n].set == messages[0].set {
		n++
	}
	return messages[:n]
}

// Happened returns when the change came about. Recorded is a stamp, which may trail that by any amount.
// It may also be far ahead, since a rewind leaves it as it is: the change's id is made of it.
func (m *Message) Happened() logtypes.Time {
	return min(max(m.Recorded, m.set.Now), m.set.Now.Add(longestEvaluation))
}

// longestEvaluation is more than the time from an answer's now() to its record.
const longestEvaluation = 5 * time.Minute
