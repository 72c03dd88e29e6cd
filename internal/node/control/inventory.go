package control

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	inventoryCheckPath     = "/v1/inventory-check"
	maxInventoryPathLength = 4096
	// maxCheckDuration limits the lifetime of a check during which its controller was paused.
	maxCheckDuration = 10 * time.Minute
)

// MaxInventoryCheckAge is the Age at which an InventoryCheck without a Duration expires.
const MaxInventoryCheckAge = 90 * time.Second

// MinFrozenDuration is the time without a holder after which a volume counts as frozen. It allows for the start of a new volume.
const MinFrozenDuration = 45 * time.Second

// InventorySummary counts the volumes of an inventory by the result of a check.
type InventorySummary struct {
	Path                string `json:"file"`
	VolumeCount         int    `json:"volume_count"`
	WithoutPrimaryCount int    `json:"without_primary_count"`
	// UncheckedCount counts the volumes without a known holder for which no voting majority has answered.
	UncheckedCount int `json:"unchecked_count"`
}

// Describe returns the text that follows "Volumes without a primary: ".
func (s InventorySummary) Describe() string {
	if s.UncheckedCount == 0 {
		return fmt.Sprintf("%d of %d in %s", s.WithoutPrimaryCount, s.VolumeCount, s.Path)
	}
	unchecked := fmt.Sprintf("not checked for %d of %d in %s, because no voting majority of their cells has answered", s.UncheckedCount, s.VolumeCount, s.Path)
	if s.UncheckedCount == s.VolumeCount {
		return unchecked
	}
	return fmt.Sprintf("%d, and %s", s.WithoutPrimaryCount, unchecked)
}

// InventoryCheck is a controller's result, which acceptors show on their status pages and in their metrics.
type InventoryCheck struct {
	InventorySummary
	// Host is the host name of the controller. With Path, it identifies the inventory.
	Host string `json:"host,omitempty"`
	// FrozenCount counts the volumes of answering cells that have had no holder for MinFrozenDuration. Older controllers omit it.
	FrozenCount *int `json:"frozen_count,omitempty"`
	// Age is the time since the check began.
	Age time.Duration `json:"age_ns"`
	// Duration is the time that the check took. Older controllers omit it.
	Duration time.Duration `json:"duration_ns,omitempty"`
}

// IsExpired reports whether acceptors drop the check. Its lifetime covers its own Duration, and a next check that takes twice as long.
func (c InventoryCheck) IsExpired() bool {
	return c.Age >= MaxInventoryCheckAge+3*min(c.Duration, maxCheckDuration)
}

// RankInventoryChecks returns the latest of checks for each inventory, worst first. Each controller reads its own file, and one
// that lacks a volume is no evidence about it. It overwrites checks. Of two with equal Age, the first is the later.
func RankInventoryChecks(checks []InventoryCheck) []InventoryCheck {
	slices.SortStableFunc(checks, func(a, b InventoryCheck) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Age, b.Age))
	})
	checks = slices.CompactFunc(checks, func(a, b InventoryCheck) bool { return a.Host == b.Host && a.Path == b.Path })
	slices.SortStableFunc(checks, func(a, b InventoryCheck) int { return slices.Compare(b.listCounts(), a.listCounts()) })
	return checks
}

// listCounts returns the counts in the order of their severity. Without FrozenCount, any volume without a primary may be frozen.
func (c InventoryCheck) listCounts() []int {
	return []int{*cmp.Or(c.FrozenCount, &c.WithoutPrimaryCount), c.WithoutPrimaryCount, c.UncheckedCount, c.VolumeCount}
}

// PublishInventoryCheck sets the Status.InventoryCheck of member.
func (c Client) PublishInventoryCheck(ctx context.Context, member placement.Acceptor, check InventoryCheck) error {
	body, err := json.Marshal(check)
	if err == nil {
		_, err = c.send(ctx, call{
			method: http.MethodPost, address: member.Address.String(), path: inventoryCheckPath, body: body, timeout: messageTimeout, maxResponseSize: maxMessageSize,
		})
	}
	return err
}

func (h *Handler) serveInventoryCheck(body []byte) error {
	var check InventoryCheck
	if err := json.Unmarshal(body, &check); err != nil {
		return fmt.Errorf("decode the inventory check: %w", err)
	}
	if length := len(check.Host) + len(check.Path); length > maxInventoryPathLength || check.Age < 0 {
		return fmt.Errorf("the inventory check has a host and a path of %d bytes and the age %v, expected at most %d and at least 0", length, check.Age, maxInventoryPathLength)
	}
	h.backend.SetInventoryCheck(check)
	return nil
}

// FindInventoryCheck returns the worst of the acceptors' latest checks, or nil.
func (s Survey) FindInventoryCheck() *InventoryCheck {
	var checks []InventoryCheck
	for _, status := range s.Statuses {
		if check := status.Value.InventoryCheck; check != nil {
			checks = append(checks, *check)
		}
	}
	if len(checks) == 0 {
		return nil
	}
	return &RankInventoryChecks(checks)[0]
}
