package kafka

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/eventfile"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// statedValueBytes finds the limit in a refusal, since a token that only sends can't ask for it.
var statedValueBytes = regexp.MustCompile(`limit ` + quota.ValueBytes.String() + ` of (\d+)`)

// A salvage makes ever more modest batches of a message that the cluster has refused.
// The message has one offset, so its events can't be tried apart.
type salvage struct {
	read   format
	record *kgo.Record
	// lengths are those of its events, longest first. The first setAside of those are given up as events.
	lengths  []int
	setAside int
	// reason is the first refusal, or the last for which events were set aside.
	reason string
	// valueBytes bounds every string, and keep the text of the one event that is the last resort.
	valueBytes, keep int
}

func newSalvage(read format, r *kgo.Record) *salvage {
	s := &salvage{read: read, record: r, valueBytes: math.MaxInt, keep: math.MaxInt}
	_, _ = read(r.Value, func(line []byte) error { // batch.add deals with its faults
		s.lengths = append(s.lengths, len(line))
		return nil
	})
	slices.Sort(s.lengths)
	slices.Reverse(s.lengths)
	return s
}

// after returns what to try after a refusal, if anything is left.
func (s *salvage) after(refusal string) (b batch, ok bool) {
	limit := s.valueBytes
	if stated := statedValueBytes.FindStringSubmatch(refusal); stated != nil {
		limit, _ = strconv.Atoi(stated[1]) // they are digits
	}
	s.reason = cmp.Or(s.reason, refusal)
	several := len(s.lengths) > 1
	switch {
	case limit < s.valueBytes:
		s.valueBytes = limit
	case several && s.setAside < len(s.lengths):
		// No other refusal says which events are to blame. The longest are the likeliest.
		s.setAside, s.reason = min(max(2*s.setAside, 1), len(s.lengths)), refusal
	case s.keep > 0:
		s.keep = min(s.keep/2, len(s.record.Value))
	default:
		return b, false
	}
	if several && s.keep == math.MaxInt {
		return s.eventByEvent(), true
	}
	body := appendUnparsed(nil, s.record, s.reason, s.record.Value, s.keep, s.valueBytes)
	return batch{body, []message{{s.record, len(body), 1}}}, true
}

func (s *salvage) eventByEvent() (b batch) {
	check, scratch := eventfile.NewChecker(), new(block.Builder)
	defer check.Close()
	b.add(s.read, s.record, s.valueBytes, func(line []byte) (eventfile.Verdict, error) {
		verdict, err := check.Event(line)
		if err == nil {
			scratch.Reset()
			_ = event.Parse(scratch, event.Body{Data: line}) // it has been checked
			err = quota.Limits{quota.ValueBytes: int64(s.valueBytes)}.Check(quota.ValueBytes, int64(scratch.LongestText(s.valueBytes)))
		}
		if err == nil && s.setAside > 0 && len(line) >= s.lengths[s.setAside-1] {
			err = errors.New(s.reason)
		}
		return verdict, err
	})
	return b
}
