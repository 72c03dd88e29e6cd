package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
)

// The first format of HostConfig.StateFile is a bbolt database with the bucket boltBucketName. This file reads it for the
// migration, because bbolt itself returns to the previous commit if a meta page is damaged, and panics on other pages.
const (
	boltBucketName = "copies-1"
	boltMagic      = 0xed0cdaed
	// A page begins with boltPage, and a bucket with the ID of its root page and a sequence number.
	boltPageHeaderSize, boltElementSize, boltBucketHeaderSize = 16, 16, 16
	boltBranchFlag, boltLeafFlag                              = 1, 2
)

var errBoltPage = errors.New("a bbolt page is damaged")

type boltPage struct {
	ID                  uint64
	Flags, ElementCount uint16
	_                   uint32
}

type boltMeta struct {
	Magic, _, PageSize, _              uint32
	RootPageID, _, _, _, TransactionID uint64
	Checksum                           uint64
}

// The Position of an element's key is relative to the element.
type (
	boltBranchElement struct {
		_, _   uint32
		PageID uint64
	}
	boltLeafElement struct{ _, Position, KeySize, ValueSize uint32 }
)

type boltFile struct {
	data     []byte
	pageSize uint64
	// visitedPages ends a cycle.
	visitedPages map[uint64]bool
}

func decodeAt(data []byte, offset uint64, value any) bool {
	_, err := binary.Decode(data[min(offset, uint64(len(data))):], binary.NativeEndian, value)
	return err == nil
}

func decodeBoltMeta(data []byte, pageOffset uint64) (meta boltMeta, isIntact bool) {
	if !decodeAt(data, pageOffset+boltPageHeaderSize, &meta) {
		return meta, false
	}
	hash := fnv.New64a()
	hash.Write(data[pageOffset+boltPageHeaderSize:][:binary.Size(meta)-binary.Size(meta.Checksum)])
	return meta, meta.Magic == boltMagic && meta.Checksum == hash.Sum64()
}

// decodeBoltFile requires both meta pages, because a damaged one may be that of the last commit.
func decodeBoltFile(data []byte) (logValues, error) {
	meta, isIntact := decodeBoltMeta(data, 0)
	if !isIntact {
		return nil, errNoLogHeader
	}
	other, isIntact := decodeBoltMeta(data, uint64(meta.PageSize))
	if !isIntact {
		return nil, fmt.Errorf("the bbolt meta page at offset %d is damaged", meta.PageSize)
	}
	if other.TransactionID > meta.TransactionID {
		meta = other
	}
	file := boltFile{data: data, pageSize: uint64(meta.PageSize), visitedPages: map[uint64]bool{}}
	buckets, values := logValues{}, logValues{}
	if err := file.collectTree(meta.RootPageID, buckets); err != nil || len(buckets) == 0 {
		return values, err
	}
	var rootPageID uint64
	switch bucket := buckets[boltBucketName]; {
	case len(bucket) < boltBucketHeaderSize || !decodeAt(bucket, 0, &rootPageID):
		return nil, errBoltPage
	case rootPageID == 0: // The page of a small bucket follows its header.
		return values, file.collectPage(bucket[boltBucketHeaderSize:], 0, values)
	default:
		return values, file.collectTree(rootPageID, values)
	}
}

func (f boltFile) collectTree(pageID uint64, values logValues) error {
	if pageID >= uint64(len(f.data))/f.pageSize || f.visitedPages[pageID] {
		return errBoltPage
	}
	f.visitedPages[pageID] = true
	return f.collectPage(f.data[pageID*f.pageSize:], pageID, values)
}

func (f boltFile) collectPage(data []byte, pageID uint64, values logValues) error {
	var page boltPage
	if !decodeAt(data, 0, &page) || page.ID != pageID || page.Flags != boltBranchFlag && page.Flags != boltLeafFlag {
		return errBoltPage
	}
	for index := range uint64(page.ElementCount) {
		var branch boltBranchElement
		var leaf boltLeafElement
		offset := boltPageHeaderSize + index*boltElementSize
		if !decodeAt(data, offset, &branch) || !decodeAt(data, offset, &leaf) {
			return errBoltPage
		}
		if page.Flags == boltBranchFlag {
			if err := f.collectTree(branch.PageID, values); err != nil {
				return err
			}
			continue
		}
		keyOffset := offset + uint64(leaf.Position)
		valueOffset := keyOffset + uint64(leaf.KeySize)
		endOffset := valueOffset + uint64(leaf.ValueSize)
		if endOffset > uint64(len(data)) {
			return errBoltPage
		}
		values[string(data[keyOffset:valueOffset])] = data[valueOffset:endOffset]
	}
	return nil
}
