package compactor

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

func TestPacedJobsGetTheirBurstAndThenTheirShare(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const span = 20 * time.Minute
		p, worked := pacer{share: 0.25}, time.Duration(0)
		for end := time.Now().Add(span); time.Now().Before(end); {
			began := time.Now()
			allowed := p.allows(began)
			time.Sleep(time.Second)
			if allowed {
				p.charge(began)
				worked += time.Second
			}
		}
		if want := oldWishesBurst + span/4; (worked - want).Abs() > 2*time.Second {
			t.Errorf("they worked for %v, want %v", worked, want)
		}
	})
}
