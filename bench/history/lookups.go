package history

import "fmt"

// lookupBatchSize is the number of History.Lookups in one batch.
const lookupBatchSize = 1 << 16

// GetLookupBatchCount returns the number of batches that hold all lookups.
func (h *History) GetLookupBatchCount() int {
	return len(h.lookupChunks) + (len(h.Lookups)+lookupBatchSize-1)/lookupBatchSize
}

// VisitLookupBatch calls visit for each lookup of one batch. The argument is valid only
// during the call. Batches may be visited concurrently.
func (h *History) VisitLookupBatch(batchIndex int, visit func(*Lookup)) error {
	if batchIndex >= len(h.lookupChunks) {
		batch := h.Lookups[(batchIndex-len(h.lookupChunks))*lookupBatchSize:]
		for index := range min(len(batch), lookupBatchSize) {
			if err := h.validateAnswer(&batch[index].Answer); err != nil {
				return err
			}
			visit(&batch[index])
		}
		return nil
	}
	records := cursor{data: h.lookupChunks[batchIndex]}
	answer := Answer{Return: -h.Origin}
	var lookup Lookup
	for records.hasData() {
		answer.Return += Time(records.readVarint())
		answer.Call = answer.Return - Time(records.readVarint())
		answer.Volume = VolumeIndex(records.readVarint())
		answer.Observer = HostID(records.readVarint())
		answer.Holder = HostID(records.readVarint())
		answer.Token = uint64(records.readVarint())
		if records.err != nil {
			return fmt.Errorf("lookup batch %d: %w", batchIndex, records.err)
		}
		if err := h.validateAnswer(&answer); err != nil {
			return err
		}
		lookup = NewCallLookup(answer)
		visit(&lookup)
	}
	return nil
}

func (h *History) validateAnswer(answer *Answer) error {
	if answer.Volume < NoVolume || int(answer.Volume) >= len(h.Volumes) ||
		min(answer.Observer, answer.Holder) < NoHost || int(max(answer.Observer, answer.Holder)) >= len(h.Manifest.Hosts) {
		return fmt.Errorf("lookup %+v names an undeclared volume or host", *answer)
	}
	return nil
}
