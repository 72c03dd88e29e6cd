package proposer

import (
	"iter"

	"github.com/jinhae-cloud/volease/internal/slab"
)

type handleTable[T any] struct{ slab.Handles[T] }

func (t *handleTable[T]) find(handle uint32) *T { return t.Find(handle) }

func (t *handleTable[T]) all() iter.Seq[*T] { return t.All }
