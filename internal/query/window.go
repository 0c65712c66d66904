package query

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Window says how far back a statement asks about one dataset, and how far back that dataset goes.
type Window struct {
	// Start is the earliest lower bound on time among the statement's scans of the dataset.
	// If they have only sql.Plan.ConditionStarts, it is now(), and the window has no retention or expiry.
	Start time.Time
	// Ranges has the times of each scan that has a lower bound, and of each condition in an aggregate, an OR or HAVING that has.
	Ranges []sql.Range
	// Retention is the dataset's setting, or zero if it keeps events for ever.
	Retention time.Duration
	// ExpiredBefore is the latest time before which some shard's events have expired, or zero if none have.
	ExpiredBefore time.Time
}

// ReachesExpired reports whether the answer may lack events of the window because they have expired.
func (w Window) ReachesExpired() bool { return w.Start.Before(w.ExpiredBefore) }

// Length returns the time from the window's start to the now() of its answer.
func (w Window) Length(now time.Time) time.Duration { return now.Sub(w.Start) }

// windowsOf returns the window of a scan, by its dataset, or nil if the scan has no lower bound on time.
func windowsOf(plan *sql.Plan, reply *leaf.Reply) map[string]Window {
	start, bounded := plan.WindowStart()
	inner := slices.Concat(plan.InnerStarts, plan.ConditionStarts())
	if !bounded && len(inner) == 0 || plan.Range.Empty() || reply.Home == nil {
		return nil
	}
	w := Window{Start: time.Unix(0, plan.Now).UTC()}
	if bounded {
		w.Start, w.Retention, w.Ranges = time.Unix(0, start).UTC(), reply.Home.Retention, []sql.Range{{Min: start, Max: plan.Range.Max}}
	}
	for _, from := range inner {
		w.Ranges = append(w.Ranges, sql.Range{Min: max(from, start), Max: plan.Range.Max})
	}
	for _, r := range reply.Read {
		if before := r.Expiry.Before.Std(); bounded && r.Expiry.Position != 0 && before.After(w.ExpiredBefore) {
			w.ExpiredBefore = before
		}
	}
	return map[string]Window{plan.Dataset: w}
}

// addWindows takes in the windows of one of a composite statement's scans.
func (a *Answer) addWindows(scanned map[string]Window) {
	for dataset, w := range scanned {
		if a.Windows == nil {
			a.Windows = map[string]Window{}
		}
		earlier, seen := a.Windows[dataset]
		ranges := slices.Concat(earlier.Ranges, w.Ranges)
		if seen && !w.Start.Before(earlier.Start) {
			w = earlier
		}
		w.Ranges = ranges
		a.Windows[dataset] = w
	}
}

const expiryWarningStart = "the window reaches past the retention of"

// IsExpiryWarning reports whether a warning is one of those that ExpiryWarnings returns.
func IsExpiryWarning(warning string) bool { return strings.HasPrefix(warning, expiryWarningStart) }

// ExpiryWarnings returns a sentence for each dataset in which the statement's window reaches expired events.
// They are among the answer's Warnings too.
func (a *Answer) ExpiryWarnings() (sentences []string) {
	if len(a.Windows) == 0 {
		return nil
	}
	for _, dataset := range slices.Sorted(maps.Keys(a.Windows)) {
		if w := a.Windows[dataset]; w.ReachesExpired() {
			sentences = append(sentences, fmt.Sprintf(expiryWarningStart+" %q: events before %s have expired, and are not in the answer",
				dataset, w.ExpiredBefore.UTC().Format(time.RFC3339)))
		}
	}
	return sentences
}
