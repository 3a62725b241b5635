// Package owners groups the holders of a bounded resource by owner, so that a
// full table can take an entry from the owner that holds the most.
package owners

import (
	"cmp"
	"container/heap"
	"container/list"
)

// Index groups values by owner. Each operation takes logarithmic time.
// The zero value is empty. It is not safe for concurrent use.
type Index[V any] struct {
	groups     map[string]*Group[V]
	largest    groupHeap[V]
	totalCount int
	// createdCount is the number of groups ever created.
	createdCount uint64
}

// Group is the values of one owner, in order of insertion. It is never empty.
type Group[V any] struct {
	Owner         string
	values        list.List
	heapIndex     int
	creationIndex uint64
}

// Entry is one value's membership in an Index.
type Entry[V any] struct {
	group   *Group[V]
	element *list.Element
}

// GetCount returns the number of values in the group.
func (g *Group[V]) GetCount() int { return g.values.Len() }

// GetOldest returns the value that was added first.
func (g *Group[V]) GetOldest() V { return g.values.Front().Value.(V) }

// GetNewest returns the value that was added last.
func (g *Group[V]) GetNewest() V { return g.values.Back().Value.(V) }

// Add adds value to the group of owner.
func (x *Index[V]) Add(owner string, value V) Entry[V] {
	group := x.groups[owner]
	if group == nil {
		if x.groups == nil {
			x.groups = map[string]*Group[V]{}
		}
		group = &Group[V]{Owner: owner, creationIndex: x.createdCount}
		x.createdCount++
		x.groups[owner] = group
		heap.Push(&x.largest, group)
	}
	entry := Entry[V]{group, group.values.PushBack(value)}
	heap.Fix(&x.largest, group.heapIndex)
	x.totalCount++
	return entry
}

// Remove removes an entry that Add returned. It must be called at most once per entry.
func (x *Index[V]) Remove(entry Entry[V]) {
	group := entry.group
	group.values.Remove(entry.element)
	x.totalCount--
	if group.GetCount() > 0 {
		heap.Fix(&x.largest, group.heapIndex)
		return
	}
	heap.Remove(&x.largest, group.heapIndex)
	delete(x.groups, group.Owner)
}

// GetCount returns the number of values that owner holds.
func (x *Index[V]) GetCount(owner string) int {
	if group := x.groups[owner]; group != nil {
		return group.GetCount()
	}
	return 0
}

// GetGroup returns the values of owner, or nil if it has none.
func (x *Index[V]) GetGroup(owner string) *Group[V] { return x.groups[owner] }

// GetTotalCount returns the number of values of all owners.
func (x *Index[V]) GetTotalCount() int { return x.totalCount }

// GetLargest returns the oldest of the groups with the most values, or nil if the index is empty.
func (x *Index[V]) GetLargest() *Group[V] {
	if len(x.largest) == 0 {
		return nil
	}
	return x.largest[0]
}

// groupHeap implements heap.Interface, with the largest group first.
type groupHeap[V any] []*Group[V]

func (h groupHeap[V]) Len() int { return len(h) }

func (h groupHeap[V]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[j].GetCount(), h[i].GetCount()), cmp.Compare(h[i].creationIndex, h[j].creationIndex)) < 0
}

func (h groupHeap[V]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *groupHeap[V]) Push(value any) {
	group := value.(*Group[V])
	group.heapIndex = len(*h)
	*h = append(*h, group)
}

func (h *groupHeap[V]) Pop() any {
	lastIndex := len(*h) - 1
	group := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return group
}
