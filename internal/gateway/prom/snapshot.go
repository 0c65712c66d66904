package prom

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/base/memo"
	"github.com/lanternwatch/shardlog/internal/query"
)

const (
	// bytesPerPoint is what the engine takes for one value of one series, and bytesPerSeries about the rest of what it keeps of a series.
	bytesPerPoint, bytesPerSeries = 16, 256
	// labelCopies is how often it holds a series' labels.
	labelCopies = 2
	// workPerTurn is about a millisecond's. A sample is one unit, and so is a pattern's step, or copying bytesPerWork.
	workPerTurn, bytesPerWork = 1 << 15, 16
)

// snapshot is a storage.Queryable whose selectors all read one snapshot. It is for one query, whose memory and work it counts.
type snapshot struct {
	ctx    context.Context
	reader *query.SampleReader
	// failure is the first error of the store, or of a limit. The engine would make it part of a text.
	failure  error
	patterns patterns
	cost     cost
	lookback int64
	// known may be nil. recalled counts the series that were found in it.
	known    *memo.Map[knownKey, *knownSeries]
	tenant   query.TenantID
	dataset  string
	recalled int64
	// hasMetadata says that some series of a range has a type or a unit as a label.
	hasSelected, hasMetadata bool
	// info is the call whose series the engine selects next.
	info *pairing
	// work is that since the last turn, and credit the memory that has been charged ahead.
	work, longestWindow int
	credit              int64
}

// bytesOfSeries is the memory that the engine takes for one.
func bytesOfSeries(labelBytes int, steps int64) int64 {
	return bytesPerSeries + labelCopies*int64(labelBytes) + steps*bytesPerPoint
}

// fail notes an error, which may be nil, and returns the first so far.
func (s *snapshot) fail(err error) error {
	s.failure = cmp.Or(s.failure, err)
	return s.failure
}

// admit comes before any of the texts is parsed.
func (s *snapshot) admit(texts ...string) error {
	for _, text := range texts {
		if err := cmp.Or(s.patterns.addText(text), s.pause()); err != nil {
			return err
		}
	}
	return s.take(s.patterns.bytes())
}

// take charges for memory that is about to be used. It stays charged until the query ends.
func (s *snapshot) take(bytes int64) error {
	const ahead = 16 << 10
	s.credit -= bytes
	if s.credit >= 0 || s.failure != nil {
		return s.failure
	}
	lacking := ahead - s.credit
	s.credit = ahead
	return s.fail(s.reader.Charge(lacking))
}

// spend counts work that is about to be done, and takes turns at the processor.
func (s *snapshot) spend(work int) error {
	s.work += work
	if s.work < workPerTurn {
		return s.failure
	}
	return s.pause()
}

// pause lets other queries have the processor, if this one has had its turn. It fails once the query has ended.
func (s *snapshot) pause() error {
	s.work = 0
	if s.fail(context.Cause(s.ctx)) != nil {
		return s.failure
	}
	return s.fail(s.reader.Yield(s.ctx))
}

// must is for code that the engine calls. It ends the evaluation as the engine's own functions do.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (s *snapshot) mustTake(bytes int64) { must(s.take(bytes)) }
