package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	vacanciesPath = "/v1/vacancies"
	// MaxVacancyQueryCells keeps a VacancyQuery below maxMessageSize.
	MaxVacancyQueryCells = 4096
	maxVacancyPageSize   = 8 << 20
)

// VacancyQuery asks for one page of the volumes whose leases have expired, and that have had no holder since.
type VacancyQuery struct {
	// Cells is in ascending order.
	Cells      []placement.CellID `json:"cells"`
	StartIndex uint32             `json:"start_index"`
	// MinPageSize is the size in bytes up to which a page with batches is padded, so that its transfer indicates a bandwidth.
	MinPageSize uint16 `json:"min_page_size,omitempty"`
}

// VacancyPage answers a VacancyQuery. NextIndex is the StartIndex of the next page, or 0 after the last one.
type VacancyPage struct {
	Batches   []VacantBatch `json:"batches,omitempty"`
	NextIndex uint32        `json:"next_index,omitempty"`
	Padding   string        `json:"padding,omitempty"`
	// Releases is set in the last page.
	Releases wire.ReleaseSummary `json:"releases,omitzero"`
}

// VacantBatch is the encoding of acceptor.VacantBatch.
type VacantBatch struct {
	Server    string           `json:"server"`
	Cell      placement.CellID `json:"cell"`
	SilentFor time.Duration    `json:"silent_for_ns"`
	VacantFor time.Duration    `json:"vacant_for_ns"`
	Terms     []wire.Term      `json:"terms"`
	// IsHandover is set if Terms were released in a handover, and have not expired.
	IsHandover bool `json:"handover,omitempty"`
}

// GetVacancies returns one page of the expiry log of peer, and the size of the bodies of the exchange.
func (c Client) GetVacancies(ctx context.Context, peer placement.Acceptor, query VacancyQuery) (page VacancyPage, size int, err error) {
	body, err := json.Marshal(query)
	if err != nil {
		return VacancyPage{}, 0, fmt.Errorf("encode the vacancy query: %w", err)
	}
	response, err := c.send(ctx, call{
		method: http.MethodPost, address: peer.Address.String(), path: vacanciesPath, body: body,
		timeout: documentTimeout, maxResponseSize: maxVacancyPageSize,
	})
	if err != nil {
		return VacancyPage{}, 0, err
	}
	if err := json.Unmarshal(response, &page); err != nil {
		return VacancyPage{}, 0, fmt.Errorf("decode the vacancies from %v: %w", peer.Address, err)
	}
	return page, len(body) + len(response), nil
}

func (h *Handler) serveVacancies(ctx context.Context, body []byte) (VacancyPage, error) {
	var query VacancyQuery
	if err := json.Unmarshal(body, &query); err != nil {
		return VacancyPage{}, fmt.Errorf("decode the vacancy query: %w", err)
	}
	page, err := h.backend.GetVacancies(ctx, query)
	if err != nil || query.MinPageSize == 0 || len(page.Batches) == 0 {
		return page, err
	}
	encoded, err := json.Marshal(page)
	if err != nil {
		return VacancyPage{}, fmt.Errorf("encode the vacancy page: %w", err)
	}
	page.Padding = strings.Repeat("0", max(0, int(query.MinPageSize)-len(encoded)))
	return page, nil
}
