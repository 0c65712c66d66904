package blobclient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

// getAllCalls is how many calls of one GetAll may be under way to one node.
const getAllCalls = 2

var _ blob.BulkGetter = (*Client)(nil)

// GetAll implements blob.BulkGetter. It asks for each object only where Get would ask first.
func (c *Client) GetAll(ctx context.Context, objects []blob.Sized) [][]byte {
	type call struct {
		request protocol.GetAll
		places  []int
		bytes   uint32
	}
	calls, v := map[*node][]*call{}, c.view.Load()
	for i, o := range objects {
		s := search{hedging: hedging{client: c}, view: v, request: protocol.Get{Name: o.Name}}
		s.orderHomes()
		if o.Size > protocol.MaxGetAllBytes || len(s.homes) == 0 {
			continue
		}
		its := calls[s.homes[0]]
		if n := len(its); n == 0 || its[n-1].bytes+o.Size > protocol.MaxGetAllBytes || len(its[n-1].places) == protocol.MaxNames {
			its = append(its, new(call))
			calls[s.homes[0]] = its
		}
		last := its[len(its)-1]
		last.request, last.places, last.bytes = append(last.request, o), append(last.places, i), last.bytes+o.Size
	}
	found := make([][]byte, len(objects))
	var nodes sync.WaitGroup
	for n, its := range calls {
		nodes.Go(func() {
			g, ctx := errgroup.WithContext(ctx)
			g.SetLimit(getAllCalls)
			for _, call := range its {
				g.Go(func() error {
					reply, err := c.getAllFrom(ctx, n, call.request)
					for i, object := range reply {
						found[call.places[i]] = slices.Clip(object.Data)
					}
					return err
				})
			}
			_ = g.Wait() // One failure ends the node's other calls, and leaves their objects to Get.
		})
	}
	nodes.Wait()
	return found
}

// getAllFrom gives up after twice the time at which a Get would be hedged. Its objects
// are then read one by one, so that comes out of the budget for hedges.
func (c *Client) getAllFrom(ctx context.Context, n *node, request protocol.GetAll) (protocol.GetAllReply, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	go func() {
		read := c.beginRead()
		for beat.Sleep(ctx, 2*c.hedgeFor(protocol.MaxGetAllBytes)) {
			if read.mayHedge() {
				read.blame(n.addr, true)
				cancel()
				return
			}
		}
	}()
	b, err := c.call(ctx, n.addr, protocol.MethodGetAll, request.Encode())
	if err != nil {
		return nil, err
	}
	reply, err := protocol.DecodeGetAllReply(b, request)
	if err != nil {
		return nil, err
	}
	c.slowReaders.Quick(n.addr)
	return reply, nil
}
