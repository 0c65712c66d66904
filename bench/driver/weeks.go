package driver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// Weeks adds tenants with long histories to a run.
type Weeks struct {
	// Histories are stored already. A day of the first is erased EraseAt seconds after the warm-up.
	Histories []*Backfill
	EraseAt   int
	// PendingDeletes is how many users each tenant deletes before anything is measured.
	PendingDeletes int
	// Each tenant deletes a user and opens a dashboard once in each Period.
	Period time.Duration
	// The cluster is at rest once it has been nearly idle for QuietFor. That is awaited for at most RestWithin.
	QuietFor, RestWithin time.Duration
	// CheckedAnswers is how many of these tenants' answers are recomputed, besides their totals.
	CheckedAnswers int
}

// gatherPerRow is how long compactors wait for more deletes before they search for a burst of them, by the dataset's rows.
const gatherPerRow = 50 * time.Nanosecond

// A prober measures what single actions cost a cluster that is otherwise idle.
type prober struct {
	*driver
	tenants []*tenant
	meter   *cluster.Meter
	idle    report.Cost // for each second
}

// prepareWeeks adopts the long tenants, gives them their pending deletes, and measures their costs before the load would drown them.
func (d *driver) prepareWeeks(ctx context.Context) error {
	if d.Weeks == nil {
		return nil
	}
	p, w := &prober{driver: d, meter: cluster.NewMeter(d.client)}, &report.Weeks{EraseAt: d.Weeks.EraseAt}
	var largest int64
	for _, record := range d.Weeks.Histories {
		t, rows, err := d.adopt(ctx, record)
		if err != nil {
			return err
		}
		t.long, t.filledUntil, largest = &record.History, record.History.End, max(largest, rows)
		p.tenants, w.Rows = append(p.tenants, t), w.Rows+float64(rows)
	}
	d.result.Weeks, d.result.HistoryRows = w, int64(w.Rows)
	w.Panels, w.Deletes = len(p.tenants)*workload.LongPanels, len(p.tenants)

	d.Logf("deleting %d users of each long tenant", d.Weeks.PendingDeletes)
	err := d.onFillCores(func() error {
		if err := p.forEach(ctx, p.deleteMany); err != nil {
			return err
		}
		cluster.Sleep(ctx.Done(), time.Now().Add(time.Duration(largest)*gatherPerRow))
		return p.measureIdle(ctx)
	})
	if err != nil {
		return fmt.Errorf("making the pending deletes: %w", err)
	}
	served, unserved := workload.FixedLongPanels(true), workload.FixedLongPanels(false)
	for _, probe := range []struct {
		name string
		cost *report.Cost
		act  func(context.Context, *tenant) error
	}{
		{"long panels that summaries could serve", &w.Served, func(ctx context.Context, t *tenant) error { return p.open(ctx, t, served) }},
		{"long panels that they could not", &w.Unserved, func(ctx context.Context, t *tenant) error { return p.open(ctx, t, unserved) }},
		{"a lone delete", &w.Delete, func(ctx context.Context, t *tenant) error {
			return errors.Join(p.deleteUser(ctx, t, workload.Erasure(t.Rand("lone delete"))), p.show(ctx, t, slices.Concat(served, unserved)))
		}},
	} {
		*probe.cost, err = p.measure(ctx, probe.act)
		if err != nil {
			return fmt.Errorf("measuring %s: %w", probe.name, err)
		}
		d.Logf("%s: %.2f CPU-s and %sB, in %.0f s", probe.name, probe.cost.CPU, report.Count(probe.cost.Bytes), probe.cost.Seconds)
	}
	return nil
}

func (p *prober) forEach(ctx context.Context, act func(context.Context, *tenant) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, t := range p.tenants {
		group.Go(func() error { return act(ctx, t) })
	}
	return group.Wait()
}

func (p *prober) deleteMany(ctx context.Context, t *tenant) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	rng := t.Rand("pending deletes")
	for range p.Weeks.PendingDeletes {
		where := workload.Erasure(rng)
		group.Go(func() error { return p.deleteUser(ctx, t, where) })
	}
	return group.Wait()
}

// deleteUser does not mind refusals, such as those of the quota on deletes, provided that a later try succeeds.
func (p *prober) deleteUser(ctx context.Context, t *tenant, where workload.Condition) error {
	ctx, cancel := context.WithTimeout(ctx, hugeTimeout)
	defer cancel()
	_, err := p.insistOnDelete(ctx, t, where)
	return err
}

// open shows new panels twice, since a system may put off some of its work until a panel repeats.
func (p *prober) open(ctx context.Context, t *tenant, panels []workload.Query) error {
	return errors.Join(p.show(ctx, t, panels), p.show(ctx, t, panels))
}

func (p *prober) show(ctx context.Context, t *tenant, panels []workload.Query) error {
	var group errgroup.Group
	for _, q := range panels {
		group.Go(func() error {
			read, err := p.askPatiently(ctx, t, q, hugeTimeout)
			if err == nil {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.longSample.offer(stratum{report.AfterDelete, q.Kind, false}, keptRead{t, read})
			}
			return err
		})
	}
	return group.Wait()
}

// spent returns what the cluster has used since it started, and the time.
func (p *prober) spent(ctx context.Context) (total report.Cost, at time.Time, err error) {
	total.CPU, at = p.meter.Read(ctx).CPUSeconds(), time.Now()
	total.Bytes, err = p.client.Cluster.BytesRead("query", "compactor")
	return total, at, errors.Join(err, ctx.Err())
}

// rest watches the cluster for QuietFor at a time, until quiet accepts what it used for each second.
func (p *prober) rest(ctx context.Context, quiet func(rate report.Cost) bool) (rested bool, err error) {
	before, from, err := p.spent(ctx)
	for giveUp := from.Add(p.Weeks.RestWithin); err == nil && !rested && from.Before(giveUp); {
		cluster.Sleep(ctx.Done(), from.Add(p.Weeks.QuietFor))
		var after report.Cost
		var to time.Time
		after, to, err = p.spent(ctx)
		rested, before, from = quiet(after.Less(before, 1).Per(to.Sub(from).Seconds())), after, to
	}
	return rested, err
}

// measureIdle waits until the cluster's use of CPU is low and has stopped falling, and keeps the lowest.
func (p *prober) measureIdle(ctx context.Context) error {
	const mostIdleCores = 0.5
	p.idle.CPU = math.Inf(1)
	rested, err := p.rest(ctx, func(rate report.Cost) bool {
		level := rate.CPU < mostIdleCores && math.Abs(rate.CPU-p.idle.CPU) < rate.CPU/4
		if rate.CPU < p.idle.CPU {
			p.idle = rate
		}
		return level
	})
	p.result.Weeks.Idle, p.result.Weeks.Idle.Unfinished = p.idle, !rested
	return err
}

// measure has every long tenant act at once, and counts all that follows until the cluster is at rest again, less its idle cost.
func (p *prober) measure(ctx context.Context, act func(context.Context, *tenant) error) (report.Cost, error) {
	before, from, err := p.spent(ctx)
	if err == nil {
		err = p.forEach(ctx, act)
	}
	if err != nil {
		return report.Cost{}, err
	}
	rested, restErr := p.rest(ctx, func(rate report.Cost) bool { return rate.CPU < 1.5*p.idle.CPU+0.05 })
	after, to, err := p.spent(ctx)
	cost := after.Less(before, 1).Less(p.idle, to.Sub(from).Seconds())
	cost.Seconds, cost.Unfinished = to.Sub(from).Seconds(), !rested
	return cost, errors.Join(restErr, err)
}

// actEachMinute has a long tenant open a dashboard, and half a period later delete a user and refresh that dashboard at once.
func (d *driver) actEachMinute(ctx context.Context, t *tenant) {
	rng, period := t.Rand("each minute"), d.Weeks.Period
	turn := slices.IndexFunc(d.Weeks.Histories, func(b *Backfill) bool { return &b.History == t.long })
	for opened := d.at(0).Add(period / 4 * time.Duration(turn%2)); d.await(ctx, opened); opened = opened.Add(period) {
		board, where, due := t.LongDashboard(rng), workload.Erasure(rng), opened.Add(period*5/12)
		d.running.Go(func() { d.refresh(ctx, t, board, opened) })
		if !d.await(ctx, due) {
			return
		}
		d.begin(t, t.batches, due, func() error {
			err := d.sendDelete(ctx, t, where)
			if now := time.Now(); now.Before(d.end) {
				for _, panel := range board.Panels {
					d.beginPanel(ctx, t, panel, now, report.AfterDelete)
				}
			}
			return err
		}, report.Erasure)
	}
}

// eraseADay has the oldest day of the first long tenant rewritten.
func (d *driver) eraseADay(ctx context.Context) {
	history, due := &d.Weeks.Histories[0].History, d.at(d.Weeks.EraseAt)
	if !d.await(ctx, due) {
		return
	}
	t := d.tenants[slices.IndexFunc(d.tenants, func(t *tenant) bool { return t.long == history })]
	span := min(24*time.Hour, history.Span())
	d.update(func(r *report.Result) { r.Weeks.ErasedRows = t.Rate * span.Seconds() })
	d.record(t, report.Erasure, due, d.sendDelete(ctx, t, workload.ErasureBefore(history.StartOf(0).Add(span))))
}

// longAnswers returns those of the long tenants that the oracle recomputes. Three quarters cover all history, if there are as many.
func (d *driver) longAnswers() []keptRead {
	if d.Weeks == nil {
		return nil
	}
	var whole, recent []keptRead
	for _, k := range d.longSample.interleaved() {
		if k.read.Query.To == 0 && k.read.Query.Window == 0 {
			whole = append(whole, k)
		} else {
			recent = append(recent, k)
		}
	}
	whole = whole[:min(len(whole), d.Weeks.CheckedAnswers*3/4)]
	recent = recent[:min(len(recent), d.Weeks.CheckedAnswers-len(whole))]
	d.result.Weeks.CheckedWhole, d.result.Weeks.CheckedRecent = len(whole), len(recent)
	return append(whole, recent...)
}
