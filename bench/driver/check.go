package driver

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// A stratum is a kind of answer. Sampling each apart keeps the rare ones, and
// those given during a fault, from being crowded out by ordinary alerts.
type stratum struct {
	class     report.Class
	kind      string
	disturbed bool
}

type keptRead struct {
	tenant *tenant
	read   *oracle.Read
}

// A sample holds a uniform reservoir of answers for each stratum.
type sample struct {
	size int
	seen map[stratum]int
	kept map[stratum][]keptRead
}

func newSample(size int) *sample {
	return &sample{size, map[stratum]int{}, map[stratum][]keptRead{}}
}

// offer takes an answer, and frees the rows of whichever one is not kept.
func (s *sample) offer(in stratum, k keptRead) {
	s.seen[in]++
	if len(s.kept[in]) < s.size {
		s.kept[in] = append(s.kept[in], k)
		return
	}
	if i := rand.IntN(s.seen[in]); i < s.size {
		k, s.kept[in][i] = s.kept[in][i], k
	}
	k.read.Answer.Rows = nil
}

// interleaved returns the sample in an order of which every prefix is spread over the strata.
func (s *sample) interleaved() (all []keptRead) {
	strata := slices.Collect(maps.Values(s.kept))
	for _, kept := range strata {
		rand.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
	}
	for i := 0; len(strata) > 0; i++ {
		strata = slices.DeleteFunc(strata, func(kept []keptRead) bool { return len(kept) <= i })
		for _, kept := range strata {
			all = append(all, kept[i])
		}
	}
	return all
}

// keep offers an answer to the oracle's sample and to the list of slow queries.
func (d *driver) keep(t *tenant, class report.Class, due time.Time, read *oracle.Read) {
	second := d.second(due) - d.Plan.Warmup
	disturbed := slices.ContainsFunc(d.Plan.Disturbances, func(x report.Disturbance) bool { return x.Excuses(second, report.Noisy) })
	slow := report.Slow{Wait: read.Returned.Sub(due), Second: second, Rank: t.Rank, SQL: read.Query.SQL(), Stats: string(read.Answer.Stats)}
	read.Answer.Stats = nil
	d.mu.Lock()
	defer d.mu.Unlock()
	if second >= 0 && !disturbed {
		d.result.AddSlow(class, slow)
	}
	in := d.sample
	if t.long != nil {
		in = d.longSample
	}
	in.offer(stratum{class, read.Query.Kind, disturbed}, keptRead{t, read})
}

// check runs after the load, so that its CPU time disturbs no measurement.
func (d *driver) check(ctx context.Context) {
	final := d.finalReads(ctx)
	d.Logf("checking every position, every tenant's total, and sampled answers for up to %v", d.CheckFor)
	var ledgers []*oracle.Ledger
	for _, t := range d.tenants {
		ledgers = append(ledgers, &t.ledger)
	}
	for _, err := range oracle.CheckPositions(ledgers...) {
		d.wrong(err)
	}
	d.checkRows(ctx, append(final, d.longAnswers()...))
	ctx, cancel := context.WithTimeout(ctx, d.CheckFor)
	defer cancel()
	d.checkRows(ctx, d.sample.interleaved())
}

// finalReads asks every tenant for its total, and one for every kind of aggregate.
func (d *driver) finalReads(ctx context.Context) (final []keptRead) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	var mu sync.Mutex
	_ = d.each(ctx, max(4, len(d.tenants)/50), func(ctx context.Context, t *tenant) error {
		queries := []workload.Query{workload.Total()}
		timeout := checkTimeout
		if d.Backfilled != "" || t.long != nil {
			timeout = hugeTimeout
		} else if t == d.tenants[len(d.tenants)/2] {
			queries = append(queries, t.Audit()...)
		}
		for _, q := range queries {
			read, err := d.askPatiently(ctx, t, q, timeout)
			if err != nil {
				d.recordError("final check", err)
				return nil // the verdict will show that a total is missing
			}
			mu.Lock()
			final = append(final, keptRead{t, read})
			mu.Unlock()
			if q.Kind == workload.Total().Kind {
				d.measureStored(ctx, t, read)
			}
		}
		return nil
	})
	return final
}

// askPatiently is for queries outside the load, where a refusal is no miss.
func (d *driver) askPatiently(ctx context.Context, t *tenant, q workload.Query, timeout time.Duration) (*oracle.Read, error) {
	reads, err := d.ask(ctx, t, q, timeout, queryOptions{})
	for try := 0; err != nil && try < 10 && cluster.Sleep(ctx.Done(), time.Now().Add(time.Second)); try++ {
		reads, err = d.ask(ctx, t, q, timeout, queryOptions{})
	}
	if err != nil {
		return nil, err
	}
	return reads[0], nil
}

func (d *driver) checkRows(ctx context.Context, reads []keptRead) {
	var checkers errgroup.Group
	checkers.SetLimit(cap(d.encoders))
	for _, k := range reads {
		checkers.Go(func() error {
			err := k.tenant.ledger.CheckRows(ctx, k.read)
			undecided := errors.Is(err, oracle.ErrUndecided)
			if err != nil && errors.Is(err, ctx.Err()) {
				return nil
			} else if err != nil && !undecided {
				d.wrong(err)
			}
			d.update(func(r *report.Result) {
				switch kind := k.read.Query.Kind; {
				case undecided:
					r.Checks.Undecided++
				case kind == workload.Total().Kind:
					r.Checks.Totals++
				default:
					r.Checks.Rows[kind]++
				}
			})
			return nil
		})
	}
	_ = checkers.Wait() // findings go into the result
}
