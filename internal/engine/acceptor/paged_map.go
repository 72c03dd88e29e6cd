package acceptor

import (
	"iter"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// mapPageSize is the number of entries in a page of a pagedMap. It bounds the work for one wire.RecoveryPage.
const mapPageSize = 2048

// pagedMap is a map from volume keys whose entries keep their position. A reader that takes one page at a
// time therefore sees each entry that exists throughout. Its zero value is empty.
type pagedMap[V any] struct {
	positions     map[placement.VolumeKey]uint32
	pages         [][]pagedEntry[V]
	freePositions []uint32
}

type pagedEntry[V any] struct {
	key    placement.VolumeKey
	isUsed bool
	value  V
}

func (m *pagedMap[V]) countEntries() int { return len(m.positions) }

// countPositions returns a number above every position in use.
func (m *pagedMap[V]) countPositions() uint32 { return uint32(len(m.positions) + len(m.freePositions)) }

func (m *pagedMap[V]) getEntry(position uint32) *pagedEntry[V] {
	return &m.pages[position/mapPageSize][position%mapPageSize]
}

// get returns the value of key, or the zero value.
func (m *pagedMap[V]) get(key placement.VolumeKey) (value V) {
	if position, found := m.positions[key]; found {
		value = m.getEntry(position).value
	}
	return value
}

func (m *pagedMap[V]) set(key placement.VolumeKey, value V) {
	position, found := m.positions[key]
	if !found {
		if m.positions == nil {
			m.positions = map[placement.VolumeKey]uint32{}
		}
		position = m.allocatePosition()
		m.positions[key] = position
	}
	*m.getEntry(position) = pagedEntry[V]{key, true, value}
}

func (m *pagedMap[V]) allocatePosition() uint32 {
	position := m.countPositions()
	if last := len(m.freePositions) - 1; last >= 0 {
		position, m.freePositions = m.freePositions[last], m.freePositions[:last]
		return position
	}
	if position%mapPageSize == 0 {
		m.pages = append(m.pages, nil)
	}
	m.pages[position/mapPageSize] = append(m.pages[position/mapPageSize], pagedEntry[V]{})
	return position
}

func (m *pagedMap[V]) remove(key placement.VolumeKey) {
	if position, found := m.positions[key]; found {
		delete(m.positions, key)
		*m.getEntry(position) = pagedEntry[V]{}
		m.freePositions = append(m.freePositions, position)
	}
}

// iteratePage yields nothing if the page does not exist.
func (m *pagedMap[V]) iteratePage(pageIndex int) iter.Seq2[placement.VolumeKey, V] {
	return func(yield func(placement.VolumeKey, V) bool) {
		if pageIndex >= len(m.pages) {
			return
		}
		for _, entry := range m.pages[pageIndex] {
			if entry.isUsed && !yield(entry.key, entry.value) {
				return
			}
		}
	}
}
