package judge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// jobSlack allows for the difference between the checker's clock and the one that the log nodes agree on.
const jobSlack = 250 * time.Millisecond

// checkWindows checks that each job which was saved within half a window fired, or else that its rule said unknown for that time.
func (v *Verdict) checkWindows() {
	for _, rule := range []string{history.JobsInSQL, history.JobsInPromQL} {
		bySeq, fired := map[int]history.JobChange{}, map[string]bool{}
		var jobs []*history.Op
		for _, op := range v.ops {
			switch seen := cmp.Or(op.Alerting, new(history.Alerting)); {
			case seen.JobChange != nil && seen.JobChange.Rule == rule && seen.JobChange.Seq != 0:
				bySeq[seen.JobChange.Seq], fired[seen.JobChange.Labels.Job] = *seen.JobChange, true
			case seen.Job != nil && seen.Job.Rule == rule && op.Returned.Time().Sub(seen.Job.Time) <= history.JobWindow/2-jobSlack:
				jobs = append(jobs, op)
			}
		}
		// An unknown may be recorded long after its gap began, which was after the last answer that is known.
		var gaps [][2]time.Time
		var answered time.Time
		for _, seq := range slices.Sorted(maps.Keys(bySeq)) {
			if c := bySeq[seq]; c.State == "known" {
				gaps, answered = append(gaps, [2]time.Time{answered.Add(-history.JobWindow / 2), c.Now}), c.Now
			} else if c.State != "unknown" {
				answered = c.Now
			}
		}
		for _, op := range jobs {
			job := op.Alerting.Job
			inGap := func(gap [2]time.Time) bool { return job.Time.After(gap[0]) && job.Time.Before(gap[1]) }
			if !fired[job.Name] && job.Time.Add(history.JobWindow).Before(answered) && !slices.ContainsFunc(gaps, inGap) {
				v.violate(history.Windows, "a job that was saved within half a window led to neither an alert nor an unknown", op)
			}
		}
		v.require("a late job fired in "+rule, countOf(jobs, func(op *history.Op) bool { return fired[op.Alerting.Job.Name] }))
	}
}
