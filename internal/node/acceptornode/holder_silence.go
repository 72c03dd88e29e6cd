package acceptornode

import (
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// addHolderSilence adds row to the control.HolderSilences of its server. m may be nil.
func addHolderSilence(census control.Census, row acceptor.CensusRow, m *placement.Map) {
	if m == nil || row.SilentFor >= control.ComputeSuccessorRenewalDelay(m) {
		return
	}
	name := strings.Map(replaceUnprintable, row.Server)
	server := census[name]
	switch {
	case row.OverdueCount > 0 || row.IsGenerationRelease:
		server.FailedHolders = append(server.FailedHolders, control.FailedHolder{Cell: row.Cell, SilentFor: row.SilentFor, IsRelease: row.IsGenerationRelease})
	case row.SettledCount > 0:
		if server.SilentForByProcess == nil {
			server.SilentForByProcess = map[wire.NodeID]time.Duration{}
		}
		server.SilentForByProcess[row.Process] = row.SilentFor
	}
	census[name] = server
}
