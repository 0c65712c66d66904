package logserver

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
)

// delayMeter estimates how long a request that comes at a random moment waits for this
// node: for a processor, which shows in late ticks, and for the disk. The server's lock guards it.
type delayMeter struct {
	since, lastTick time.Time
	// Long waits hold up more requests, so each counts by its square. These are in seconds.
	lateSquared, writing, writingSquared float64
}

// noteTick returns the delay once in each core.DelayInterval. writeBegan is zero unless a write is under way.
func (m *delayMeter) noteTick(now, writeBegan time.Time) (delay time.Duration, due bool) {
	if m.since.IsZero() {
		m.since, m.lastTick = now, now
	}
	late := max(0, now.Sub(m.lastTick)-core.TickInterval).Seconds()
	m.lateSquared += late * late
	m.lastTick = now
	elapsed := now.Sub(m.since)
	if elapsed < core.DelayInterval {
		return 0, false
	}
	if !writeBegan.IsZero() {
		m.noteWrite(now.Sub(writeBegan))
	}
	seconds := m.lateSquared / elapsed.Seconds()
	if m.writing > 0 {
		seconds += m.writingSquared / m.writing
	}
	*m = delayMeter{since: now, lastTick: now}
	return time.Duration(seconds * float64(time.Second)), true
}

func (m *delayMeter) noteWrite(took time.Duration) {
	m.writing += took.Seconds()
	m.writingSquared += took.Seconds() * took.Seconds()
}
