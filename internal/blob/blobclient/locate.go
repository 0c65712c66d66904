package blobclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// layouts remembers how the objects that were read lately are coded, which spares a call for each further read.
type layouts struct {
	mu           sync.Mutex
	newer, older map[string]stripe.Layout
}

const layoutsPerAge = 1 << 14

func (l *layouts) get(name string) (stripe.Layout, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	layout := cmp.Or(l.newer[name], l.older[name])
	return layout, layout.Valid()
}

// set forgets the name if the layout is zero.
func (l *layouts) set(name string, layout stripe.Layout) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.newer) >= layoutsPerAge {
		l.newer, l.older = nil, l.newer
	}
	delete(l.older, name)
	lazymap.Put(&l.newer, name, layout)
}

// getCoded looks for fragments where they belong, and then wherever they are.
// It returns errMoved if the object is no longer coded so, or moved meanwhile.
func (c *Client) getCoded(ctx context.Context, name string, layout stripe.Layout, offset, length int64) ([]byte, error) {
	v := c.view.Load()
	read := c.newCodedRead(name, layout)
	for i, n := range v.Stripe(placement.GroupOf(name), layout.Scheme) {
		read.addrs[i] = v.nodes[n].addr
	}
	data, err := read.run(ctx, offset, length, protocol.SearchTimeout)
	if err == nil || errors.Is(err, blob.ErrInvalid) {
		return data, err
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	c.layouts.set(name, stripe.Layout{})
	data, err = c.locate(ctx, v, name).read(ctx, offset, length)
	if errors.Is(err, blob.ErrDamaged) {
		// Some nodes may have answered before their fragments came, and the homes after they dropped their copies.
		data, err = c.locate(ctx, v, name).read(ctx, offset, length)
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return data, nil
}

func (c *Client) newCodedRead(name string, layout stripe.Layout) *codedRead {
	return &codedRead{client: c, name: name, layout: layout, addrs: make([]string, layout.Width())}
}

// located is what all nodes have said of one object.
type located struct {
	client  *Client
	name    string
	deleted bool
	copies  map[string]uint32 // sizes by address
	stripes map[stripe.Layout]*codedRead
	// certain is set if every node has answered promptly, and is in sync.
	certain bool
	// damaged counts the fragments that their nodes know to be damaged.
	damaged int
	errs    []error
}

func (c *Client) locate(ctx context.Context, v *view, name string) *located {
	l := &located{client: c, name: name, copies: map[string]uint32{}, stripes: map[stripe.Layout]*codedRead{}}
	trusted, began := 0, time.Now()
	conditions, errs := c.survey(ctx, v, []string{name}, make([]stripe.Stock, 1), func(n placement.Node, reply protocol.SurveyReply) {
		if v.trustsAbsence(reply.SyncState) {
			trusted++
		}
		for _, p := range reply.Holdings[0].Parts {
			f, ok := stripe.Parse(p.Name)
			if !ok {
				l.copies[v.nodes[n].addr] = p.Size
				continue
			}
			if l.stripes[f.Layout] == nil {
				l.stripes[f.Layout] = c.newCodedRead(name, f.Layout)
			}
			if p.Damaged {
				l.damaged++
			}
			addr := &l.stripes[f.Layout].addrs[f.Index]
			if *addr == "" || !p.Damaged { // the damage may be in another range
				*addr = v.nodes[n].addr
			}
		}
	})
	l.deleted, l.errs = conditions[0] == blob.Deleted, errs
	l.certain = trusted == len(v.nodes) && time.Since(began) < protocol.SearchTimeout
	return l
}

func (l *located) read(ctx context.Context, offset, length int64) ([]byte, error) {
	if l.deleted {
		return nil, fmt.Errorf("%w: %s", blob.ErrNotFound, l.name)
	}
	if len(l.copies)+len(l.stripes) == 0 {
		return nil, errMoved
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// This is rare, so all sources are asked at once, and one that hangs holds nothing up.
	type answer struct {
		data []byte
		err  error
	}
	answers := make(chan answer, len(l.copies)+len(l.stripes))
	for addr, size := range l.copies {
		end, err := blob.RangeEnd(int64(size), offset, length)
		if err != nil {
			return nil, err
		}
		go func() {
			data, err := l.client.getFrom(ctx, addr, protocol.Get{Name: l.name, Offset: offset, Length: end - offset})
			answers <- answer{data, err}
		}()
	}
	for _, read := range l.stripes {
		go func() {
			data, err := read.run(ctx, offset, length, readTimeout)
			answers <- answer{data, err}
		}()
	}
	lost, moved := l.certain, false
	for range cap(answers) {
		a := <-answers
		if a.err == nil {
			return a.data, nil
		}
		lost, moved, l.errs = lost && errors.Is(a.err, blob.ErrDamaged), moved || a.err == errMoved, append(l.errs, a.err)
	}
	switch {
	case moved:
		return nil, errMoved
	case lost:
		return nil, fmt.Errorf("%w: too few fragments are left of %s", blob.ErrDamaged, l.name)
	}
	err := unavailable("too few fragments of "+l.name+" can be read", l.errs)
	if l.damaged > 1 {
		return nil, severalDamaged{err}
	}
	return nil, err
}
