package placement

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Length limits, in bytes.
const (
	MaxNodeNameLength = 63
	MaxHostLength     = 253
	MaxLocationLength = 255
)

// ValidateNodeName checks the name of a storage server or an acceptor: 1 to
// MaxNodeNameLength bytes of printable UTF-8 without whitespace.
func ValidateNodeName(name string) error {
	return validateLabel(name, MaxNodeNameLength)
}

// ValidateLocation checks that location has the form [zone/][pod/]rack.
func ValidateLocation(location string) error {
	if err := validateLabel(location, MaxLocationLength); err != nil {
		return err
	}
	if strings.Count(location, "/") > 2 || strings.Contains(location, "//") ||
		location[0] == '/' || location[len(location)-1] == '/' {
		return fmt.Errorf("%q does not have the form [zone/][pod/]rack", location)
	}
	return nil
}

func validateLabel(label string, maxLength int) error {
	switch {
	case label == "":
		return errors.New("value is missing")
	case len(label) > maxLength:
		return fmt.Errorf("%.40q... has %d bytes, the limit is %d", label, len(label), maxLength)
	case !utf8.ValidString(label):
		return fmt.Errorf("%q is not valid UTF-8", label)
	case strings.ContainsFunc(label, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }):
		return fmt.Errorf("%q contains whitespace or a control character", label)
	}
	return nil
}

// GetPod returns the pod of location, including its zone: "a/p0" for "a/p0/r3". Locations
// without a pod level all belong to the pod "".
func GetPod(location string) string {
	return location[:max(0, strings.LastIndexByte(location, '/'))]
}

// GetZone returns the zone of location: "a" for "a/p0/r3", and "" if it has no zone level.
func GetZone(location string) string { return GetPod(GetPod(location)) }

// CheckNodeLocation refuses a location that can never select a pod of m, because it has another number of levels than the
// acceptors'. It accepts an empty location, a pod that m does not have yet, and anything if m has no pod level.
func (m *Map) CheckNodeLocation(location string) error {
	if _, isServed := m.findServingPod(location); isServed || location == "" {
		return nil
	}
	for _, acceptor := range m.Acceptors {
		if levelCount := strings.Count(acceptor.Location, "/"); levelCount == 0 || levelCount == strings.Count(location, "/") {
			return nil
		}
	}
	return fmt.Errorf("%q has another number of levels than the acceptors' locations, such as %q", location, m.Acceptors[0].Location)
}
