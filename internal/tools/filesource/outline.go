package filesource

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// outlinePrefix begins a page of an outline as it is stored. The cluster lists it with the samples.
	outlinePrefix = shard.OutlinePrefix
	// pageBytes is what a source's metadata holds after that.
	pageBytes = 186
	hashBytes = 6
)

// A landmark is the hash of a run of events at a known place in a file. A file's landmarks are its outline.
// Outlines are stored in clusters, so neither their layout nor what they hash may change.
type landmark struct {
	// end counts the file's events up to and including the run's last.
	end uint64
	run
	strength strength
	// lead is a short hash of the events that lead up to a dated one. Two sensors may agree at one time, but hardly at so many in a row.
	lead uint16
}

// A run stands for 1<<scale consecutive events.
type run struct {
	hash  uint64
	scale uint8
}

func (r run) events() uint64 { return 1 << r.scale }

// strength says how unlikely it is that an unrelated file has a run too.
type strength uint8

const (
	// dull is a run that is short or monotonous.
	dull strength = iota
	// varied is one that chance would not repeat, though a program might, as with a banner.
	varied
	// dated is one event with a time in it.
	dated
)

// inOrder sorts landmarks, and keeps one for each place.
func inOrder(marks []landmark) []landmark {
	slices.SortStableFunc(marks, func(a, b landmark) int { return cmp.Compare(a.end, b.end) })
	return slices.CompactFunc(marks, func(a, b landmark) bool { return a.end == b.end })
}

// pagesOf cuts an outline into pieces of metadata. Each is true by itself, since they can't be written in one step.
func pagesOf(head sum, n uint32, marks []landmark) (pages []string) {
	for len(marks) > 0 {
		page := binary.AppendUvarint(slices.Clone(head[:]), uint64(n))
		for end := uint64(0); len(marks) > 0; end, marks = marks[0].end, marks[1:] {
			m := marks[0]
			longer := append(binary.AppendUvarint(page, m.end-end), m.scale|uint8(m.strength)<<4)
			longer = append(longer, binary.LittleEndian.AppendUint64(nil, m.hash)[:hashBytes]...)
			if m.strength == dated {
				longer = binary.LittleEndian.AppendUint16(longer, m.lead)
			}
			if len(longer) > pageBytes {
				break
			}
			page = longer
		}
		pages = append(pages, outlinePrefix+base64.RawURLEncoding.EncodeToString(page))
	}
	return pages
}

func parsePage(metadata string) (source string, marks []landmark, ok bool) {
	encoded, ok := strings.CutPrefix(metadata, outlinePrefix)
	page, err := base64.RawURLEncoding.DecodeString(encoded)
	if !ok || err != nil || len(page) <= len(sum{}) {
		return "", nil, false
	}
	n, size := binary.Uvarint(page[len(sum{}):])
	if size <= 0 {
		return "", nil, false
	}
	source, page = sourceName(sum(page), int(n)), page[len(sum{})+size:]
	for end := uint64(0); len(page) > 0; {
		var gap uint64
		gap, size = binary.Uvarint(page)
		if size <= 0 || len(page) < size+1+hashBytes || page[size]&15 > maxScale {
			return "", nil, false
		}
		var hash [8]byte
		copy(hash[:hashBytes], page[size+1:])
		end += gap
		m := landmark{end: end, run: run{binary.LittleEndian.Uint64(hash[:]), page[size] & 15}, strength: strength(page[size] >> 4)}
		page = page[size+1+hashBytes:]
		if m.strength == dated {
			if len(page) < 2 {
				return "", nil, false
			}
			m.lead, page = binary.LittleEndian.Uint16(page), page[2:]
		}
		marks = append(marks, m)
	}
	return source, marks, true
}
