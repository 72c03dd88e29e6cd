package cli

import (
	"errors"
	"fmt"
	"net"
	"os/user"
	"strconv"

	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

// openAgentListeners also returns the listeners that it opened before an error.
func openAgentListeners(options agentOptions) (listeners []net.Listener, err error) {
	if options.socketPath == "" && options.tcpAddress == "" {
		return nil, newUsageError("--socket and --tcp-listen are both empty")
	}
	if options.socketPath != "" {
		groupID, err := lookupGroupID(options.socketGroup)
		if err != nil {
			return nil, newUsageError("--socket-group: %w", err)
		}
		listener, err := agent.ListenUnix(options.socketPath, groupID)
		if err != nil {
			return nil, fmt.Errorf("--socket: %w", err)
		}
		listeners = append(listeners, listener)
	}
	if options.tcpAddress != "" {
		listener, err := agent.ListenTLS(options.tcpAddress, options.tlsFiles)
		if err != nil {
			return listeners, fmt.Errorf("--tcp-listen: %w", err)
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

// lookupGroupID accepts a name or a number, and returns -1 for an empty name.
func lookupGroupID(name string) (int, error) {
	if name == "" {
		return -1, nil
	}
	if id, err := strconv.ParseUint(name, 10, 31); !errors.Is(err, strconv.ErrSyntax) {
		return int(id), err
	}
	group, err := user.LookupGroup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(group.Gid)
}
