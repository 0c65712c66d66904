package contract

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/harness"
)

// shipRange sends the documents or the spans with the numbers in [from, to) to the dataset of that name, and
// reports whether that is done. All must be told that they are saved, but for so many that have been removed.
func (c caller) shipRange(dataset string, from, to, removed int) bool {
	var events []string
	path, event, envelope, separator := "/documents/_bulk", `{"create": {"_id": "%d"}}`+"\n"+`{"n": %[1]d}`, "%s\n", "\n"
	if dataset == "spans" {
		path, envelope, separator = "/v1/traces", `{"resourceSpans": [{"scopeSpans": [{"spans": [%s]}]}]}`, ","
		event = `{"spanId": "1%015x", "startTimeUnixNano": "1800000000000000000", "attributes": [{"key": "n", "value": {"intValue": "%[1]d"}}]}`
	}
	for n := from; n < to; n++ {
		events = append(events, fmt.Sprintf(event, n))
	}
	reply := c.call("POST", path, fmt.Sprintf(envelope, strings.Join(events, separator)), "Content-Type", "application/json", "Shardlog-Dataset", dataset)
	text := string(reply.body)
	isPlain := !strings.Contains(text, `"errors":true`) && !strings.Contains(text, "rejected")
	tellsRemoved := strings.Count(text, `"error":`) == removed && strings.Count(text, `"status":409`) == removed || strings.Contains(text, fmt.Sprintf(`"rejectedSpans":"%d"`, removed))
	if reply.status == 200 && (isPlain != (removed == 0) || !tellsRemoved) ||
		reply.status != 200 && reply.status != 0 && reply.status != 429 && reply.status != 503 {
		c.t.Errorf("%s got %d %.300s", dataset, reply.status, text)
	}
	return reply.status == 200
}

func (c caller) mustShipRange(dataset string, from, to, removed int) {
	harness.Eventually(c.t, "the events are sent", func() error {
		if !c.shipRange(dataset, from, to, removed) {
			return fmt.Errorf("%s were refused", dataset)
		}
		return nil
	})
}

// KN8. Shippers race each other with the same events, and never send the same batch twice.
func TestEventsWithIDsCountOnceHoweverTheyAreBatched(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--query", "1", "--shards", "4", "--ingest", "2", "--no-restart", "--hurry")
	me, datasets, nodes := newTenant(t, c, "acme"), []string{"documents", "spans"}, c.Role("ingest")
	repartition := func(partitions int) {
		for _, dataset := range datasets {
			harness.Eventually(t, "the partitions change", func() error {
				if reply := me.call("PUT", "/v1/datasets/"+dataset, fmt.Sprintf(`{"partitions": %d}`, partitions), "Idempotency-Key", fmt.Sprint(dataset, partitions)); reply.status != 200 {
					return fmt.Errorf("%s", reply.body)
				}
				return nil
			})
		}
	}
	repartition(2)
	var shippers sync.WaitGroup
	var sent, last atomic.Int64
	last.Store(1 << 40)
	var deciding sync.Mutex
	for shipper := range uint64(6) {
		urls := []caller{me.at(nodes[0]), me.at(nodes[1])}
		shippers.Go(func() {
			rng := rand.New(rand.NewPCG(1, shipper))
			for next := int64(0); next < last.Load() && t.Context().Err() == nil; {
				deciding.Lock()
				end := min(next+1+rng.Int64N(100), last.Load())
				sent.Store(max(sent.Load(), end))
				deciding.Unlock()
				if urls[rng.IntN(2)].shipRange(datasets[shipper%2], int(next), int(end), 0) {
					next = end
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	t.Cleanup(shippers.Wait)
	logNode := c.Role("log")[0]
	for _, fault := range []func(){
		nodes[0].Kill, func() { nodes[0].Start(); nodes[0].AwaitReady() }, func() { repartition(4) }, nodes[1].Pause, nodes[1].Resume,
		logNode.Kill, func() { repartition(1) }, func() { logNode.Start(); logNode.AwaitReady() },
	} {
		time.Sleep(500 * time.Millisecond)
		fault()
	}
	deciding.Lock()
	last.Store(sent.Load() + 100)
	deciding.Unlock()
	shippers.Wait()
	total := int(last.Load())
	for _, dataset := range datasets {
		me.wantRows("SELECT count(*), count(DISTINCT n) FROM "+dataset, fmt.Sprintf("[[%d,%[1]d]]", total))
		me.call("POST", "/v1/datasets/"+dataset+"/deletes", `{"where": "n < 50"}`).ok()
	}
	c.Kill()
	c.Up()
	me.url = c.URL
	for _, dataset := range datasets {
		harness.Eventually(t, "all are sent again", func() error {
			if !me.shipRange(dataset, 0, total+1, 50) {
				return fmt.Errorf("%s were refused", dataset)
			}
			return nil
		})
		me.wantRows("SELECT count(*), min(n) FROM "+dataset, fmt.Sprintf("[[%d,50]]", total+1-50))
	}
}

// IDS5.
func TestARepeatThatAnErasedDeleteSparedIsToldThatItIsSaved(t *testing.T) {
	t.Parallel()
	me := newTenant(t, harness.Start(t, append([]string{"--hurry"}, oneOfEachRole...)...), "acme")
	datasets := []string{"documents", "spans"}
	for _, dataset := range datasets {
		for n := 0; n < 1000; n += 100 {
			me.mustShipRange(dataset, n, n+100, 0)
		}
		me.call("POST", "/v1/datasets/"+dataset+"/deletes", `{"where": "n % 100 < 3"}`).ok()
	}
	for _, dataset := range datasets {
		harness.Eventually(t, "the delete is erased", func() error {
			if listed := me.call("GET", "/v1/datasets/"+dataset+"/deletes", ""); listed.status != 200 || strings.Contains(string(listed.body), `"where"`) {
				return fmt.Errorf("the deletes are %s", listed.body)
			}
			return nil
		})
		me.mustShipRange(dataset, 0, 100, 3)
		me.mustShipRange(dataset, 0, 1001, 30)
		me.wantRows("SELECT count(*), min(n) FROM "+dataset, "[[971,3]]")
	}
}

// IDS5.
func TestADroppedDatasetIsLoadedAgainOrItsShipperIsTold(t *testing.T) {
	t.Parallel()
	me := newTenant(t, harness.Start(t, "--query", "1"), "acme")
	for _, dataset := range []string{"documents", "spans"} {
		ship := func(from, to, removed int) { me.mustShipRange(dataset, from, to, removed) }
		ship(0, 10, 0)
		me.call("DELETE", "/v1/datasets/"+dataset, "").ok()
		ship(0, 10, 10)
		ship(4, 12, 0)
		ship(0, 10, 4)
		me.wantRows("SELECT count(*), min(n) FROM "+dataset, "[[8,4]]")
	}
	push := func() int {
		const entry = `{"streams": [{"stream": {"job": "a"}, "values": [["1800000000000000001", "line"]]}]}`
		return me.call("POST", "/loki/api/v1/push", entry, "Content-Type", "application/json").status
	}
	first, retry := push(), push()
	me.call("DELETE", "/v1/datasets/logs", "").ok()
	if again := push(); first != 204 || retry != 204 || again != 400 {
		t.Errorf("a push got %d, its retry %d, and after a drop %d", first, retry, again)
	}
}
