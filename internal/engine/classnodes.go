package engine

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// classNode numbers the classes of some keys. Tables whose first keys are the same share the nodes for those.
type classNode struct {
	// parent has all keys but the last, which is the coder's. The root has neither, and one class.
	parent *classNode
	coder  *keyCoder
	// only is set in place of coder in a node that has its parent's classes, but takes just the rows with a value in that slot.
	only     *sql.Expr
	children []*classNode
	// users counts the children, and the tables that have its classes.
	users int

	// pairs has each class's number in the parent, and 32 bits lower its code.
	pairs []uint64
	// direct has one more than each pair's class, or zero, at the parent's number shifted left by codeBits plus the code.
	// Once that would have over maxDirect entries, slots is an open hash table of the pairs instead.
	direct   []uint32
	codeBits uint
	slots    []classSlot

	// rows are those of the chunk that the node takes, and classes are theirs.
	rows    vector.Selection
	classes vector.PerRow
	// kept has the classes of a whole block's rows, if several use them. It is complete if numberedIn is the scan's number.
	kept       *[]uint32
	numberedIn int
}

const maxDirect = 1 << 21

var spareKept = sync.Pool{New: func() any { return new([]uint32) }}

type classSlot struct {
	pair uint64
	// class is one more than the pair's, or zero in an empty slot.
	class uint32
}

// A classPass takes one table through one block.
type classPass struct {
	*vector.Scanner
	scan int
	// all are the chunk's rows. shares is set if other tables have the same ones.
	all    vector.Selection
	shares bool
}

func (n *classNode) len() int {
	switch {
	case n.parent == nil:
		return 1
	case n.coder == nil:
		return n.parent.len()
	}
	return len(n.pairs)
}

func (n *classNode) find(coder *keyCoder, only string) *classNode {
	at := slices.IndexFunc(n.children, func(c *classNode) bool { return c.coder == coder && (coder != nil || c.only.Name == only) })
	if at < 0 {
		return nil
	}
	return n.children[at]
}

// child takes either a coder or a slot.
func (n *classNode) child(coder *keyCoder, only *sql.Expr) *classNode {
	name := ""
	if only != nil {
		name = only.Name
	}
	c := n.find(coder, name)
	if c == nil {
		c = &classNode{parent: n, coder: coder, only: only}
		n.children, n.users = append(n.children, c), n.users+1
	}
	return c
}

// leave takes away a user. A node that has no other goes too.
func (n *classNode) leave() {
	for ; n != nil; n = n.parent {
		n.users--
		if n.users > 0 || n.parent == nil {
			return
		}
		n.parent.children = slices.DeleteFunc(n.parent.children, func(c *classNode) bool { return c == n })
	}
}

// bytes is the memory of the node, and of the nodes and keys above it, which others may share.
func (n *classNode) bytes() (total int) {
	const perClass, perSlot, perValue = 16, 16, 96
	for ; n.parent != nil; n = n.parent {
		total += perClass*len(n.pairs) + perSlot*len(n.slots) + 4*cap(n.direct)
		if n.coder != nil {
			total += perValue*len(n.coder.values) + n.coder.bytes
		}
	}
	return total
}

func (n *classNode) overflows() bool {
	return n.parent != nil && (n.coder != nil && n.coder.overflows() || n.parent.overflows())
}

// number sets the node's rows and classes for a chunk. It reports whether the scan may go on.
func (n *classNode) number(p *classPass) bool {
	switch {
	case n.parent == nil:
		n.rows = p.all
		return true
	case n.numberedIn == p.scan:
		copy(n.classes[:], (*n.kept)[p.Base:])
		return n.take(p)
	case !n.parent.number(p):
		return false
	case n.coder == nil:
		n.classes = n.parent.classes
		return n.filter(p)
	}
	n.rows = n.parent.rows
	if len(n.rows) == 0 {
		return true
	}
	taken := p.Taken
	if !n.coder.number(p.Scanner, n.rows) {
		return false
	}
	p.Taken = taken
	n.pair()
	if n.kept != nil || p.shares && n.users > 1 {
		if n.kept == nil {
			n.kept = spareKept.Get().(*[]uint32)
			*n.kept = slices.Grow((*n.kept)[:0], p.Header.Rows)[:p.Header.Rows]
		}
		copy((*n.kept)[p.Base:], n.classes[:])
	}
	return true
}

// take sets the rows alone.
func (n *classNode) take(p *classPass) bool {
	switch {
	case n.parent == nil:
		n.rows = p.all
	case !n.parent.take(p):
		return false
	case n.coder == nil:
		return n.filter(p)
	default:
		n.rows = n.parent.rows
	}
	return true
}

func (n *classNode) filter(p *classPass) bool {
	if !p.Load(n.only.Slots) {
		return false
	}
	all, parts := n.parent.rows, p.Fields[n.only.Slot].Parts()
	if len(parts) == 1 {
		n.rows = p.Locate(parts[0], all).Rows
		return true
	}
	lacking := all
	for _, column := range parts {
		lacking = p.Without(lacking, p.Locate(column, lacking).Rows)
	}
	n.rows = p.Without(all, lacking)
	return true
}

// noteNumbered follows a pass that has been through the whole block.
func (n *classNode) noteNumbered(p *classPass) {
	for ; n != nil; n = n.parent {
		if n.kept != nil {
			n.numberedIn = p.scan
		}
	}
}

// release follows a block.
func (n *classNode) release() {
	if n.kept != nil {
		spareKept.Put(n.kept)
		n.kept = nil
	}
	for _, c := range n.children {
		c.release()
	}
}

// pair gives each row the class of its parent's and its code.
func (n *classNode) pair() {
	if !n.fitDirect() {
		n.pairByHash()
		return
	}
	parents, codes := &n.parent.classes, &n.coder.codes
	for rows := n.rows; ; rows = rows[1:] {
		rows = rows[pairKnown(&n.classes, parents, codes, rows, n.direct, 1<<n.codeBits):]
		if len(rows) == 0 {
			return
		}
		r := rows[0]
		n.classes[r], n.pairs = uint32(len(n.pairs)), append(n.pairs, uint64(parents[r])<<32|uint64(codes[r]))
		n.direct[parents[r]<<n.codeBits+codes[r]] = uint32(len(n.pairs))
	}
}

// pairKnown looks rows up until one is of a new class, and returns how many. With no call in it, it stays in registers.
//
//go:noinline
func pairKnown(classes, parents, codes *vector.PerRow, rows vector.Selection, direct []uint32, stride uint32) int {
	_, _, _ = *classes, *parents, *codes
	for i, r := range rows {
		r %= vector.ChunkRows
		class := direct[parents[r]*stride+codes[r]]
		if class == 0 {
			return i
		}
		classes[r] = class - 1
	}
	return len(rows)
}

// fitDirect makes room for all parents and codes so far, or reports that there are too many.
func (n *classNode) fitDirect() bool {
	codeBits := uint(bits.Len(uint(len(n.coder.values) - 1)))
	size := n.parent.len() << codeBits
	if codeBits == n.codeBits && size <= len(n.direct) {
		return true
	}
	// Clearing a large table for a few rows, such as a merge has, would cost more than hashing them.
	if size > min(maxDirect, 256*(len(n.pairs)+len(n.rows))) {
		n.direct = nil
		return false
	}
	if codeBits == n.codeBits && n.direct != nil {
		n.direct = agg.Extend(n.direct, size)
		return true
	}
	n.direct, n.codeBits, n.slots = agg.Extend(n.direct[:0], size), codeBits, nil
	for class, pair := range n.pairs {
		n.direct[uint32(pair>>32)<<codeBits+uint32(pair)] = uint32(class + 1)
	}
	return true
}

func (n *classNode) pairByHash() {
	n.reserve(len(n.pairs) + len(n.rows))
	slots, mask, shift := n.slots, uint64(len(n.slots)-1), uint(64-bits.Len(uint(len(n.slots)-1)))%64
	parents, codes := &n.parent.classes, &n.coder.codes
	for _, r := range n.rows {
		pair := uint64(parents[r%vector.ChunkRows])<<32 | uint64(codes[r%vector.ChunkRows])
		at := pair * pairMixer >> shift
		for slots[at].pair != pair && slots[at].class != 0 {
			at = (at + 1) & mask
		}
		slot := &slots[at]
		if slot.class == 0 {
			n.pairs = append(n.pairs, pair)
			*slot = classSlot{pair, uint32(len(n.pairs))}
		}
		n.classes[r%vector.ChunkRows] = slot.class - 1
	}
}

const pairMixer = 0x9e3779b97f4a7c15

// reserve keeps the table at most half full with so many classes.
func (n *classNode) reserve(classes int) {
	if 2*classes < len(n.slots) {
		return
	}
	width := bits.Len(uint(classes)) + 1
	n.slots = make([]classSlot, 1<<width)
	for class, pair := range n.pairs {
		at := pair * pairMixer >> (64 - width)
		for n.slots[at].class != 0 {
			at = (at + 1) % uint64(len(n.slots))
		}
		n.slots[at] = classSlot{pair, uint32(class + 1)}
	}
}
