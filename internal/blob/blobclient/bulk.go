package blobclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

const (
	// deleteStandIns is how many nodes past its homes hear of an object's delete.
	// They are where strays usually are; any others learn of it from the homes.
	deleteStandIns = 2
	deleteTimeout  = 30 * time.Second
)

// gather sends each node its request and hands the answers to record, on the
// caller's goroutine. Once resolved says that the answers so far will do, the
// remaining nodes get only a little longer, and none if they seem to be down.
func (c *Client) gather(ctx context.Context, v *view, method string, requests map[placement.Node][]byte,
	record func(placement.Node, []byte, error), resolved func() bool) {
	type answer struct {
		node  placement.Node
		reply []byte
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, waiting := make(chan answer, len(requests)), make([]placement.Node, 0, len(requests))
	for n, req := range requests {
		waiting = append(waiting, n)
		go func() {
			reply, err := c.call(ctx, v.nodes[n].addr, method, req)
			answers <- answer{n, reply, err}
		}()
	}
	alive := func(n placement.Node) bool { return !c.pool.Suspect(v.nodes[n].addr) }
	for lastCall := (<-chan time.Time)(nil); len(waiting) > 0; {
		select {
		case <-lastCall:
			return
		case a := <-answers:
			waiting = slices.DeleteFunc(waiting, func(n placement.Node) bool { return n == a.node })
			record(a.node, a.reply, a.err)
		}
		if lastCall == nil && resolved() {
			lastCall = time.After(stragglerWait)
		}
		if lastCall != nil && !slices.ContainsFunc(waiting, alive) {
			return
		}
	}
}

// List implements blob.Store, by merging a page from every node.
func (c *Client) List(parent context.Context, prefix, after string, limit int) (blob.Listing, error) {
	if err := blob.CheckLimit(limit); err != nil {
		return blob.Listing{}, err
	}
	v := c.view.Load()
	// Twice a node's fair share nearly always fills the page.
	share := 2*min(limit, 1<<20)*v.Replicas/len(v.nodes) + 16
	req := protocol.List{Prefix: prefix, After: after, Limit: min(limit, share, protocol.MaxNames)}.Encode()

	var pages []protocol.ListReply
	var errs []error
	answered, conclusive := make([]bool, len(v.nodes)), make([]bool, len(v.nodes))
	suffice := func(nodes []bool) bool {
		return v.mostCopiesOn(func(n placement.Node) bool { return !nodes[n] }) < v.Majority()
	}
	ctx, cancel := context.WithTimeout(parent, protocol.SearchTimeout)
	defer cancel()
	began := time.Now()
	c.gather(ctx, v, protocol.MethodList, v.toAll(req), func(n placement.Node, b []byte, err error) {
		var page protocol.ListReply
		if err == nil {
			page, err = protocol.DecodeListReply(b)
		}
		if err != nil {
			errs = append(errs, err)
			return
		}
		pages = append(pages, page)
		answered[n], conclusive[n] = true, v.trustsAbsence(page.SyncState) && time.Since(began) < protocol.SearchTimeout
	}, func() bool { return suffice(answered) })
	if err := parent.Err(); err != nil {
		return blob.Listing{}, err
	}
	if len(pages) == 0 {
		return blob.Listing{}, unavailable("list "+prefix, errs)
	}
	listing := merge(pages, limit)
	listing.Incomplete, listing.Partial = !suffice(conclusive), len(pages) < len(v.nodes)
	hosts, heard := map[string]bool{}, map[string]bool{}
	for n, member := range v.Members {
		hosts[member.Host] = true
		if answered[n] {
			heard[member.Host] = true
		}
	}
	listing.Few = 3*len(heard) < len(hosts)
	return listing, nil
}

// merge stops where the first page that has more to come does, since that node
// may have any name past its last.
func merge(pages []protocol.ListReply, limit int) (listing blob.Listing) {
	for _, page := range pages {
		listing.Names = append(listing.Names, page.Names...)
		listing.OldestArrival = blob.EarlierEra(listing.OldestArrival, page.OldestArrival)
	}
	slices.Sort(listing.Names)
	listing.Names = slices.Compact(listing.Names)
	end := min(len(listing.Names), limit)
	for _, page := range pages {
		if page.More {
			last, _ := slices.BinarySearch(listing.Names, page.Names[len(page.Names)-1])
			end, listing.More = min(end, last+1), true
		}
	}
	listing.Names, listing.More = listing.Names[:end], listing.More || end < len(listing.Names)
	return listing
}

// Delete implements blob.Store. It succeeds once a majority of nodes know of
// each delete. They tell a node that missed it when it offers them the object.
func (c *Client) Delete(ctx context.Context, names []string) error {
	if err := blob.CheckNames(names); err != nil {
		return err
	}
	for batch := range slices.Chunk(names, protocol.MaxNames) {
		err := errAimAgain
		for try := 0; try < listTries && err == errAimAgain; try++ {
			err = c.deleteBatch(ctx, batch)
		}
		if err == errAimAgain {
			return unavailable("delete", []error{protocol.ErrOldList})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) deleteBatch(parent context.Context, names []string) error {
	v := c.view.Load()
	targets, byNode := map[placement.Group][]placement.Node{}, map[placement.Node]protocol.Names{}
	coding := c.coding.Load()
	for _, name := range names {
		g := placement.GroupOf(name)
		if targets[g] == nil {
			targets[g] = v.deleteTargets(g)
		}
		nodes := targets[g]
		if coding {
			nodes = v.withStripes(g, nodes)
		}
		for _, n := range nodes {
			byNode[n] = append(byNode[n], name)
		}
	}
	requests := map[placement.Node][]byte{}
	for n, names := range byNode {
		requests[n] = protocol.Delete{Version: v.version, Names: names}.Encode()
	}

	told := make([]bool, len(v.nodes))
	var errs []error
	var better []placement.Node // have a later list
	enough := func() bool {
		for _, nodes := range targets {
			count := 0
			for _, n := range nodes {
				if told[n] {
					count++
				}
			}
			if count < v.Majority() {
				return false
			}
		}
		return true
	}
	ctx, cancel := context.WithTimeout(parent, deleteTimeout)
	defer cancel()
	c.gather(ctx, v, protocol.MethodDelete, requests, func(n placement.Node, reply []byte, err error) {
		told[n] = err == nil
		if len(reply) > 0 {
			c.coding.Store(true)
		}
		if err != nil {
			errs = append(errs, err)
		}
		if errors.Is(err, protocol.ErrOldList) {
			better = append(better, n)
		}
	}, func() bool { return len(better) > 0 || enough() })
	if len(better) > 0 && c.catchUp(ctx, v, better[0]) || coding != c.coding.Load() {
		return errAimAgain
	}
	if len(better) == 0 && enough() {
		return nil
	}
	if err := parent.Err(); err != nil {
		return err
	}
	return unavailable("delete", errs)
}

func (v *view) deleteTargets(g placement.Group) []placement.Node {
	targets := slices.Clone(v.Homes(g))
	for range deleteStandIns {
		if n, ok := v.StandIn(g, nil, func(n placement.Node) bool { return slices.Contains(targets, n) }); ok {
			targets = append(targets, n)
		}
	}
	return targets
}

// withStripes adds the nodes that may have fragments. They would hear from the homes anyway, but by comparing whole groups.
func (v *view) withStripes(g placement.Group, nodes []placement.Node) []placement.Node {
	for _, s := range stripe.Schemes {
		nodes = slices.Concat(nodes, v.Stripe(g, s))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Erase implements blob.Store.
func (c *Client) Erase(ctx context.Context, prefix string) error {
	v := c.view.Load()
	var errs []error
	c.gather(ctx, v, protocol.MethodErase, v.toAll([]byte(prefix)), func(_ placement.Node, _ []byte, err error) {
		if err != nil {
			errs = append(errs, err)
		}
	}, func() bool { return false })
	if len(errs) > 0 {
		return unavailable("erase "+prefix, errs)
	}
	return nil
}

func (v *view) toAll(req []byte) map[placement.Node][]byte {
	requests := map[placement.Node][]byte{}
	for n := range v.nodes {
		requests[placement.Node(n)] = req
	}
	return requests
}
