package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
)

// DefaultPeerTimeout is the default of Config.PeerTimeout.
const DefaultPeerTimeout = time.Second

const (
	// pairServer is the name of the server behind Config.Peer.
	pairServer = "Config.Peer"
	// bytesPerPeerTimeout is the size of a write for which its deadline grows by one Config.PeerTimeout.
	bytesPerPeerTimeout = 8 << 20
)

var errNoCopyID = errors.New("the other copy reports no ID; upgrade it")

// Config describes one copy of a pair, for Open.
type Config struct {
	Client *volease.Client
	// Volume, Directory, IsCopied and Options are as in CopyConfig.
	Volume    volease.VolumeID
	Directory string
	IsCopied  bool
	Options   []volease.AcquireOption
	Peer      Peer
	// Resynchronize is CopyConfig.Resynchronize for the whole volume. It must also return when the other copy stops answering.
	Resynchronize func(ctx context.Context, session Session) error
	// PeerTimeout is how long a write waits for the other copy before this one continues alone. It waits that long again
	// for each 8 MiB. Peer.OpenSession and Peer.AdoptGeneration, which take up to two syncs, get twice as long.
	PeerTimeout time.Duration
	// DiskTimeout and Logger are as in HostConfig.
	DiskTimeout time.Duration
	Logger      *slog.Logger
}

// Peer carries calls to the methods of the same names of the other Copy. It must not cache their results, and
// every call, also for data, must name the volume and the calling process. The receiver refuses the calls for another
// volume, and its own. No call may time out before the deadline of ctx. Session.ID can have up to 64 KiB.
type Peer interface {
	GetGeneration(ctx context.Context) (volease.Generation, error)
	OpenSession(ctx context.Context, token uint64) (Session, error)
	AdoptGeneration(ctx context.Context, session Session, generation volease.Generation) error
}

// Open is Host.OpenCopy for a copy with one peer and a Host of its own, which stores the state in config.Directory.
func Open(config Config) (*Copy, error) {
	if config.Client == nil || config.Peer == nil || config.Resynchronize == nil {
		return nil, errors.New("replica: Config.Client, Config.Peer and Config.Resynchronize are required")
	}
	host, err := openHost(HostConfig{
		Client: config.Client, PeerTimeout: cmp.Or(config.PeerTimeout, DefaultPeerTimeout), DiskTimeout: config.DiskTimeout, Logger: config.Logger,
	}, pairTransport{config.Peer}, pairCheckpointInterval)
	if err != nil {
		return nil, err
	}
	c, err := host.OpenCopy(CopyConfig{
		Volume: config.Volume, Directory: config.Directory, IsCopied: config.IsCopied, Options: config.Options, Peers: []string{pairServer},
		Resynchronize: func(ctx context.Context, session Session, _ []Extent) error {
			return config.Resynchronize(ctx, session)
		},
	})
	if err != nil {
		return nil, errors.Join(err, host.Close())
	}
	c.ownsHost = true
	return c, nil
}

// pairTransport sends requests and reports through a Peer, as the payload of a Session.
type pairTransport struct{ peer Peer }

func (t pairTransport) sendRequest(ctx context.Context, _ string, r request) (response, error) {
	if r.Method == methodUpdate {
		generation := cmp.Or(r.Update.Set, &replicaSet{}).Generation
		return response{}, t.peer.AdoptGeneration(ctx, r.Session.addPayload(sessionPayload{Update: &r.Update}), generation)
	}
	session, err := t.peer.OpenSession(ctx, r.Session.Token)
	session, payload, payloadError := session.splitPayload()
	switch err = cmp.Or(err, payloadError); {
	case err == nil && payload.Report != nil:
		return response{Session: session, Report: *payload.Report}, nil
	case r.Method != methodGetReport || ctx.Err() != nil:
		return response{}, cmp.Or(err, errNoCopyID)
	}
	// During a rolling upgrade, a copy without an ID can still answer as an anonymous member (G4).
	generation, err := t.peer.GetGeneration(ctx)
	return response{Report: report{state: state{replicaSet: replicaSet{HasGeneration: true, Generation: generation}}}}, err
}

// limitCall sets a deadline, because a Peer reports no progress.
func (pairTransport) limitCall(ctx context.Context, timeout time.Duration, byteCount int64) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout*time.Duration(1+byteCount/bytesPerPeerTimeout), ErrNoProgress)
}

func (pairTransport) canPing() bool { return false }

// OpenSession answers Peer.OpenSession. It begins a session with the primary that has token, after the writes of earlier
// ones have finished. For the token 0, which no lease has, it only describes this copy.
func (c *Copy) OpenSession(ctx context.Context, token uint64) (Session, error) {
	r := request{Method: methodOpenSession, Session: Session{Token: token}}
	if token == 0 {
		r.Method = methodGetReport
	}
	answer, err := c.handleRequest(ctx, r)
	if err != nil {
		return Session{}, err
	}
	return answer.Session.addPayload(sessionPayload{Report: &answer.Report}), nil
}

// pairAnswer is the generation of a primary without replica sets, at the first write of a session.
type pairAnswer struct {
	mutex      sync.Mutex
	sessionID  string
	generation volease.Generation
}

// askPairPrimary returns a test of whether the writes of session rebuild a copy with a given set, because a primary without
// replica sets announces no rebuild. Without an answer, they do unless the copy has a generation of that term.
func (c *Copy) askPairPrimary(session Session) (isStale func(replicaSet) bool) {
	a := &c.pairAnswer
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sessionID != session.ID {
		ctx, cancel := context.WithTimeout(context.Background(), c.host.config.PeerTimeout/promptAnswersPerTimeout)
		defer cancel()
		answer, err := c.sendRequest(ctx, pairServer, request{Method: methodGetReport})
		if a.sessionID, a.generation = session.ID, answer.Report.Generation; err != nil {
			a.generation = volease.Generation{Token: session.Token}
		}
	}
	generation := a.generation
	return func(s replicaSet) bool { return !s.hasAtLeast(generation) }
}

// AdoptGeneration answers Peer.AdoptGeneration. It stores the primary's generation and replica set (G1).
func (c *Copy) AdoptGeneration(_ context.Context, session Session, generation volease.Generation) error {
	session, payload, err := session.splitPayload()
	switch {
	case err != nil:
		return err
	case payload.Update != nil:
		return c.applyUpdate(session, *payload.Update)
	case generation == volease.Generation{}:
		return c.applyUpdate(session, update{})
	default: // During a rolling upgrade, the primary may not have replica sets.
		set := pairState{HasGeneration: true, Generation: generation}.convertToSet(c.ID())
		return c.applyUpdate(session, update{Set: &set})
	}
}
