package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrChecksum means that a sector does not hold what was last written to it.
var ErrChecksum = errors.New("the data does not match its checksum")

// DamageError describes the first run of sectors that a call could not read. Overwriting them repairs them.
type DamageError struct {
	Offset, Size int64
	// Err is ErrChecksum, or the disk's error.
	Err error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("cannot read %d bytes at offset %d: %v", e.Size, e.Offset, e.Err)
}

func (e *DamageError) Unwrap() error { return e.Err }

// findDamage returns a *DamageError for the first run of the units from offset on for which check fails, or nil.
func findDamage(unitCount int, offset, unitSize int64, check func(index int) error) error {
	for first := range unitCount {
		if err := check(first); err != nil {
			end := first + 1
			for end < unitCount && check(end) != nil {
				end++
			}
			return &DamageError{Offset: offset + int64(first)*unitSize, Size: int64(end-first) * unitSize, Err: err}
		}
	}
	return nil
}

func getSector(sectors []byte, index int) []byte { return sectors[index*SectorSize:][:SectorSize] }

// readCommitted reports whether it has filled sectors with the data of finished writes.
func (f *File) readCommitted(sectors []byte, offset int64) bool {
	if readAt(f.data, sectors, offset) != nil {
		return false
	}
	entries, err := f.checksums.readEntries(len(sectors), offset)
	return err == nil && slices.Equal(entries, computeEntries(sectors))
}

// readDamaged finds unreadable sectors before it takes writeMutex, because a disk can take many seconds to fail a read.
func (f *File) readDamaged(sectors []byte, offset int64) error {
	err := f.readBlocks(sectors, offset)
	for lastOffset := int64(-1); err != nil; {
		damage, isDamage := errors.AsType[*DamageError](err)
		if !isDamage || damage.Offset <= lastOffset || !f.zeroUnallocatedBlocks(damage) {
			return err
		}
		lastOffset, err = damage.Offset, f.readBlocks(sectors, offset)
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.readAndCommit(sectors, offset)
}

// readBlocks returns a *DamageError with whole blocks, because only their replacement repairs an unreadable sector.
func (f *File) readBlocks(sectors []byte, offset int64) error {
	start, end := offset/blockSize*blockSize, offset+int64(len(sectors))
	err := findDamage(int((end-start+blockSize-1)/blockSize), start, blockSize, func(index int) error {
		blockOffset := start + int64(index)*blockSize
		readOffset := max(offset, blockOffset)
		_, err := f.data.ReadAt(sectors[readOffset-offset:min(end, blockOffset+blockSize)-offset], readOffset)
		return err
	})
	if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
		damage.Size = min(damage.Size, f.Size()-damage.Offset)
	}
	return err
}

// readAndCommit accepts either outcome of an interrupted write, and from then on only that one. The caller holds writeMutex.
func (f *File) readAndCommit(sectors []byte, offset int64) error {
	if err := f.readBlocks(sectors, offset); err != nil {
		return err
	}
	stored, err := f.checksums.readEntries(len(sectors), offset)
	if err != nil {
		return &DamageError{Offset: offset, Size: int64(len(sectors)), Err: err}
	}
	actual := computeEntries(sectors)
	err = findDamage(len(actual), offset, SectorSize, func(index int) error { return stored[index].check(actual[index].current) })
	if err != nil || slices.Equal(stored, actual) {
		return err
	}
	return f.commitWithTags(actual, offset)
}

// Restore overwrites the damaged sectors with data from any source, if it matches their stored checksums.
func (f *File) Restore(damage *DamageError, data []byte) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	stored, err := f.checksums.readEntries(int(damage.Size), damage.Offset)
	if err != nil {
		return err
	}
	// An entry may be erased or outdated, so it alone is no reason to replace readable data.
	mayBeOutdated := errors.Is(damage, ErrChecksum) && !f.hasMatchingTags(stored, damage.Offset)
	if mayBeOutdated || !slices.Equal(stored, computeEntries(data)) {
		return ErrChecksum
	}
	return f.writeSectors(data[:damage.Size], damage.Offset)
}

// writeSectors checks the content first too, because a write would hide a rollback. The caller holds writeMutex.
func (f *File) writeSectors(sectors []byte, offset int64) error {
	if err := f.updateIntegrity(f.checkContent()); err != nil {
		return err
	}
	err := f.writeWithChecksums(sectors, offset)
	if err != nil {
		err = errors.Join(err, dropPageCache(f.data), dropPageCache(f.checksums.file))
	}
	return cmp.Or(f.CheckOnDisk(), err)
}

// writeWithChecksums keeps every sector readable through a crash: until the data is durable, its entry accepts both
// the old and the new data. If a read error hides the old checksum, the entry stays until then, because the error may be transient.
func (f *File) writeWithChecksums(sectors []byte, offset int64) error {
	committed := computeEntries(sectors)
	pending, _ := f.checksums.readEntries(len(sectors), offset) // An error gives none.
	for index, old := range pending {
		if previous, err := f.resolveEntry(old, offset+int64(index)*SectorSize); err == nil {
			pending[index] = entry{current: committed[index].current, previous: previous}
		}
	}
	if err := f.checksums.beginWrite(pending, offset); err != nil {
		return err
	}
	if _, err := f.data.WriteAt(sectors, offset); err != nil {
		return err
	}
	return f.commitWithTags(committed, offset)
}

// resolveEntry returns the checksum of stored that is valid for the sector at offset.
func (f *File) resolveEntry(stored entry, offset int64) (uint64, error) {
	if stored.current == stored.previous {
		return stored.current, nil
	}
	sector := make([]byte, SectorSize)
	if err := readAt(f.data, sector, offset); err != nil || computeChecksum(sector) == stored.previous {
		return stored.previous, err
	}
	return stored.current, nil
}
