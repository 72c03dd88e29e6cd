package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	inventoryCheckPath     = "/v1/inventory-check"
	maxInventoryPathLength = 4096
)

// MaxInventoryCheckAge is the Age at which an acceptor stops reporting an InventoryCheck.
const MaxInventoryCheckAge = 90 * time.Second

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
	// Age is the time since the check began.
	Age time.Duration `json:"age_ns"`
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
	if len(check.Path) > maxInventoryPathLength || check.Age < 0 {
		return fmt.Errorf("the inventory check has a path of %d bytes and the age %v, expected at most %d and at least 0", len(check.Path), check.Age, maxInventoryPathLength)
	}
	h.backend.SetInventoryCheck(check)
	return nil
}

// FindInventoryCheck returns the latest check that an acceptor reports, or nil.
func (s Survey) FindInventoryCheck() (latest *InventoryCheck) {
	for _, status := range s.Statuses {
		if check := status.Value.InventoryCheck; check != nil && (latest == nil || check.Age < latest.Age) {
			latest = check
		}
	}
	return latest
}
