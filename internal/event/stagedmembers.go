package event

import (
	"slices"
	"unsafe"
)

// An object whose last of equal names counts can't be added member by member. So its usual members
// are written to their names' stages, but are counted there only once the whole object has been read.

// ProposeMembers reads members for as long as each has a guessed name whose Mark is neither seen nor barred, and a plain string.
// It marks their names as seen, and reports whether there were any. The scanner must read the source, and ends after the last.
// Those names must get no value until AddProposed or DropProposed.
func (r *Records) ProposeMembers(s *Scanner, seen uint32, barred [2]uint32) (some bool) {
	if !hasKernels || portably || r.p.aliased || s.At < 0 {
		return false
	}
	r.proposed = slices.Grow(r.proposed, maxStages-len(r.proposed)) // Each has a stage, and is proposed once.
	run := memberRun{at: s.At - 1, stop: len(r.source) - memberSlack, barred: [3]uint32{seen, barred[0], barred[1]}, count: len(r.proposed)}
	r.last = proposeMembers(&run, unsafe.SliceData(r.source), r.last, unsafe.SliceData(r.proposed))
	if run.count == len(r.proposed) {
		return false
	}
	s.At, r.proposed, r.proposedBytes = run.at, r.proposed[:run.count], r.proposedBytes+run.bytes
	return true
}

// memberRun is what the kernel is given and has done.
type memberRun struct {
	// at is just before a member, of which none is taken from stop on.
	at, stop int
	// barred has the marks of names that are not taken. Those that are get the first.
	barred [3]uint32
	// count is that of all proposed members, and bytes that of the new ones' names and strings.
	count, bytes int
}

// memberSlack is how far past at the kernel may read.
const memberSlack = 1 + len(pairHead{}.bytes) + maxStagedTextBytes + 1

// memberHeadOf returns a name in quotes, a colon and a quote, unless the name is long or needs escapes.
func memberHeadOf(name []byte) (h pairHead) {
	if len(name)+len(`"":"`) <= len(h.bytes) && IsPlain(name) {
		h.length = uint32(len(append(append(append(h.bytes[:0], '"'), name...), `":"`...)))
		h.bits = 1<<h.length - 1
	}
	return h
}

// AddProposed is Text for each member that has been proposed.
func (r *Records) AddProposed() {
	count := len(r.proposed)
	for _, id := range r.proposed {
		n := r.all[id]
		n.record = r.record
		if n.noteStaged(r.p.row) {
			r.addStaged(n)
		}
	}
	r.fields, r.p.values, r.size = r.fields+count, r.p.values+count, r.size+r.proposedBytes+len(`"":,`)*count
	r.DropProposed()
}

// DropProposed forgets them.
func (r *Records) DropProposed() { r.proposed, r.proposedBytes = r.proposed[:0], 0 }
