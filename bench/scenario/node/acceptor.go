package node

import (
	"errors"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/config"
)

func startAcceptor(p *process) (func(Command), error) {
	// Without a map file, an acceptor gets its first map from the operator or from its seeds.
	settings, err := acceptornode.LoadConfig(config.Node{
		Name: p.spec.Name, Listen: p.spec.Address.String(), StateDirectory: p.spec.StateDirectory, EphemeralState: p.spec.HasEphemeralState,
		ClusterPublicKey: p.spec.ClusterPublicKey, KeyringFile: p.spec.KeyringFile, Acceptors: p.spec.Acceptors,
	})
	if err != nil {
		return nil, err
	}
	settings.Logger, settings.Platform = p.logger, p.platform
	p.recorder.RecordStart(sharedstate.ReadReferenceClock(), history.HostID(p.spec.Host), history.RoleAcceptor)
	acceptor, err := acceptornode.Start(settings)
	if err != nil {
		return nil, err
	}
	go func() {
		<-acceptor.Done()
		p.exitOnError("run the acceptor", errors.Join(errors.New("it stopped"), acceptor.Close()))
	}()
	return func(Command) {}, nil
}
