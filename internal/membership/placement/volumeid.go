package placement

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// VolumeIDVersion is the version of the volume ID format.
const VolumeIDVersion = 1

// VolumeIDPrefix begins every volume ID.
const VolumeIDPrefix = "vl1."

// MaxVolumeNameLength is the limit on a volume's name, in bytes.
const MaxVolumeNameLength = 255

// The text of an ID is VolumeIDPrefix, the escaped name, "." and the suffix in base 32.
// The suffix is the cluster tag, the home label, the random part and a CRC-32C of the name
// and the preceding suffix bytes.
const (
	homeOffset     = 4
	randomOffset   = 6
	checksumOffset = 16
	suffixSize     = 20
	suffixLength   = suffixSize * 8 / 5

	// MaxVolumeIDLength is the length of the longest volume ID, in bytes.
	MaxVolumeIDLength = len(VolumeIDPrefix) + 3*MaxVolumeNameLength + 1 + suffixLength
)

var (
	suffixEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

// Errors about volume IDs.
var (
	ErrInvalidVolumeID = errors.New("invalid volume ID")
	ErrOtherCluster    = errors.New("volume ID belongs to another cluster")
	ErrUnknownHome     = errors.New("unknown home")
)

// VolumeKey is the lease key of a volume: the first 96 bits of the SHA-256 of its ID's text.
type VolumeKey [12]byte

// MarshalText implements encoding.TextMarshaler.
func (k VolumeKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *VolumeKey) UnmarshalText(text []byte) error {
	if expected := hex.EncodedLen(len(k)); len(text) != expected {
		return fmt.Errorf("volume key has %d digits, expected %d", len(text), expected)
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// VolumeRef is a resolved volume ID. In a result of Map.Resolve, Cell is the home cell, which no move changes.
type VolumeRef struct {
	Key  VolumeKey
	Cell CellID
}

// VolumeID identifies a volume for its whole life. IDs are comparable. The text of an ID
// consists of ASCII letters, digits, ".", "-" and "_", so it needs no quoting in a shell or
// a URL. The zero value is not a valid ID.
type VolumeID struct {
	text       string
	key        VolumeKey
	cellHash   uint32
	clusterTag [homeOffset]byte
	homeLabel  uint16
}

// String returns the text of the ID, which ParseVolumeID accepts.
func (id VolumeID) String() string { return id.text }

// GetVolumeKey returns the lease key of id. It is no method, because VolumeID is public API.
func GetVolumeKey(id VolumeID) VolumeKey { return id.key }

// IsZero reports whether id is the zero value.
func (id VolumeID) IsZero() bool { return id.text == "" }

// Name returns the name that the ID was generated with.
func (id VolumeID) Name() string { return string(AppendVolumeName(make([]byte, 0, 64), id.text)) }

// AppendVolumeName appends the name in the text of an ID to name, without verifying that ID.
func AppendVolumeName(name []byte, idText string) []byte {
	escaped, _, _ := strings.Cut(strings.TrimPrefix(idText, VolumeIDPrefix), ".")
	return unescapeName(name, escaped)
}

// CutVolumeID returns the first word of text if it has the form of an ID, which it does not verify, and otherwise "".
func CutVolumeID(text string) (idText, rest string) {
	afterPrefix, hasPrefix := strings.CutPrefix(text, VolumeIDPrefix)
	_, afterName, hasName := strings.Cut(afterPrefix, ".")
	if !hasPrefix || !hasName || len(afterName) < suffixLength {
		return "", text
	}
	if rest = afterName[suffixLength:]; rest != "" && (isUnescaped(rest[0]) || rest[0] == '.' || rest[0] == '_') {
		return "", text
	}
	return text[:len(text)-len(rest)], rest
}

// FormatSuffixStart returns the text that follows the name in every ID of cluster.
func FormatSuffixStart(cluster ClusterID) string {
	return "." + suffixEncoding.EncodeToString(cluster[:homeOffset])[:homeOffset*8/5]
}

// MarshalText implements encoding.TextMarshaler.
func (id VolumeID) MarshalText() ([]byte, error) { return []byte(id.text), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text yields the zero value.
func (id *VolumeID) UnmarshalText(text []byte) (err error) {
	*id = VolumeID{}
	if len(text) > 0 {
		*id, err = ParseVolumeID(string(text))
	}
	return err
}

// ParseVolumeID parses the text of an ID, ignoring surrounding whitespace. Its errors wrap
// ErrInvalidVolumeID.
func ParseVolumeID(text string) (VolumeID, error) {
	text = strings.TrimSpace(text)
	newError := func(cause string) error { return fmt.Errorf("%w %.100q: %s", ErrInvalidVolumeID, text, cause) }
	if !strings.HasPrefix(text, VolumeIDPrefix) {
		return VolumeID{}, newError(`an ID starts with "` + VolumeIDPrefix + `"; pass the generated ID, not the volume's name`)
	}
	separatorIndex := len(text) - suffixLength - 1
	if len(text) > MaxVolumeIDLength || separatorIndex <= len(VolumeIDPrefix) || text[separatorIndex] != '.' {
		return VolumeID{}, newError("the ID is truncated or has extra characters")
	}
	var suffix [suffixSize]byte
	_, err := suffixEncoding.Decode(suffix[:], []byte(text[separatorIndex+1:]))
	name := unescapeName(make([]byte, 0, 64), text[len(VolumeIDPrefix):separatorIndex])
	// Comparing with a fresh encoding verifies the checksum and refuses every second
	// spelling, which would be a second lease key for the same volume.
	canonical := appendSuffix(appendHead(make([]byte, 0, 128), name), crc32.Checksum(name, checksumTable), &suffix)
	if err != nil || string(canonical) != text || len(name) > MaxVolumeNameLength || !utf8.Valid(name) {
		return VolumeID{}, newError("the checksum does not match")
	}
	return newVolumeID(canonical, suffix, sha256.Sum256(canonical)), nil
}

// GenerateVolumeID returns a new ID whose home is the pod or the two pods of
// replicaLocations. If they span more pods, the home is the first two. Volumes whose
// replicas are in the same two racks get the same cell. random is normally crypto/rand.Reader.
func (m *Map) GenerateVolumeID(name string, replicaLocations []string, random io.Reader) (VolumeID, error) {
	return m.buildVolumeID(name, replicaLocations, random, m.selectCells)
}

func (m *Map) buildVolumeID(name string, replicaLocations []string, random io.Reader, selectCells func(label int, locations []string) []CellID) (VolumeID, error) {
	if len(name) == 0 || len(name) > MaxVolumeNameLength {
		return VolumeID{}, fmt.Errorf("volume name has %d bytes, expected 1 to %d", len(name), MaxVolumeNameLength)
	}
	if !utf8.ValidString(name) {
		return VolumeID{}, fmt.Errorf("volume name %q is not valid UTF-8", name)
	}
	label, err := m.selectHome(replicaLocations)
	if err != nil {
		return VolumeID{}, err
	}
	var suffix [suffixSize]byte
	copy(suffix[:homeOffset], m.ClusterID[:])
	binary.BigEndian.PutUint16(suffix[homeOffset:], uint16(label)) // MaxPodCount bounds label
	if _, err := io.ReadFull(random, suffix[randomOffset:checksumOffset]); err != nil {
		return VolumeID{}, fmt.Errorf("read the random part of a volume ID: %w", err)
	}
	return searchVolumeID([]byte(name), suffix, &m.Homes[label], selectCells(label, replicaLocations)), nil
}

// DeriveVolumeID returns an ID that depends only on the cluster, name, idempotencyKey and the pods of replicaLocations,
// whose order does not matter. They may be omitted if the map has one home. The cell is random, because that of two racks changes with the map.
// It refuses a pod without acceptors: a home's label never changes, but the pod that serves another does.
func (m *Map) DeriveVolumeID(name string, replicaLocations []string, idempotencyKey string) (VolumeID, error) {
	switch {
	case idempotencyKey == "":
		return VolumeID{}, errors.New("the idempotency key is empty")
	case len(replicaLocations) == 0 && len(m.Homes) > 1:
		return VolumeID{}, errors.New("an idempotency key needs the replica locations, because a default would differ between hosts")
	case len(replicaLocations) == 0:
		replicaLocations = []string{m.Acceptors[0].Location}
	}
	replicaLocations = slices.Sorted(slices.Values(replicaLocations))
	for _, location := range replicaLocations {
		if servingPod, isKnown := m.findServingPod(location); isKnown && servingPod != location && servingPod != GetPod(location) {
			// The error names the whole home: a replacement of only one location can change which two pods sort first.
			label, err := m.selectHome(replicaLocations)
			if err != nil {
				return VolumeID{}, err
			}
			return VolumeID{}, fmt.Errorf("the pod of replica location %q has no acceptors, so the ID of an idempotency key would change with the pod that serves it; "+
				"unless the key was used while another pod served it or while it had acceptors, replace all replica locations by %q", location, m.Homes[label].Pods)
		}
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "idempotency %x %x %x", m.ClusterID[:], name, idempotencyKey))
	return m.buildVolumeID(name, replicaLocations, bytes.NewReader(digest[:]), func(int, []string) []CellID { return nil })
}

// searchVolumeID increments the random part of suffix until the ID hashes to one of cells. If there
// are none, it returns the first ID.
func searchVolumeID(name []byte, suffix [suffixSize]byte, home *Home, cells []CellID) VolumeID {
	head := appendHead(make([]byte, 0, len(VolumeIDPrefix)+3*len(name)+1+suffixLength), name)
	nameChecksum := crc32.Checksum(name, checksumTable)
	counter := suffix[checksumOffset-4 : checksumOffset]
	for {
		text := appendSuffix(head, nameChecksum, &suffix)
		digest := sha256.Sum256(text)
		if len(cells) == 0 || slices.Contains(cells, home.selectCell(getCellHash(digest))) {
			return newVolumeID(text, suffix, digest)
		}
		binary.BigEndian.PutUint32(counter, binary.BigEndian.Uint32(counter)+1)
	}
}

// HasLocation reports whether location is a pod of m, or a rack in one.
func (m *Map) HasLocation(location string) bool {
	_, isKnown := m.findServingPod(location)
	return isKnown
}

// CheckReplicaLocations returns the error that GenerateVolumeID would return for replicaLocations.
func (m *Map) CheckReplicaLocations(replicaLocations []string) error {
	_, err := m.selectHome(replicaLocations)
	return err
}

func (m *Map) selectHome(replicaLocations []string) (label int, err error) {
	if len(replicaLocations) == 0 {
		return 0, errors.New("a volume needs at least one replica location")
	}
	var first, second string
	for i, location := range replicaLocations {
		if err := ValidateLocation(location); err != nil {
			return 0, fmt.Errorf("replica location: %w", err)
		}
		pod, found := m.findServingPod(location)
		switch {
		case !found:
			return 0, fmt.Errorf("%w: replica location %q is in none of the %d pods of map version %d, such as %q",
				ErrUnknownHome, location, len(m.Pods), m.Version, m.Pods[0].Name)
		case i == 0:
			first, second = pod, pod
		case first == second:
			second = pod
		}
	}
	label, found := m.index.homes[makeHomeKey(first, second)]
	if !found {
		return 0, fmt.Errorf("%w: map version %d has no home for the pods %q and %q", ErrUnknownHome, m.Version, first, second)
	}
	return label, nil
}

// Resolve returns the lease key and the home cell of id. ErrUnknownHome can mean that id was
// generated with a newer map.
func (m *Map) Resolve(id VolumeID) (VolumeRef, error) {
	switch {
	case id.IsZero():
		return VolumeRef{}, fmt.Errorf("%w: the ID is empty", ErrInvalidVolumeID)
	case id.clusterTag != [homeOffset]byte(m.ClusterID[:]):
		return VolumeRef{}, fmt.Errorf("%w: %s", ErrOtherCluster, id.text)
	case int(id.homeLabel) >= len(m.Homes):
		return VolumeRef{}, fmt.Errorf("%w: map version %d lacks home %d of volume %s", ErrUnknownHome, m.Version, id.homeLabel, id.text)
	}
	return VolumeRef{Key: id.key, Cell: m.Homes[id.homeLabel].selectCell(id.cellHash)}, nil
}

func (h *Home) selectCell(cellHash uint32) CellID {
	return h.FirstCell + CellID(cellHash%uint32(h.CellCount))
}

// getCellHash returns bits that are not in the key, so the keys of one cell stay uniform in hash tables.
func getCellHash(digest [sha256.Size]byte) uint32 {
	return binary.BigEndian.Uint32(digest[len(VolumeKey{}):])
}

// newVolumeID takes the SHA-256 digest of text.
func newVolumeID(text []byte, suffix [suffixSize]byte, digest [sha256.Size]byte) VolumeID {
	return VolumeID{
		text:       string(text),
		key:        VolumeKey(digest[:]),
		cellHash:   getCellHash(digest),
		clusterTag: [homeOffset]byte(suffix[:]),
		homeLabel:  binary.BigEndian.Uint16(suffix[homeOffset:]),
	}
}

func isUnescaped(c byte) bool {
	return c == '-' || '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
}

// appendHead appends the text of an ID up to its suffix.
func appendHead(text, name []byte) []byte {
	text = append(text, VolumeIDPrefix...)
	for i, c := range name {
		if isUnescaped(c) {
			text = append(text, c)
		} else {
			text = hex.AppendEncode(append(text, '_'), name[i:i+1])
		}
	}
	return append(text, '.')
}

// appendSuffix recomputes the checksum in suffix, and appends the text of suffix to head.
func appendSuffix(head []byte, nameChecksum uint32, suffix *[suffixSize]byte) []byte {
	binary.BigEndian.PutUint32(suffix[checksumOffset:], crc32.Update(nameChecksum, checksumTable, suffix[:checksumOffset]))
	return suffixEncoding.AppendEncode(head, suffix[:])
}

// unescapeName appends escaped to name, with each "_" and two hexadecimal digits replaced
// by that byte.
func unescapeName(name []byte, escaped string) []byte {
	for i := 0; i < len(escaped); i++ {
		if escaped[i] == '_' && i+2 < len(escaped) {
			if decoded, err := hex.AppendDecode(name, []byte(escaped[i+1:i+3])); err == nil {
				name, i = decoded, i+2
				continue
			}
		}
		name = append(name, escaped[i])
	}
	return name
}
