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
	// nanos has the times of the series that have several points.
	nanos map[seriesTime]uint64
	// changed is set once a series has gone to another stream than its first.
	changed bool
}

// owner also has the time of its first point, or zero.
type owner struct{ stream, nanos uint64 }

type seriesTime struct{ series, millis uint64 }

// claim reports whether the series is the stream's, for now.
func (o *owners) claim(series, stream uint64) bool {
	held, isHeld := o.bySeries[series]
	if isHeld && held.stream <= stream {
		return held.stream == stream
	}
	o.bySeries[series], o.changed = owner{stream: stream}, o.changed || isHeld
	return true
}

// sharesMillisecond notes a point of a series, and reports whether one of another time had the same millisecond.
func (o *owners) sharesMillisecond(series, nanos uint64) bool {
	held := o.bySeries[series]
	if held.nanos == 0 {
		o.bySeries[series] = owner{held.stream, nanos}
		return false
	}
	at := seriesTime{series, nanos / 1e6}
	if held.nanos/1e6 == at.millis {
		return held.nanos != nanos
	}
	first, isKnown := o.nanos[at]
	if !isKnown {
		o.nanos[at] = nanos
	}
	return isKnown && first != nanos
}

// forgetTimes keeps only whose each series is.
func (o *owners) forgetTimes() {
	clear(o.nanos)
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
