package placement

import (
	"fmt"
	"slices"
)

// MaxDeniedServerCount bounds Map.DeniedServers.
const MaxDeniedServerCount = 16384

// IsServerDenied reports whether the server called name is on the deny list.
func (m *Map) IsServerDenied(name string) bool {
	_, found := slices.BinarySearch(m.DeniedServers, name)
	return found
}

func (m *Map) validateDeniedServers() error {
	if len(m.DeniedServers) > MaxDeniedServerCount {
		return fmt.Errorf("the deny list has %d servers, the limit is %d", len(m.DeniedServers), MaxDeniedServerCount)
	}
	for index, name := range m.DeniedServers {
		if err := ValidateNodeName(name); err != nil {
			return fmt.Errorf("denied server: %w", err)
		}
		if index > 0 && name <= m.DeniedServers[index-1] {
			return fmt.Errorf("denied server %q is not in ascending order", name)
		}
	}
	return nil
}
