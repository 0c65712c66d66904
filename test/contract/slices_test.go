package contract

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/lanternwatch/shardlog/test/harness"
)

// SK2 and TD1. It is not parallel, since each request is long work for one thread, which other tests' floods would starve.
func TestASmallNodeSavesALargeBulkRequestOnce(t *testing.T) {
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2", "--memory", "128MiB")
	me, rng := newTenant(t, c, "acme"), rand.New(rand.NewPCG(1, 2))
	var body []byte
	count := 0
	for ; len(body) < 60<<20; count++ {
		body = fmt.Appendf(body, `{"create":{}}`+"\n"+`{"n":%d,"time":"2027-01-08T08:00:00.000001Z","request":"%x","message":"%s"}`+"\n",
			count, rng.Uint64(), bytes.Repeat(fmt.Appendf(nil, "user %d has signed in. ", rng.IntN(5000)), 30))
	}
	for encoding, sent := range map[string][]byte{"identity": body, "snappy": snappy.Encode(nil, body)} {
		reply := me.call("POST", "/logs/_bulk", string(sent), "Content-Encoding", encoding)
		if saved := bytes.Count(reply.body, []byte(`"status":201`)); saved != count {
			t.Errorf("as %s, %d of %d items are told that they are saved: %d %.300s", encoding, saved, count, reply.status, reply.body)
		}
	}
	me.wantRows("SELECT count(*), max(n) + 1 FROM logs", fmt.Sprintf("[[%d,%[1]d]]", count))
}
