package volume

import (
	"bytes"
	"container/heap"

	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

// index maps names to locations, with a tree for each placement group. Repair asks for the
// copies of a few groups, and so never has to pass over the others'. A listing by name merges all.
type index struct {
	groups [placement.Groups]tree
}

func (x *index) get(name string) (location, bool) { return x.groups[placement.GroupOf(name)].get(name) }

func (x *index) set(name string, loc location) (old location, had bool) {
	return x.groups[placement.GroupOf(name)].set(name, loc)
}

func (x *index) remove(name string) (old location, had bool) {
	return x.groups[placement.GroupOf(name)].remove(name)
}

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
