package wire

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// PathFailure names the UDP ports of a member that do not answer a client. It is part of a report in the control API.
type PathFailure struct {
	Member placement.MemberID `json:"member,string"`
	Ports  []uint16           `json:"ports"`
}
