package proxy

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestWritesWaitLongerThanReadsForASilentNode(t *testing.T) {
	timeout := func(role cluster.Role) time.Duration {
		p := pool{backends: []*backend{newBackend(cluster.Member{Role: role}, nil), newBackend(cluster.Member{Role: role}, nil)}}
		return p.timeoutWith(p.backends[0])
	}
	if reads, writes := timeout(cluster.Query), timeout(cluster.Ingest); writes < 2*reads || writes >= 10*time.Second {
		t.Errorf("reads wait for %v, and writes for %v", reads, writes)
	}
}
