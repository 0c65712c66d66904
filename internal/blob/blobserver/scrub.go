package blobserver

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/beat"
)

// startupCheck is how long a starting node reads its copies at full speed before
// it compares them with its peers'. A small volume is checked whole in that time.
const startupCheck = 2 * time.Second

// scrub reads every copy over and over, so that damage is found while the other
// copies are still good. It closes checked when the startup check is over.
func (s *Server) scrub(ctx context.Context, checked chan<- struct{}) {
	endCheck := sync.OnceFunc(func() { close(checked) })
	defer endCheck()
	limit, checkUntil := newByteRate(s.pace.ScrubBytesPerSecond), time.Now().Add(startupCheck)
	for after := ""; ; {
		page := s.volume.List("", after, 256)
		for _, e := range page {
			if time.Now().After(checkUntil) {
				endCheck()
				limit.wait(ctx, e.Size)
			}
			if ctx.Err() != nil {
				return
			}
			s.volume.Verify(e.Name)
			s.metrics.scrubbedBytes.Add(float64(e.Size))
			after = e.Name
		}
		if len(page) == 0 {
			endCheck()
			s.metrics.scrubPasses.Inc()
			if after, checkUntil = "", (time.Time{}); !beat.Sleep(ctx, s.pace.ScrubEvery) {
				return
			}
		}
	}
}
