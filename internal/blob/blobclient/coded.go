package blobclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// errMoved means that a part was not where it was expected.
var errMoved = errors.New("it is not on that node")

// codedRead is one read of a range of an object from its fragments.
type codedRead struct {
	client *Client
	name   string
	layout stripe.Layout
	// addrs has the node to ask for each fragment, or nothing.
	addrs []string

	mu sync.Mutex
	// fetches lets the parts of a long read share what they need to rebuild a fragment.
	fetches map[stripe.Range]func() ([]byte, error)
}

// run reads only the fragments that hold the range, unless one of those fails or is slow.
func (r *codedRead) run(ctx context.Context, offset, length int64, timeout time.Duration) ([]byte, error) {
	end, err := blob.RangeEnd(int64(r.layout.Size), offset, length)
	if err != nil {
		return nil, err
	}
	if end == offset {
		return []byte{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+4*r.client.hedgeFor(end-offset))
	defer cancel()
	ranges := r.layout.Ranges(offset, end)
	parts := make([][]byte, len(ranges))
	reads, ctx := errgroup.WithContext(ctx)
	for i, part := range ranges {
		reads.Go(func() (err error) {
			parts[i], err = r.readByChunks(ctx, part)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if len(parts) > 1 {
		parts[0] = slices.Concat(parts...)
	}
	return slices.Clip(parts[0][:end-offset]), nil
}

// readOrRebuild's error is blob.ErrDamaged only if that is what each fragment that failed has said. It also returns how many did.
func (r *codedRead) readOrRebuild(ctx context.Context, part stripe.Range) (_ []byte, damaged int, _ error) {
	type answer struct {
		index int
		data  []byte
		err   error
	}
	c, own := r.client, r.addrs[part.Index]
	answers, asked, waiting := make(chan answer, len(r.addrs)), make([]bool, len(r.addrs)), 0
	ask := func(i int) {
		asked[i] = true
		go func() {
			grow.Stack()
			data, err := r.fetch(ctx, stripe.Range{Index: i, Offset: part.Offset, Length: part.Length})
			answers <- answer{i, data, err}
		}()
	}
	ranges, have := make([][]byte, len(r.addrs)), 0
	askOthers := func(enough int) {
		for _, evenSuspects := range []bool{false, true} {
			for i, addr := range r.addrs {
				if have+waiting < enough && i != part.Index && !asked[i] && addr != "" && (evenSuspects || !c.avoids(addr)) {
					ask(i)
					waiting++
				}
			}
		}
	}

	others, direct := r.layout.Data, own != "" && !c.avoids(own)
	if direct {
		others = 0
		ask(part.Index)
	}
	read, hedge := c.beginRead(), time.NewTicker(c.hedgeFor(part.Length))
	defer hedge.Stop()
	for failure := blob.ErrDamaged; ; {
		askOthers(others)
		if own != "" && !asked[part.Index] && (others > r.layout.Data || have+waiting < r.layout.Data) {
			direct = true
			ask(part.Index)
		}
		if !direct && have+waiting < r.layout.Data {
			return nil, damaged, failure
		}
		select {
		case <-ctx.Done():
			return nil, damaged, ctx.Err()
		case <-hedge.C:
			if others < len(r.addrs) && read.mayHedge() {
				others = max(others+1, r.layout.Data)
			}
		case a := <-answers:
			if a.index == part.Index && a.err == nil {
				c.hedgeAfter.firstAnswered(others > 0 || read.wasSlow())
				c.slowReaders.Quick(own)
				return a.data, damaged, nil
			}
			if a.index == part.Index {
				others, direct = max(others, r.layout.Data), false
			} else {
				waiting--
			}
			if a.err == nil {
				ranges[a.index] = a.data
				have++
			} else if errors.Is(a.err, blob.ErrDamaged) {
				damaged++
			} else {
				failure = a.err
			}
		}
		if have == r.layout.Data {
			if direct {
				read.overtook(own)
			}
			c.degraded.Inc()
			data, err := r.layout.Rebuild(ranges, part.Index)
			return data, damaged, err
		}
	}
}

func (r *codedRead) fetch(ctx context.Context, part stripe.Range) ([]byte, error) {
	r.mu.Lock()
	once := r.fetches[part]
	if once == nil {
		once = sync.OnceValues(func() ([]byte, error) {
			name := stripe.Fragment{Object: r.name, Layout: r.layout, Index: part.Index}.Name()
			return r.client.getFrom(ctx, r.addrs[part.Index], protocol.Get{Name: name, Offset: part.Offset, Length: part.Length})
		})
		lazymap.Put(&r.fetches, part, once)
	}
	r.mu.Unlock()
	return once()
}

// getFrom reads a range of known length of one node's part.
func (c *Client) getFrom(ctx context.Context, addr string, request protocol.Get) ([]byte, error) {
	b, err := c.call(ctx, addr, protocol.MethodGet, request.Encode())
	if err != nil {
		return nil, err
	}
	reply, err := protocol.DecodeGetReply(b, request)
	if err != nil {
		return nil, err
	}
	if reply.Outcome != protocol.Found {
		return nil, errMoved
	}
	return reply.Span.Trim(request.Offset, request.Offset+request.Length), nil
}
