package drive

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// A revocation is a token whose revoking, or whose tenant's drop, was acknowledged.
type revocation struct{ id, token string }

type revocations struct {
	mu  sync.Mutex
	all []revocation
	// checked is how many have been seen to be refused.
	checked int
}

func (r *revocations) add(id, token string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = append(r.all, revocation{id, token})
}

func (r *revocations) take(all bool) []revocation {
	r.mu.Lock()
	defer r.mu.Unlock()
	from := r.checked
	r.checked = len(r.all)
	if all {
		from = 0
	}
	return slices.Clone(r.all[from:])
}

func (d *Driver) newToken(rng *rand.Rand, tenant string) (id, token string) {
	var reply struct{ ID, Token string }
	d.admin(rng, "POST", "/v1/tenants/"+tenant+"/tokens", map[string]any{"scopes": []string{"ingest", "query", "manage"}}, &reply)
	return reply.ID, reply.Token
}

func (d *Driver) useToken(node Node, l *lane, token string) *history.Op {
	op := &history.Op{Kind: history.Admin}
	d.call(op, request{node: node, method: "GET", path: "/v1/datasets/" + l.Name, token: token, timeout: 4 * time.Second}, nil)
	return op
}

// knock shows an ingest node a token, with a batch that would be refused whoever sent it.
func (d *Driver) knock(node Node, l *lane, token string) *history.Op {
	op := &history.Op{Kind: history.Admin, Expect: "bad_event"}
	d.call(op, request{node: node, method: "POST", path: "/v1/datasets/" + l.Name + "/events", token: token, body: []byte(`{"time":"never"}`), timeout: 4 * time.Second}, nil)
	return op
}

func (d *Driver) revoke(rng *rand.Rand, l *lane, id, token string) bool {
	revoked := d.admin(rng, "DELETE", "/v1/tenants/"+l.Tenant+"/tokens/"+id, nil, nil)
	if revoked {
		d.revoked.add(id, token)
	}
	return revoked
}

// tryToken uses a token the moment it is made. The judge allows no 401.
func (d *Driver) tryToken(rng *rand.Rand, l *lane) {
	if id, token := d.newToken(rng, l.Tenant); token != "" {
		var uses sync.WaitGroup
		query, ingest := d.nodes.Load().Query, d.ingestNode(rng)
		for _, i := range rng.Perm(len(query))[:min(3, len(query))] {
			uses.Go(func() { d.record.Add(d.useToken(query[i], l, token)) })
		}
		uses.Go(func() { d.record.Add(d.knock(ingest, l, token)) })
		uses.Wait()
		d.revoke(rng, l, id, token)
	}
}

// checkRevocation revokes a token that a node has just accepted, and with which a PostgreSQL session is open.
func (d *Driver) checkRevocation(rng *rand.Rand, l *lane) {
	var id, token string
	node := d.queryNode(rng)
	s := new(session)
	defer func() { s.close() }()
	inSession := func() error {
		ctx, cancel := context.WithTimeout(context.Background(), postgresTimeout)
		defer cancel()
		if err := s.connect(ctx, l.Tenant, token, d.cfg.Authority); err != nil {
			return err
		}
		return s.ask(ctx, "SELECT count(*) FROM "+l.Name, false)
	}
	revoked := d.within(Timeout, func() bool {
		id, token = d.newToken(rng, l.Tenant)
		s.close()
		s = &session{node: node}
		return token != "" && d.useToken(node, l, token).OK() && (node.Postgres == "" || inSession() == nil) && d.revoke(rng, l, id, token)
	})
	if !revoked {
		d.record.Lapse(history.Recovers, "a token could not be made, used and revoked")
	} else if !d.within(revokedWithin, func() bool { return d.useToken(node, l, token).Status == http.StatusUnauthorized }) {
		d.record.Lapse(history.Tokens, "%s still takes token %s, %v after it was revoked", node.Name, id, revokedWithin)
	} else if s.conn != nil && !d.within(revokedWithin, func() bool { return inSession() != nil }) {
		d.record.Lapse(history.Tokens, "%s still answers a session of token %s, which it knows to be revoked", node.Name, id)
	}
}

// CheckRevoked checks that nodes refuse the tokens that were revoked since the last call, or all that ever were.
// No fault may be in force. Each token is shown to a few nodes of each role.
func (d *Driver) CheckRevoked(all bool) {
	rng, l, tokens := d.rand(4+uint64(d.lastID.Load())<<16), d.lanes[0], d.revoked.take(all)
	due := d.record.Now().Add(revokedWithin)
	refused := func(r revocation, node Node, show func(Node, *lane, string) *history.Op) bool {
		var op *history.Op
		accepted := func() bool { return op.OK() || op.Status == http.StatusBadRequest || op.Status == http.StatusNotFound }
		d.within(Timeout, func() bool {
			op = show(node, l, r.token)
			return op.Status == http.StatusUnauthorized || accepted() && op.Sent > due
		})
		if op.Status != http.StatusUnauthorized {
			d.record.Lapse(history.Tokens, "%s says %d %s to the revoked token %s, at %v", node.Name, op.Status, op.Code, r.id, op.Sent)
		}
		return op.Status == http.StatusUnauthorized
	}
	nodes := d.nodes.Load()
	showingsAtOnce := max(1, (len(nodes.Query)+len(nodes.Ingest))/4)
	// A token is revoked each second meanwhile, so with slow nodes, one call after another would never catch up.
	var showing sync.WaitGroup
	var failed atomic.Bool
	slots := make(chan struct{}, showingsAtOnce)
	start := func(r revocation, node Node, show func(Node, *lane, string) *history.Op) {
		slots <- struct{}{}
		showing.Go(func() {
			if !failed.Load() && !refused(r, node, show) {
				failed.Store(true)
			}
			<-slots
		})
	}
	for _, r := range tokens {
		for range 2 {
			start(r, d.queryNode(rng), d.useToken)
			start(r, d.ingestNode(rng), d.knock)
		}
	}
	showing.Wait()
}
