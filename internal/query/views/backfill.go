package views

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A flow that has just begun lacks the rows of its alerts' windows. Until it has them, alerts read their edges from
// blocks, and wait after a delete for a search. So they are read once all rules have come, and their fields are known.

// backfillPause is how many times sizes.backfillAfter a set waits once it has had to drop rows, which may well happen again.
const backfillPause = 5

func (mt *maintainer) putOffBackfill(times time.Duration) {
	mt.backfillDue = time.Now().Add(times * mt.sizes.backfillAfter)
}

// lackedRows returns the earliest times that a set should read into its flow now, if any. It needs set.mu.
func (s *step) lackedRows(now time.Time) sql.Range {
	// All of a cold node's flows fall due together, and would take every processor.
	crowded := int(s.backfills.Load()) >= max(s.cfg.CPU.Slots()/4, 1)
	if now.Before(s.backfillDue) || crowded || !s.hasTimeToSpare() {
		return sql.NoTime
	}
	s.backfillDue = now.Add(s.sizes.backfillAfter / 4)
	e := s.from.epoch
	s.backfillGeneration = cmp.Or(s.backfillGeneration, e.generation) // A field that comes later is not worth reading all rows again.
	wanted := sql.Range{Min: s.alertsFrom, Max: e.cutoff}
	if wanted.Empty() {
		return sql.NoTime
	}
	_, gaps := e.coverKept(wanted, fieldsNeeded{generation: s.backfillGeneration}, wanted.Min)
	if len(gaps) == 0 {
		return sql.NoTime
	}
	// Unless all of them fit, the earliest would be the first to be dropped again.
	rows, bytes := int64(rowsPerBlock), int64(rowsPerBlock*keptRowBytes)
	closed := e.closed()
	for _, kept := range closed[max(len(closed)-maxNewSegments, 0):] {
		rows, bytes = rows+int64(kept.len()), bytes+kept.withoutText().bytes
	}
	if e.rowsIn(wanted, 1<<40)*(bytes/rows) > s.capacityForRows(s.rowBytes.Load())/8*7 {
		return sql.NoTime
	}
	return gaps[0]
}

// backfill ends an advance by reading the first of some times into closed segments.
func (a *advance) backfill(lacked sql.Range) error {
	a.backfills.Add(1)
	defer a.backfills.Add(-1)
	f, width := &a.new.flow, a.sizes.widthFor(a.pace.rate)
	times := cellOf(lacked.Min, width)
	for n := 1; n < maxNewSegments && times.Max < lacked.Max && a.new.rowsIn(times, a.rowsAtOnce()) < a.rowsAtOnce()/4; n++ {
		times.Max += width
	}
	for times.Max-lacked.Min > widths[0] && a.new.rowsIn(times.Intersect(lacked), 1<<40) > 2*a.sizes.stepRows {
		times.Max = cellOf(lacked.Min+(times.Max-lacked.Min)/4, widths[0]).Max // Events came far faster then.
	}
	times = times.Intersect(lacked)
	read, err := a.readSegments(a.new, times, width, f.typical().freeText())
	if err == nil {
		err = a.keepClosed(read, times)
	}
	a.putOffBackfill(0)
	a.counts.add(Backfilled, len(read))
	return err
}

// keepClosed has segments that were just read for some times take the place of any others there.
func (a *advance) keepClosed(read []segment, times sql.Range) (err error) {
	f := &a.new.flow
	for i := range read {
		read[i].owesFrom = f.lateRows
		read[i].rowTable, err = read[i].finished(f.fields)
		if err != nil {
			return err
		}
	}
	f.segments = append(slices.DeleteFunc(f.segments, func(s segment) bool { return overlap(s.times, times) }), read...)
	slices.SortFunc(f.segments, func(a, b segment) int { return compareTimes(a.times, b.times) })
	return nil
}
