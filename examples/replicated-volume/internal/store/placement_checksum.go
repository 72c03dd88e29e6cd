package store

import (
	"encoding/json"
	"errors"
	"hash/crc32"
)

// plainPlacementFile is placementFile without its methods.
type plainPlacementFile placementFile

// checkedPlacementFile has no Checksum if an earlier release has written it.
type checkedPlacementFile struct {
	plainPlacementFile
	Checksum *uint32 `json:"checksum"`
}

func (f placementFile) computeChecksum() (uint32, error) {
	encoded, err := json.Marshal(plainPlacementFile(f))
	return crc32.ChecksumIEEE(encoded), err
}

// MarshalJSON adds a checksum. A damaged placement could spread to the other copies, and remove one of them.
func (f placementFile) MarshalJSON() ([]byte, error) {
	checksum, err := f.computeChecksum()
	if err != nil {
		return nil, err
	}
	return json.Marshal(checkedPlacementFile{plainPlacementFile(f), &checksum})
}

// UnmarshalJSON verifies the checksum.
func (f *placementFile) UnmarshalJSON(data []byte) error {
	var checked checkedPlacementFile
	if err := json.Unmarshal(data, &checked); err != nil {
		return err
	}
	*f = placementFile(checked.plainPlacementFile)
	f.needsChecksum = checked.Checksum == nil
	checksum, err := f.computeChecksum()
	if err == nil && f.Format == placementFormat && checked.Checksum != nil && *checked.Checksum != checksum {
		return errors.New("the placement does not match its checksum")
	}
	return err
}
