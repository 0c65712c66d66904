package ingest

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// colliding returns two texts with the same XXH3.
func colliding(t *testing.T, before, after string) (one, other string) {
	x := strings.Repeat
	text := func(a, b string) string {
		return before + x("x", 136-len(before)) + a + "xxxBtad" + x("x", 120) + b + "xxx98tZ" + x("x", 176) + after
	}
	one, other = text("0", "1"), text("1", "0")
	if shard.ContentOf([]byte(one)).Earlier != shard.ContentOf([]byte(other)).Earlier {
		t.Fatal("they do not collide")
	}
	return one, other
}

func TestChosenContentDoesNotPassAsARepeat(t *testing.T) {
	c := newCluster(t)
	n := c.node(Config{})
	one, other := colliding(t, `{"id":"`, `"}`)
	_, err := n.Ingest(t.Context(), acme, request("k", one))
	c.must(err)
	wantCode(t, n, acme, request("k", other), apierr.KeyReused)

	one, other = colliding(t, "id = '", "'")
	for range 2 {
		_, err = n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: one, Key: "k"})
		c.must(err)
	}
	if _, err := n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: other, Key: "k"}); !apierr.Is(err, apierr.KeyReused) {
		t.Errorf("another condition got %v", err)
	}
	if got := shard.ContentOf([]byte("abc")).Hash; got != 0xeacf018fbf1678ba {
		t.Errorf("the hash is a stored format, and has become %x", got)
	}
}

func TestSearchedContentDoesNotPassAsARepeat(t *testing.T) {
	isolate.ExpectFailure(t, "S9", isolate.Limits{}, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{})
		// The first 64 bits of their SHA-256 are the same.
		_, err := n.Ingest(t.Context(), acme, request("k", `{"id":"6df45325f0f21dec"}`))
		c.must(err)
		wantCode(t, n, acme, request("k", `{"id":"39b07ea48469cb3a"}`), apierr.KeyReused)
	})
}
