package proposer

// list is a doubly linked list whose nodes are embedded in their values, so it does not allocate.
type list[T any] struct{ first, last *listNode[T] }

type listNode[T any] struct {
	value T
	// list is nil unless the node is linked.
	list           *list[T]
	previous, next *listNode[T]
}

// push moves node to the end of l.
func (l *list[T]) push(node *listNode[T], value T) {
	node.unlink()
	*node = listNode[T]{value: value, list: l, previous: l.last}
	if l.last == nil {
		l.first = node
	} else {
		l.last.next = node
	}
	l.last = node
}

// unlink removes the node from its list, if it is in one.
func (n *listNode[T]) unlink() {
	if n.list == nil {
		return
	}
	if n.previous == nil {
		n.list.first = n.next
	} else {
		n.previous.next = n.next
	}
	if n.next == nil {
		n.list.last = n.previous
	} else {
		n.next.previous = n.previous
	}
	*n = listNode[T]{}
}
