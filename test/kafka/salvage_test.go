package kafka

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// limitValues returns an event that passes the limit.
func (s *setup) limitValues(bytes int64) (long string) {
	_, err := s.cluster.Admin().PutTenant(s.Context(), tenantOf(s.T), client.Limits{"value_bytes": bytes})
	s.must(err)
	long = fmt.Sprintf(`{"n":1000,"text":"x%s"}`, strings.Repeat("é", int(bytes)))
	harness.Eventually(s, "the limit holds", func() error {
		if _, err := s.api.Send(s.Context(), "probe", client.Batch{Body: []byte(long)}); err == nil {
			return errors.New("it does not")
		}
		return nil
	})
	return long
}

// ALR5
func testSiblingsOfARefusedEvent(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	long := s.limitValues(2000)
	s.produce(0, `[{"n": 1}, `+long+`, {"n": 2}]`, `[{"time": "soon", `+long[1:]+`, {"n": 4}]`)
	for first := 0; first < 9000; first += 1000 {
		s.produce(0, withNames(first, 1000))
	}
	s.produce(0, `[{"n": 8}, `+withNames(9000, 1000)+`, {"n": 16}]`)
	s.feed()
	s.awaitRows(`SELECT count(*), sum(n), count("shardlog.cut_bytes") FROM d`, "[[17 31 3]]")
	s.awaitRows(`SELECT count(*) FROM d WHERE "shardlog.error" LIKE '%field_names%'`, "[[1]]")
	s.produce(0, `[{"n": 32, "text": "`+strings.Repeat("x", 1500)+`", `+withNames(1000, 1000)[1:]+`, `+withNames(9000, 1000)+`]`)
	s.awaitRows(`SELECT count(*), sum(n) FROM d`, "[[19 63]]")
}

// ALR4
func testSmallValueBytes(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, s.limitValues(5), "\xff\xfe\xfd\xfc\xfb\xfa", "éééé", `{"n": 7}`)
	s.feed()
	s.awaitRows(`SELECT count(*), sum(n), count("shardlog.cut_bytes") FROM d`, "[[4 7 3]]")
}
