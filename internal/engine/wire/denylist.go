package wire

import "github.com/jinhae-cloud/volease/internal/node/keyring"

// denyList holds the servers whose datagrams are dropped. The zero value is empty.
type denyList struct {
	serverIDs map[uint64]bool
	// names is for the servers with the members' keyring.
	names map[string]bool
}

// SetDeniedServers makes Open drop every datagram from the servers with the given names.
func (e *Endpoint) SetDeniedServers(names []string) {
	e.denied = denyList{serverIDs: map[uint64]bool{}, names: map[string]bool{}}
	for _, name := range names {
		e.denied.serverIDs[keyring.ComputeServerID(name)] = true
		e.denied.names[name] = true
	}
}

func (e *Endpoint) isDenied(header *Header) bool {
	switch {
	case len(e.denied.names) == 0:
		return false
	case header.ServerID != 0:
		return e.denied.serverIDs[header.ServerID]
	case e.IsFromReader(header):
		return e.denied.serverIDs[header.ReaderID]
	default:
		return e.denied.names[string(header.Name)]
	}
}
