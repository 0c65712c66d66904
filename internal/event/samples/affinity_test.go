package samples

import (
	"fmt"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/test/standin"
)

// A sender's queue goes round its series, and cuts its requests in other places each time.
func TestASeriesKeepsToFewPartitions(t *testing.T) {
	const allSeries, batch, requests, partitions = 5_003, 300, 200, 64
	for version, format := range map[int]event.Format{1: event.RemoteWrite1, 2: event.RemoteWrite2} {
		places, used := map[[2]int]bool{}, map[int]bool{}
		for first := 0; first < requests*batch; first += batch {
			var sent []standin.Sample
			for i := first; i < first+batch; i++ {
				labels := map[string]string{"__name__": fmt.Sprint("m", i%allSeries%50), "pod": fmt.Sprint(i % allSeries / 50)}
				sent = append(sent, standin.Sample{Labels: labels, Millis: int64(i), Value: float64(i)})
			}
			body, _ := standin.RemoteWrite(version, sent)
			data, _ := snappy.Decode(nil, body)
			affinity, has := Affinity(format, data)
			if _, hasFew := Affinity(format, data[:len(data)/4]); !has || hasFew {
				t.Fatalf("version %d: the request has an affinity: %v, and its first quarter: %v", version, has, hasFew)
			}
			for i := first; i < first+batch; i++ {
				places[[2]int{i % allSeries, int(affinity % partitions)}], used[int(affinity%partitions)] = true, true
			}
		}
		// By chance each would be in 11.
		if each := float64(len(places)) / allSeries; each > 3.5 || len(used) < 16 {
			t.Errorf("version %d: a series is in %.1f partitions, and all are in %d", version, each, len(used))
		} else {
			t.Logf("version %d: a series is in %.1f partitions", version, each)
		}
	}
}

func FuzzAffinity(f *testing.F) {
	f.Add([]byte{5<<3 | 2, 0, 1<<3 | 2, 0, 5<<3 | 2, 3, 1<<3 | 2, 1, 9, 1<<3 | 2, 1, 1<<3 | 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, format := range []event.Format{event.RemoteWrite1, event.RemoteWrite2} {
			if _, has := Affinity(format, data); has && len(data) < 2*fewestSeries {
				t.Errorf("%d bytes have an affinity", len(data))
			}
		}
	})
}
