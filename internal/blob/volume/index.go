package volume

import (
	"bytes"
	"cmp"
	"container/heap"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// index maps names to locations, with a tree for each placement group. Repair asks for the
// copies of a few groups, and so never has to pass over the others'. A listing by name merges all.
type index struct {
	groups, fragments [placement.Groups]tree
	// groupsOf has the groups that have a name with a shard's prefix. Most listings are of one shard, and
	// looking into every group for its few copies would be most of their cost.
	groupsOf map[shardPrefix]*placement.Set
}

type shardPrefix [len(shard.BlobPrefix + "00000/")]byte

func shardPrefixOf(name string) (p shardPrefix, ok bool) {
	ok = copy(p[:], name) == len(p) && strings.HasPrefix(name, shard.BlobPrefix) && name[len(p)-1] == '/'
	return p, ok
}

// Kind picks copies, fragments or both.
type Kind int

// The kinds.
const (
	Copies Kind = 1 << iota
	Fragments
	Both = Copies | Fragments
)

func (x *index) treesOf(g placement.Group) [2]*tree { return [2]*tree{&x.groups[g], &x.fragments[g]} }

func (x *index) treeFor(name string, g placement.Group) *tree {
	if stripe.IsFragment(name) {
		return &x.fragments[g]
	}
	return &x.groups[g]
}

func (x *index) get(name string) (location, bool) {
	return x.treeFor(name, placement.GroupOf(name)).get(name)
}

func (x *index) set(name string, loc location) (old location, had bool) {
	g := placement.GroupOf(name)
	if p, ok := shardPrefixOf(name); ok {
		groups := x.groupsOf[p]
		if groups == nil {
			groups = new(placement.Set)
			lazymap.Put(&x.groupsOf, p, groups)
		}
		groups.Add(g)
	}
	return x.treeFor(name, g).set(name, loc)
}

func (x *index) remove(name string) (old location, had bool) {
	g := placement.GroupOf(name)
	old, had = x.treeFor(name, g).remove(name)
	if p, ok := shardPrefixOf(name); ok && had {
		for _, t := range x.treesOf(g) {
			if c, more := t.seek(name[:len(p)]); more && bytes.HasPrefix(c.name(), p[:]) {
				return old, had
			}
		}
		x.groupsOf[p].Remove(g)
	}
	return old, had
}

// groupsWith returns groups among which are all that have a name with the prefix.
func (x *index) groupsWith(prefix string) placement.Set {
	p, ok := shardPrefixOf(prefix)
	if !ok {
		return everyGroup
	}
	return *cmp.Or(x.groupsOf[p], new(placement.Set))
}

var everyGroup = placement.Set(bytes.Repeat([]byte{0xff}, len(placement.Set{})))

// visitor returns whether it wants more. The name is valid only during the call.
type visitor func(name []byte, at location) bool

// ascend visits the groups' names from one on, in order.
func (x *index) ascend(kind Kind, groups *placement.Set, from string, visit visitor) {
	var cursors cursorHeap
	for g := range groups.All() {
		if kind&Copies != 0 {
			cursors = cursors.with(&x.groups[g], from)
		}
		if kind&Fragments != 0 {
			cursors = cursors.with(&x.fragments[g], from)
		}
	}
	heap.Init(&cursors)
	for len(cursors) > 0 && visit(cursors[0].name(), cursors[0].rest.location(0)) {
		if cursors[0].advance() {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
}

// cursorHeap has the cursor with the least name first.
type cursorHeap []*cursor

func (h cursorHeap) with(t *tree, from string) cursorHeap {
	if c, ok := t.seek(from); ok {
		return append(h, new(c))
	}
	return h
}

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return bytes.Compare(h[i].name(), h[j].name()) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
