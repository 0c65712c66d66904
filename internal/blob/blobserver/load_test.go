package blobserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
)

// load puts, reads, lists and deletes until it is stopped, and checks each
// answer against what was acknowledged.
type load struct {
	t       *testing.T
	store   blob.Store
	strict  bool // whether a refusal is a failure too
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu    sync.Mutex
	acked objects // and never deleted
}

func startLoad(t *testing.T, store blob.Store, strict bool) *load {
	l := &load{t: t, store: store, strict: strict, acked: objects{}}
	t.Cleanup(func() { l.stop() })
	l.restart("load")
	return l
}

func (l *load) restart(folder string) {
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(context.Background())
	for worker := range uint64(4) {
		l.workers.Go(func() { l.work(ctx, fmt.Sprintf("%s/%d/", folder, worker), rand.New(rand.NewPCG(worker, 0))) })
	}
	l.advance()
}

func (l *load) work(ctx context.Context, prefix string, rng *rand.Rand) {
	mine, names, doomed := objects{}, []string(nil), []string(nil)
	for i := 0; beat.Sleep(ctx, 20*time.Millisecond); i++ {
		name, size := fmt.Sprintf("%s%06d", prefix, i), rng.IntN(20_000)
		if rng.IntN(200) == 0 {
			size += 1 << 20
		}
		if !l.succeeded(ctx, l.store.Put(ctx, name, blobtest.Content(name, size))) {
			continue
		}
		l.read(ctx, name, size, 0)
		if rng.IntN(2) == 0 {
			doomed = append(doomed, name)
		} else {
			mine[name], names = size, append(names, name)
			l.mu.Lock()
			l.acked[name] = size
			l.mu.Unlock()
			old := names[rng.IntN(len(names))]
			l.read(ctx, old, mine[old], rng.IntN(mine[old]+1))
		}
		if len(doomed) >= 10 && l.succeeded(ctx, l.store.Delete(ctx, doomed)) {
			doomed = nil
			l.list(ctx, prefix, mine)
		}
	}
}

func (l *load) succeeded(ctx context.Context, err error) bool {
	if err != nil && ctx.Err() == nil && (l.strict || !errors.Is(err, blob.ErrUnavailable)) {
		l.t.Errorf("under load: %v", err)
	}
	return err == nil
}

func (l *load) read(ctx context.Context, name string, size, offset int) {
	got, err := l.store.Get(ctx, name, int64(offset), int64(size-offset))
	if l.succeeded(ctx, err) && !bytes.Equal(got, blobtest.Content(name, size)[offset:]) {
		l.t.Errorf("under load: wrong bytes in %s from %d", name, offset)
	}
}

func (l *load) list(ctx context.Context, prefix string, want objects) {
	names, incomplete, err := blobtest.ListAll(ctx, l.store, prefix, 100)
	if !l.succeeded(ctx, err) || incomplete {
		return
	}
	missing := maps.Clone(want)
	for _, name := range names {
		delete(missing, name)
	}
	if len(missing) > 0 {
		l.t.Errorf("under load: a listing that claims to be complete lacks %v", missing)
	}
}

func (l *load) snapshot() objects {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.acked)
}

// advance waits for some more puts to be acknowledged.
func (l *load) advance() {
	l.t.Helper()
	for goal, deadline := len(l.snapshot())+40, time.Now().Add(2*time.Minute); len(l.snapshot()) < goal; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatal("puts make no progress")
		}
	}
}

func (l *load) stop() objects {
	l.cancel()
	l.workers.Wait()
	return l.snapshot()
}
