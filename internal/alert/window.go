package alert

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/query"
)

// A rule over 30 days that sees only 14 would stay ok when it should fire. So it never decides on a window that has lost events.

// windowLength is rounded, since a bound with > starts a nanosecond late.
func windowLength(w query.Window, answer *query.Answer) time.Duration {
	return w.Length(answer.Now).Round(time.Millisecond)
}

// checkWindows refuses a rule whose window is longer than its dataset's retention.
func checkWindows(answer *query.Answer) error {
	for _, dataset := range slices.Sorted(maps.Keys(answer.Windows)) {
		w := answer.Windows[dataset]
		if length := windowLength(w, answer); w.Retention > 0 && length > w.Retention {
			return fmt.Errorf("the rule's window of %s is longer than the retention of %q, which is %s: "+
				"shorten the window, or keep events for longer",
				duration.Format(length), dataset, duration.Format(w.Retention))
		}
	}
	return nil
}

// expiryRefusal returns an error if an answer with these warnings lacks events of its window.
func expiryRefusal(warnings []string) error {
	if i := slices.IndexFunc(warnings, query.IsExpiryWarning); i >= 0 {
		return errors.New(warnings[i] + ": shorten the window, or keep events for longer")
	}
	return nil
}

// justExpired returns an error for an answer that is to be asked for again. Its window is as long as the retention,
// and events at its start expired between its now() and its scan.
func justExpired(answer *query.Answer) error {
	for _, w := range answer.Windows {
		if w.ReachesExpired() && windowLength(w, answer) <= w.Retention && w.ExpiredBefore.Sub(w.Start) < minUnknownAfter {
			return expiryRefusal(answer.Warnings)
		}
	}
	return nil
}

// windowWarnings says where a rule's window is shorter than its period.
func windowWarnings(answer *query.Answer, every time.Duration) (warnings []string) {
	for _, dataset := range slices.Sorted(maps.Keys(answer.Windows)) {
		if length := windowLength(answer.Windows[dataset], answer); length > 0 && length < every {
			warnings = append(warnings, fmt.Sprintf(`the rule's window on %q is %s, and "every" is %s, so it never sees the events in between`,
				dataset, duration.Format(length), duration.Format(every)))
		}
	}
	return warnings
}
