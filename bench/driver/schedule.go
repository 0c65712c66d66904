package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

var errBacklog = errors.New("too many requests are unanswered")

// whalePeriod is how often a whale deletes a user and opens a dashboard. The two come at different moments, to tell their costs apart.
const whalePeriod = time.Minute

// schedule starts all that a tenant does regularly. No schedule waits for a reply.
func (d *driver) schedule(ctx context.Context, t *tenant) {
	d.running.Go(func() { d.produce(ctx, t) })
	if t.long != nil {
		d.running.Go(func() { d.actEachMinute(ctx, t) })
	} else {
		d.running.Go(func() { d.erase(ctx, t) })
	}
	if d.Plan.QueryScale == 0 {
		return
	}
	alerts := t.SomeAlerts(cmp.Or(d.Plan.Rules, workload.Rules))
	d.running.Go(func() { d.alert(ctx, t, alerts) })
	for _, board := range t.Dashboards() {
		d.running.Go(func() { d.refresh(ctx, t, board, d.start) })
	}
	rng := t.Rand("new dashboards")
	for opened := d.start.Add(whalePeriod * 3 / 4); d.Plan.Whale && opened.Before(d.end); opened = opened.Add(whalePeriod) {
		board := t.NewDashboard(rng)
		d.running.Go(func() { d.refresh(ctx, t, board, opened) })
	}
}

// await waits until a request is due, and reports false if the run is over by then.
func (d *driver) await(ctx context.Context, due time.Time) bool {
	return due.Before(d.end) && cluster.Sleep(ctx.Done(), due) && ctx.Err() == nil
}

// begin runs a request in one of the slots, or counts it as missed if they are all taken. It counts in its class, and in any others.
func (d *driver) begin(t *tenant, slots chan struct{}, due time.Time, request func() error, class report.Class, others ...report.Class) {
	select {
	case slots <- struct{}{}:
		d.running.Go(func() {
			d.record(t, class, due, request(), others...)
			<-slots
		})
	default:
		d.record(t, class, due, errBacklog, others...)
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// pace returns one producer's events a second and the seconds between its batches, given its tenant's events a second.
func (d *driver) pace(tenantRate float64) (rate, period float64) {
	rate = tenantRate / workload.Producers
	return rate, min(d.sendEvery(), d.maxBatch()/rate)
}

func (d *driver) sendEvery() float64 { return cmp.Or(d.Plan.SendEvery, time.Second).Seconds() }
func (d *driver) maxBatch() float64  { return workload.MaxBatch * max(d.sendEvery(), 1) }

// A producer is gathering the events from one time to another, and owes those that make no whole one yet.
type producer struct {
	number    int
	from, due time.Time
	owed      float64
}

// produce sends what each of a tenant's producers gathers, once a second or when its batch is full.
func (d *driver) produce(ctx context.Context, t *tenant) {
	paceAt := func(at time.Time) (rate, period float64) { return d.pace(t.Rate * d.Plan.EventScale * d.surge(t, at)) }
	gather := func(p *producer, from time.Time) {
		rate, period := paceAt(from)
		p.from, p.due, p.owed = from, from.Add(seconds(period)), p.owed+rate*period
	}
	phases, producers := t.Rand("phases"), make([]*producer, workload.Producers)
	_, period := paceAt(d.start)
	for i := range producers {
		producers[i] = &producer{number: i, owed: phases.Float64()}
		gather(producers[i], d.start.Add(-seconds(producers[i].owed*period)))
	}
	for {
		p := slices.MinFunc(producers, func(a, b *producer) int { return a.due.Compare(b.due) })
		due := p.due
		if !d.await(ctx, due) {
			return
		}
		if rows := int(min(p.owed, d.maxBatch())); rows > 0 {
			p.owed -= float64(rows)
			b := t.batch(p.number, rows, p.from, due)
			d.begin(t, t.batches, due, func() error { return d.sendLive(ctx, t, b, due) }, report.Ack)
		}
		gather(p, due)
	}
}

func (d *driver) alert(ctx context.Context, t *tenant, alerts []workload.Alert) {
	slices.SortFunc(alerts, func(a, b workload.Alert) int { return cmp.Compare(a.Offset, b.Offset) })
	owed := t.Rand("alert phase").Float64() // so that a short run with few queries has alerts too
	for minute := d.start.Add(-time.Duration(d.start.Unix()%60) * time.Second); ; minute = minute.Add(time.Minute) {
		for _, a := range alerts {
			due := minute.Add(a.Offset)
			if due.Before(d.start) {
				continue
			}
			if !d.await(ctx, due) {
				return
			}
			for owed += d.Plan.QueryScale; owed >= 1; owed-- {
				d.beginQuery(ctx, t, report.Alert, due, a.Query, a.Query.Window)
			}
		}
	}
}

func (d *driver) refresh(ctx context.Context, t *tenant, board workload.Dashboard, opened time.Time) {
	scaled := func(span time.Duration) time.Duration { return seconds(span.Seconds() / d.Plan.QueryScale) }
	first := opened.Add(scaled(board.Phase))
	for due := first; d.await(ctx, due); due = due.Add(scaled(board.Period)) {
		for _, panel := range board.Panels {
			var others []report.Class
			if due == first {
				others = append(others, d.firstShowingClass(t, panel, due))
			}
			d.beginPanel(ctx, t, panel, due, others...)
		}
	}
}

func (d *driver) beginPanel(ctx context.Context, t *tenant, panel workload.Panel, due time.Time, others ...report.Class) {
	class := report.ShortPanel
	if panel.Range == 0 {
		class = report.LongPanel
	}
	d.beginQuery(ctx, t, class, due, panel.At(due), panel.Range, others...)
}

func (d *driver) firstShowingClass(t *tenant, panel workload.Panel, due time.Time) report.Class {
	switch served := panel.At(due).Over(d.rowsWithin(t, panel.Range, due)).Summarizable(); {
	case served && panel.Range == 0:
		return report.NewServedLong
	case served:
		return report.NewServed
	case panel.Range == 0:
		return report.NewUnservedLong
	}
	return report.NewUnserved
}

// ofThisRun keeps a backfilled tenant from repeating the random choices of its earlier runs.
func (d *driver) ofThisRun(purpose string) string {
	if d.Backfilled == "" {
		return purpose
	}
	return fmt.Sprint(purpose, d.Plan.Seed)
}

func (d *driver) explore(ctx context.Context, t *tenant) {
	rng, seen := t.Rand(d.ofThisRun("first-time")), map[string]bool{}
	for due := d.start; ; {
		due = due.Add(seconds(rng.ExpFloat64() / t.FirstTimeRate / d.Plan.QueryScale))
		if !d.await(ctx, due) {
			return
		}
		q := t.FirstTime(rng)
		for seen[q.SQL()] {
			q = t.FirstTime(rng)
		}
		seen[q.SQL()] = true
		class := report.FirstTime
		if d.rowsWithin(t, q.Window, due) > 1e9 {
			class = report.HugeFirstTime
		}
		if class == report.HugeFirstTime && d.Plan.WithoutHuge {
			continue
		}
		d.beginQuery(ctx, t, class, due, q, q.Window)
	}
}

func (d *driver) erase(ctx context.Context, t *tenant) {
	rng := t.Rand(d.ofThisRun("deletes"))
	for due := d.start; d.DeleteGap > 0; {
		if d.Plan.Whale {
			due = due.Add(whalePeriod)
		} else {
			due = due.Add(seconds(rng.ExpFloat64() * d.DeleteGap.Seconds()))
		}
		if !d.await(ctx, due) {
			return
		}
		where := workload.Erasure(rng)
		d.begin(t, t.batches, due, func() error { return d.sendDelete(ctx, t, where) }, report.Erasure)
	}
}

// beginQuery asks a query that looks back over span (0 for all history).
func (d *driver) beginQuery(ctx context.Context, t *tenant, class report.Class, due time.Time, q workload.Query, span time.Duration,
	others ...report.Class) {
	d.begin(t, t.queries, due, d.query(ctx, t, class, due, q, span, others...), class, others...)
}

// query returns the request that beginQuery makes.
func (d *driver) query(ctx context.Context, t *tenant, class report.Class, due time.Time, q workload.Query, span time.Duration, others ...report.Class) func() error {
	isNew := slices.ContainsFunc(others, report.Class.IsFirstShowing)
	volume := report.Volume{Rows: d.rowsWithin(t, span, due), FullRows: t.Rate * d.Plan.EventScale * span.Seconds()}
	if span == 0 {
		volume.FullRows = volume.Rows
	}
	q = q.Over(volume.Rows)
	timeout := checkTimeout
	if class == report.HugeFirstTime {
		timeout = hugeTimeout
	}
	return func() error {
		d.record(t, report.Lag, due, nil)
		ctx, cancel := context.WithTimeout(ctx, timeout+time.Second)
		defer cancel()
		reads, err := d.ask(ctx, t, q, timeout, queryOptions{Priority: d.priorities[class], Instalments: isNew && d.instalments})
		first := report.Never
		if len(reads) > 0 {
			first = reads[0].Returned.Sub(due)
		}
		if isNew {
			d.recordWait(t, report.FirstBuckets, due, first)
		}
		if slices.Contains(others, report.NewUnservedLong) {
			d.recordWait(t, report.UnservedFirstBuckets, due, first)
		}
		if err != nil {
			d.record(t, report.Refusal, due, nil)
			return err
		}
		read := reads[len(reads)-1]
		for _, instalment := range reads[:len(reads)-1] {
			d.keep(t, report.FirstBuckets, due, instalment)
		}
		if d.second(due) >= d.Plan.Warmup {
			volume.WaitSeconds = read.Returned.Sub(due).Seconds()
			d.update(func(r *report.Result) { r.Volumes[class].Add(volume) })
		}
		d.keep(t, class, due, read)
		return nil
	}
}

// rowsWithin estimates how many rows a tenant has in the span before now (0 for all history).
func (d *driver) rowsWithin(t *tenant, span time.Duration, now time.Time) float64 {
	within := func(from, to time.Time) float64 {
		if start := now.Add(-span); span > 0 && start.After(from) {
			from = start
		}
		return max(0, to.Sub(from).Seconds())
	}
	if t.long != nil {
		return t.Rate * within(t.long.StartOf(0), now)
	}
	dense := within(d.start, now) + within(d.historyEnd, d.denseEnd)
	thin := within(d.historyEnd.Add(-d.HistorySpan), d.historyEnd)
	return t.Rate*d.Plan.EventScale*dense + float64(t.historyRows)*thin/d.HistorySpan.Seconds()
}
