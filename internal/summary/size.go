package summary

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file guesses what a table will cost. No guess changes an answer.

const (
	// A table is kept if its classes have leastClassEvents on average, or are no more than fewClasses.
	leastClassEvents, fewClasses = 4, 4096
	// mostClasses and mostMeasureBytes bound the memory that making one takes.
	mostClasses, mostMeasureBytes = 1 << 20, 96 << 20
	// A table gets finer cells than any query has asked for while that takes spareBytes an event.
	spareBytes = 0.04
	// A summary leaves out a table of over mostBytes an event. It would be hardly quicker to read than its events are to scan.
	// One of a minute or less has briefBytes, since writing and merging more would cost more than reading the events again for their hour.
	mostBytes, briefBytes = 0.8, 0.6
	// A table has up to mostCells. In a day it may have more, down to finestOfDay. But a chart of a week reads them all, and one of
	// a day is quick to scan. So a day has cells of under an hour only while they take finerBytes an event.
	mostCells, finestOfDay, finerBytes = 60, 5 * value.Minute, 0.1
)

// cellWidths has the usual buckets of charts, or what divides them.
var cellWidths = []int64{
	value.Second, 5 * value.Second, 15 * value.Second, 30 * value.Second, value.Minute, 5 * value.Minute, 15 * value.Minute, 30 * value.Minute,
	value.Hour, 3 * value.Hour, 6 * value.Hour, value.Day,
}

// widestCell returns the widest of cellWidths that divides a grain, or zero.
func widestCell(grain int64) int64 {
	for _, width := range slices.Backward(cellWidths) {
		if grain%width == 0 {
			return width
		}
	}
	return 0
}

// hasCellsFor reports whether wishing for cells of a width would add nothing.
func (s *Spec) hasCellsFor(width int64) bool {
	return width == 0 || s.Width != 0 && width%s.Width == 0
}

// size is what a table of one cell came to over so many events. It took some of them, and had single classes of only one.
type size struct{ events, taken, classes, single, bytes int64 }

// classesOf guesses the classes of so many events. The share of classes that have one event is how fast their number grows (Good and Turing).
func (z size) classesOf(events float64) float64 {
	if z.classes == 0 {
		return 0
	}
	scale := events / float64(z.events)
	return min(float64(z.classes)*math.Pow(scale, float64(z.single)/float64(z.classes)), float64(z.taken)*scale)
}

// bytesOf guesses the bytes of a cell. Sketches go on growing after their classes have stopped.
func (s *Spec) bytesOf(events float64) float64 {
	if s.size.classes == 0 {
		return 0
	}
	growth := s.size.classesOf(events) / float64(s.size.classes)
	if s.hasSketch() {
		growth = max(growth, math.Sqrt(events/float64(s.size.events)))
	}
	return float64(s.size.bytes) * growth
}

// mostClassesOf returns how many classes are worth keeping for so many events.
func mostClassesOf(events int64) int64 {
	return min(max(events/leastClassEvents, fewClasses), mostClasses)
}

// widthIn returns that of the table's cells in a summary of so many events, which is at least least. It returns zero if the table would not pay.
func (s *Spec) widthIn(times sql.Range, events, least int64, hurry bool) int64 {
	length := times.Max - times.Min + 1
	for _, width := range cellWidths {
		cells := length / width
		if width%least != 0 || length%width != 0 || times.Min%width != 0 || cells > mostCells && width < finestOfDay || cells < 2 {
			continue
		}
		each := float64(events) / float64(cells)
		classes, bytes := float64(mostClassesOf(events))/2, spareBytes
		switch {
		case s.Width == 0:
		case length == value.Day && width < value.Hour:
			bytes = finerBytes
		case width == max(s.Width, value.Hour): // Wider cells would not serve the wish at all.
			classes, bytes = 2*classes, mostBytes
		case width >= s.Width && width < value.Hour:
			bytes = mostBytes
		}
		if hurry || float64(cells)*s.size.classesOf(each) <= classes && s.bytesOf(each) <= bytes*each {
			return width
		}
	}
	bytes := s.bytesOf(float64(events)) / float64(events)
	isLarge := bytes > mostBytes || length <= value.Minute && bytes > briefBytes
	if !hurry && (isLarge || s.size.classesOf(float64(events)) > 2*float64(mostClassesOf(events))) {
		return 0
	}
	return length
}

// Cost guesses the nanoseconds for each event that making the tables takes, with the writing and merging of their summaries.
// It is infinite if one has too many classes to be worth making. bench/summaries sets the guess beside a measurement.
func (set Set) Cost() float64 { return set.costOver(0) }

// costOver is Cost for summaries of so many events, or of each table's sample if that has more.
func (set Set) costOver(events int64) float64 {
	const perField, perTable, perKey, perByte = 3, 2, 0.5, 45
	perMeasure := map[sql.AggFunc]float64{sql.AggApproxPercentile: 12, sql.AggApproxCountDistinct: 10}
	total := perField * float64(len(set.Fields()))
	for _, s := range set {
		share, bytes := 1.0, 0.0
		if z, over := s.size, max(events, s.size.events); z.classesOf(float64(over)) > float64(mostClassesOf(over)) {
			return math.Inf(1)
		} else if z.events > 0 {
			share, bytes = float64(z.taken)/float64(z.events), s.bytesOf(float64(over))/float64(over)
		}
		cost := perTable + perKey*float64(len(s.Keys))
		for _, m := range s.Measures {
			cost += max(perMeasure[m.Func], 2.5) + float64(len(m.Formula))/2
		}
		total += share*cost + bytes*perByte
	}
	return total
}
