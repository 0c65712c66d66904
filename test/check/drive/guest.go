package drive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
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
	stay      int
	id, token string
}

func (d *Driver) newGuest() *guest { return &guest{Driver: d} }

func (g *guest) stay(rng *rand.Rand, _ *lane) {
	p, ok := g.arrive(rng)
	if !ok {
		return
	}
	for range 1 + rng.IntN(3) {
		if g.last.token != "" {
			g.visit(rng, g.last)
		}
		g.visit(rng, p)
	}
	g.leave(rng, p)
}

func (g *guest) arrive(rng *rand.Rand) (p pass, ok bool) {
	p.stay = g.nextID()
	if g.name == "" {
		g.name = fmt.Sprintf("g%d_%d", g.cfg.Seed, p.stay)
	}
	if g.admin(rng, "PUT", "/v1/tenants/"+g.name, struct{}{}, nil) {
		p.id, p.token = g.newToken(rng, g.name)
	}
	return p, p.token != ""
}

func (g *guest) leave(rng *rand.Rand, p pass) {
	op := history.Op{Kind: history.Visit, Stay: &history.Stay{Number: p.stay, Step: history.Drop}}
	g.call(&op, g.asAdmin(rng, "DELETE", "/v1/tenants/"+g.name, nil), nil)
	g.record.Add(&op)
	g.last = p
	if op.OK() {
		g.revoked.add(p.id, p.token)
		g.dropped.Store(strconv.Itoa(p.stay), op.Returned)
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
		body:   bytes.Repeat(fmt.Appendf(nil, `{"stay":%d,"batch":%d,"mark":"MarkOf%[1]dStay"}`+"\n", p.stay, write.ID), history.StayRows),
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

// mark finds a stay's events in a file. A short string that is alone in its column is stored as it is.
var mark = regexp.MustCompile(`MarkOf([0-9]+)Stay`)

// Erasure is how long a dropped tenant's events may stay on the disks of a healthy cluster.
type Erasure struct {
	// Committed is for a stay that met no fault. Orphaned is for the others, of which
	// a fault may have left an upload that no log names.
	Committed, Orphaned time.Duration
}

// The timers of docs/internals/upkeep.md and docs/internals/blob-service.md, without --hurry.
const (
	// Three checkpoints of a quiet shard, the eviction of a reader, and the blob service's own bound.
	usualCollection = 3*time.Minute + 30*time.Second + 5*time.Minute + time.Second
	// The time that an upload has to be committed in, and the next search for orphans.
	usualOrphanSearch = 5*time.Minute + 10*time.Minute
)

// ErasureBounds returns the bounds for a cluster with or without --hurry.
func ErasureBounds(hurry bool) Erasure {
	if hurry {
		return Erasure{Committed: Timeout, Orphaned: Timeout}
	}
	return Erasure{Committed: usualCollection, Orphaned: usualOrphanSearch + usualCollection}
}

// CheckErased checks that the events of dropped tenants leave the disks. Search returns
// what a pattern's group matches there, each with a file that has it. No fault may be in force.
func (d *Driver) CheckErased(bounds Erasure, search func(*regexp.Regexp) map[string]string) {
	rng, g := d.rand(5), d.newGuest()
	var p pass
	seen := d.within(Timeout, func() (ok bool) {
		p, ok = g.arrive(rng)
		if ok {
			g.visit(rng, p)
		}
		return search(mark)[strconv.Itoa(p.stay)] != ""
	})
	if !seen {
		d.record.Lapse(history.Valid, "a tenant's events can't be found on the disks, so their erasure can't be checked")
		return
	}
	g.leave(rng, p)
	began := time.Now()
	erased := func(bound time.Duration, counts func(stay string) bool) bool {
		var left string
		ok := d.within(bound-time.Since(began), func() bool {
			for stay, file := range search(mark) {
				if at, dropped := d.dropped.Load(stay); dropped && counts(stay) {
					left = fmt.Sprintf("%s still has events of stay %s, whose tenant was dropped at %v", file, stay, at)
					time.Sleep(time.Second)
					return false
				}
			}
			return true
		})
		if !ok {
			d.record.Lapse(history.Erased, "after %v: %s", bound, left)
		}
		return ok
	}
	if erased(bounds.Committed, func(stay string) bool { return stay == strconv.Itoa(p.stay) }) {
		erased(bounds.Orphaned, func(string) bool { return true })
	}
}

// CheckHiddenErased checks that deleted events leave the disks, though others of their batch stay,
// and that the delete's own text does. Without --hurry it holds the shortest erase_within to its word.
func (d *Driver) CheckHiddenErased(hurry bool, search func(*regexp.Regexp) map[string]string) {
	rng, g := d.rand(6), d.newGuest()
	var p pass
	send := func(method, call string, body any) bool {
		var op history.Op
		g.call(&op, request{
			node: g.ingestNode(rng), method: method, path: "/v1/datasets/hidden" + call, token: p.token, timeout: 2 * time.Second,
			header: map[string]string{"Content-Type": "application/json"}, body: body,
		}, nil)
		return op.OK()
	}
	file := func() string { return search(mark)[strconv.Itoa(p.stay)] }
	seen := d.within(Timeout, func() (ok bool) {
		p, ok = g.arrive(rng)
		return ok && send("POST", "/events", fmt.Appendf(nil, `[{"n":1},{"n":2,"mark":"MarkOf%dStay"},{"n":3}]`, p.stay)) && file() != ""
	})
	// A fresh block is rewritten anyway, within 7.5 s, or 30 s without --hurry. After that, only erasure will touch it.
	fresh, bound := 12*time.Second, Timeout
	if !hurry {
		fresh, bound = 45*time.Second, 10*time.Minute
		seen = seen && d.within(Timeout, func() bool { return send("PUT", "", map[string]string{"erase_within": "10m"}) })
	}
	time.Sleep(fresh)
	where := fmt.Sprintf("n = 2 OR mark = 'MarkOf%dStay'", p.stay)
	if !seen || !d.within(Timeout, func() bool { return send("POST", "/deletes", map[string]string{"where": where}) }) {
		d.record.Lapse(history.Valid, "an event can't be found on the disks and deleted, so its erasure can't be checked")
		return
	}
	var left string
	if !d.within(bound, func() bool { time.Sleep(time.Second); left = file(); return left == "" }) {
		d.record.Lapse(history.Erased, "after %v: %s still has a deleted event, or the delete's text", bound, left)
	}
}
