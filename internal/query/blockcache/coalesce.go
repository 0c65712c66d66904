package blockcache

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
)

const (
	// requestBytes is about what costs as much to move as to ask for.
	requestBytes = 48 << 10
	// mostJoinedBytes bounds a request for several page runs.
	mostJoinedBytes = 1 << 20
)

// coalesce returns a getter for each of some page runs. Small ones that lie close together share a request.
func coalesce(from Getter, pageRuns []block.PageRun) []Getter {
	order, getters := make([]int, len(pageRuns)), make([]Getter, len(pageRuns))
	for i := range order {
		order[i], getters[i] = i, from
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(pageRuns[a].Offset, pageRuns[b].Offset) })
	order = slices.DeleteFunc(order, func(i int) bool { return pageRuns[i].Length > requestBytes })
	for len(order) > 0 {
		j := &joined{from: from, start: pageRuns[order[0]].Offset}
		n := 0
		for j.end = j.start; n < len(order); n++ {
			p := pageRuns[order[n]]
			if p.Offset-j.end > requestBytes/2 || p.Offset+p.Length-j.start > mostJoinedBytes {
				break
			}
			j.end = max(j.end, p.Offset+p.Length)
		}
		for i := 0; i < n && n > 1; i++ {
			getters[order[i]] = j
		}
		order = order[n:]
	}
	return getters
}

// joined is a Getter for ranges within one, which it fetches when the first is wanted.
type joined struct {
	from       Getter
	start, end int64

	once sync.Once
	data []byte
	err  error
}

func (j *joined) ReadTimeout(int64) time.Duration { return timeoutOf(j.from, j.end-j.start) }

func (j *joined) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	j.once.Do(func() { j.data, j.err = j.from.Get(ctx, name, j.start, j.end-j.start) })
	if j.err != nil {
		return nil, j.err
	}
	if int64(len(j.data)) != j.end-j.start {
		return nil, fmt.Errorf("%w: got %d of %d bytes", block.ErrDamaged, len(j.data), j.end-j.start)
	}
	return bytes.Clone(j.data[offset-j.start:][:length]), nil // The cache counts only the page run.
}
