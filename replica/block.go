package replica

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// fileBlockSize is the unit in which the page cache reads and writes. A file that is written in whole blocks can overwrite
// an unreadable sector, and a torn write harms no other block.
const fileBlockSize = 4096

// A block has a checksum, the length of its payload, and the payload.
const (
	blockHeaderSize     = 8
	maxBlockPayloadSize = fileBlockSize - blockHeaderSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// blockFile is a diskFile. Tests inject disk faults through it.
type blockFile interface {
	io.ReaderAt
	io.WriterAt
	syncData() error
	// writeBack starts to send the file to the disk, without a cache flush, which the next sync of any file there supplies.
	writeBack()
	// allocateSpace allocates the first size bytes of the file, which a full file system then cannot refuse to a write.
	allocateSpace(size int64) error
}

type diskFile struct{ *os.File }

func (f diskFile) syncData() error { return atomicfile.SyncData(f.File) }

func (f diskFile) writeBack() {
	_ = atomicfile.CallWithDescriptor(f.File, func(descriptor int) error { return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
}

// allocateSpace checks the free space first, because a failed fallocate keeps all that it could get. Without fallocate, writes extend the file.
func (f diskFile) allocateSpace(size int64) error {
	var file unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Fstat(int(f.Fd()), &file), unix.Fstatfs(int(f.Fd()), &fileSystem)); err != nil {
		return err
	}
	if uint64(max(0, size-file.Blocks*512)) > fileSystem.Bavail*uint64(fileSystem.Bsize) {
		return unix.ENOSPC
	}
	if err := unix.Fallocate(int(f.Fd()), 0, 0, size); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// disableReadahead keeps an unreadable sector from failing the reads of adjacent blocks.
func (f diskFile) disableReadahead() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// writeBlock stores payload, which has at most maxBlockPayloadSize bytes, in the block at offset.
func writeBlock(file io.WriterAt, offset int64, payload []byte) error {
	block := make([]byte, fileBlockSize)
	binary.LittleEndian.PutUint32(block[4:], uint32(len(payload)))
	copy(block[blockHeaderSize:], payload)
	binary.LittleEndian.PutUint32(block, crc32.Checksum(block[4:blockHeaderSize+len(payload)], checksumTable))
	_, err := file.WriteAt(block, offset)
	return err
}

// readBlock returns the payload of the block at offset, or nil if that is missing, unreadable or damaged.
func readBlock(file io.ReaderAt, offset int64) []byte {
	block := make([]byte, fileBlockSize)
	if _, err := file.ReadAt(block, offset); err != nil {
		return nil
	}
	end := blockHeaderSize + min(binary.LittleEndian.Uint32(block[4:]), maxBlockPayloadSize)
	if binary.LittleEndian.Uint32(block) != crc32.Checksum(block[4:end], checksumTable) {
		return nil
	}
	return block[blockHeaderSize:end]
}

func encodeFixedSize(value any) []byte {
	data, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(err)
	}
	return data
}

// decodeFixedSize returns false if data is too short.
func decodeFixedSize(data []byte, value any) bool {
	_, err := binary.Decode(data, binary.LittleEndian, value)
	return err == nil
}
