package views

import (
	"maps"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
)

// This file has the maintainer's steps that stay within one epoch.

// repair takes the next step towards ridding the panes of deleted rows.
func (s *step) repair() error {
	room, repairs := s.room(s.pace.Rate(), s.moment()), s.draft.DescribeRepairs()
	maps.DeleteFunc(s.searchRows, func(id uint64, _ int64) bool { return id < repairs[0].ID })
	switch order := s.policy.Repair(repairs, room); {
	case order.Abandon:
		s.draft.AbandonRepair()
		return nil
	case order.Search >= 0 && order.Search < len(repairs):
		return s.search(order.Search, repairs[order.Search].ID, room)
	default:
		return s.draft.Subtract(order.Bytes, func(id state.ViewID) int { // Alerts go first.
			if d := s.demandOf(id); d != nil {
				return int(d.Length())
			}
			return 0
		})
	}
}

func (s *step) search(repair int, id uint64, room policy.Room) error {
	var hidden int64
	var took time.Duration
	find := func(parts []scan.Part, fields []string) ([]scan.Hidden, error) {
		s.NoteParts(parts, 1)
		began := time.Now()
		found, err := s.cfg.NewlyHidden(s.ctx, s.job, parts, fields)
		took = time.Since(began)
		if err != nil {
			return nil, err
		}
		for _, h := range found {
			hidden += int64(h.Count)
		}
		return found, s.slot.Acquire(s.ctx)
	}
	searched, err := s.draft.Search(state.Search{
		Repair: repair, Rows: max(s.searchRows[id], s.limits.SearchRows), MostHeld: s.limits.DeletedRows(room.StepBytes), Find: find,
	})
	s.searchRows[id] = s.limits.NextSearchRows(searched, hidden, took, room)
	return err
}

// A conversion is a view's move to new dictionaries, which takes several steps.
type conversion struct {
	*state.Conversion
	began time.Time
}

// tidy sees to the next few views whose turn it is. It begins a round of all views if none is left.
func (s *step) tidy() error {
	if len(s.untidy) == 0 {
		for i := range s.demands {
			s.untidy = append(s.untidy, s.demands[i].id)
		}
	}
	at := s.moment()
	room := s.room(s.pace.Rate(), at)
	hasTime := func() bool { return time.Since(at.Now) < policy.TidyTime }
	for len(s.untidy) > 0 && hasTime() {
		done := true
		if d := s.demandOf(s.untidy[0]); d != nil && s.draft.Has(d.id) {
			var err error
			done, err = s.tidyView(d, room, hasTime)
			if err != nil {
				return err
			}
		}
		if done {
			s.untidy = s.untidy[1:]
		}
	}
	maps.DeleteFunc(s.conversions, func(id state.ViewID, _ conversion) bool { return !s.draft.Has(id) })
	return nil
}

// tidyView reports false if the view's conversion needs more time.
func (s *step) tidyView(d *demand, room policy.Room, hasTime func() bool) (done bool, err error) {
	if err := s.rollUp([]*demand{d}, room); err != nil || s.Failed(d.id) {
		return true, err
	}
	panes := s.panesOf(d.id)
	if s.limits.NeedsBuild(&d.View, panes, s.site()) {
		s.lacking = append(s.lacking, d.id)
	}
	site := s.site()
	site.Phase = s.pace.Phase()
	if due := s.policy.Consolidations(&d.View, panes, site); len(due) > 0 {
		if err := s.draft.Consolidate(d.id, due, hasTime); err != nil || s.Failed(d.id) {
			return true, err
		}
	}
	job, begun := s.conversions[d.id]
	if !begun {
		job = conversion{s.draft.NewConversion(d.id), time.Now()}
		if job.Conversion == nil {
			return true, nil
		}
		s.conversions[d.id] = job
	}
	done, err = s.draft.Convert(d.id, job.Conversion, hasTime)
	if done {
		delete(s.conversions, d.id)
	} else if time.Since(job.began) > policy.MaxConversionTime {
		s.failView(d.id)
	}
	return done || s.Failed(d.id), err
}

// rollUp merges some views' panes into wider ones, the narrowest first.
func (s *step) rollUp(demands []*demand, room policy.Room) error {
	site := s.site()
	for _, width := range s.limits.RollupWidths {
		var orders map[state.ViewID][]meta.Rollup
		for _, d := range demands {
			if s.Failed(d.id) {
				continue
			}
			if rollups := s.policy.Rollups(&d.View, s.panesOf(d.id), width, site, room); len(rollups) > 0 {
				lazymap.Put(&orders, d.id, rollups)
			}
		}
		if err := s.draft.RollUp(orders); err != nil {
			return err
		}
	}
	return nil
}
