package logserver

import (
	"testing"
	"time"
)

func TestBurstsShareAWriteAndLoneAppendsDoNotWait(t *testing.T) {
	const us = time.Microsecond
	var p pacer
	for i, step := range []struct {
		at    time.Duration
		bytes int
		want  action
	}{
		{0, 100, write}, {100 * us, 100, wait}, {200 * us, 100, wait}, {5000 * us, 0, write}, // the first burst takes two
		{50_000 * us, 100, offer}, {50_100 * us, 100, offer}, {51_000 * us, 0, write},
		{100_000 * us, 100, offer}, {101_000 * us, 0, write}, // no more company comes
		{110_000 * us, 100, offer}, {111_000 * us, 0, write}, {120_000 * us, 100, offer}, {121_000 * us, 0, write},
		{150_000 * us, 100, write}, {150_100 * us, worthWritingBytes, write},
	} {
		unwritten := p.left + step.bytes
		got := p.next(time.Unix(1, 0).Add(step.at), unwritten)
		if got != step.want {
			t.Fatalf("step %d: got %d, want %d", i, got, step.want)
		}
		if got != write {
			p.left = unwritten
		}
	}
}
