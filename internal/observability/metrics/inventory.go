package metrics

import "github.com/jinhae-cloud/volease/internal/node/control"

// writeInventoryCheck writes no counts if check is nil, because a 0 would claim that every volume has a primary.
func (w sampleWriter) writeInventoryCheck(check *control.InventoryCheck) {
	w.writeGauge("inventory_checked", "1 if a controller has recently checked every volume of an inventory.", encodeBool(check != nil && check.UncheckedCount == 0))
	if check == nil {
		return
	}
	if check.FrozenCount != nil {
		w.writeGauge("inventory_frozen_volumes", "Volumes of the inventory whose cell answers, and for which no check of the last 45 s has found a holder.", float64(*check.FrozenCount))
	}
	for state, count := range map[string]int{
		"held":            check.VolumeCount - check.WithoutPrimaryCount - check.UncheckedCount,
		"without_primary": check.WithoutPrimaryCount,
		"unchecked":       check.UncheckedCount,
	} {
		w.writeGauge("inventory_volumes", "Volumes of the inventory, by the result of the latest check.", float64(count), "state", state)
	}
}
