// Package report holds what a run of the standard load measured, merges the
// results of several generators, and judges them against the limits. It does no I/O.
package report

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// A Class is a kind of request with limits of its own.
type Class int

const (
	Alert Class = iota
	ShortPanel
	LongPanel
	FirstTime
	HugeFirstTime // over more than a billion rows, which no limit covers
	Ack
	Erasure
	Lag // not a request: how long after it was due the generator had each one ready
	CrowdPanel
	Change  // of a real rule's alerts, from the acknowledgement of its cause to the webhook
	Refusal // not a request: how long each query that failed took to do so
	// These count some panels a second time: those of a dashboard's first showing, by whether
	// workload.Query.Summarizable holds, and those that are refreshed straight after a delete.
	NewServed
	NewUnserved
	NewServedLong
	NewUnservedLong
	AfterDelete
	// FirstBuckets counts the panels of first showings once more, until their first instalment or else their answer.
	FirstBuckets
	// UnservedFirstBuckets has those of NewUnservedLong alone, which the many quick panels would hide.
	UnservedFirstBuckets
	classes
)

// IsFirstShowing reports whether the class is one of those for a dashboard's first panels.
func (c Class) IsFirstShowing() bool { return NewServed <= c && c <= NewUnservedLong }

func (c Class) String() string {
	return [...]string{
		"alert", "panel<=1h", "long panel", "first-time", "first-time>1G", "ack", "delete", "generator lag", "crowd panel", "rule change", "refusal",
		"new served", "new unserved", "new served long", "new unserved long", "after a delete", "first buckets", "unserved buckets",
	}[c]
}

// A Cohort is a set of flags on a tenant.
type Cohort int

const (
	Top     Cohort = 1 << iota // one of the ten largest
	Noisy                      // makes a burst or a monstrous query at some time
	cohorts = 4
)

// The metrics that a result holds besides CPU and memory.
const (
	MetricLogRecords  = "shardlog_log_retained_records"
	MetricBlobs       = "shardlog_blob_objects"
	MetricSlices      = "shardlog_live_slices"
	MetricSummaries   = "shardlog_live_summary_blobs"
	MetricBlobBytes   = "shardlog_blob_bytes"
	MetricCompactions = "shardlog_compactions_total"
	MetricCheckpoints = "shardlog_checkpoints_total"
	MetricTrimmed     = "shardlog_log_trimmed_records_total"
	MetricCrossZone   = "shardlog_cross_zone_bytes_total"
	MetricRewritten   = "shardlog_compaction_rows_total"
	MetricElections   = "shardlog_log_elections_total"
	MetricCollected   = "shardlog_blobs_collected_total"
)

// A Plan is what all generators of one run agree on. Times are in seconds.
type Plan struct {
	Seed         uint64        `json:"seed"`
	Rate         float64       `json:"rate"`
	EventScale   float64       `json:"event_scale"` // 1 in the standard load
	QueryScale   float64       `json:"query_scale"` // likewise
	Start        int64         `json:"start"`       // of the warm-up, in Unix time
	Warmup       int           `json:"warmup"`
	Duration     int           `json:"duration"`
	Generators   int           `json:"generators"`
	Copies       int           `json:"copies"` // of each blob
	Cores        int           `json:"cores"`  // given to the cluster; 0 if not known
	Disturbances []Disturbance `json:"disturbances"`
	// SendEvery is how often producers send, if not once a second, and ExtraFields how much wider than standard events are.
	SendEvery   time.Duration `json:"send_every,omitempty"`
	ExtraFields int           `json:"extra_fields,omitempty"`
	// Rules is how many alert rules each tenant has, if not the standard number.
	Rules int `json:"rules,omitempty"`
	// RealRules is how many more each tenant has that the cluster evaluates itself, with a webhook.
	RealRules int `json:"real_rules,omitempty"`
	// Whale has one tenant send all of Rate. Varied is as in workload.Tenant.Vary.
	Whale  bool `json:"whale,omitempty"`
	Varied bool `json:"varied,omitempty"`
	// WithoutHuge leaves out the first-time queries past a billion rows.
	WithoutHuge bool `json:"without_huge,omitempty"`
}

// LevelGap returns the seconds between two samples of the datasets. Sampling
// is a query too, so a run with fewer queries takes fewer samples.
func (p *Plan) LevelGap() int {
	samples := 30
	if p.QueryScale > 0 && p.QueryScale < 1 {
		samples = max(3, int(30*p.QueryScale))
	}
	return max(1, p.Duration/samples)
}

// A Result is what one generator, or several, measured.
type Result struct {
	Plan        Plan     `json:"plan"`
	Slices      []int    `json:"slices"` // the generators that are in it
	Tenants     int      `json:"tenants"`
	HistoryRows int64    `json:"history_rows"`
	Seconds     []Second `json:"seconds"` // from the start of the warm-up, by when requests were due
	Levels      []Level  `json:"levels"`  // every LevelGap, from the end of the warm-up
	Usage       []Usage  `json:"usage"`   // from the end of the warm-up to the end; the first generator's only
	Final       Level    `json:"final"`   // after the run
	FinalRows   int64    `json:"final_rows"`
	Checks      Checks   `json:"checks"`
	// Phases is one generator's own, so merging leaves it out.
	Phases Phases `json:"phases"`
	// Weeks is set in a run that has tenants with long histories beside the others.
	Weeks *Weeks `json:"weeks,omitempty"`
	// PlannedBatches is how many the producers send in a second while nothing disturbs them.
	PlannedBatches float64 `json:"planned_batches"`
	// UnknownRules counts the times that a real rule went unknown after the warm-up.
	UnknownRules int `json:"unknown_rules"`
	// Volumes is of the queries that were answered after the warm-up.
	Volumes [classes]Volume `json:"volumes"`

	Errors       map[string]Failure `json:"errors"`  // by class and code
	Skipped      []Disturbance      `json:"skipped"` // faults that could not be injected
	Slowest      [classes][]Slow    `json:"slowest"` // of the queries that the limits apply to
	Notes        []string           `json:"notes"`
	GeneratorCPU float64            `json:"generator_cpu_seconds"` // in warm-up and run, as are the next three
	SentBatches  int64              `json:"sent_batches"`
	SentEvents   int64              `json:"sent_events"`
	SentBytes    int64              `json:"sent_bytes"`
}

// Phases has the seconds that a generator took for each step before the load.
type Phases struct {
	SetUp float64 `json:"set_up"` // creating its tenants
	Fill  float64 `json:"fill"`   // sending their history
}

// A Second holds the requests that were due in it.
type Second struct {
	Waits   [classes][cohorts]Histogram `json:"waits"`
	Events  int64                       `json:"events"`  // that were acknowledged, sooner or later
	Batches int64                       `json:"batches"` // likewise
	// Goodput is the events that were acknowledged in this second, and Retries the batches sent again in it, whenever they were due.
	Goodput int64 `json:"goodput"`
	Retries int64 `json:"retries,omitempty"`
	// Dropped counts the tries that a node took and never answered, over a disturbance of hosts that began now.
	Dropped int64 `json:"dropped,omitempty"`
}

// A Volume adds up the rows that the queries of a class covered.
type Volume struct {
	Rows float64 `json:"rows"`
	// FullRows is what their windows would have held at the full rate. Queries over
	// all history add their Rows.
	FullRows    float64 `json:"full_rows"`
	WaitSeconds float64 `json:"wait_seconds"`
}

// Add counts more queries.
func (v *Volume) Add(o Volume) {
	*v = Volume{v.Rows + o.Rows, v.FullRows + o.FullRows, v.WaitSeconds + o.WaitSeconds}
}

// A Level is the size of all datasets.
type Level struct {
	Blocks  int64 `json:"blocks"`
	Bytes   int64 `json:"bytes"`
	Tenants int   `json:"tenants"` // that were counted
}

// Usage is the cluster's usage some seconds after the warm-up.
type Usage struct {
	Second int `json:"second"`
	cluster.Usage
}

// A Failure counts one kind of error.
type Failure struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// A Slow is a query that was slow, to show where to look.
type Slow struct {
	Wait   time.Duration `json:"wait_ns"`
	Second int           `json:"second"` // after the warm-up
	Rank   int           `json:"tenant_rank"`
	SQL    string        `json:"sql"`
	Stats  string        `json:"stats"`
}

// AddSlow keeps the few slowest queries of a class.
func (r *Result) AddSlow(class Class, s Slow) {
	const keep = 3
	list := append(r.Slowest[class], s)
	slices.SortFunc(list, func(a, b Slow) int { return cmp.Compare(b.Wait, a.Wait) })
	r.Slowest[class] = list[:min(keep, len(list))]
}

// Checks says what the oracle looked at, and what it found.
type Checks struct {
	Answers    int            `json:"answers"`   // all, whose positions were checked
	Rows       map[string]int `json:"rows"`      // answers whose rows were checked, by kind of query
	Totals     int            `json:"totals"`    // tenants whose final count was checked
	Undecided  int            `json:"undecided"` // answers that could not be checked
	Expiring   int            `json:"expiring"`  // tenants whose final count reported a retention delete
	Wrong      int            `json:"wrong"`
	Violations []string       `json:"violations"` // the first few
}

// MaxViolations bounds Checks.Violations for one generator.
const MaxViolations = 20

// NewResult returns an empty result.
func NewResult(p Plan) *Result {
	return &Result{
		Plan:    p,
		Seconds: make([]Second, p.Warmup+p.Duration),
		Levels:  make([]Level, p.Duration/p.LevelGap()),
		Checks:  Checks{Rows: map[string]int{}},
		Errors:  map[string]Failure{},
	}
}

// Merge adds another generator's result.
func (r *Result) Merge(o *Result) error {
	if !reflect.DeepEqual(r.Plan, o.Plan) || len(r.Seconds) != len(o.Seconds) || len(r.Levels) != len(o.Levels) {
		return fmt.Errorf("these are different runs: %+v and %+v", r.Plan, o.Plan)
	}
	for _, slice := range o.Slices {
		if slices.Contains(r.Slices, slice) {
			return fmt.Errorf("slice %d is given twice", slice)
		}
		r.Slices = append(r.Slices, slice)
	}
	for i := range o.Seconds {
		r.Seconds[i].merge(&o.Seconds[i])
	}
	for i, level := range o.Levels {
		r.Levels[i].Add(level)
	}
	for kind, f := range o.Errors {
		r.Errors[kind] = Failure{r.Errors[kind].Count + f.Count, cmp.Or(r.Errors[kind].Example, f.Example)}
	}
	for class, list := range o.Slowest {
		for _, s := range list {
			r.AddSlow(Class(class), s)
		}
	}
	for class, v := range o.Volumes {
		r.Volumes[class].Add(v)
	}
	r.Final.Add(o.Final)
	r.Checks.merge(&o.Checks)
	r.Usage, r.Notes = append(r.Usage, o.Usage...), append(r.Notes, o.Notes...)
	r.Skipped = append(r.Skipped, o.Skipped...)
	r.Tenants += o.Tenants
	r.UnknownRules += o.UnknownRules
	r.HistoryRows += o.HistoryRows
	r.FinalRows += o.FinalRows
	r.GeneratorCPU += o.GeneratorCPU
	r.PlannedBatches += o.PlannedBatches
	r.SentBatches += o.SentBatches
	r.SentEvents += o.SentEvents
	r.SentBytes += o.SentBytes
	return nil
}

// Add counts more datasets.
func (l *Level) Add(o Level) {
	*l = Level{l.Blocks + o.Blocks, l.Bytes + o.Bytes, l.Tenants + o.Tenants}
}

func (s *Second) merge(o *Second) {
	s.Events += o.Events
	s.Batches += o.Batches
	s.Goodput += o.Goodput
	s.Retries += o.Retries
	s.Dropped += o.Dropped
	for class := range o.Waits {
		for cohort, h := range o.Waits[class] {
			s.Waits[class][cohort].merge(h)
		}
	}
}

func (c *Checks) merge(o *Checks) {
	c.Answers += o.Answers
	c.Totals += o.Totals
	c.Undecided += o.Undecided
	c.Expiring += o.Expiring
	c.Wrong += o.Wrong
	c.Violations = append(c.Violations, o.Violations...)
	for kind, n := range o.Rows {
		c.Rows[kind] += n
	}
}
