package plan

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A summaryRun has a real shard, and does the planner's jobs at once. No blob has any content.
type summaryRun struct {
	t       *testing.T
	machine *shard.Machine
	catalog *shard.Catalog
	now     logtypes.Time
	serial  uint32
	// saved counts the rows that came, read those that jobs read from blocks, and merged those of their sources.
	saved, read, merged uint64
}

var summarized = shard.DatasetID{Tenant: 1, Name: "d"}

// midnight is when runs begin.
const midnight = logtypes.Time(20_000 * day)

func newSummaryRun(t *testing.T) *summaryRun {
	layout := shard.Layout{Shards: 1}
	return &summaryRun{t: t, machine: shard.NewMachine(layout, 0), catalog: shard.NewCatalog(layout, 0), now: midnight}
}

func (r *summaryRun) dataset() *shard.Dataset { d := r.catalog.Dataset(summarized); return &d }

func (r *summaryRun) append(record shard.Record) {
	r.t.Helper()
	e := logtypes.Entry{Position: r.catalog.Position + 1, Time: r.now, Record: shard.Encode(record)}
	e.Verdict, _ = r.machine.Apply(e.Position, e.Time, e.Record)
	if applied, err := r.catalog.Replay(e); applied == nil {
		verdict, _ := shard.DecodeVerdict(e.Verdict)
		r.t.Fatalf("%T is %v: %v", record, verdict.Outcome, err)
	}
}

func (r *summaryRun) blob() (b shard.BlobID) {
	r.serial++
	binary.BigEndian.PutUint32(b.Unique[:], r.serial)
	return b
}

func (r *summaryRun) save(lane Lane, rows uint32, from, to logtypes.Time) {
	r.saved += uint64(rows)
	upload := shard.Upload{Blob: r.blob(), Rows: rows, MinTime: from, MaxTime: to - 1, Level: uint8(levelOf(lane, 1))}
	r.append(&shard.Data{Dataset: summarized, Batches: []shard.Batch{{}}, Block: upload, KeyWindow: time.Hour})
}

// work does all jobs that are due.
func (r *summaryRun) work() {
	p := &DefaultSummaries
	if d := r.dataset(); len(d.SummarySets) == 0 && p.Sample(d) != nil {
		r.append(&shard.AddSummarySet{Dataset: summarized, Seen: r.catalog.Position})
	}
	for round := 0; len(r.dataset().SummarySets) > 0; round++ {
		d := r.dataset()
		planned := p.Plan(d, d.SummarySets[0], r.now)
		if len(planned.Jobs)+len(planned.Drops) == 0 {
			return
		}
		if round > 50 {
			r.t.Fatalf("the jobs never end: %+v", planned)
		}
		for _, s := range planned.Drops {
			r.append(&shard.DropSummaries{Dataset: summarized, Blobs: []shard.BlobID{s.Blob}})
		}
		for _, job := range planned.Jobs {
			r.do(&job)
		}
	}
}

func (r *summaryRun) do(job *SummaryJob) {
	record := shard.SaveSummary{Dataset: summarized, Summary: shard.Summary{
		Set: job.Set.ID, Times: job.Times, Blob: r.blob(), Position: r.catalog.Position, Through: r.catalog.Position,
	}}
	s := &record.Summary
	for _, source := range job.Sources {
		s.Rows, r.merged = s.Rows+source.Rows, r.merged+source.Rows
	}
	for _, b := range job.Blocks {
		s.Blocks = append(s.Blocks, b.ID)
		for _, part := range job.Unsummarized(b) {
			s.Rows, r.read = s.Rows+RowsIn(b, part), r.read+RowsIn(b, part)
		}
	}
	var want uint64
	for _, b := range job.Blocks {
		want += RowsIn(b, job.Times)
	}
	if slack := want/1000 + 100; s.Rows+slack < want || s.Rows > want+slack {
		r.t.Fatalf("a job's sources and blocks have %d rows, but it lists %d", s.Rows, want)
	}
	for _, old := range job.Replaces {
		record.Replaces = append(record.Replaces, old.Blob)
	}
	r.append(&record)
}

// scanned returns how many rows from some time on no summary has.
func (r *summaryRun) scanned(from logtypes.Time) (rows uint64) {
	d := r.dataset()
	for _, b := range d.Blocks {
		for start := startOf(max(from, b.MinTime), time.Minute); start <= b.MaxTime; start = start.Add(time.Minute) {
			minute := shard.Interval{From: start, To: start.Add(time.Minute)}
			if !slices.ContainsFunc(d.Summaries, func(s *shard.Summary) bool { return s.Times.Contains(minute) && s.Lists(b.ID) }) {
				rows += RowsIn(b, minute)
			}
		}
	}
	return rows
}

func (r *summaryRun) countOf(width time.Duration) (n int) {
	for _, s := range r.dataset().Summaries {
		if s.Times.To == s.Times.From.Add(width) {
			n++
		}
	}
	return n
}

// Rows come at a steady rate, and 2% of them up to 15 minutes late.
func TestAStreamIsSummarizedOnceAndSoon(t *testing.T) {
	for _, c := range []struct {
		rate          uint32
		every, length time.Duration
		// mostScanned is of the last hour's rows, at any moment.
		mostScanned uint64
	}{
		{100_000, 10 * time.Second, 4 * time.Hour, 2_700_000},
		{20_000, 10 * time.Second, 4 * time.Hour, 2_400_000},
		{5000, 40 * time.Second, 4 * time.Hour, 1_500_000},
		{300, 4 * time.Minute, 26 * time.Hour, 100_000},
	} {
		t.Run(fmt.Sprint(c.rate), func(t *testing.T) {
			r, late := newSummaryRun(t), uint32(0)
			r.now = r.now.Add(3 * time.Second)
			var most uint64
			for end := r.now.Add(c.length); r.now < end; {
				rows := c.rate * uint32(c.every.Seconds())
				r.now = r.now.Add(c.every)
				r.save(Main, rows, r.now.Add(-c.every), r.now)
				late += rows / 50
				if late >= 2*KeepRows {
					r.save(Late, late, r.now.Add(-15*time.Minute), r.now.Add(-time.Minute))
					late = 0
				}
				r.work()
				if r.now > end.Add(-10*time.Minute) {
					most = max(most, r.scanned(r.now.Add(-time.Hour)))
				}
			}
			t.Logf("read %.2f and merged %.2f times, with %d summaries and at most %d rows to scan", float64(r.read)/float64(r.saved), float64(r.merged)/float64(r.saved), len(r.dataset().Summaries), most)
			if r.read > r.saved+r.saved/50 || r.merged > 4*r.saved || most > c.mostScanned {
				t.Errorf("of %d rows, %d were read and %d merged, and %d had to be scanned", r.saved, r.read, r.merged, most)
			}
			if hours := int(c.length.Hours()); r.countOf(time.Hour) < hours-1 || r.countOf(day) < hours/24 || r.countOf(time.Minute) > 170 {
				t.Errorf("there are %d days, %d hours and %d minutes", r.countOf(day), r.countOf(time.Hour), r.countOf(time.Minute))
			}
		})
	}
}

// fillHistory saves three days of 72M rows an hour, which ended a week ago.
func (r *summaryRun) fillHistory() {
	const every = 50 * time.Second
	for at := r.now.Add(-10 * day); at < r.now.Add(-7*day); at = at.Add(every) {
		r.save(Main, 1_000_000, at, at.Add(every))
	}
	r.now = r.now.Add(time.Minute)
}

func TestHistoryIsReadOnceAndLatestFirst(t *testing.T) {
	r := newSummaryRun(t)
	r.fillHistory()
	r.append(&shard.AddSummarySet{Dataset: summarized, Seen: r.catalog.Position})
	d := r.dataset()
	if planned := DefaultSummaries.Plan(d, d.SummarySets[0], r.now); planned.Filled || !slices.IsSortedFunc(planned.Jobs, LatestFirst) || len(planned.Jobs) != 72 {
		t.Errorf("the first plan has %d jobs, and is filled: %v", len(planned.Jobs), planned.Filled)
	}
	r.work()
	if r.read > r.saved+r.saved/1000 || r.countOf(day) != 3 || r.countOf(time.Hour) != 72 || r.countOf(time.Minute) != 0 {
		t.Errorf("%d of %d rows were read, for %d summaries", r.read, r.saved, len(r.dataset().Summaries))
	}
}

// A wide dataset has few rows in each shard, but its queries wait for the scans of all.
func TestAWideDatasetsShardsAreSummarizedSooner(t *testing.T) {
	r, p := newSummaryRun(t), DefaultSummaries
	r.now = r.now.Add(40 * time.Second)
	r.save(Main, 200_000, midnight, r.now)
	d := r.dataset()
	d.Route.To, p.Shards = 64, 64
	if jobs := p.Plan(d, new(shard.SummarySet), r.now).Jobs; p.Sample(d) == nil || len(jobs) != 1 || jobs[0].Times.To != midnight.Add(time.Minute) {
		t.Errorf("its jobs are %+v", jobs)
	}
}

func TestASmallDatasetHasNoSummaries(t *testing.T) {
	r := newSummaryRun(t)
	for hour := range time.Duration(30) {
		r.save(Main, 100_000, r.now.Add(-(hour+1)*time.Hour), r.now.Add(-hour*time.Hour))
	}
	r.work()
	if len(r.dataset().SummarySets) > 0 {
		t.Error("it has a set")
	}
}

// If summaries waited for the end of an erasure's pass, the shard would drop them all at once.
func TestSummariesAreMadeAnewAsErasureComesToThem(t *testing.T) {
	r := newSummaryRun(t)
	r.fillHistory()
	r.work()
	r.append(&shard.Delete{Dataset: summarized, Where: "who = 'a'", KeyWindow: time.Hour, Meaning: shard.Meaning{Dialect: 1}})
	corrections := shard.CorrectSummaries{Dataset: summarized, Through: r.catalog.Position}
	for _, s := range r.dataset().Summaries {
		removal := shard.Correction{Removal: shard.Removal{Blob: r.blob(), Rows: 1}}
		corrections.Summaries = append(corrections.Summaries, shard.CorrectedSummary{Blob: s.Blob, From: s.Through, Correction: removal})
	}
	r.append(&corrections)
	read := r.read
	r.work()
	if r.read != read {
		t.Fatal("summaries were made anew before any erasure")
	}
	for blocks := range slices.Chunk(r.dataset().Blocks, 72) {
		restamp := shard.Restamp{Dataset: summarized, Stamp: r.catalog.Position}
		for _, b := range blocks {
			restamp.Blocks = append(restamp.Blocks, b.ID)
		}
		r.append(&restamp)
		if r.countOf(time.Hour) < 71 {
			t.Fatalf("only %d hours are left", r.countOf(time.Hour))
		}
		r.work()
	}
	if d := r.dataset(); len(d.Deletes) > 0 || r.read-read > r.saved+r.saved/1000 || len(d.Summaries) != 75 {
		t.Errorf("%d of %d rows were read again, and there are %d summaries", r.read-read, r.saved, len(d.Summaries))
	}
}

func TestOnlyThinTimesAreSummarizedWithoutDemand(t *testing.T) {
	r := newSummaryRun(t)
	thin, dense := r.now.Add(-3*day), r.now.Add(-2*day)
	for minute := range 24 * time.Duration(60) {
		r.save(Main, 100_000, thin.Add(minute*time.Minute), thin.Add((minute+1)*time.Minute))
		r.save(Main, 1_000_000, dense.Add(minute*time.Minute), dense.Add((minute+1)*time.Minute))
	}
	r.save(Main, 1_000_000, r.now, r.now.Add(10*time.Second))
	r.save(Main, 1_000_000, r.now.Add(10*time.Second), r.now.Add(20*time.Second))
	r.now = r.now.Add(20 * time.Second)
	for spares, want := range map[bool]int{true: 24, false: 24 + 24 + 1} {
		p := DefaultSummaries
		p.SparesDense = spares
		planned := p.Plan(r.dataset(), new(shard.SummarySet), r.now.Add(time.Minute))
		if len(planned.Jobs) != want || planned.Spared != spares || spares && planned.Jobs[0].Times.To != dense {
			t.Errorf("sparing %v, there are %d jobs, want %d", spares, len(planned.Jobs), want)
		}
	}
}
