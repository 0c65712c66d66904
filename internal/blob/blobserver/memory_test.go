package blobserver

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

// No reply is ever sent, as when readers are slower than the disk.
func TestReadsKeepToTheMemoryBudget(t *testing.T) {
	const budget = 32 << 20
	for _, size := range []int{512 << 10, 2 << 20} {
		synctest.Test(t, func(t *testing.T) {
			s := must(New(Config{Name: "a", Dir: emptyDisk(), Members: []blob.Member{{Name: "a", Addr: "a"}}, Replicas: 1, MemoryBytes: budget}, quiet, nil))
			if err := s.volume.Put("x", checksum.Seal("x", make([]byte, size))); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithCancel(t.Context())
			var reads sync.WaitGroup
			var held atomic.Int64
			for range budget / size {
				reads.Go(func() {
					if _, err := s.handleGet(ctx, protocol.Get{Name: "x", Length: int64(size)}.Encode()); err == nil {
						held.Add(int64(size))
					}
				})
			}
			synctest.Wait()
			if held.Load() == 0 || held.Load() > budget/4 {
				t.Errorf("reads of %d bytes hold %d", size, held.Load())
			}
			cancel()
			reads.Wait()
		})
	}
}
