package logserver

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
)

func TestDelayMeter(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		late, write, least, most time.Duration
		writeHangs               bool
	}{
		"well":         {write: ms, least: ms / 2, most: 2 * ms},
		"starved":      {late: 150 * ms, least: 100 * ms, most: 150 * ms},
		"slow disk":    {write: 40 * ms, least: 39 * ms, most: 41 * ms},
		"hanging disk": {writeHangs: true, least: core.DelayInterval - ms, most: time.Second},
	} {
		var meter delayMeter
		var writeBegan time.Time
		now := time.Unix(1, 0)
		if c.writeHangs {
			writeBegan = now
		}
		delay, due := meter.noteTick(now, writeBegan)
		for !due {
			now = now.Add(core.TickInterval + c.late)
			meter.noteWrite(c.write)
			delay, due = meter.noteTick(now, writeBegan)
		}
		if delay < c.least || delay > c.most {
			t.Errorf("%s: the delay is %v", name, delay)
		}
	}
}
