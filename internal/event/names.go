package event

import (
	"encoding/binary"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/block"
)

// Name is a dotted field name that a decoder has met. Equal names are the same Name.
type Name struct {
	text []byte
	id   uint32 // its place in names.all
	// next is the last two names that came after it. Records repeat a few layouts, so one is nearly always right.
	next [2]*Name
	// parent and suffix are the parts that it was first given as.
	parent *Name
	suffix string
	// words is the sample of suffix.
	words sample
	// Mark is the decoder's own. It means something only if it equals what NewMark has given.
	Mark uint32
	// HasMaps lets AddPairs enter a value of this name that is a map.
	HasMaps bool
	// record is the last that took it.
	record uint32

	key  keyID
	head pairHead
	// member is how it begins a string in a JSON object.
	member pairHead
	// stage holds so many values of a kind that are not in field yet, and is never left full: see stage.go.
	kind   stageKind
	staged uint32
	stage  *stage
	// field is nil until it has had a value, and for a name whose values need the parser's rules.
	field *block.Field
}

// sample is three words of a text, which are all of it if it has from 8 to sampleBytes bytes. They compare without a call.
type sample struct{ first, middle, last uint64 }

const sampleBytes = 24

func sampleOf(text []byte) sample {
	if len(text) < 8 {
		return sample{}
	}
	le, last := binary.LittleEndian, len(text)-8
	return sample{le.Uint64(text), le.Uint64(text[last/2:]), le.Uint64(text[last:])}
}

// Bytes is the name itself.
func (n *Name) Bytes() []byte { return n.text }

// names is learnt anew for each block, as the parser's keys are.
type names struct {
	texts intern.Table
	// all[i] has text i. Those past the last text wait for reuse, as do the stages past len(withStages).
	all, withStages []*Name
	stages          []*stage
	// last was the last to be looked up. For a new record it is start.
	last         *Name
	start        Name
	record, mark uint32
	joined       []byte
	// proposed has names' ids: see stagedmembers.go.
	proposed      []uint32
	proposedBytes int
}

func (t *names) reset() {
	for _, n := range t.all[:t.texts.Len()] {
		*n = Name{}
	}
	t.texts.Reset()
	t.proposed, t.proposedBytes = t.proposed[:0], 0
	t.withStages, t.start, t.record, t.mark = t.withStages[:0], Name{}, 0, 0
}

// nameBytes is about what a name takes besides its text.
const nameBytes = int(unsafe.Sizeof(Name{})) + 64

func (r *Records) pooledBytes() int {
	return len(r.all)*nameBytes + r.texts.Size() + cap(r.joined) + cap(r.line) + cap(r.scratch) + cap(r.timeText)
}

// NewMark returns a number that no Name has as its Mark.
func (r *Records) NewMark() uint32 {
	r.mark++
	return r.mark
}

// Taken reports whether this record has a value of that name.
func (r *Records) Taken(n *Name) bool { return n.record == r.record }

// Name returns the name key, or parent.key if there is a parent. It repairs key as RepairUTF8 does.
func (r *Records) Name(parent *Name, key []byte) *Name {
	guess, words := &r.last.next, sampleOf(key)
	partly := uint(len(key)-8) > sampleBytes-8
	n := guess[0]
	if n == nil || n.words != words || len(n.suffix) != len(key) || n.parent != parent || partly && n.suffix != string(key) {
		n = guess[1]
		if n == nil || n.words != words || len(n.suffix) != len(key) || n.parent != parent || partly && n.suffix != string(key) {
			n = r.unguessedName(parent, key)
			guess[0], guess[1] = n, guess[0]
		}
	}
	r.last = n
	return n
}

func (r *Records) unguessedName(parent *Name, key []byte) *Name {
	text := r.Repaired(key)
	suffixBytes := len(text)
	if parent != nil {
		r.joined = append(append(append(r.joined[:0], parent.text...), '.'), text...)
		text = r.joined
	}
	known := r.texts.Len()
	id := r.texts.Intern(text)
	if int(id) == len(r.all) {
		r.all = append(r.all, new(Name))
	}
	n := r.all[id]
	if int(id) == known {
		r.Hold(nameBytes + 2*len(text))
		n.text, n.id, n.parent = r.texts.At(id), id, parent
		suffix := n.text[len(n.text)-suffixBytes:]
		n.suffix, n.words = unsafe.String(unsafe.SliceData(suffix), len(suffix)), sampleOf(suffix)
		n.head = pairHeadOf(n.suffix)
		if parent == nil {
			n.member = memberHeadOf(suffix)
		}
	}
	return n
}

// expect has a name's next values staged if they are of a kind. Its stage must be empty.
func (t *names) expect(n *Name, kind stageKind) {
	if n.stage == nil {
		if len(t.withStages) == maxStages {
			return
		}
		if len(t.withStages) == len(t.stages) {
			t.stages = append(t.stages, new(stage))
		}
		n.stage = t.stages[len(t.withStages)]
		t.withStages = append(t.withStages, n)
	}
	if n.kind != anyTexts || kind != shortTexts {
		n.kind = kind
	}
}

func (r *Records) flush(n *Name) {
	if n.staged > 0 {
		r.addStaged(n)
	}
}

func (r *Records) addStaged(n *Name) {
	before := n.field.TextBytes()
	n.stage.addTo(n.field, n.kind, int(n.staged), r.source)
	n.staged = 0
	if n.kind == anyTexts {
		r.held += 2 * (n.field.TextBytes() - before)
	}
}

func (r *Records) flushNames() {
	for _, n := range r.withStages {
		r.flush(n)
	}
}
