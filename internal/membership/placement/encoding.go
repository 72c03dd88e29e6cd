package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Each version of the map encoding appends to the previous one. A map has the lowest version that can
// represent it, so that a stored map keeps its hash.
const (
	baseMapFormatVersion = 1
	// historyMapFormatVersion appends the deny list and the History.
	historyMapFormatVersion = 2
	// plannedMapFormatVersion appends each cell's PlannedMembers.
	plannedMapFormatVersion = 3
	// MapFormatVersion is the newest version, which has the Membership and the Forwarding instead of PlannedMembers.
	MapFormatVersion = 4
)

func (m *Map) selectFormatVersion() byte {
	switch {
	case !m.IsLegacy():
		return MapFormatVersion
	case m.HasPlannedMembers():
		return plannedMapFormatVersion
	case len(m.DeniedServers) == 0 && m.History.isZero():
		return baseMapFormatVersion
	}
	return historyMapFormatVersion
}

// HasBaseFormat reports whether m is encoded in map format 1.
func (m *Map) HasBaseFormat() bool { return m.selectFormatVersion() == baseMapFormatVersion }

// mapMagic starts every encoded map. The format version follows it. Integers are unsigned
// varints, strings have a length prefix, and pods and members are indexes into their lists.
const mapMagic = "VLMAP"

// ComputeHash returns the SHA-256 of the map's encoding, without the signature.
func (m *Map) ComputeHash() [sha256.Size]byte {
	if m.index.decodedHash != nil {
		return *m.index.decodedHash
	}
	return sha256.Sum256(m.encode())
}

func (m *Map) encode() []byte {
	var e encoder
	formatVersion := m.selectFormatVersion()
	e.data = append([]byte(mapMagic), formatVersion)
	e.data = append(append(e.data, m.ClusterID[:]...), m.PreviousHash[:]...)
	e.writeUint(m.Version)
	for _, duration := range []time.Duration{m.Timing.LeaseDuration, m.Timing.RenewInterval, m.Timing.MaxLeaseDuration} {
		e.writeUint(uint64(duration))
	}
	e.writeInt(len(m.Acceptors))
	for _, acceptor := range m.Acceptors {
		e.writeAcceptor(acceptor)
	}
	podIndexes := make(map[string]int, len(m.Pods))
	e.writeInt(len(m.Pods))
	for i, pod := range m.Pods {
		podIndexes[pod.Name] = i
		e.writeString(pod.Name)
		e.writeString(pod.ServedBy)
	}
	e.writeInt(len(m.Homes))
	for _, home := range m.Homes {
		e.writeInt(len(home.Pods))
		for _, pod := range home.Pods {
			e.writeInt(podIndexes[pod])
		}
		e.writeInt(home.CellCount)
	}
	writeMembers := func(members []MemberID) {
		e.writeInt(len(members))
		for _, id := range members {
			e.writeInt(m.index.acceptors[id])
		}
	}
	e.writeInt(len(m.Cells))
	for _, cell := range m.Cells {
		e.writeUint(cell.Epoch)
		writeMembers(cell.Members)
		writeMembers(cell.NextMembers)
	}
	if formatVersion == baseMapFormatVersion {
		return e.data
	}
	e.writeInt(len(m.DeniedServers))
	for _, name := range m.DeniedServers {
		e.writeString(name)
	}
	e.writeHistory(m.History)
	if formatVersion == MapFormatVersion {
		e.writeMembership(m)
		for _, cell := range m.Cells {
			e.writeUint(cell.PreviousEpoch)
		}
		e.writeForwarding(&m.Forwarding)
	}
	if formatVersion == plannedMapFormatVersion {
		for _, cell := range m.Cells {
			writeMembers(cell.PlannedMembers)
		}
	}
	return e.data
}

type encoder struct{ data []byte }

func (e *encoder) writeUint(value uint64) { e.data = binary.AppendUvarint(e.data, value) }

func (e *encoder) writeInt(value int) { e.writeUint(uint64(value)) }

func (e *encoder) writeString(value string) {
	e.writeInt(len(value))
	e.data = append(e.data, value...)
}

func (e *encoder) writeAcceptor(acceptor Acceptor) {
	address, _ := acceptor.Address.MarshalBinary() // never fails
	for _, field := range []string{acceptor.Name, string(address), acceptor.Location, acceptor.Host} {
		e.writeString(field)
	}
}

// HasMapPrefix reports whether data, which may be truncated or damaged, starts like a map of the cluster clusterID.
func HasMapPrefix(data []byte, clusterID ClusterID) bool {
	if len(data) <= len(mapMagic)+len(clusterID) {
		return strings.HasPrefix(mapMagic, string(data[:min(len(data), len(mapMagic))]))
	}
	return checkMapHeader(data) == nil && ClusterID(data[len(mapMagic)+1:]) == clusterID
}

// checkMapHeader distinguishes other files and other format versions from damaged maps.
func checkMapHeader(data []byte) error {
	if len(data) <= len(mapMagic) || string(data[:len(mapMagic)]) != mapMagic {
		return errors.New("data is not a cluster map")
	}
	if version := data[len(mapMagic)]; version < baseMapFormatVersion || version > MapFormatVersion {
		return fmt.Errorf("map format version %d is not supported; this build reads versions up to %d", version, MapFormatVersion)
	}
	return nil
}

// decodeMap is the inverse of encode. data has passed checkMapHeader.
func decodeMap(data []byte) (*Map, error) {
	d := &decoder{data: data[len(mapMagic)+1:]}
	m := &Map{index: mapIndex{decodedHash: new(sha256.Sum256(data))}}
	copy(m.ClusterID[:], d.readBytes(len(m.ClusterID)))
	copy(m.PreviousHash[:], d.readBytes(len(m.PreviousHash)))
	m.Version = d.readUint()
	for _, duration := range []*time.Duration{&m.Timing.LeaseDuration, &m.Timing.RenewInterval, &m.Timing.MaxLeaseDuration} {
		*duration = time.Duration(d.readUint())
	}
	m.Acceptors = readList(d, MaxAcceptorCount, d.readAcceptor)
	m.Pods = readList(d, MaxPodCount, d.readPod)
	m.Homes = readList(d, MaxCellCount, func() Home {
		pods := readList(d, 2, func() string { return readReference(d, m.Pods).Name })
		return Home{Pods: pods, CellCount: d.readInt(MaxCellCount)}
	})
	readMember := func() MemberID { return readReference(d, m.Acceptors).ID }
	m.Cells = readList(d, MaxCellCount, func() Cell {
		return Cell{Epoch: d.readUint(), Members: readList(d, MaxCellSize, readMember), NextMembers: readList(d, MaxCellSize, readMember)}
	})
	formatVersion := data[len(mapMagic)]
	if formatVersion > baseMapFormatVersion {
		m.DeniedServers = readList(d, MaxDeniedServerCount, d.readString)
		m.History = d.readHistory()
	}
	if formatVersion == MapFormatVersion {
		m.Membership = d.readMembership(m.Acceptors)
		for id := range m.Cells {
			m.Cells[id].PreviousEpoch = d.readUint()
		}
		m.Forwarding = d.readForwarding()
	}
	nextCell := 0
	for label := range m.Homes {
		nextCell = m.skipTransitCells(nextCell)
		m.Homes[label].FirstCell = CellID(nextCell)
		nextCell += m.Homes[label].CellCount
	}
	if formatVersion == plannedMapFormatVersion {
		for id := range m.Cells {
			m.Cells[id].PlannedMembers = readList(d, MaxCellSize, readMember)
		}
	}
	if d.hasFailed || len(d.data) > 0 || formatVersion != m.selectFormatVersion() {
		return nil, errors.New("map encoding is malformed")
	}
	if err := m.seal(); err != nil {
		return nil, err
	}
	return m, nil
}

// decoder returns zero values after its first failure.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) setFailed() { d.data, d.hasFailed = nil, true }

func (d *decoder) readBytes(size int) []byte {
	if size > len(d.data) {
		d.setFailed()
		return nil
	}
	value := d.data[:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readUint() uint64 {
	value, size := binary.Uvarint(d.data)
	// A padded varint would give one map two encodings, and so two hashes.
	if size <= 0 || (size > 1 && d.data[size-1] == 0) {
		d.setFailed()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readInt(maxValue int) int {
	value := d.readUint()
	if value > uint64(maxValue) {
		d.setFailed()
		return 0
	}
	return int(value)
}

func (d *decoder) readString() string { return string(d.readBytes(d.readInt(len(d.data)))) }

func (d *decoder) readPod() Pod { return Pod{Name: d.readString(), ServedBy: d.readString()} }

func (d *decoder) readAcceptor() Acceptor {
	acceptor := Acceptor{Name: d.readString()}
	if acceptor.Address.UnmarshalBinary(d.readBytes(d.readInt(len(d.data)))) != nil {
		d.setFailed()
	}
	acceptor.Location, acceptor.Host = d.readString(), d.readString()
	acceptor.ID = ComputeMemberID(acceptor.Name, acceptor.Address)
	return acceptor
}

func readList[T any](d *decoder, maxLength int, readItem func() T) []T {
	length := d.readInt(min(maxLength, len(d.data)))
	if length == 0 {
		return nil
	}
	items := make([]T, length)
	for i := range items {
		items[i] = readItem()
	}
	return items
}

// readReference reads an index and returns that element of items.
func readReference[T any](d *decoder, items []T) *T {
	index := d.readUint()
	if index >= uint64(len(items)) {
		d.setFailed()
		return new(T)
	}
	return &items[index]
}
