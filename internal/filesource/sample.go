package filesource

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// samplePrefix begins a sample as it is stored. The cluster lists the metadata that has it.
	samplePrefix = "sample1:"
	// keptEvents is how many of its events a file is compared by. It finds a saved file that is an 800th of it.
	keptEvents = 1 << 15
	// fewEvents is how many sampled events a new file may have in common with one that is much longer or shorter.
	fewEvents = 4
)

// A sample is a MinHash of a file, by which an edited copy is known wherever it lies and however it begins.
// Samples are stored in clusters, so neither their layout nor what they hash may change.
type sample struct {
	// Head and N are those of sourceName.
	Head sum
	N    uint32
	// First is the first of digest.Prefixes. It finds the file of which another has only a few first events.
	First uint32
	// Marks has the mark of each event whose hash is at least Floor. Unused places are zero.
	Floor uint64
	Marks [38]uint32
}

func (s *sample) source() string { return sourceName(s.Head, int(s.N)) }

func (s *sample) String() string { return samplePrefix + pack(s) }

func parseSample(metadata string) (s sample, ok bool) {
	encoded, ok := strings.CutPrefix(metadata, samplePrefix)
	ok = ok && unpack(encoded, &s)
	return s, ok
}

// A sampler keeps the distinct events of a file that have the highest hashes.
type sampler struct {
	floor, events uint64
	kept          map[uint64]occurrences
}

type occurrences struct {
	// first counts the events before the first one.
	first uint64
	times uint32
}

// mark stands for an event and how often it occurs. The latter tells apart files that have only a few kinds of event. It is never zero.
func mark(hash uint64, times uint32) uint32 { return (uint32(hash) + times*0x9e3779b2) | 1 }

func (s *sampler) add(hash, index uint64) {
	s.events = index + 1
	if hash < s.floor {
		return
	}
	o, seen := s.kept[hash]
	if !seen {
		o.first = index
	}
	o.times++
	s.kept[hash] = o
	if len(s.kept) == 2*keptEvents {
		s.floor = slices.Sorted(maps.Keys(s.kept))[keptEvents]
		maps.DeleteFunc(s.kept, func(hash uint64, _ occurrences) bool { return hash < s.floor })
	}
}

// isRepetitive reports whether over a quarter of the file's kinds of event recur.
func (s *sampler) isRepetitive() bool {
	recurring := 0
	for _, o := range s.kept {
		if o.times > 1 {
			recurring++
		}
	}
	return 4*recurring > len(s.kept)
}

// sample describes the whole file as that of a source.
func (s *sampler) sample(source string) (*sample, error) {
	var out sample
	var head []byte
	if _, err := fmt.Sscanf(source, namePrefix+"%x.%d", &head, &out.N); err != nil {
		return nil, fmt.Errorf("%q is no name of a file's source: %w", source, err)
	}
	copy(out.Head[:], head)
	hashes := slices.Sorted(maps.Keys(s.kept))
	if extra := len(hashes) - len(out.Marks); extra > 0 {
		hashes, out.Floor = hashes[extra:], hashes[extra]
	}
	for i, hash := range hashes {
		out.Marks[i] = mark(hash, s.kept[hash].times)
	}
	return &out, nil
}

// unsent is what a sampler has of the events that are about to be sent.
type unsent struct {
	hashes []uint64 // ascending
	// marks has the number of events before each one's first occurrence.
	marks map[uint32]uint64
	// early has the hashes of the events that a banner could hold, by that number less from.
	early        [bannerEvents]uint64
	from, events uint64
	// isTable says that the file can have no banner.
	isTable bool
}

func (s *sampler) after(saved uint64) *unsent {
	u := &unsent{marks: map[uint32]uint64{}, from: saved, events: s.events - saved}
	for hash, o := range s.kept {
		if o.first < saved {
			continue
		}
		u.hashes, u.marks[mark(hash, o.times)] = append(u.hashes, hash), o.first
		if o.first-saved < bannerEvents {
			u.early[o.first-saved] = hash
		}
	}
	slices.Sort(u.hashes)
	return u
}

// overlap says whether the events share any with a saved file, and whether so many that one must be taken for an edit of the other.
func (u *unsent) overlap(saved *sample) (some, most bool) {
	var theirs, shared int
	var reach uint64
	for _, mark := range saved.Marks {
		if mark != 0 {
			theirs++
		}
		if first, ok := u.marks[mark]; ok {
			shared, reach = shared+1, max(reach, first-u.from+1)
		}
	}
	below, _ := slices.BinarySearch(u.hashes, saved.Floor)
	ours := len(u.hashes) - below
	switch {
	case shared == 0 || shared == theirs:
		return shared > 0, shared > 0
	case !u.isTable && isBanner(reach, u.events) && u.sampledAmong(reach, saved.Floor) == shared:
		return true, false
	case u.from > 0: // the few lines that a log has gained may all be like another's
		return true, shared > fewEvents && reach >= bannerEvents && 2*shared >= theirs
	case shared <= fewEvents:
		return true, 2*shared > max(theirs, ours)
	}
	// Ours may be only a few, so it takes a larger share of them to rule out chance.
	return true, 2*shared >= theirs || 4*shared >= 3*ours
}

// sampledAmong returns how many of so many first events a sample with that floor would have.
func (u *unsent) sampledAmong(events, floor uint64) (n int) {
	for _, hash := range u.early[:events] {
		if hash >= max(floor, 1) {
			n++
		}
	}
	return n
}
