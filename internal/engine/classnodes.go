package engine

import (
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/pool"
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

	// pairTable numbers the pairs of a parent's class and a code.
	pairTable

	// rows are those of the chunk that the node takes, and classes are theirs. A scan borrows those.
	rows    vector.Selection
	classes *vector.PerRow
	// kept has the classes of a whole block's rows, if several use them. It is complete if numberedIn is the scan's number.
	kept       *[]uint32
	numberedIn int
}

var spareKept = sync.Pool{New: func() any { return new([]uint32) }}

// A table of a small pane would otherwise be mostly these.
var sparePerRow pool.Of[vector.PerRow]

func borrowPerRow(into **vector.PerRow) {
	if *into == nil {
		*into = sparePerRow.Get()
		clear((*into)[:])
	}
}

func returnPerRow(from **vector.PerRow) {
	if *from != nil {
		sparePerRow.Put(*from)
		*from = nil
	}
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
	for ; n.parent != nil; n = n.parent {
		total += n.size()
		if n.coder != nil {
			total += n.coder.size()
		}
	}
	return total
}

func (n *classNode) overflows() bool {
	return n.parent != nil && (n.coder != nil && n.coder.overflows() || n.parent.overflows())
}

// number sets the node's rows and classes for a chunk. It reports whether the scan may go on.
func (n *classNode) number(p *classPass) bool {
	borrowPerRow(&n.classes)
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
		*n.classes = *n.parent.classes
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
	n.pair(n.classes, n.rows, n.parent.classes, n.parent.len(), n.coder)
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

func (n *classNode) filter(p *classPass) (ok bool) {
	n.rows, ok = rowsWith(p.Scanner, n.only, n.parent.rows)
	return ok
}

// rowsWith returns those of some rows that have a value in a slot, and whether the scan may go on.
func rowsWith(s *vector.Scanner, slot *sql.Expr, all vector.Selection) (vector.Selection, bool) {
	if !s.Load(slot.Slots) {
		return nil, false
	}
	parts := s.Fields[slot.Slot].Parts()
	if len(parts) == 1 {
		return s.Locate(parts[0], all).Rows, true
	}
	lacking := all
	for _, column := range parts {
		lacking = s.Without(lacking, s.Locate(column, lacking).Rows)
	}
	return s.Without(all, lacking), true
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
	returnPerRow(&n.classes)
	if n.coder != nil {
		n.coder.release()
	}
	if n.kept != nil {
		spareKept.Put(n.kept)
		n.kept = nil
	}
	for _, c := range n.children {
		c.release()
	}
}
