package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// sampling is the calls of the feature Samples that may have changed something.
type sampling struct {
	// writes has those that held each scrape, by its number.
	writes  [][]scrapeWrite
	deletes []*history.Op
	// fates has what became of the samples of DeletedSeries in the writes that succeeded, as far as their counts show.
	fates map[sentSample]sampleFate
}

type sentSample struct {
	write  *history.Op
	scrape int
}

type sampleFate uint8

const (
	unknownFate sampleFate = iota
	savedFate
	leftOutFate
)

type scrapeWrite struct {
	*history.Op
	edition int
}

// checkSamples checks that a series has one sample for each millisecond, with the greatest value that was saved, in PromQL and in SQL.
func (v *Verdict) checkSamples() {
	s := sampling{fates: map[sentSample]sampleFate{}}
	var reads []*history.Op
	paths := map[string]int{}
	for _, op := range v.ops {
		if op.Sampling == nil || op.Refused() {
			continue
		}
		for _, scrape := range op.Sampling.Sent {
			s.writes = append(s.writes, make([][]scrapeWrite, max(0, scrape.Number+1-len(s.writes)))...)
			isSaved := func(w scrapeWrite) bool { return w.OK() }
			if op.OK() && slices.ContainsFunc(s.writes[scrape.Number], isSaved) {
				paths["a scrape came again by "+op.Protocol] += len(op.Sampling.Positions)
			}
			s.writes[scrape.Number] = append(s.writes[scrape.Number], scrapeWrite{op, scrape.Edition})
		}
		if op.Sampling.DeletesBelow > 0 {
			s.deletes = append(s.deletes, op)
		}
		if op.OK() {
			reads = append(reads, op)
		}
	}
	for _, op := range slices.SortedFunc(slices.Values(reads), func(a, b *history.Op) int { return cmp.Compare(a.Returned, b.Returned) }) {
		if op.Sampling.Sent != nil {
			v.checkLeftOut(&s, op)
		}
	}
	for _, op := range reads {
		switch found := op.Sampling; {
		case found.Found != nil && op.Protocol == "":
			paths["samples were read in SQL"]++
			paths["a read lacked deleted samples"] += v.checkFound(&s, op)
		case found.Found != nil:
			paths["samples were read in PromQL"]++
			paths["a read lacked deleted samples"] += v.checkFound(&s, op)
		case found.Count != nil:
			paths["samples were counted"]++
			v.checkCount(&s, op)
		case found.Differences != nil:
			paths["two selectors were compared"]++
			if !slices.Equal(found.Differences, []string{"0"}) {
				v.violate(history.Samples, fmt.Sprintf("two series that are written together differ by %v samples in one answer", found.Differences), op)
			}
		case slices.Contains(found.RuleStates, "ok") || slices.Contains(found.RuleStates, "resolved"):
			v.violate(history.Samples, "a rule in PromQL was ok, though its series was there", op)
		case slices.Contains(found.RuleStates, "firing"):
			paths["a rule in PromQL fired"]++
		}
	}
	for _, path := range []string{
		"a scrape came again by otlp", "a scrape came again by remote write 1", "a scrape came again by remote write 2",
		"samples were read in SQL", "samples were read in PromQL", "samples were counted", "two selectors were compared",
		"a read lacked deleted samples", "a rule in PromQL fired",
	} {
		v.require(path, paths[path])
	}
	v.require("a range query reused steps", int(v.counters()["query_reused_steps_total"]))
	v.require("a query recalled its series", int(v.counters()["query_recalled_series_total"]))
	v.require("blocks of samples were merged", int(v.counters()["compaction_sample_blocks_total"]))
	v.require("a query passed over repeated samples", int(v.counters()["query_repeated_samples_total"]))
}

// checkLeftOut checks that a write leaves out only what a delete has taken, and all that one has taken within the key window.
// It notes the write's fates, and needs those of the writes that returned before it.
func (v *Verdict) checkLeftOut(s *sampling, write *history.Op) {
	var may, must []int
	for _, scrape := range write.Sampling.Sent {
		if s.mayBeTaken(scrape.Number, write) {
			may = append(may, scrape.Number)
		}
		if s.isJustTaken(scrape.Number, write, v.keyWindow) {
			must = append(must, scrape.Number)
		}
	}
	count := write.Sampling.LeftOut
	if count > len(may) {
		v.violate(history.Samples, fmt.Sprintf("%d samples were left out, and a delete can have taken only those of the scrapes %v", count, may), write)
	}
	if count < len(must) {
		v.violate(history.Samples, "a deleted sample was saved again within the key window", write)
	}
	for _, scrape := range write.Sampling.Sent {
		switch sent, isDoubted := (sentSample{write, scrape.Number}), slices.Contains(may, scrape.Number); {
		case slices.Contains(must, scrape.Number), isDoubted && count == len(may):
			s.fates[sent] = leftOutFate
		case !isDoubted || count == len(must):
			s.fates[sent] = savedFate
		}
	}
}

// mayBeTaken reports whether a delete may have taken a scrape's sample before a write returned. One that is still under way may take the write's own.
func (s *sampling) mayBeTaken(scrape int, write *history.Op) bool {
	return slices.ContainsFunc(s.deletes, func(del *history.Op) bool {
		mayPrecede := func(w scrapeWrite) bool {
			return w.Sent < del.Returned && s.fates[sentSample{w.Op, scrape}] != leftOutFate
		}
		return scrape < del.Sampling.DeletesBelow && del.Sent < write.Returned && (!del.OK() || slices.ContainsFunc(s.writes[scrape], mayPrecede))
	})
}

// isJustTaken reports whether a delete has surely taken a scrape's sample, within the key window before a write.
func (s *sampling) isJustTaken(scrape int, write *history.Op, window time.Duration) bool {
	return slices.ContainsFunc(s.writes[scrape], func(w scrapeWrite) bool {
		isTaken, mayBeLongGone := false, false
		for _, del := range s.deletes {
			if scrape < del.Sampling.DeletesBelow && (!del.OK() || del.Returned > w.Sent) {
				isTaken = isTaken || del.OK() && w.Returned < del.Sent && del.Returned < write.Sent
				mayBeLongGone = mayBeLongGone || write.Returned >= del.Sent.Add(window)
			}
		}
		return s.fates[sentSample{w.Op, scrape}] == savedFate && isTaken && !mayBeLongGone
	})
}

// editions returns the edition that a read must find at least, or zero, and a bit for each that it may find.
func (s *sampling) editions(scrape, series int, read *history.Op) (least int, possible uint) {
	steps := read.Sampling.Steps
	if scrape >= len(s.writes) || steps[1] != 0 && (scrape < steps[0] || scrape > steps[1]) {
		return 0, 0
	}
	for _, w := range s.writes[scrape] {
		fate := savedFate
		if series == history.DeletedSeries && w.OK() {
			fate = s.fates[sentSample{w.Op, scrape}]
		}
		if fate == leftOutFate {
			continue
		}
		mayBeDeleted, isDeleted := false, false
		for _, del := range s.deletes {
			if series == history.DeletedSeries && scrape < del.Sampling.DeletesBelow {
				mayBeDeleted = mayBeDeleted || del.Sent < read.Returned && (!del.OK() || del.Returned > w.Sent)
				isDeleted = isDeleted || w.OK() && w.Returned < del.Sent && del.OK() && del.Returned < read.Sent
			}
		}
		mayBeIn, mustBeIn := w.Sent < read.Returned, w.OK() && w.Returned < read.Sent
		for shard, position := range w.Sampling.Positions {
			if readAt, isRead := read.Sampling.Positions[shard]; isRead {
				mayBeIn, mustBeIn = mayBeIn && position <= readAt, mustBeIn || position <= readAt
			}
		}
		if mayBeIn && !isDeleted {
			possible |= 1 << w.edition
		}
		if mustBeIn && !mayBeDeleted && fate == savedFate {
			least = max(least, w.edition)
		}
	}
	return least, possible
}

// checkFound returns how many samples the read had to lack because of a delete.
func (v *Verdict) checkFound(s *sampling, read *history.Op) (deleted int) {
	at := func(series, scrape int) byte {
		if text := read.Sampling.Found[series]; scrape < len(text) {
			return text[scrape]
		}
		return history.NoSample
	}
	const kept = history.DeletedSeries + 1
	for series, text := range read.Sampling.Found {
		for scrape := range max(len(text), len(s.writes)) {
			least, possible := s.editions(scrape, series, read)
			var fault string
			switch found := at(series, scrape); {
			case found == history.SeveralRows:
				fault = "counts twice"
			case found == history.WrongValue:
				fault = "has a value that was never sent"
			case int(found-history.NoSample) < least:
				fault = fmt.Sprintf("is of edition %c, where 0 is absent, though %d was saved", found, least)
			case found != history.NoSample && possible&(1<<(found-history.NoSample)) == 0:
				fault = fmt.Sprintf("is of edition %c, which was deleted or not saved by those positions", found)
			case series != history.DeletedSeries && found != at(kept, scrape):
				fault = "is not of the same request as the scrape's other samples"
			case found == history.NoSample && possible == 0 && at(kept, scrape) != history.NoSample:
				deleted++
			}
			if fault != "" {
				v.violate(history.Samples, fmt.Sprintf("the sample of series %d in scrape %d %s", series, scrape, fault), read)
				return deleted
			}
		}
	}
	return deleted
}

func (v *Verdict) checkCount(s *sampling, read *history.Op) {
	var fewest, most int
	for scrape := range s.writes {
		for series := range history.SampleSeries {
			least, possible := s.editions(scrape, series, read)
			fewest, most = fewest+min(least, 1), most+int(min(possible, 1))
		}
	}
	if n := *read.Sampling.Count; n < fewest || n > most {
		v.violate(history.Samples, fmt.Sprintf("SQL counts %d samples, and there are from %d to %d", n, fewest, most), read)
	}
}
