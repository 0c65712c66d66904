package volume

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

const (
	locationBytes = 23
	leafBytes     = 2048
	// branchLeaves bounds what a leaf's split has to move.
	branchLeaves = 64
)

// tree is an ordered map from names to locations: a B+ tree of three levels. Entries are
// packed into byte slices, so one costs 24 bytes beside its name, and the garbage collector
// has no pointers to follow.
type tree struct {
	branches []branch // in order, none empty
}

// find returns the branch that has the name, or would. There must be one.
func (x *tree) find(name string) int {
	return sort.Search(len(x.branches)-1, func(i int) bool { return string(x.branches[i+1].leaves[0].name(0)) > name })
}

func (x *tree) get(name string) (location, bool) {
	if len(x.branches) == 0 {
		return location{}, false
	}
	return x.branches[x.find(name)].get(name)
}

func (x *tree) set(name string, loc location) (old location, had bool) {
	if len(x.branches) == 0 {
		x.branches = []branch{{}}
	}
	i := x.find(name)
	old, had = x.branches[i].set(name, loc)
	if leaves := x.branches[i].leaves; len(leaves) > branchLeaves {
		half := len(leaves) / 2
		x.branches = slices.Replace(x.branches, i, i+1, branch{slices.Clone(leaves[:half])}, branch{slices.Clone(leaves[half:])})
	}
	return old, had
}

func (x *tree) remove(name string) (old location, had bool) {
	if len(x.branches) == 0 {
		return location{}, false
	}
	i := x.find(name)
	old, had = x.branches[i].remove(name)
	if len(x.branches[i].leaves) == 0 {
		x.branches = slices.Delete(x.branches, i, i+1)
	}
	return old, had
}

// cursor is a place in a tree. It is valid until the tree changes.
type cursor struct {
	// branches and leaves begin with the one that holds the entry. rest begins with the entry.
	branches []branch
	leaves   []leaf
	rest     leaf
}

// seek returns the place of the first name from one on, if there is any.
func (x *tree) seek(from string) (c cursor, ok bool) {
	if len(x.branches) == 0 {
		return cursor{}, false
	}
	c.branches = x.branches[x.find(from):]
	i, at, _ := c.branches[0].find(from)
	c.leaves = c.branches[0].leaves[i:]
	c.rest = c.leaves[0]
	ok = c.skip(at)
	return c, ok
}

func (c *cursor) name() []byte { return c.rest.name(0) }

// advance reports whether there is another entry.
func (c *cursor) advance() bool { return c.skip(c.rest.next(0)) }

func (c *cursor) skip(bytes int) bool {
	c.rest = c.rest[bytes:]
	if len(c.rest) > 0 {
		return true
	}
	c.leaves = c.leaves[1:]
	if len(c.leaves) == 0 {
		c.branches = c.branches[1:]
		if len(c.branches) == 0 {
			return false
		}
		c.leaves = c.branches[0].leaves
	}
	c.rest = c.leaves[0]
	return true
}

// branch is a run of leaves.
type branch struct {
	leaves []leaf // in order, none empty
}

// leaf is a sorted run of entries: name length, name, location.
type leaf []byte

func (l leaf) name(at int) []byte { return l[at+1 : at+1+int(l[at])] }
func (l leaf) next(at int) int    { return at + 1 + int(l[at]) + locationBytes }

func (l leaf) location(at int) location {
	b, le := l[at+1+int(l[at]):][:locationBytes], binary.LittleEndian
	return location{
		file: fileID(le.Uint64(b)), offset: le.Uint32(b[8:]), size: le.Uint32(b[12:]),
		sum: checksum.Sum(le.Uint32(b[16:])), group: placement.Group(le.Uint16(b[20:])),
		large: b[22]&1 != 0, damaged: b[22]&2 != 0, doubtful: b[22]&4 != 0,
	}
}

func (l leaf) setLocation(at int, loc location) {
	b, le := l[at+1+int(l[at]):][:locationBytes], binary.LittleEndian
	le.PutUint64(b, uint64(loc.file))
	le.PutUint32(b[8:], loc.offset)
	le.PutUint32(b[12:], loc.size)
	le.PutUint32(b[16:], uint32(loc.sum))
	le.PutUint16(b[20:], uint16(loc.group))
	b[22] = 0
	if loc.large {
		b[22] |= 1
	}
	if loc.damaged {
		b[22] |= 2
	}
	if loc.doubtful {
		b[22] |= 4
	}
}

// find returns where the name is, or where it would go.
func (x *branch) find(name string) (i, at int, found bool) {
	if len(x.leaves) == 0 {
		return 0, 0, false
	}
	i = sort.Search(len(x.leaves)-1, func(i int) bool { return string(x.leaves[i+1].name(0)) > name })
	l := x.leaves[i]
	for at < len(l) && string(l.name(at)) < name {
		at = l.next(at)
	}
	return i, at, at < len(l) && string(l.name(at)) == name
}

func (x *branch) get(name string) (location, bool) {
	i, at, found := x.find(name)
	if !found {
		return location{}, false
	}
	return x.leaves[i].location(at), true
}

func (x *branch) set(name string, loc location) (old location, had bool) {
	i, at, found := x.find(name)
	if found {
		old = x.leaves[i].location(at)
		x.leaves[i].setLocation(at, loc)
		return old, true
	}
	if len(x.leaves) == 0 {
		x.leaves = []leaf{nil}
	}
	l, size := x.leaves[i], 1+len(name)+locationBytes
	if len(l)+size > cap(l) {
		l = append(make(leaf, 0, len(l)+size+leafBytes/8), l...)
	}
	l = l[:len(l)+size]
	copy(l[at+size:], l[at:])
	l[at] = byte(len(name))
	copy(l[at+1:], name)
	l.setLocation(at, loc)
	x.leaves[i] = l
	if len(l) > leafBytes {
		middle := 0
		for middle < len(l)/2 {
			middle = l.next(middle)
		}
		x.leaves = slices.Replace(x.leaves, i, i+1, slices.Clone(l[:middle]), slices.Clone(l[middle:]))
	}
	return location{}, false
}

func (x *branch) remove(name string) (old location, had bool) {
	i, at, found := x.find(name)
	if !found {
		return location{}, false
	}
	l := x.leaves[i]
	old = l.location(at)
	l = append(l[:at], l[l.next(at):]...)
	switch {
	case len(l) == 0:
		x.leaves = slices.Delete(x.leaves, i, i+1)
	case i > 0 && len(x.leaves[i-1])+len(l) <= leafBytes/2:
		x.leaves = slices.Replace(x.leaves, i-1, i+1, slices.Concat(x.leaves[i-1], l))
	case len(l) < cap(l)/2:
		x.leaves[i] = slices.Clone(l)
	default:
		x.leaves[i] = l
	}
	return old, true
}
