package acceptor

import "github.com/jinhae-cloud/volease/internal/support/slab"

const sparsePageSize = 8

// sparseArray holds a value for some of the records, at a constant address. The caller knows which have one.
// A server's records mostly have consecutive IDs, so its bulk work stays within few pages.
type sparseArray[T any] struct {
	// pages has nil for each page without a value.
	pages     [shardCount][]*sparsePage[T]
	idlePages []*sparsePage[T]
	count     int
}

type sparsePage[T any] struct {
	count  int
	values [sparsePageSize]T
}

func (a *sparseArray[T]) getPageLink(id recordID) **sparsePage[T] {
	pages := &a.pages[id/maxShardSize]
	index := int(id % maxShardSize / sparsePageSize)
	if index >= len(*pages) {
		*pages = append(*pages, make([]*sparsePage[T], index+1-len(*pages))...)
	}
	return &(*pages)[index]
}

// get returns the value of id, which must have one.
func (a *sparseArray[T]) get(id recordID) *T { return &(*a.getPageLink(id)).values[id%sparsePageSize] }

// prefetch starts loading the value of id, which need not have one.
func (a *sparseArray[T]) prefetch(id recordID) {
	if a.count == 0 {
		return
	}
	if page := *a.getPageLink(id); page != nil {
		slab.Prefetch(&page.count)
		slab.Prefetch(&page.values[id%sparsePageSize])
	}
}

// add returns a zero value for id, which must have none.
func (a *sparseArray[T]) add(id recordID) *T {
	link := a.getPageLink(id)
	if *link == nil {
		*link = a.allocatePage()
	}
	a.count++
	(*link).count++
	return a.get(id)
}

func (a *sparseArray[T]) allocatePage() *sparsePage[T] {
	last := len(a.idlePages) - 1
	if last < 0 {
		return &sparsePage[T]{}
	}
	page := a.idlePages[last]
	a.idlePages = a.idlePages[:last]
	return page
}

// remove frees the value of id, which must have one.
func (a *sparseArray[T]) remove(id recordID) {
	var zero T
	*a.get(id) = zero
	link := a.getPageLink(id)
	a.count--
	(*link).count--
	if (*link).count == 0 {
		a.idlePages = append(a.idlePages, *link)
		*link = nil
	}
}

// compact returns the memory of the idle pages, or all that of an empty array.
func (a *sparseArray[T]) compact() {
	a.idlePages = nil
	if a.count == 0 {
		*a = sparseArray[T]{}
	}
}
