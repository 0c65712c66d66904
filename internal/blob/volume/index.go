package volume

import (
	"bytes"
	"cmp"
	"container/heap"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// index maps names to locations, with a tree for each placement group. Repair asks for the
// copies of a few groups, and so never has to pass over the others'. A listing by name merges all.
type index struct {
	groups [placement.Groups]tree
	// groupsOf has the groups that have a name with a shard's prefix. Most listings are of one shard, and
	// looking into every group for its few copies would be most of their cost.
	groupsOf map[shardPrefix]*placement.Set
}

type shardPrefix [len(shard.BlobPrefix + "00000/")]byte

func shardPrefixOf(name string) (p shardPrefix, ok bool) {
	ok = copy(p[:], name) == len(p) && strings.HasPrefix(name, shard.BlobPrefix) && name[len(p)-1] == '/'
	return p, ok
}

func (x *index) get(name string) (location, bool) { return x.groups[placement.GroupOf(name)].get(name) }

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
	return x.groups[g].set(name, loc)
}

func (x *index) remove(name string) (old location, had bool) {
	g := placement.GroupOf(name)
	old, had = x.groups[g].remove(name)
	if p, ok := shardPrefixOf(name); ok && had {
		if c, more := x.groups[g].seek(name[:len(p)]); !more || !bytes.HasPrefix(c.name(), p[:]) {
			x.groupsOf[p].Remove(g)
		}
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
func (x *index) ascend(groups *placement.Set, from string, visit visitor) {
	var cursors cursorHeap
	for g := range groups.All() {
		if c, ok := x.groups[g].seek(from); ok {
			cursors = append(cursors, &c)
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

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return bytes.Compare(h[i].name(), h[j].name()) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
