package judge

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
)

const (
	// staleAfter is how long a rule that runs every second may go without a whole answer and not be unknown.
	staleAfter = 10 * time.Second
	// A notice comes within noticeWithin of that, and rules are back within recoversWithin of a fault's end.
	noticeWithin, recoversWithin = 7 * time.Second, 30 * time.Second
	// slowStep is under the time for which a log must be silent before a notice is due.
	slowStep = 2 * time.Second
)

// A ruleChange is a change, with the op in which it was first seen.
type ruleChange struct {
	history.Change
	text string
	op   *history.Op
}

// alertJudge checks the promises of docs/reference/alerts.md.
type alertJudge struct {
	*Verdict
	steps []*history.Op
	// changes is by rule and seq.
	changes map[string]map[int]ruleChange
	ids     map[string]ruleChange
}

func (v *Verdict) checkAlerts() {
	j := alertJudge{Verdict: v, changes: map[string]map[int]ruleChange{}, ids: map[string]ruleChange{}}
	var ops []*history.Op
	for _, op := range v.ops {
		if op.Kind == history.Alert {
			ops = append(ops, op)
			if op.Alerting.Step != nil {
				j.steps = append(j.steps, op)
			}
		}
	}
	if len(ops) == 0 {
		return // the record is from before there were alerts
	}
	// taken is the highest seq that each receiver has taken of each rule.
	taken := map[[2]string]int{}
	// noticed has the rules of which any receiver has had a notice.
	noticed := map[string]bool{}
	for _, op := range ops {
		seen := op.Alerting
		if seen.Report != nil {
			j.checkReport(op)
		}
		previous := 0
		for _, text := range seen.History {
			change := j.note(op, text)
			if previous != 0 && change.Seq != previous+1 {
				v.violate(history.Alerts, fmt.Sprintf("a history goes from seq %d to %d", previous, change.Seq), op)
			}
			previous = change.Seq
		}
		if notice, ok := asNotice(seen.Delivery); ok {
			j.checkNotice(op, notice)
			noticed[notice.Rule] = true
		} else if endsNotice(notice) {
			j.checkOneBody(op, notice)
			if !noticed[notice.Rule] && !v.noticeMayBeLost(op) {
				v.violate(history.Alerts, "a notice is ended that was never sent: "+seen.Delivery, op)
			}
		} else if seen.Delivery != "" {
			change := j.note(op, seen.Delivery)
			stream := [2]string{seen.Receiver, change.Rule}
			// A rule that is made again may skip numbers. The others start at 1 and skip none.
			if change.Rule != history.ChurnRule && change.Seq > taken[stream]+1 {
				v.violate(history.Delivered, fmt.Sprintf("a receiver got seq %d when it had taken only %d", change.Seq, taken[stream]), op)
			}
			if seen.Taken {
				taken[stream] = max(taken[stream], change.Seq)
			}
		}
	}
	for rule, bySeq := range j.changes {
		j.checkChanges(rule, bySeq)
		v.alertChanges += len(bySeq)
	}
	if len(j.changes[history.InstantRule]) == 0 || len(j.changes[history.HeldRule]) == 0 {
		v.violate(history.Valid, "a rule's alerts never changed")
	}
}

// asNotice reads a delivery that only says that a rule is unknown while its log is down. That is no change.
func asNotice(text string) (c history.Change, ok bool) {
	ok = json.Unmarshal([]byte(text), &c) == nil && c.Seq == 0 && c.State == "unknown" && c.ID != "" && len(c.Positions) == 0
	return c, ok
}

// endsNotice reports whether a delivery only takes back a notice that the log did not bear out. That is no change either.
func endsNotice(c history.Change) bool {
	return c.Seq == 0 && c.State == "known" && c.Reason == "notice_ended" && c.ID != "" && len(c.Positions) == 0
}

func (j *alertJudge) checkOneBody(op *history.Op, notice history.Change) {
	if first, seen := j.ids[notice.ID]; seen && first.text != op.Alerting.Delivery {
		j.violate(history.Delivered, fmt.Sprintf("one id is both %s and %s", first.text, op.Alerting.Delivery), op, first.op)
	}
	j.ids[notice.ID] = ruleChange{notice, op.Alerting.Delivery, op}
}

// checkNotice checks that the record has a cause for a notice: a fault, or a machine so busy that clients went unserved too.
func (j *alertJudge) checkNotice(op *history.Op, notice history.Change) {
	j.checkOneBody(op, notice)
	// A retry may come much later, so the cause is looked for around the notice's own time.
	at := min(history.Time(notice.Now.UnixNano()), op.Sent)
	// If the rule was being answered, the notice is a false alarm. A node that is cut off or held up may give one, but a kill explains none.
	isFalse := notice.Rule == history.InstantRule && j.answeredBetween(at.Add(-staleAfter/2), at)
	isCause := func(other *history.Op) bool {
		switch {
		case other.Sent > min(at.Add(noticeWithin+clockSlack), op.Sent):
			return false
		case other.Kind == history.Fault && other.Fault.Fatal:
			return true
		case other.Kind == history.Fault:
			// The time to recover is over at the first answer.
			over := max(other.Returned, other.Fault.Repaired)
			return at < over.Add(recoversWithin+staleAfter) && !j.answeredBetween(over.Add(clockSlack), at.Add(-staleAfter-noticeWithin)) &&
				!(isFalse && strings.HasPrefix(other.Fault.Kind, "kill"))
		case isFalse && other.Returned <= other.Sent.Add(slowStep):
			return false
		}
		return at < other.Returned.Add(staleAfter) && (troubled(other) || other.Alerting != nil && other.Alerting.Step != nil && other.Returned > other.Sent.Add(slowStep))
	}
	if !slices.ContainsFunc(j.ops, isCause) {
		j.violate(history.Alerts, "a notice says that a rule's log is down, in a healthy cluster: "+op.Alerting.Delivery, op)
	}
}

// answeredBetween reports whether a client has seen that InstantRule had a whole answer between two times.
func (j *alertJudge) answeredBetween(from, to history.Time) bool {
	return slices.ContainsFunc(j.ops, func(op *history.Op) bool {
		if op.Alerting == nil || op.Alerting.Report == nil {
			return false
		}
		return op.Alerting.Report.State != "unknown" && op.Alerting.Report.EvaluatedAt.After(from.Time()) && op.Returned < to
	})
}

// note checks that a change is the same wherever and however often it is seen.
func (j *alertJudge) note(op *history.Op, text string) ruleChange {
	change := ruleChange{text: text, op: op}
	if err := json.Unmarshal([]byte(text), &change.Change); err != nil || change.ID == "" {
		j.violate(history.Delivered, fmt.Sprintf("a change has no id, or cannot be read: %v", err), op)
	}
	if j.changes[change.Rule] == nil {
		j.changes[change.Rule] = map[int]ruleChange{}
	}
	first, seen := j.changes[change.Rule][change.Seq]
	if !seen {
		first, seen = j.ids[change.ID]
	}
	switch {
	case !seen:
		j.changes[change.Rule][change.Seq], j.ids[change.ID] = change, change
	case first.text != text:
		j.violate(history.Delivered, fmt.Sprintf("one seq or id is both %s and %s", first.text, text), op, first.op)
	}
	return change
}

// levels returns each key's level at some positions. A key is left out if a batch that was
// never acknowledged may have moved it.
func (j *alertJudge) levels(positions map[oracle.Shard]oracle.Position, by history.Time) map[string]int {
	levels := map[string]int{}
	for _, op := range j.steps {
		key := strconv.Itoa(op.Alerting.Step.Key)
		levels[key] += 0
		if op.Receipt != nil && op.Receipt.Position <= positions[op.Receipt.Shard] {
			levels[key] += op.Alerting.Step.By
		}
	}
	for _, op := range j.steps {
		if op.Receipt == nil && op.Sent < by {
			delete(levels, strconv.Itoa(op.Alerting.Step.Key))
		}
	}
	return levels
}

func (j *alertJudge) checkChanges(rule string, bySeq map[int]ruleChange) {
	// last has the latest change of each alert, and under "" that of the rule.
	last, highest, previous := map[string]ruleChange{}, map[oracle.Shard]oracle.Position{}, 0
	// unseen is set once there may have been changes that no client saw.
	unseen := false
	for _, seq := range slices.Sorted(maps.Keys(bySeq)) {
		c := bySeq[seq]
		wrong := func(format string, args ...any) {
			j.violate(history.Alerts, fmt.Sprintf(format, args...)+": "+c.text, c.op)
		}
		if rule != history.ChurnRule && seq != previous+1 {
			clear(last)
			unseen = true
		}
		previous = seq
		before, followed := last[c.Labels.Key]
		last[c.Labels.Key] = c
		ends := c.State == "resolved" || c.State == "known"
		// A rule that is deleted while it is unknown never becomes known.
		remade := rule == history.ChurnRule && c.State == "unknown"
		if followed && before.State == c.State && !remade || !followed && ends && !unseen {
			wrong("states do not alternate")
		}
		if c.Now.After(c.op.Returned.Add(clockSlack).Time()) {
			wrong("now is in the future")
		}
		if c.State == "unknown" || c.Reason == "deleted" && rule == history.ChurnRule {
			continue
		}
		if len(c.Positions) != history.LevelsShards {
			wrong("the answer is not whole")
		}
		for shard, position := range c.Positions {
			if position < highest[shard] {
				wrong("shard %d goes back from %d", shard, highest[shard])
			}
			highest[shard] = max(highest[shard], position)
		}
		level, decided := j.levels(c.Positions, c.op.Returned)[c.Labels.Key]
		if decided && (c.State == "firing" && (level <= 0 || c.Values.Level != level) || c.State == "resolved" && level > 0) {
			wrong("the level at those positions is %d", level)
		}
		if rule == history.HeldRule && c.State == "firing" && followed && c.Now.Sub(before.Now) < history.HeldFor {
			wrong("it fires again sooner than its \"for\" after %v", before.Now)
		}
		j.checkCovers(c.Positions, c.Now, c.op)
	}
}

// checkCovers checks that an evaluation has every batch that was acknowledged before its now.
func (j *alertJudge) checkCovers(positions map[oracle.Shard]oracle.Position, now time.Time, op *history.Op) {
	for _, step := range j.steps {
		if r := step.Receipt; r != nil && step.Returned.Add(clockSlack).Time().Before(now) && r.Position > positions[r.Shard] {
			j.violate(history.Alerts, "an evaluation lacks a batch that was acknowledged before it", op, step)
			return
		}
	}
}

func (j *alertJudge) checkReport(op *history.Op) {
	report := op.Alerting.Report
	if report.State == "unknown" {
		return
	}
	j.alertReports++
	if age := op.Sent.Time().Sub(report.EvaluatedAt); age > staleAfter+clockSlack || len(report.Positions) != history.LevelsShards {
		j.violate(history.Alerts, fmt.Sprintf("a rule is %s by an answer that is %v old, or not whole", report.State, age), op)
	}
	j.checkCovers(report.Positions, report.EvaluatedAt, op)
	firing := map[string]bool{}
	for _, a := range report.Alerts {
		firing[a.Labels.Key] = a.State == "firing"
	}
	for key, level := range j.levels(report.Positions, op.Returned) {
		if firing[key] != (level > 0) || level > 0 && report.State != "firing" {
			j.violate(history.Alerts, fmt.Sprintf("key %s has the level %d at the positions that a rule reports", key, level), op)
		}
	}
}
