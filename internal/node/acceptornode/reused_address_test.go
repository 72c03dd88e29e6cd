package acceptornode

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// startOccupant replaces the first node with another program at its address.
type startOccupant func(c *testCluster)

func makeWebServer(statusCode int) startOccupant {
	return func(c *testCluster) {
		c.stopNodes(0)
		listener, err := net.Listen("tcp", c.configs[0].Address.String())
		requireNoError(c.t, err)
		server := &httptest.Server{Listener: listener, Config: &http.Server{
			ReadHeaderTimeout: waitTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) }),
		}}
		server.Start()
		c.t.Cleanup(server.Close)
	}
}

func makeAcceptorWithOtherKey(cluster placement.ClusterID) startOccupant {
	return func(c *testCluster) {
		c.configs[0].Keyring, c.configs[0].StateDirectory = keyring.Generate(cluster), c.t.TempDir()
		c.restartNode(0)
	}
}

func TestAcceptorIsReplacedIfAnotherProgramHasItsAddress(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		start startOccupant
		// isLost is false for an acceptor that may still vote for servers with its key.
		isLost bool
	}{
		"web server":                  {makeWebServer(http.StatusNotFound), true},
		"web server with a password":  {makeWebServer(http.StatusUnauthorized), true},
		"acceptor of another cluster": {makeAcceptorWithOtherKey(placement.ClusterID{2}), true},
		"acceptor with another key":   {makeAcceptorWithOtherKey(placement.ClusterID{1}), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterOfSize(t, 6, placement.Topology{Timing: testTiming, CellsPerPod: 1})
			c.enrolNodes()
			test.start(c)
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			isExcluded, repairing := false, c.operator
			repairing.ReplaceAfter, repairing.OnPass = time.Millisecond, func(pass operator.Pass) {
				if isExcluded = len(pass.Step.Excluded) == 1; isExcluded {
					cancel()
				}
			}
			if repairing.Run(ctx); !isExcluded {
				t.Fatal("the controller has not excluded the acceptor")
			}
			if test.isLost {
				_, err := c.operator.Recover(t.Context(), []placement.MemberID{c.first.Acceptors[0].ID})
				requireNoError(t, err)
			}
		})
	}
}
