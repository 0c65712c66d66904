package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A value cannot be taken out of a dictionary. To be rid of those that nothing
// uses any more, a dictionary is renewed: an empty successor takes its place, and
// every Frozen that has its numbers is written again in the successor's. Nobody who
// holds one need know. Whoever merges it in other numbers than it has converts it
// first, so the order in which these things happen changes only what they cost.

// lineage is what a dictionary and its successors share.
type lineage struct {
	serial uint64

	mu sync.Mutex
	// Neither of these keeps anything alive.
	results []weak.Pointer[tracked]
	recipes map[sql.Fingerprint]weak.Pointer[recipe]
	pruneAt int
}

// recipe is a Shared that has let go of its dictionaries.
type recipe struct {
	Shared
	lineages []uint64
}

// tracked is the body of a Frozen that was made with dictionaries. It must not
// keep them alive, or their values would outlast them.
type tracked struct {
	recipe     *recipe
	size, work int // as it was made, since its holder has accounted for those
	lastUse    atomic.Uint64

	mu      sync.Mutex
	frozen  Frozen
	serials []uint64 // of the dictionaries whose numbers frozen has
}

// trackingBytes is what one of those and its weak pointer take.
const trackingBytes = 176

// uses counts results as they are made, and so tells which were merged lately.
var uses atomic.Uint64

// track returns a Frozen that stays good when s's dictionaries are renewed.
func (s *Shared) track(f Frozen) (Frozen, error) {
	if len(s.used) == 0 {
		return f, nil
	}
	n := &tracked{recipe: s.used[0].lineage.recipeOf(s), size: f.Size() + trackingBytes, work: f.Work(), frozen: f, serials: s.serials}
	n.lastUse.Store(uses.Add(1))
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, d := range s.used {
		d.lineage.add(n)
	}
	// Carry finds n unless a successor came before it was added, and then we find that.
	if slices.ContainsFunc(s.used, func(d *Dictionary) bool { return d.next.Load() != nil }) {
		latest := n.recipe.with(func(i int, _ string) *Dictionary { return s.used[i].latest() })
		if _, err := n.convert(s, latest, nil); err != nil {
			return Frozen{}, err
		}
	}
	return Frozen{tracked: n}, nil
}

func (l *lineage) recipeOf(s *Shared) *recipe {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.recipes[s.key].Value()
	if r == nil {
		r = &recipe{Shared: *s}
		r.used, r.earlier = nil, nil
		for _, d := range s.used {
			r.lineages = append(r.lineages, d.lineage.serial)
		}
		l.recipes[s.key] = weak.Make(r)
	}
	return r
}

// with returns the recipe with other dictionaries of the same lineages, or nil if
// dictionaryOf lacks one.
func (r *recipe) with(dictionaryOf func(i int, field string) *Dictionary) *Shared {
	s := r.Shared
	for i, slot := range s.slots {
		d := dictionaryOf(i, s.plan.Fields[slot])
		if d == nil || d.lineage.serial != r.lineages[i] {
			return nil
		}
		s.used = append(s.used, d)
	}
	s.seal()
	return &s
}

func (l *lineage) add(n *tracked) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.results) >= l.pruneAt {
		l.prune()
	}
	l.results = append(l.results, weak.Make(n))
}

// prune forgets what has been collected. It needs l.mu.
func (l *lineage) prune() {
	l.results = slices.DeleteFunc(l.results, func(p weak.Pointer[tracked]) bool { return p.Value() == nil })
	for key, r := range l.recipes {
		if r.Value() == nil {
			delete(l.recipes, key)
		}
	}
	l.pruneAt = 2*len(l.results) + 64
}

// resolve returns f in s's numbers, as a Frozen that is not tracked.
func (s *Shared) resolve(f Frozen, budget Budget) (Frozen, error) {
	n := f.tracked
	if n == nil {
		return f, nil
	}
	if n.recipe.key != s.key {
		return Frozen{}, fmt.Errorf("%w: it is of another plan or dictionary", ErrMalformed)
	}
	n.lastUse.Store(uses.Load())
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.convert(s, s, budget)
}

// convert returns the result in the numbers of to, and keeps that if they are newer.
// It finds its own dictionaries by way of known's. It needs n.mu.
func (n *tracked) convert(known, to *Shared, budget Budget) (Frozen, error) {
	if slices.Equal(n.serials, to.serials) {
		return n.frozen, nil
	}
	from := n.recipe.with(func(i int, _ string) *Dictionary { return known.relative(i, n.serials[i]) })
	if from == nil {
		return Frozen{}, errors.New("a cached result has outlived its dictionary")
	}
	thawed, moved := from.NewPartial(budget), to.NewPartial(budget)
	defer thawed.Release()
	defer moved.Release()
	if b := n.frozen.book; b != nil {
		moved.state.(*groups).rankBy(b.by) // The recipe's plan may have another ORDER BY.
	}
	_ = thawed.MergeFrozen(n.frozen) // Errors are passed on.
	_ = moved.Merge(thawed)
	f, err := moved.freezeWhole()
	if err != nil {
		return Frozen{}, err
	}
	for i, serial := range n.serials {
		if to.serials[i] < serial {
			return f, nil
		}
	}
	n.frozen, n.serials = f, to.serials
	return f, nil
}

// relative returns the forerunner or successor of s's dictionary i that has a serial.
func (s *Shared) relative(i int, serial uint64) *Dictionary {
	d := s.earlier[i]
	for d != nil && d.serial != serial {
		d = d.next.Load()
	}
	return d
}

func (d *Dictionary) latest() *Dictionary {
	for d.next.Load() != nil {
		d = d.next.Load()
	}
	return d
}

// Renew returns an empty successor, for Share to be given from now on. Shared's
// Fingerprint does not change with it. The successor keeps d alive until its Carry
// has succeeded, and must not be renewed before that.
func (d *Dictionary) Renew() *Dictionary {
	next := NewDictionary(int64(d.limit))
	next.lineage = d.lineage
	next.previous.Store(d)
	d.next.Store(next)
	return next
}

// Carry writes every Frozen that has its forerunner's numbers again in d's, those
// that were merged last going first. d then has no value but theirs and those that
// it has been given since Renew. dictionaryOf gives the dataset's dictionaries as
// it does to Share, and only one of them may be carried at a time. pause is called
// between results. After an error d must not be given to Share any more.
func (d *Dictionary) Carry(ctx context.Context, dictionaryOf func(field string) *Dictionary, pause func()) error {
	grown := 0
	for _, p := range d.lineage.byLastUse() {
		n := p.Value()
		if n == nil {
			continue
		}
		// No new query can ask for a result one of whose other dictionaries was dropped.
		if s := n.recipe.with(func(_ int, field string) *Dictionary { return dictionaryOf(field) }); s != nil {
			f, err := n.carryTo(s)
			if grown += f.Size() - n.size; err == nil && grown > d.limit/4 {
				err = errors.New("the results take much more room than was set aside for them")
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			pause()
		}
	}
	d.translations.forget(d.previous.Swap(nil).id)
	return nil
}

func (n *tracked) carryTo(s *Shared) (Frozen, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.convert(s, s, nil)
}

func (l *lineage) byLastUse() []weak.Pointer[tracked] {
	l.mu.Lock()
	l.prune()
	results := slices.Clone(l.results)
	l.mu.Unlock()
	lastUse := make(map[weak.Pointer[tracked]]uint64, len(results))
	for _, p := range results {
		if n := p.Value(); n != nil {
			lastUse[p] = n.lastUse.Load()
		}
	}
	slices.SortFunc(results, func(a, b weak.Pointer[tracked]) int { return cmp.Compare(lastUse[b], lastUse[a]) })
	return results
}
