package notify

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Slack takes about one message a second, and cuts one off at 40,000 characters. So changes share a message, and each has a part of it.
const (
	changesPerSlackMessage = 10
	maxSlackHeadlineBytes  = 1000
	maxSlackDetailBytes    = 2000
)

var slackIcons = map[rules.ChangeState]string{
	rules.Firing: ":red_circle:", rules.Resolved: ":white_check_mark:", rules.Unknown: ":warning:", rules.Known: ":white_check_mark:",
}

// slackEscaper keeps a label from being a link, or a mention such as <!channel>.
var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// slackText escapes a text, and then clips it, but not within an entity.
func slackText(text string, bytes int) string {
	text = template.Clip(slackEscaper.Replace(text), bytes)
	if i := strings.LastIndexAny(text, "&;"); i >= 0 && text[i] == '&' {
		return text[:i] + "…"
	}
	return text
}

// slackBody is a message for an incoming webhook.
func slackBody(batch []Message, publicURL string) []byte {
	var parts []string
	for _, m := range batch {
		state := m.change.State
		if state == rules.Withdrawn {
			state = rules.Resolved
		}
		lines := []string{fmt.Sprintf("%s *%s* %s", slackIcons[state], state, slackText(m.headline(), maxSlackHeadlineBytes))}
		if details := m.details(); details != "" {
			lines = append(lines, slackText(details, maxSlackDetailBytes))
		}
		footer := m.set.Now.Std().Format(time.DateTime) + " UTC"
		if link := m.link(publicURL); link != "" {
			footer += " · <" + slackEscaper.Replace(link) + "|Open in Shardlog>"
		}
		parts = append(parts, strings.Join(append(lines, footer), "\n"))
	}
	return encode(map[string]any{"text": strings.Join(parts, "\n\n"), "unfurl_links": false})
}

// headline is the rule's name, with the change's labels and values, on one line.
func (m Message) headline() string {
	words := []string{m.rule.ID.Name}
	for _, p := range append(m.labels(), pairsOf(m.values())...) {
		words = append(words, quotedIfOdd(p.Name)+"="+quotedIfOdd(p.Text))
	}
	return strings.Join(words, " ")
}

func quotedIfOdd(text string) string {
	if quoted := strconv.Quote(text); text == "" || len(quoted) != len(text)+2 || strings.ContainsAny(text, " =") {
		return quoted
	}
	return text
}

// details are why a rule is unknown, or else an alert's annotations with its summary first.
func (m Message) details() string {
	switch {
	case m.set.Deleted:
		return "The rule was deleted."
	case m.set.Unverified:
		return "Its events may have been deleted. The rule has no answer, so the alert may still hold."
	case m.set.Erasure:
		return "Its events were deleted. The rule has no answer."
	case m.change.State == rules.Unknown || m.change.State == rules.Known:
		return m.set.Error
	}
	var lines []string
	annotations := m.annotations()
	for _, name := range slices.Sorted(maps.Keys(annotations)) {
		if name == summaryAnnotation {
			lines = slices.Insert(lines, 0, annotations[name])
		} else {
			lines = append(lines, name+": "+annotations[name])
		}
	}
	return strings.Join(lines, "\n")
}
