package blobserver

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
)

// rebuildsToDiscard times Pace.RebuildAfter is how long a file must stay unreadable, with
// all else in order, before it counts as lost.
const rebuildsToDiscard = 12

// recheck reads again what could not be read: the copies that are flagged as damaged, and
// the files that were skipped at start. Peers fetch neither, and the fault may have passed.
// The scrub would come round only after days.
//
// A file that stays unreadable is removed in the end, or the deleted events in it would stay
// for ever. That waits until every peer has long been sound, and has given this node all that
// it has. Disks fail together, and then each node's unread files are the others' only source.
func (s *Server) recheck(ctx context.Context) {
	limit := newByteRate(s.pace.RepairBytesPerSecond, time.Second)
	// Rounds are counted, not time, which also passes while the process is paused.
	soundRounds, enough := 0, int(rebuildsToDiscard*s.pace.RebuildAfter/s.pace.CompareEvery)
	for beat.Sleep(ctx, s.pace.CompareEvery) {
		s.rereadDamaged(ctx, limit)
		s.volume.LoadUnreadable(ctx)
		if s.peers.blank.Load() { // its identity may only have failed to read
			if formatted, _ := checkIdentity(s.cfg.Dir, s.cfg.RPC.Cluster, s.cfg.Name); formatted {
				s.peers.blank.Store(false)
			}
		}
		if s.cfg.Replicas == 1 || !s.volume.HasUnreadable() || s.volume.Stats().Damaged > 0 || !s.peers.allSound() ||
			s.coder.unconverged(s.peers.assignment.Load()) != nil {
			soundRounds = 0
		} else {
			soundRounds++
		}
		if soundRounds > enough {
			if err := s.volume.DiscardUnreadable(); err != nil {
				s.logger.Warn("cannot remove an unreadable file: replace the disk", "error", err)
			}
		}
	}
}

func (s *Server) rereadDamaged(ctx context.Context, limit byteRate) {
	var groups placement.Set
	for g, tally := range s.volume.Tallies() {
		if tally.NeedsRepair() {
			groups.Add(placement.Group(g))
		}
	}
	for at, tally := range s.volume.FragmentTallies() {
		if tally.NeedsRepair() {
			groups.Add(at.Group)
		}
	}
	for after := ""; !groups.Empty(); {
		page := s.volume.SelectOf(volume.Both, &groups, after, "", protocol.MaxNames)
		if len(page) == 0 {
			return
		}
		for _, e := range page {
			if !e.Damaged {
				continue
			}
			if limit.wait(ctx, e.Size) != nil {
				return
			}
			s.volume.Verify(e.Name)
		}
		after = page[len(page)-1].Name
	}
}
