package drive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// A guest is a tenant that is created, used and dropped, over and over.
type guest struct {
	*Driver
	name string
	// last is the stay before, whose token is still tried.
	last pass
}

type pass struct {
	stay  int
	token string
}

func (d *Driver) newGuest() *guest { return &guest{Driver: d} }

func (g *guest) stay(rng *rand.Rand, _ *lane) {
	p := pass{stay: g.nextID()}
	if g.name == "" {
		g.name = fmt.Sprintf("g%d_%d", g.cfg.Seed, p.stay)
	}
	var id string
	if g.admin(rng, "PUT", "/v1/tenants/"+g.name, struct{}{}, nil) {
		id, p.token = g.newToken(rng, g.name)
	}
	if p.token == "" {
		return
	}
	for range 1 + rng.IntN(3) {
		for _, p := range []pass{g.last, p} {
			if p.token != "" {
				g.visit(rng, p)
			}
		}
	}
	op := history.Op{Kind: history.Visit, Stay: &history.Stay{Number: p.stay, Step: history.Drop}}
	g.call(&op, g.asAdmin(rng, "DELETE", "/v1/tenants/"+g.name, nil), nil)
	g.record.Add(&op)
	if g.last = p; op.OK() {
		g.revoked.add(id, p.token)
	} else {
		g.name = "" // the tenant may still be there, or the drop may yet hit the next of its name
	}
}

// visit writes a batch and reads all that there is.
func (g *guest) visit(rng *rand.Rand, p pass) {
	write := history.Op{Kind: history.Visit, ID: g.nextID(), Stay: &history.Stay{Number: p.stay, Step: history.Write}}
	g.call(&write, request{
		node: g.ingestNode(rng), method: "POST", path: "/v1/datasets/visits/events", token: p.token, timeout: 2 * time.Second,
		header: map[string]string{"Content-Type": "application/x-ndjson"},
		body:   bytes.Repeat(fmt.Appendf(nil, `{"stay":%d,"batch":%d}`+"\n", p.stay, write.ID), history.StayRows),
	}, nil)
	g.record.Add(&write)

	read := history.Op{Kind: history.Visit, Stay: &history.Stay{Number: p.stay, Step: history.Read}}
	var answer struct{ Rows [][3]int }
	g.call(&read, request{
		node: g.queryNode(rng), method: "POST", path: "/v1/query", token: p.token, timeout: 2 * time.Second,
		body: map[string]string{"sql": "SELECT stay, batch, count(*) FROM visits GROUP BY 1, 2"},
	}, &answer)
	read.Stay.Rows = answer.Rows
	g.record.Add(&read)
}
