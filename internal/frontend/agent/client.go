package agent

import (
	"context"
	"net"
	"net/http"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// NewUnixClient returns a client of the agent whose socket is at path. It uses HTTP/2.
func NewUnixClient(path string, options ...connect.ClientOption) voleasev1.AgentServiceClient {
	transport := &http.Transport{
		Protocols: &http.Protocols{},
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", path)
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return voleasev1.NewAgentServiceClient(&http.Client{Transport: transport}, "http://localhost", options...)
}
