package event

import "unsafe"

// Most of a shipper's request in protobuf is pairs of a name and a value. A kernel takes those that
// are small and usual, as the hot loop of JSON does. All else, errors too, is left to the decoder.

const (
	// pairSlack is how far past a pair's start the kernel may read.
	pairSlack = 192
	// maxPairKeyBytes leaves room in pairHead for a length and a tag.
	maxPairKeyBytes = 62
)

// Pairs describes a repeated field whose messages have a name as their field 1, and a value as 2.
type Pairs struct {
	// Tag is the field's, in one byte.
	Tag byte
	// Typed is set if a value is OTLP's AnyValue, and not a string.
	Typed bool
	// Parent is as in Records.Name.
	Parent *Name
	// Barred has the marks of the names that are not taken, none of which is zero.
	Barred [2]uint32
	// Levels is how many maps, one within another, AddPairs may enter. It needs Typed.
	Levels int
	// Maps counts those that it has entered. It has stopped within Depth of them, and then Tag and Parent are the innermost's.
	Maps, Depth int

	// The rest is what the kernel is given and has done. Its places are indexes into Records.source.
	// No pair is taken that begins at stop or ends after end, and no more than most.
	at, stop, end, most int
	record, row         uint32
	// bytes counts those of the names and the strings, and scalars the other values.
	taken, bytes, scalars, mapBytes int
	outer                           [maxPairLevels]pairLevel
}

const maxPairLevels = 4

// pairLevel is what the kernel goes back to at the end of a map.
type pairLevel struct {
	parent *Name
	end    int
	tag    byte
}

// Leave steps out of the map that AddPairs has stopped in, and returns the pairs that follow it.
func (r *Records) Leave(run *Pairs) []byte {
	run.Depth--
	from, outer := run.end, &run.outer[run.Depth]
	run.Tag, run.Parent, run.end = outer.tag, outer.parent, outer.end
	return r.source[from:outer.end]
}

// pairHead is how a Name is spelt in a pair: the length of its suffix, the suffix, and the value's tag.
type pairHead struct {
	bytes [64]byte
	// bits has one for each of those bytes.
	bits   uint64
	length uint32
}

func pairHeadOf(key string) (h pairHead) {
	if len(key) > 0 && len(key) <= maxPairKeyBytes {
		h.length = uint32(len(append(append(append(h.bytes[:0], byte(len(key))), key...), 2<<3|2)))
		h.bits = 1<<h.length - 1
	}
	return h
}

// ReadFrom runs a decoder whose pairs, and most of whose texts, lie in data.
func (r *Records) ReadFrom(data []byte, decode func()) {
	r.source = data
	decode()
	r.flushNames()
	r.source = nil
}

func (r *Records) placeOf(part []byte) (at int, inSource bool) {
	at = int(uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(r.source))))
	return at, at >= 0 && at <= len(r.source)-len(part)
}

// AddPairs adds some of the pairs that data begins with, but no more than most. It is as if each name had come from Name,
// was neither Taken nor barred, and had been given to Text, Int, Float or Bool. It returns how many those were,
// and the bytes of their whole names and their strings.
func (r *Records) AddPairs(run *Pairs, data []byte, most int) (rest []byte, taken, bytes int) {
	at, inSource := r.placeOf(data)
	run.Levels, run.Maps, run.Depth = min(run.Levels, maxPairLevels), 0, 0
	if !hasKernels || portably || r.p.aliased || !inSource {
		return data, 0, 0
	}
	run.at, run.end, run.stop, run.most = at, at+len(data), cap(r.source)-pairSlack, most
	run.record, run.row, run.taken, run.bytes, run.scalars, run.mapBytes = r.record, r.p.row, 0, 0, 0, 0
	for {
		r.last = stagePairs(run, unsafe.SliceData(r.source), r.last)
		if r.last.staged < stageValues {
			break
		}
		r.addStaged(r.last)
	}
	r.fields, r.p.values, r.size = r.fields+run.taken, r.p.values+run.taken, r.size+run.bytes+len(`"":,`)*run.taken+run.scalars
	return r.source[run.at:run.end], run.taken, run.bytes + run.mapBytes
}
