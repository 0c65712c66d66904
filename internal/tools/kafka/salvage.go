package kafka

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// statedValueBytes finds the limit in a refusal, since a token that only sends can't ask for it.
var statedValueBytes = regexp.MustCompile(`limit ` + quota.ValueBytes.String() + ` of (\d+)`)

// A salvage makes ever more modest batches of a message that the cluster has refused.
// The message has one offset, so its events can't be tried apart.
type salvage struct {
	read   format
	record *kgo.Record
	// setAside has, for each of its events, whether that is given up as one. rounds counts the times that some were.
	setAside []bool
	rounds   int
	// several is set if it has more than one, counting that which stands for records that were left out.
	several bool
	// reason is the first refusal, or the last for which events were set aside.
	reason string
	// valueBytes bounds every string, and keep the text of the one event that is the last resort.
	valueBytes, keep int
}

func newSalvage(read format, r *kgo.Record) *salvage {
	s := &salvage{read: read, record: r, valueBytes: math.MaxInt, keep: math.MaxInt}
	leftOut, _ := read(r.Value, func([]byte) error { // batch.add deals with its faults
		s.setAside = append(s.setAside, false)
		return nil
	})
	s.several = len(s.setAside) > 1 || len(s.setAside) == 1 && leftOut != ""
	return s
}

// after returns what to try after a refusal, if anything is left.
func (s *salvage) after(refusal *client.Error) (b batch, ok bool) {
	limit := s.valueBytes
	if stated := statedValueBytes.FindStringSubmatch(refusal.Message); stated != nil {
		limit, _ = strconv.Atoi(stated[1]) // they are digits
	}
	s.reason = cmp.Or(s.reason, refusal.Message)
	switch {
	case limit < s.valueBytes:
		s.valueBytes = limit
	case s.several && s.blame(refusal):
		s.reason = refusal.Message
	case s.keep > 0:
		s.keep = min(s.keep/2, len(s.record.Value))
	default:
		return b, false
	}
	if s.several && s.keep == math.MaxInt {
		return s.eventByEvent(), true
	}
	body := appendUnparsed(nil, s.record, s.reason, s.record.Value, s.keep, s.valueBytes)
	return batch{body, []message{{s.record, len(body), 1}}}, true
}

// blame sets aside the events that have most to do with a refusal, and reports whether any were left.
func (s *salvage) blame(refusal *client.Error) bool {
	// After so many rounds each takes twice as many, so that a long message is no long stall.
	const singly = 16
	type suspect struct{ place, newNames, size int }
	var suspects []suspect
	place, scratch := -1, new(block.Builder)
	_, _ = s.read(s.record.Value, func(line []byte) error { // as in newSalvage
		place++
		scratch.Reset()
		if s.setAside[place] || event.Parse(scratch, event.Body{Data: line}) != nil {
			return nil
		}
		e := suspect{place: place}
		for name := range scratch.Names() {
			e.size++
			if slices.Contains(refusal.NewFields, string(name)) {
				e.newNames++
			}
		}
		if refusal.Code == "too_large" {
			e.size = len(line)
		}
		suspects = append(suspects, e)
		return nil
	})
	slices.SortStableFunc(suspects, func(a, b suspect) int { return cmp.Or(b.newNames-a.newNames, b.size-a.size) })
	for _, e := range suspects[:min(len(suspects), 1<<min(max(s.rounds-singly, 0), 30))] {
		s.setAside[e.place] = e.newNames > 0 || suspects[0].newNames == 0
	}
	s.rounds++
	return len(suspects) > 0
}

func (s *salvage) eventByEvent() (b batch) {
	check, scratch := eventfile.NewChecker(), new(block.Builder)
	defer check.Close()
	place := -1
	b.add(s.read, s.record, s.valueBytes, func(line []byte) (eventfile.Verdict, error) {
		place++
		verdict, err := check.Event(line)
		if err == nil {
			scratch.Reset()
			_ = event.Parse(scratch, event.Body{Data: line}) // it has been checked
			err = quota.Limits{quota.ValueBytes: int64(s.valueBytes)}.Check(quota.ValueBytes, int64(scratch.LongestText(s.valueBytes)))
		}
		if err == nil && s.setAside[place] {
			err = errors.New(s.reason)
		}
		return verdict, err
	})
	return b
}
