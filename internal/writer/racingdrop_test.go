package writer

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// CK2, case 6. The first batch since a loss or a restore goes to one partition, at each step of a lost drop's repeat.
// If the batch counts as first the repeat must be refused, and if not the batch begins the next dataset. Either way it stays.
func TestTheRepeatOfADropSparesABatchThatOvertakesIt(t *testing.T) {
	isolate.ExpectFailure(t, "CK2", isolate.Limits{}, func(t *testing.T) {
		var taken []string
		for name, setback := range map[string]func(*story, cut){"loss": (*story).lose, "restore": (*story).restore} {
			for partition := range uint32(2) {
				for step, stopped := 0, true; stopped; step++ {
					simtime.Test(t, func(t *testing.T) {
						s := newStory(t)
						s.widen(2)
						before := s.now()
						n := s.do("drop", 1)
						setback(s, before)
						w, wake := &wide{t: t, logs: s.logs, first: New(s.Config)}, make(chan struct{})
						var result chan error
						stopped, result = w.stopAt(step, fmt.Sprint(n), drop, func() error { <-wake; return nil })
						for s.Layout.Owner(id, shard.KeyOf(fmt.Sprint(len(s.calls))), 2) != s.Layout.Partition(id, partition) {
							s.calls = append(s.calls, "a key of the other partition")
						}
						s.do("batch", 1)
						close(wake)
						if err := <-result; len(s.batches()) != 1 || err != nil && !apierr.Is(err, apierr.KeyExpired) {
							taken = append(taken, fmt.Sprintf("\nafter a %s, in partition %d, from step %d the repeat got %v, and left %v", name, partition, step, err, s.batches()))
						}
					})
				}
			}
		}
		if len(taken) > 0 {
			t.Error(taken)
		}
	})
}
