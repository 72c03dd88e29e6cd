package acceptor

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestSparseArrayKeepsValuesAtTheirAddresses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var array sparseArray[recordID]
	addresses := map[recordID]*recordID{}
	for step := range 20_000 {
		id := makeRecordID(random.Uint64N(shardCount), 1+random.Uint32N(3*sparsePageSize))
		address := addresses[id]
		switch {
		case address == nil:
			address = array.add(id)
			*address += id
			addresses[id] = address
		case array.get(id) != address || *address != id:
			t.Fatalf("step %d: record %d has the value %d, or another address", step, id, *array.get(id))
		default:
			array.remove(id)
			delete(addresses, id)
		}
		if step%1000 == 0 {
			array.compact()
		}
	}
	for id := range addresses {
		array.remove(id)
	}
	array.compact()
	if !reflect.ValueOf(array).IsZero() {
		t.Error("an empty array keeps memory after compact")
	}
}
