package blobserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
)

const (
	// fetchWorkers is enough for small copies to share fsyncs.
	fetchWorkers = 128
	// A fetch may take fetchTimeout, plus the time of its bytes at slowFetchBytesPerSecond.
	fetchTimeout            = 15 * time.Second
	slowFetchBytesPerSecond = 2 << 20
	// shunFor is how long nothing is fetched from a peer that has let a fetch time out, and served no other
	// meanwhile. Its disk hangs, and each try would keep the names and the memory from the sound peers.
	shunFor = 4 * fetchTimeout
)

var errCannotStore = errors.New("cannot store a copy")

// fetcher bounds repair. Copies are always pulled, never pushed, so that the
// node that needs one gets it once and at its own pace, however many offer it.
type fetcher struct {
	rate   yieldingRate
	memory gate
	byName *singleflight.Group
	// timeout is fetchTimeout, except in tests.
	timeout time.Duration
	sources *sync.Map // *source by address
}

// source is what fetches have seen of one peer.
type source struct {
	served atomic.Int64
	hungAt atomic.Pointer[time.Time]
}

func (f fetcher) source(addr string) *source {
	s, _ := f.sources.LoadOrStore(addr, new(source))
	return s.(*source)
}

func (f fetcher) timeoutFor(size uint32) time.Duration {
	return f.timeout + time.Duration(size)*time.Second/slowFetchBytesPerSecond
}

func newFetcher(rate yieldingRate, memoryBytes int64) fetcher {
	return fetcher{rate, newGate(memoryBytes), new(singleflight.Group), fetchTimeout, new(sync.Map)}
}

// obtainAll fetches whichever of the copies this node lacks. It stops at the
// first failure that is not about one copy alone; the rest are then Lacking.
func (s *Server) obtainAll(ctx context.Context, from string, entries []protocol.Entry) ([]protocol.Verdict, error) {
	verdicts := make([]protocol.Verdict, len(entries))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(fetchWorkers)
	hasRoomFor := s.rationCopies()
	for i, e := range entries {
		verdicts[i] = s.judge(e)
		if verdicts[i] == protocol.Lacking && !e.Damaged && hasRoomFor(e) {
			workers.Go(func() (err error) {
				verdicts[i], err = s.obtain(ctx, from, e)
				return err
			})
		}
	}
	return verdicts, workers.Wait()
}

// judge says how a peer's copy compares with what is here.
func (s *Server) judge(e protocol.Entry) protocol.Verdict {
	switch own, ok := s.volume.Stat(e.Name); {
	case s.volume.Deleted(e.Name):
		return protocol.Deleted
	case ok && own.Sum != e.Sum:
		return protocol.Conflicting
	case ok && !own.Damaged:
		return protocol.Held
	case !ok:
		if f, coded := s.fragmentOf(e.Name); coded && f.Sum != e.Sum {
			return protocol.Conflicting
		} else if coded && s.peers.assignment.Load().Fits(f.Scheme) {
			return protocol.Replaced
		}
	}
	return protocol.Lacking
}

// obtain waits out any other fetch of the name, since that one may fail for
// reasons of its own source.
func (s *Server) obtain(ctx context.Context, from string, e protocol.Entry) (verdict protocol.Verdict, err error) {
	for ran := false; !ran; {
		s.fetcher.byName.Do(e.Name, func() (any, error) {
			ran = true
			verdict = s.judge(e)
			if verdict == protocol.Lacking {
				verdict, err = s.fetch(ctx, from, e)
			}
			return nil, nil
		})
	}
	return verdict, err
}

func (s *Server) fetch(ctx context.Context, from string, e protocol.Entry) (protocol.Verdict, error) {
	source := s.fetcher.source(from)
	if hungAt := source.hungAt.Load(); hungAt != nil && time.Since(*hungAt) < shunFor {
		return protocol.Lacking, errors.New("its disk did not answer a moment ago")
	}
	if err := s.fetcher.rate.wait(ctx, e.Size); err != nil {
		return protocol.Lacking, err
	}
	leave, err := s.fetcher.memory.enter(ctx, int64(e.Size))
	if err != nil {
		return protocol.Lacking, err
	}
	defer leave()
	done, err := s.standing.admit()
	if err != nil {
		return protocol.Lacking, err
	}
	defer done()

	req := protocol.Get{Name: e.Name, Length: int64(e.Size)}
	served, timeout := source.served.Load(), s.fetcher.timeoutFor(e.Size)
	began := time.Now()
	b, err := s.call(ctx, timeout, from, protocol.MethodGet, req.Encode())
	wasPaused := time.Since(began) > timeout+2*time.Second // this process, and not the peer
	if err == nil {
		source.served.Add(1)
	} else if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && !wasPaused && source.served.Load() == served {
		source.hungAt.Store(new(time.Now()))
	}
	if errors.Is(err, blob.ErrDamaged) {
		return protocol.Lacking, nil // the source knows now, and another peer will serve
	}
	if err != nil {
		return protocol.Lacking, err
	}
	reply, err := protocol.DecodeGetReply(b, req)
	if err != nil {
		return protocol.Lacking, err
	}
	if reply.Outcome != protocol.Found || reply.Size != int64(e.Size) || reply.Span.Sum() != e.Sum {
		return protocol.Gone, nil
	}
	switch err := s.volume.Restore(e.Name, reply.Span); {
	case errors.Is(err, volume.ErrDeleted):
		return protocol.Deleted, nil
	case errors.Is(err, blob.ErrConflict):
		return protocol.Conflicting, nil
	case err != nil:
		return protocol.Lacking, fmt.Errorf("%w: %w", errCannotStore, err)
	}
	s.metrics.repairedCopies.Inc()
	s.metrics.repairedBytes.Add(float64(e.Size))
	return protocol.Held, nil
}
