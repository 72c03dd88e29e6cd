package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ReadSelectors returns the ID, or else the name, of each listed volume.
func (l List) ReadSelectors(ctx context.Context) (selectors []string, err error) {
	// Any row can be a name, so only the leading rows together tell whether the first one is a title or a header.
	input := bufio.NewReaderSize(l.Reader, maxRowSize)
	leadingRows, _ := input.Peek(maxRowSize) // A shorter list is no error.
	preview := newListReader(List{l.Name, bytes.NewReader(leadingRows)}, requireID)
	_ = preview.readEntries(ctx, func(entry) error { return io.EOF }) // The second pass reports the errors.
	checkFirstRow := requireID
	if preview.header == nil {
		checkFirstRow = func([]string) error { return nil }
	}
	err = List{l.Name, input}.readEntries(ctx, checkFirstRow, func(listed entry) error {
		selector := cmp.Or(listed.idText, listed.name)
		if selector == "" {
			return listed.newError("expected the ID or the name of a volume")
		}
		if selectors = append(selectors, selector); len(selectors) > MaxVolumeCount {
			return listed.newError("the list exceeds the limit of %d volumes", MaxVolumeCount)
		}
		return nil
	})
	return selectors, err
}

// ResolveSelectors returns the ID for each of selectors, which is any ID of the cluster, or the name of a volume in f.
func (f File) ResolveSelectors(ctx context.Context, selectors []string) ([]placement.VolumeID, error) {
	idsByName := map[string]string{}
	for _, selector := range selectors {
		if !hasID(selector) {
			idsByName[string(normalizeName([]byte(selector)))] = ""
		}
	}
	if len(idsByName) > 0 {
		if err := f.findNames(ctx, idsByName); err != nil {
			return nil, err
		}
	}
	ids := make([]placement.VolumeID, len(selectors))
	for index, selector := range selectors {
		if idText := idsByName[string(normalizeName([]byte(selector)))]; idText != "" {
			selector = idText
		} else if !strings.HasPrefix(selector, placement.VolumeIDPrefix) {
			return nil, InputError{fmt.Errorf("%s has no volume with the name %.80q", f.Path, selector)}
		}
		var err error
		if ids[index], err = placement.ParseVolumeID(selector); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// findNames sets the value of each normalized name in idsByName that f has.
func (f File) findNames(ctx context.Context, idsByName map[string]string) error {
	var name []byte
	return f.readEntries(ctx, func(stored entry) error {
		name = normalizeName(placement.AppendVolumeName(name[:0], stored.idText))
		if previous, isSelected := idsByName[string(name)]; previous != "" {
			return stored.newError("volume %q already has an ID on an earlier line", name)
		} else if isSelected {
			idsByName[string(name)] = stored.idText
		}
		return nil
	})
}
