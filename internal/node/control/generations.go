package control

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	generationsPath       = "/v1/generations"
	generationDigestsPath = "/v1/generations/digests"
	jointGenerationsPath  = "/v1/generations/joint"
	// maxGenerationExportSize admits at least 7 million volumes.
	maxGenerationExportSize = 256 << 20
	generationsPerImport    = maxMessageSize / wire.MaxVolumeGenerationSize
)

// GetGenerationDigests returns the digests of what ExportGenerations would return.
func (c Client) GetGenerationDigests(ctx context.Context, member placement.Acceptor, version uint64) (wire.GenerationDigests, error) {
	var digests wire.GenerationDigests
	err := c.requestJSON(ctx, buildExportCall(generationDigestsPath, member, version), &digests)
	return digests, err
}

func buildExportCall(path string, member placement.Acceptor, version uint64) call {
	return call{
		method: http.MethodGet, address: member.Address.String(), path: path, query: buildGenerationQuery(member, version),
		timeout: documentTimeout, hasIdleTimeout: true, maxResponseSize: maxGenerationExportSize,
	}
}

// ExportGenerations returns the generations that member knows as an old member of the joint cells of version (G6).
func (c Client) ExportGenerations(ctx context.Context, member placement.Acceptor, version uint64) ([]wire.VolumeGeneration, error) {
	body, err := c.send(ctx, buildExportCall(generationsPath, member, version))
	if err != nil {
		return nil, err
	}
	return wire.DecodeVolumeGenerations(body)
}

// ImportGenerations passes generations to one incarnation of member, in one or more requests (G6).
func (c Client) ImportGenerations(ctx context.Context, member placement.Acceptor, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	return c.postGenerations(ctx, generationsPath, member, incarnation, version, generations)
}

// ImportJointGenerations is ImportGenerations for a joining member, and for the joint configuration only (G6).
func (c Client) ImportJointGenerations(ctx context.Context, member placement.Acceptor, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	return c.postGenerations(ctx, jointGenerationsPath, member, incarnation, version, generations)
}

func (c Client) postGenerations(ctx context.Context, path string, member placement.Acceptor, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	query := buildGenerationQuery(member, version)
	query.Set("incarnation", strconv.FormatUint(incarnation, 10))
	pages := slices.Collect(slices.Chunk(generations, generationsPerImport))
	if len(pages) == 0 {
		pages = append(pages, nil)
	}
	for _, page := range pages {
		_, err := c.send(ctx, call{
			method: http.MethodPost, address: member.Address.String(), path: path, query: query,
			body: wire.EncodeVolumeGenerations(page), timeout: documentTimeout, hasIdleTimeout: len(page) > 0, maxResponseSize: maxMessageSize,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func buildGenerationQuery(member placement.Acceptor, version uint64) url.Values {
	return url.Values{"member": {strconv.FormatUint(uint64(member.ID), 10)}, "version": {strconv.FormatUint(version, 10)}}
}

// parseGenerationQuery returns the map version of a query that names this acceptor (C5).
func (h *Handler) parseGenerationQuery(query url.Values) (uint64, error) {
	if id, _ := h.backend.GetIdentity(); query.Get("member") != strconv.FormatUint(uint64(id), 10) {
		return 0, fmt.Errorf("parameter member is %.20q, expected %d", query.Get("member"), id)
	}
	return parseUintParameter(query, "version")
}

func (h *Handler) exportGenerations(ctx context.Context, query url.Values) ([]wire.VolumeGeneration, error) {
	version, err := h.parseGenerationQuery(query)
	if err != nil {
		return nil, err
	}
	return h.backend.ExportGenerations(ctx, version)
}

func (h *Handler) serveGenerationDigests(ctx context.Context, query url.Values) ([]byte, error) {
	generations, err := h.exportGenerations(ctx, query)
	return encodeResult(wire.ComputeGenerationDigests(generations), err)
}

func (h *Handler) serveGenerationExport(ctx context.Context, query url.Values) ([]byte, error) {
	generations, err := h.exportGenerations(ctx, query)
	return wire.EncodeVolumeGenerations(generations), err
}

type importFunc func(ctx context.Context, incarnation, version uint64, generations []wire.VolumeGeneration) error

func (h *Handler) serveGenerationImport(ctx context.Context, query url.Values, body []byte, importGenerations importFunc) error {
	version, err := h.parseGenerationQuery(query)
	if err != nil {
		return err
	}
	incarnation, err := parseUintParameter(query, "incarnation")
	if err != nil {
		return err
	}
	generations, err := wire.DecodeVolumeGenerations(body)
	if err != nil {
		return err
	}
	return importGenerations(ctx, incarnation, version, generations)
}
