package filesource

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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
	first   uint64
	times   uint32
	isDated bool
}

// markStep is twice an odd number, and stepInverse is that number's inverse modulo 1<<31.
const markStep, stepInverse = 0x9e3779b2, 0x30110369

// mark stands for an event and how often it occurs. The latter tells apart files that have only a few kinds of event. It is never zero.
func mark(hash uint64, times uint32) uint32 { return (uint32(hash) + times*markStep) | 1 }

// steps undoes mark: it is greater by 2 for each time that an event occurs.
func steps(mark uint32) uint32 { return mark &^ 1 * stepInverse }

func (s *sampler) add(hash, index uint64, isDated bool) {
	s.events = index + 1
	if hash < s.floor {
		return
	}
	o, seen := s.kept[hash]
	if !seen {
		o.first, o.isDated = index, isDated
	}
	o.times++
	s.kept[hash] = o
	if len(s.kept) == 2*keptEvents {
		s.floor = slices.Sorted(maps.Keys(s.kept))[keptEvents]
		maps.DeleteFunc(s.kept, func(hash uint64, _ occurrences) bool { return hash < s.floor })
	}
}

// isRepetitive reports whether over a quarter of the file's kinds of event have no time, and recur.
func (s *sampler) isRepetitive() bool {
	recurring := 0
	for _, o := range s.kept {
		if o.times > 1 && !o.isDated {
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
	marks  map[uint32]occurrences
	kinds  []kind // by their steps
	// dated counts the kinds that are.
	dated int
	// early has the hashes of the events that a banner could hold, by the number of events before each less from.
	early        [bannerEvents]uint64
	from, events uint64
	// isTable says that the file can have no banner.
	isTable bool
	// replaced is the source that was last sent from the file's path.
	replaced string
	// chain is nil unless all of the file is unsent.
	chain *chain
}

// A kind is a distinct event.
type kind struct {
	occurrences
	hash uint64
}

func (k kind) steps() uint32 { return steps(mark(k.hash, 0)) }

func (s *sampler) after(saved uint64) *unsent {
	u := &unsent{marks: map[uint32]occurrences{}, from: saved, events: s.events - saved}
	for hash, o := range s.kept {
		if o.first < saved {
			continue
		}
		u.hashes, u.kinds, u.marks[mark(hash, o.times)] = append(u.hashes, hash), append(u.kinds, kind{o, hash}), o
		if o.isDated {
			u.dated++
		}
		if o.first-saved < bannerEvents {
			u.early[o.first-saved] = hash
		}
	}
	slices.Sort(u.hashes)
	slices.SortFunc(u.kinds, func(a, b kind) int { return cmp.Compare(a.steps(), b.steps()) })
	return u
}

// isOtherLog reports whether the events and a saved file are logs of different times, which share only
// banners and stack traces. Those have few kinds of line. A single time in each may be only a heading's.
func (u *unsent) isOtherLog(saved *sample, otherTimes int) bool {
	return !u.isTable && u.dated*otherTimes > 1 && len(u.kinds)-u.dated < 2*bannerEvents &&
		(saved == nil || !slices.ContainsFunc(saved.Marks[:], func(mark uint32) bool { return u.marks[mark].isDated }))
}

// recount finds the event of a mark however often it occurs, and says how often it does in the mark's file.
func (u *unsent) recount(mark uint32, floor uint64) (ours occurrences, theirs uint32, ok bool) {
	const mostTimes = 1 << 20
	i, _ := slices.BinarySearchFunc(u.kinds, steps(mark), func(k kind, steps uint32) int { return cmp.Compare(k.steps(), steps) })
	for _, k := range slices.Backward(u.kinds[:i]) {
		times := (steps(mark) - k.steps()) / 2
		if times > mostTimes {
			break
		}
		if k.hash >= floor && times/32 <= k.times {
			return k.occurrences, times, true
		}
	}
	return occurrences{}, 0, false
}

// isThinned reports whether one file seems to be the other less some rows: no event is more frequent in it.
// That holds for any shorter log with few kinds of line too. So without times chance must not explain it,
// and under another path it takes far more: a file is compared with all others.
func (u *unsent) isThinned(d description) bool {
	saved := d.sample
	var shared, dated int
	var fewer, more bool
	counts := map[[2]uint32]bool{} // lines that are always written together count once
	for _, mark := range saved.Marks {
		if k, times, ok := u.recount(mark, saved.Floor); ok {
			shared, fewer, more, counts[[2]uint32{k.times, times}] = shared+1, fewer || k.times < times, more || k.times > times, true
			if k.isDated {
				dated++
			}
		}
	}
	if fewer == more || 2*dated > shared {
		return fewer != more && shared > fewEvents
	}
	chance := 1.0
	if fewer && u.chain != nil {
		chance = u.chain.chanceOfOrder(&d.opening)
	}
	if saved.source() != u.replaced {
		return chance < 1e-7
	}
	if shared > fewEvents {
		chance *= chanceOfOneSide(counts)
	}
	return chance < 1e-3
}

// chanceOfOneSide is about how likely it is that of two unrelated files, the shorter has no event more often than the longer.
func chanceOfOneSide(counts map[[2]uint32]bool) float64 {
	var ours, theirs float64
	for pair := range counts {
		ours, theirs = ours+float64(pair[0]), theirs+float64(pair[1])
	}
	share, chance := min(ours, theirs)/(ours+theirs), 1.0
	for pair := range counts {
		n := float64(pair[0]) + float64(pair[1])
		chance *= math.Erfc((n*share-math.Floor(n/2)-0.5)/math.Sqrt(2*n*share*(1-share))) / 2
	}
	return chance
}

// overlap says whether the events share any with a saved file, and whether so many that one must be taken for an edit of the other.
// If isStrict, no more than a few pass for a banner: there is no outline to find what that would miss.
func (u *unsent) overlap(d description, isStrict bool) (some, most bool) {
	var theirs, shared, repeats int
	var reach uint64
	saved, isThinned := d.sample, u.isThinned(d)
	for _, mark := range saved.Marks {
		if mark != 0 {
			theirs++
		}
		o, ok := u.marks[mark]
		if !ok && isThinned {
			o, _, ok = u.recount(mark, saved.Floor)
		}
		if ok {
			shared, repeats, reach = shared+1, repeats+int(o.times-1), max(reach, o.first-u.from+1)
		}
	}
	below, _ := slices.BinarySearch(u.hashes, saved.Floor)
	ours := len(u.hashes) - below
	switch {
	case shared == 0 || shared == theirs:
		return shared > 0, shared > 0
	case u.from == 0 && shared == ours && repeats >= shared+headEvents && (shared > fewEvents || isThinned || saved.source() == u.replaced):
		return true, true // kinds that recur are no banner, however early they are first seen
	case !isStrict && !u.isTable && isBanner(reach, u.events) && u.sampledAmong(reach, saved.Floor) == shared:
		return true, false
	case !isStrict && u.from > 0: // the few lines that a log has gained may all be like another's
		return true, shared > fewEvents && reach >= bannerEvents && 2*shared >= theirs
	case shared <= fewEvents:
		return true, 2*shared > max(theirs, ours) || shared > 2 && shared == ours && (u.isTable || !isStrict && reach >= bannerEvents)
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
