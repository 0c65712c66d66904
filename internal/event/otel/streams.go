package otel

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/event/samples"
)

// OTLP tells streams apart by their resource, their scope, and their metric's and attributes' own names and types. A series keeps less
// than that. So each series of a request goes to one stream, and the points of any other are refused. That one has the least hash,
// since senders list their streams in any order, and a series that changed hands would seem to jump.

const (
	sharedSeries = "another stream has the same name and labels: tell them apart by an attribute of their points, or by service.instance.id"
	sharedTime   = "two of its points are in one millisecond, and only the greater value is kept"
)

// owners has the stream of each series, both as hashes.
type owners struct {
	bySeries map[uint64]owner
	// contents has the further points of the series that have several.
	contents map[seriesTime]uint64
	// changed is set once a series has gone to another stream than its first.
	changed bool
}

// owner also has its first point, or zero.
type owner struct {
	stream uint64
	first  seenPoint
}

// seenPoint has a hash of a point's exact time and its values.
type seenPoint struct {
	millis  int64
	content uint64
}

type seriesTime struct {
	series uint64
	millis int64
}

// claim reports whether the series is the stream's, for now.
func (o *owners) claim(series, stream uint64) bool {
	held, isHeld := o.bySeries[series]
	if isHeld && held.stream <= stream {
		return held.stream == stream
	}
	o.bySeries[series], o.changed = owner{stream: stream}, o.changed || isHeld
	return true
}

// sharesMillisecond notes a point of a series, and reports whether it has another in that millisecond. An exact repeat is no other.
func (o *owners) sharesMillisecond(series uint64, p seenPoint) bool {
	held := o.bySeries[series]
	if held.first == (seenPoint{}) {
		o.bySeries[series] = owner{held.stream, p}
		return false
	}
	if held.first.millis == p.millis {
		return held.first != p
	}
	at := seriesTime{series, p.millis}
	content, isKnown := o.contents[at]
	if !isKnown {
		o.contents[at] = p.content
	}
	return isKnown && content != p.content
}

// forgetTimes keeps only whose each series is.
func (o *owners) forgetTimes() {
	clear(o.contents)
	for series, held := range o.bySeries {
		o.bySeries[series] = owner{stream: held.stream}
	}
}

// chain hashes some texts in order, after a seed.
func chain(seed uint64, texts ...string) uint64 {
	for _, text := range texts {
		seed = xxh3.HashStringSeed(text, bits.RotateLeft64(seed, 1)+1)
	}
	return seed
}

// hashAttributes does not depend on their order. Nor does hashLabels.
func hashAttributes(seed uint64, attributes []attribute) uint64 {
	sum := chain(seed, "")
	for _, a := range attributes {
		sum += chain(seed+uint64(a.kind), a.key, a.text)
	}
	return sum
}

func hashLabels(labels []samples.Label, except string) (sum uint64) {
	for _, l := range labels {
		if l.Name != except && l.Name != nameLabel {
			sum += chain(0, l.Name, l.Value)
		}
	}
	return sum
}
