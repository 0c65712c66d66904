package dataset

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const storyShards = 4

// A story is calls on one dataset, one after another, each under its number as a key.
// Its deletes match every event, and a batch has its number plus one as its count of rows.
type story struct {
	*Client
	t     *testing.T
	logs  *logtest.Log
	calls []string
	// interrupts has some first rounds of reconciliation cut short.
	// Which ones depends on a position, so a new record can shift that.
	interrupts bool
	// made, unless nil, has the keys be UUIDv7s, with these times.
	made map[int]logtypes.Time
	// named has the epoch that each call named when it was last acknowledged.
	named map[int]shard.Epoch
	// positions has those of each delete's first reply.
	positions map[int]writer.Positions
	// bases has the state that each shard's present history began with, or nil.
	bases [storyShards][]byte
	// states, unless nil, has each shard's at every cut that was taken, so that a rollback can go to any history.
	states map[logtypes.Position]map[int][]byte
}

// cut is the position that each shard goes back to.
type cut [storyShards]logtypes.Position

func newStory(t *testing.T) *story {
	c, _ := newClient(storyShards)
	s := &story{Client: c, t: t, interrupts: true, named: map[int]shard.Epoch{}, positions: map[int]writer.Positions{}}
	s.logs = logtest.New(func(i logtypes.Shard) log.Machine { return s.base(int(i)) })
	c.Log, c.Clock = s.logs, clocktest.Run(t, 0)
	return s
}

func (s *story) keepStates() { s.states = map[logtypes.Position]map[int][]byte{} }

func (s *story) base(i int) *shard.Machine {
	m := shard.NewMachine(s.Layout, logtypes.Shard(i))
	if s.bases[i] != nil {
		must(0, cmp.Or(m.Restore(s.bases[i]), m.CheckInvariants()))
	}
	return m
}

func (s *story) widen(width shard.Width) {
	must(s.Configure(s.t.Context(), id, Change{Partitions: &width}))
}

// do makes a call some times, and returns the number of the last.
func (s *story) do(call string, times int) int {
	for range times {
		s.calls = append(s.calls, call)
		if s.made != nil {
			time.Sleep(10 * time.Second)
			s.made[len(s.calls)-1] = logtypes.TimeOf(time.Now())
		}
		if err := s.insist(len(s.calls) - 1); err != nil {
			s.t.Fatal(call, err)
		}
	}
	return len(s.calls) - 1
}

// insist sends a call, and names the epoch if it is asked to.
func (s *story) insist(n int) error {
	err := s.repeat(n)
	if needsEpoch(err) {
		s.named[n] = shard.ParseEpoch(apierr.From(err).Epoch)
		return s.repeat(n)
	}
	return err
}

func needsEpoch(err error) bool { return apierr.Is(err, apierr.EpochRequired) }

// inEpoch returns the context of a request that names the present epoch.
func (s *story) inEpoch() context.Context {
	var q shard.AskGuard
	must(shard.Ask(s.t.Context(), s.logs, 0, &q))
	return writer.WithEpoch(s.t.Context(), q.Epoch)
}

// repeat replays a call blindly, with the very headers that it had. "batch of U" and "delete of U" are of one user's events.
func (s *story) repeat(n int) (err error) {
	ctx, key := writer.WithEpoch(s.t.Context(), s.named[n]), s.keyOf(n)
	call, user, _ := strings.Cut(s.calls[n], " of ")
	switch call {
	case "drop":
		err = s.Drop(clocktest.Arrive(ctx, key), id, "")
	case "replacement":
		_, err = s.replace(ctx, key, n)
	case "delete":
		var positions writer.Positions
		positions, err = s.Delete(clocktest.Arrive(ctx, key), id, Deletion{Where: conditionOf(s.calls[n]), Force: true, Key: key, KeyTime: clock.KeyTime(key)})
		if err == nil && s.positions[n] == nil {
			s.positions[n] = positions
		}
	default:
		batch := shard.Batch{Key: shard.KeyOf(key), Keyed: true, KeyTime: clock.KeyTime(key)}
		events := must(block.Build([]block.Row{{Time: 1}, {Time: 1, Fields: map[string]any{"who": user}}}, block.Fast))
		block := writer.Block{Bytes: events, Epoch: s.named[n], Upload: shard.Upload{Rows: uint32(n + 1)}, Batches: []shard.Batch{batch}}
		for saved := (writer.Saved{}); saved.Position == 0 && len(saved.Conflicts) == 0; {
			saved, err = s.Save(ctx, id, must(s.Route(ctx, id, batch.Key)), block)
			if err != nil {
				if _, known, _ := s.Receipt(ctx, id, batch.Key); known && writer.IsRefusal(err) {
					return nil // as ingest does
				}
				return err
			}
		}
	}
	return err
}

func (s *story) keyOf(n int) string {
	if ms := int64(s.made[n]) / 1e6; ms != 0 {
		return fmt.Sprintf("%08x-%04x-7000-8000-%012x", ms>>16, ms&0xffff, n)
	}
	return fmt.Sprint(n)
}

// repeatByPositions sends a delete again under its first key, with the positions of its first reply, and without the epoch.
func (s *story) repeatByPositions(n int) error {
	key := s.keyOf(n)
	d := Deletion{Where: conditionOf(s.calls[n]), Force: true, Key: key, KeyTime: clock.KeyTime(key), Positions: s.positions[n]}
	positions, err := s.Delete(clocktest.Arrive(s.t.Context(), key), id, d)
	if err == nil && !maps.Equal(positions, d.Positions) {
		s.t.Errorf("the repeat of %v was answered with %v", d.Positions, positions)
	}
	return err
}

// redo sends a lost call again as docs/operations/recovery.md says: a delete by its positions, and a drop under a new key if its own is refused.
func (s *story) redo(n int) error {
	if s.positions[n] != nil {
		return s.repeatByPositions(n)
	}
	err := s.insist(n)
	if err == writer.ErrEarlierEpoch {
		s.made[n] = logtypes.TimeOf(time.Now())
		err = s.insist(n)
	}
	return err
}

func (s *story) now() (at cut) {
	for i := range at {
		at[i] = must(s.logs.Committed(s.t.Context(), logtypes.Shard(i)))
		if s.states != nil {
			state := s.states[at[i]]
			lazymap.Put(&state, i, s.machine(i, at[i]).Snapshot(nil))
			s.states[at[i]] = state
		}
	}
	return at
}

// machine returns a shard's state at a position.
func (s *story) machine(i int, at logtypes.Position) *shard.Machine {
	m := s.base(i)
	if state := s.states[at][i]; state != nil {
		must(0, m.Restore(state))
		return m
	}
	for _, e := range must(s.logs.Read(s.t.Context(), logtypes.Shard(i), logtypes.StartOfHistory(at.History()), 1<<30)).Entries {
		if e.Position <= at {
			must(m.Apply(e.Position, e.Time, e.Record))
		}
	}
	return m
}

// lose has the shards go back in an accepted loss.
func (s *story) lose(to cut) {
	if s.made != nil {
		time.Sleep(time.Second) // keys from before and after it then differ in time
	}
	for i, at := range s.now() {
		if at == to[i] {
			continue
		}
		m := s.machine(i, to[i])
		s.bases[i] = m.Snapshot(nil)
		must(0, cmp.Or(s.logs.Trim(s.t.Context(), logtypes.Shard(i), at), s.logs.Lose(logtypes.Shard(i), to[i])))
		m.NoteLoss(to[i], logtypes.StartOfHistory(at.History()+1))
		s.bases[i] = m.Snapshot(nil)
	}
	s.Client = New(writer.New(s.Config))
	for spared := range logtypes.Shard(2) {
		s.logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if r, _ := shard.Decode(call.Record); r != nil && call.Shard != s.Layout.Partition(id, uint32(1-spared)) {
				if _, mends := r.(*shard.Reconcile); mends && s.interrupts && (to[0]+2)%3 == logtypes.Position(spared) {
					return log.ErrUnavailable
				}
			}
			return nil
		})
		_ = s.cluster().Reconcile(s.t.Context())
	}
	s.logs.SetHook(nil)
	must(0, s.cluster().Reconcile(s.t.Context()))
}

// restore goes on in a new cluster, from a backup that has each shard up to its own position.
func (s *story) restore(to cut) { s.restoreAs(to, shard.Epoch(rand.Uint64()|1)) }

// restoreAs is restore with an epoch, which decides the number of the new history.
func (s *story) restoreAs(to cut, epoch shard.Epoch) {
	if s.made != nil {
		time.Sleep(time.Second)
	}
	var machines []*shard.Machine
	for i, at := range to {
		machines = append(machines, s.machine(i, at))
	}
	resumed := rollback.Restore(machines, shard.Restoration{
		Epoch: epoch, KeyWindow: s.KeyWindow, Time: logtypes.TimeOf(time.Now()), KeepsLineage: s.ClusterVersion() >= version.V4,
	})
	s.logs = logtest.New(func(i logtypes.Shard) log.Machine { return s.base(int(i)) })
	for i, m := range machines {
		s.bases[i] = m.Snapshot(nil)
		s.logs.Begin(logtypes.Shard(i), resumed)
	}
	config := s.Config
	config.Log = s.logs
	s.Client = New(writer.New(config))
}

// batches returns the numbers of those that any shard has, and that no delete hides.
func (s *story) batches() (numbers []int) {
	blocks := 0
	for i := range logtypes.Shard(storyShards) {
		d := s.catalog(s.t.Context(), i).Dataset(id)
		blocks += len(d.Blocks)
		for _, b := range d.Blocks {
			n := int(b.Rows) - 1
			hides := func(p shard.Predicate) bool { return p.Where == conditionOf(s.calls[n]) && !p.Spares(b) }
			if !slices.ContainsFunc(d.DeletesFor(b), hides) {
				numbers = append(numbers, n)
			}
		}
	}
	if got := visibleBatches(s.t.Context(), s.Client); got != blocks {
		s.t.Errorf("queries would read %d of the batches %v", got, numbers)
	}
	slices.Sort(numbers)
	return numbers
}

func conditionOf(call string) string {
	if _, user, isOfUser := strings.Cut(call, " of "); isOfUser {
		return fmt.Sprintf("who = '%s'", user)
	}
	return "true"
}

func after(n int, batches []int) []int {
	return slices.DeleteFunc(slices.Clone(batches), func(b int) bool { return b < n })
}

// eachRollback runs a test once with an accepted loss, and once with a restore.
func eachRollback(t *testing.T, test func(s *story, goBack func(cut))) {
	for name, goBack := range map[string]func(*story, cut){"loss": (*story).lose, "restore": (*story).restore} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				s := newStory(t)
				test(s, func(to cut) { goBack(s, to) })
			})
		})
	}
}

// but returns a cut with one of the dataset's partitions taken from another.
func (s *story) but(at cut, partition uint32, other cut) cut {
	i := s.Layout.Partition(id, partition)
	at[i] = other[i]
	return at
}

// CK1 and CK6.
func TestADropReachesTheShardsThatLackIt(t *testing.T) {
	for partition := range uint32(2) {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.widen(4)
			s.do("batch", 12)
			before := s.now()
			drop := s.do("drop", 1)
			goBack(s.but(s.now(), partition, before))
			if left := s.batches(); len(left) > 0 || must(s.Metadata(s.t.Context(), id)).Exists {
				s.t.Errorf("the dataset is back, with the batches %v", left)
			}
			s.widen(4)
			next := s.do("batch", 1)
			if err := s.repeat(drop); err != nil || !slices.Equal(s.batches(), []int{next}) {
				s.t.Errorf("after the drop's repeat (%v), the next dataset has the batches %v", err, s.batches())
			}
		})
	}
}

// CK2. The home loses the call, and the other shards keep later batches.
func TestTheRepeatOfALostCallIsFinishedAtItsOldPlace(t *testing.T) {
	for _, call := range []string{"drop", "delete"} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			s.widen(4)
			s.do("batch", 12)
			before := s.now()
			n := s.do(call, 1)
			s.widen(4)
			s.do("batch", 12)
			want := s.batches()
			goBack(s.but(s.now(), 0, before))
			for ; n < len(s.calls); n++ {
				must(0, s.redo(n))
			}
			if got := s.batches(); !slices.Equal(got, want) {
				s.t.Errorf("after a %s, the batches are %v, and not %v", call, got, want)
			}
		})
	}
}

// CK2. The shards that joined later never had the delete, and keep later events.
func TestALostDeleteIsRefusedBeforeSendersResume(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		s.do("batch", 1)
		before := s.now()
		lost := s.do("delete", 1)
		s.widen(4)
		s.do("batch", 12)
		goBack(s.but(s.now(), 0, before))
		if err := s.repeat(lost); !needsEpoch(err) {
			s.t.Errorf("the repeat got %v", err)
		}
		s.wantNewCallsToWork("delete")
	})
}

// CK2. A checkpoint brings back the batches that followed a call, but not the call's key.
func TestARepeatSparesTheBatchesOfASalvage(t *testing.T) {
	for _, call := range []string{"drop", "delete"} {
		for partition := range uint32(2) {
			simtime.Test(t, func(t *testing.T) {
				s, ctx := newStory(t), t.Context()
				s.widen(2)
				s.do("batch", 12)
				before, lossy := s.now(), s.Layout.Partition(id, partition)
				collected := s.catalog(ctx, lossy).Dataset(id).Blocks[0].Blob.Name(lossy)
				n := s.do(call, 1)
				s.widen(2)
				s.do("batch", 12)
				want := s.batches()
				checkpoint, _ := s.catalog(ctx, lossy).Encode()
				must(0, cmp.Or(s.Blobs.Put(ctx, must(s.NewBlob(ctx, lossy, 0)).Name(lossy), checkpoint), s.Blobs.Delete(ctx, []string{collected})))
				s.lose(s.but(s.now(), partition, before))
				err := s.repeat(n)
				if got := s.batches(); !slices.Equal(got, want) || err != nil && (call == "drop" || !needsEpoch(err)) {
					t.Errorf("partition %d, %s: the repeat got %v, and left %v of %v", partition, call, err, got, want)
				}
			})
		}
	}
}

// Each shard goes back to any record of a random story. The steps are those of docs/operations/recovery.md.
func TestRepeatsAfterAnySetbackTakeNoLaterBatch(t *testing.T) {
	for seed := range uint64(200) {
		eachRollback(t, func(s *story, goBack func(cut)) {
			rng := rand.New(rand.NewPCG(seed, 0))
			var removals, drops []int
			for range 1 + rng.IntN(4) {
				if rng.IntN(3) > 0 {
					s.widen(1 << rng.IntN(3))
				}
				s.do("batch", 6)
				switch rng.IntN(3) {
				case 0:
					drops = append(drops, s.do("drop", 1))
					removals = append(removals, len(s.calls)-1)
				case 1:
					removals = append(removals, s.do("delete", 1))
				}
			}
			s.widen(1 << rng.IntN(3))
			s.do("batch", 6)
			want, to := s.batches(), s.now()
			var held []int
			for i := range to {
				if rng.IntN(2) == 0 {
					to[i] = logtypes.Position(rng.Uint64N(uint64(to[i]) + 1))
				}
				for _, u := range s.machine(i, to[i]).LiveBlocks() {
					held = append(held, int(u.Rows)-1)
				}
			}
			slices.Sort(held)
			goBack(to)

			left, lastDrop := s.batches(), slices.Max(append(drops, -1))
			if !slices.Equal(after(lastDrop, left), after(lastDrop, held)) {
				s.t.Errorf("seed %d: the shards held %v, and %v are left", seed, held, left)
			}
			for _, drop := range drops {
				if later := len(after(drop, left)); later != 0 && later != len(left) {
					s.t.Errorf("seed %d: the batches %v are from both sides of drop %d", seed, left, drop)
				}
			}
			refused := false
			for _, n := range removals {
				err := s.repeat(n)
				refused = refused || needsEpoch(err)
				if err != nil && !needsEpoch(err) && !apierr.Is(err, apierr.NotFound) {
					s.t.Errorf("seed %d: %s %d got %v", seed, s.calls[n], n, err)
				}
				if got := s.batches(); !slices.Equal(after(n, got), after(n, left)) {
					s.t.Fatalf("seed %d: the repeat of %s %d left %v of %v", seed, s.calls[n], n, got, left)
				}
			}
			for _, n := range want {
				must(0, s.insist(n))
			}
			if got := s.batches(); !slices.Equal(after(want[0], got), want) || !refused && len(got) != len(want) {
				s.t.Errorf("seed %d: in the end there are %v, and not %v", seed, got, want)
			}
		})
	}
}

// CK5, under keys that do not tell their age.
func TestALostBatchThatIsSentAgainStaysDeleted(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.widen(2)
		before := s.now()
		s.do("batch", 12)
		s.do("delete", 1)
		s.widen(1)
		s.lose(s.but(s.now(), 1, before))
		for n := range s.calls {
			if err := s.repeat(n); err != nil && !needsEpoch(err) {
				t.Error(err)
			}
		}
		if got := s.batches(); len(got) > 0 {
			t.Errorf("the batches %v are back", got)
		}
	})
}

// CK5. A shard loses batches and the call that took them, and the others keep that call. All is sent again in its old order.
func TestALostBatchThatTellsItsAgeStaysDeleted(t *testing.T) {
	for _, call := range []string{"delete", "drop"} {
		for _, lost := range []string{"the home", "a partition", "a partition that has left"} {
			simtime.Test(t, func(t *testing.T) {
				s, ctx := newStory(t), t.Context()
				s.made = map[int]logtypes.Time{}
				empty := s.now()
				s.widen(2)
				before := s.now()
				s.do("batch", 12)
				s.do(call, 1)
				s.widen(1)
				if lost == "a partition that has left" {
					must(0, s.Narrow(ctx, id, must(s.Metadata(ctx, id))))
					before = empty
				}
				s.widen(1)
				s.do("batch", 6)
				want, partition := s.batches(), uint32(1)
				if lost == "the home" {
					partition = 0
				}
				s.lose(s.but(s.now(), partition, before))
				refused := 0
				for n := range s.calls {
					if err := s.repeat(n); needsEpoch(err) {
						refused++
					} else if err != nil && !apierr.Is(err, apierr.NotFound) {
						t.Errorf("%s lost a %s: call %d got %v", lost, call, n, err)
					}
				}
				for _, n := range want { // no call took these
					must(0, s.insist(n))
				}
				want = append(want, s.do("batch", 1))
				if got := s.batches(); refused == 0 || !slices.Equal(got, want) {
					t.Errorf("%s lost a %s: %d batches were refused, and there are %v, not %v", lost, call, refused, got, want)
				}
			})
		}
	}
}

// CK2. Senders resume before the call is repeated. In some runs the dataset spreads first, or there is a second recovery.
func TestARepeatSparesBatchesFromAfterTheRecovery(t *testing.T) {
	for _, call := range []string{"delete", "drop"} {
		for _, lost := range [][]uint32{{0}, {1}, {0, 1}} {
			for variant := range 8 {
				simtime.Test(t, func(t *testing.T) {
					s := newStory(t)
					if variant&1 != 0 {
						s.made = map[int]logtypes.Time{}
					}
					s.widen(2)
					before := s.now()
					n := s.do(call, 1)
					to := s.now()
					for _, partition := range lost {
						to = s.but(to, partition, before)
					}
					s.lose(to)
					if variant&2 != 0 {
						s.widen(4)
					}
					s.do("batch", 12)
					if variant&4 != 0 {
						to = s.now()
						must(s.Append(t.Context(), s.Layout.Partition(id, 2), &shard.Release{}))
						s.lose(to)
					}
					for range 2 {
						if err := s.repeat(n); len(s.batches()) != 12 || err != nil && !needsEpoch(err) {
							t.Errorf("partitions %v lost a %s, variant %d: its repeat got %v, and left %v", lost, call, variant, err, s.batches())
						}
					}
					s.wantNewCallsToWork(call)
				})
			}
		}
	}
}

// CK2. Each shard goes back to any record of a random story, senders resume, and all is sent again in its old order.
func TestNoOrderOfRepeatsTakesABatchFromAfterALoss(t *testing.T) {
	for seed := range uint64(100) {
		simtime.Test(t, func(t *testing.T) {
			s, rng := newStory(t), rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 0 {
				s.made = map[int]logtypes.Time{}
			}
			for range 1 + rng.IntN(3) {
				s.widen(1 << rng.IntN(3))
				s.do("batch", 4)
				s.do([]string{"delete", "drop"}[rng.IntN(2)], 1)
			}
			to, old := s.now(), len(s.calls)
			for i := range to {
				if rng.IntN(2) == 0 {
					to[i] = logtypes.Position(rng.Uint64N(uint64(to[i]) + 1))
				}
			}
			s.lose(to)
			if rng.IntN(2) == 0 {
				s.widen(1 << rng.IntN(3))
			}
			s.do("batch", 6)
			for n := range old {
				err := s.repeat(n)
				if got := after(old, s.batches()); len(got) != 6 || err != nil && !needsEpoch(err) {
					t.Fatalf("seed %d: %s %d got %v, and of the new batches %v are left", seed, s.calls[n], n, err, got)
				}
			}
		})
	}
}

// wantNewCallsToWork makes the call under a new UUIDv7, and then without a key.
func (s *story) wantNewCallsToWork(call string) {
	s.made = map[int]logtypes.Time{}
	s.do(call, 1)
	if left := s.batches(); len(left) > 0 {
		s.t.Errorf("a new %s left %v", call, left)
	}
	s.do("batch", 1)
	if call == "drop" {
		must(0, drop(s.inEpoch(), s.Client))
	} else {
		must(0, deleteAll(s.inEpoch(), s.Client))
	}
	if left := s.batches(); len(left) > 0 {
		s.t.Errorf("a %s without a key left %v", call, left)
	}
}

// CK2. The first batch since the recovery comes at each step of the repeat. It may go only where the delete got to first.
func TestARepeatSparesABatchThatOvertakesIt(t *testing.T) {
	for step, stopped := 0, true; stopped; step++ {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.widen(2)
			before := s.now()
			n := s.do("delete", 1)
			s.lose(before)
			w, wake := &wide{t: t, logs: s.logs, first: New(writer.New(s.Config))}, make(chan struct{})
			var result chan error
			stopped, result = w.stopAt(step, fmt.Sprint(n), deleteAll, func() error { <-wake; return nil })
			s.do("batch", 12)
			close(wake)
			if err := <-result; len(s.batches()) != 12 || err != nil && !needsEpoch(err) {
				t.Errorf("from step %d the repeat got %v, and left %v", step, err, s.batches())
			}
		})
	}
}

// undoneByARestore makes a call after a backup, restores that, and has senders resume.
func undoneByARestore(s *story, call string) int {
	s.widen(2)
	s.do("batch", 2)
	before := s.now()
	n := s.do(call, 1)
	s.restore(before)
	s.do("batch", 12)
	return n
}

// CK2.
func TestARepeatSparesBatchesFromAfterARestore(t *testing.T) {
	for _, call := range []string{"delete", "drop"} {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.made = map[int]logtypes.Time{}
			if err := s.repeat(undoneByARestore(s, call)); !needsEpoch(err) || len(s.batches()) != 14 {
				t.Errorf("the repeat of a %s got %v, and left %v", call, err, s.batches())
			}
			s.wantNewCallsToWork(call)
		})
	}
}

// CK2. The drop's key tells no age, or one from before the backup's cut.
func TestTheRepeatOfADropUnderAnyKeySparesBatchesFromAfterARestore(t *testing.T) {
	for variant := range 4 {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			if variant&1 != 0 {
				s.made = map[int]logtypes.Time{}
			}
			s.widen(2)
			s.do("batch", 12)
			before := s.now()
			n := s.do("drop", 1)
			if s.made != nil {
				s.made[n] = s.made[0]
			}
			s.restore(before)
			if variant&2 != 0 {
				s.do("batch", 12)
				if err := s.repeat(n); !needsEpoch(err) || len(s.batches()) != 24 {
					t.Errorf("variant %d: the repeat got %v, and left %v", variant, err, s.batches())
				}
			} else if err := s.redo(n); err != nil || len(s.batches()) != 0 {
				t.Errorf("variant %d: before any batch, the repeat got %v, and left %v", variant, err, s.batches())
			}
			s.do("batch", 1)
			s.wantNewCallsToWork("drop")
		})
	}
}

// REV1. A backup has a delete in no shard, or only in some, because it was under way.
func TestARepeatFinishesADeleteThatWasUnderWayInTheBackup(t *testing.T) {
	for variant := range 4 {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			if variant&1 != 0 {
				s.made = map[int]logtypes.Time{}
			}
			s.widen(2)
			s.do("batch", 12)
			before := s.now()
			n := s.do("delete", 1)
			must(s.Append(t.Context(), s.Layout.Partition(id, 2), &shard.Release{})) // as the backup's pin would
			to := s.but(s.now(), 1, before)
			if variant&2 != 0 {
				to = s.but(to, 0, before)
			}
			s.restore(to)
			s.do("batch", 12)
			if variant != 2 { // an opaque key that has left no trace looks new
				s.wantRefused(n)
			}
			for range 2 {
				if err := s.repeatByPositions(n); err != nil || len(after(n, s.batches())) != 12 || len(s.batches()) != 12 {
					t.Errorf("variant %d: the repeat got %v, and left %v", variant, err, s.batches())
				}
			}
		})
	}
}

// CK2, under a key that does not tell its age.
func TestARepeatUnderAnyKeySparesBatchesFromAfterARestore(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		n := undoneByARestore(s, "delete")
		if err := s.repeat(n); len(after(n, s.batches())) != 12 {
			t.Errorf("the repeat got %v, and left the batches %v", err, s.batches())
		}
	})
}

// CK8. A repeat by position is finished, also after a narrowing that is lost or a salvage.
func TestARepeatIsNotRefusedWithoutCause(t *testing.T) {
	for name, goBack := range map[string]func(*story, cut){"loss": (*story).lose, "restore": (*story).restore, "salvage": (*story).lose} {
		simtime.Test(t, func(t *testing.T) {
			s, ctx := newStory(t), t.Context()
			s.widen(4)
			s.do("batch", 24)
			before := s.now()
			s.widen(2)
			to := s.but(s.now(), 0, before)
			if name == "salvage" {
				to = s.but(to, 1, before)
				for p := range uint32(2) {
					at := s.Layout.Partition(id, p)
					input := s.catalog(ctx, at).Dataset(id).Blocks[0]
					output := shard.Upload{Blob: must(s.NewBlob(ctx, at, 0)), Rows: input.Rows}
					must(s.Append(ctx, at, &shard.Compaction{Dataset: id, Stamp: s.now()[at], Inputs: []shard.BlockID{input.ID}, Outputs: []shard.Upload{output}}))
					checkpoint, _ := s.catalog(ctx, at).Encode()
					must(0, cmp.Or(s.Blobs.Put(ctx, must(s.NewBlob(ctx, at, 0)).Name(at), checkpoint), s.Blobs.Delete(ctx, []string{input.Blob.Name(at)})))
				}
			}
			n := s.do("delete", 1)
			s.interrupts = false
			goBack(s, to)
			if err := s.repeatByPositions(n); err != nil || len(s.batches()) > 0 {
				t.Errorf("after a %s the repeat got %v, and left the batches %v", name, err, s.batches())
			}
		})
	}
}

// SJ1. All that followed the backup is sent again in its old order, with new keys for removals. In some runs a batch from after the call comes too soon.
func TestARestoreIsReplayedInItsOldOrder(t *testing.T) {
	for _, call := range []string{"delete", "drop"} {
		for _, tooSoon := range []bool{false, true} {
			simtime.Test(t, func(t *testing.T) {
				s := newStory(t)
				s.made = map[int]logtypes.Time{}
				s.widen(2)
				s.do("batch", 2)
				before, first := s.now(), 0
				for range 2 {
					s.do("batch", 6)
					first = cmp.Or(first, len(s.calls))
					s.do(call, 1)
				}
				last := s.do("batch", 3)
				want := s.batches()
				s.restore(before)
				if tooSoon {
					must(0, cmp.Or(s.repeat(last), s.repeat(first-1)))
					if err := s.repeat(first); !needsEpoch(err) || !slices.Contains(s.batches(), last) {
						t.Errorf("a %s from before batch %d got %v, and left %v", call, last, err, s.batches())
					}
					return
				}
				clear(s.positions) // the replayed batches come after those
				for n := range s.calls {
					if err := s.redo(n); err != nil {
						t.Errorf("%s %d got %v", s.calls[n], n, err)
					}
				}
				if got := s.batches(); !slices.Equal(got, want) {
					t.Errorf("the replay with a %s left %v, not %v", call, got, want)
				}
			})
		}
	}
}
