// Package redlocksystem runs the Redlock algorithm on five Valkey servers without
// persistence, TLS or authentication. A server's volumes share one token. They are acquired
// in one pipeline and renewed in one script call, and the quorum is counted per volume.
package redlocksystem

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/process"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

const (
	instanceCount = 5
	quorumSize    = instanceCount/2 + 1
	tokenLength   = 16
	poolSize      = 8
)

// renewScript extends each key that has the token ARGV[1] to ARGV[2] milliseconds, and
// returns one character per key: 1 if it was extended.
const renewScript = `local call, token, duration = redis.call, ARGV[1], ARGV[2]
local results = call('MGET', unpack(KEYS))
for index = 1, #KEYS do
  results[index] = results[index] == token and call('PEXPIRE', KEYS[index], duration) == 1 and '1' or '0'
end
return table.concat(results)`

// System implements workload.System.
type System struct {
	workload.Environment
	process.Group
	// pool holds the idle sets of one connection per instance.
	pool   chan []*connection
	ctx    context.Context
	cancel context.CancelFunc
}

// Start starts the instances and connects to them.
func Start(ctx context.Context, environment workload.Environment) (workload.System, error) {
	s := &System{Environment: environment, pool: make(chan []*connection, poolSize)}
	s.CPUList = environment.ServerCPUList
	s.ctx, s.cancel = context.WithCancel(ctx)
	if err := s.startInstances(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *System) startInstances() error {
	addresses, err := process.FindFreeAddresses(instanceCount)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		if err := s.Start(nil, "valkey-server", "--bind", host, "--port", port, "--dir", s.Directory, "--save", ""); err != nil {
			return err
		}
	}
	for range poolSize {
		connections := make([]*connection, instanceCount)
		for index, address := range addresses {
			if connections[index], err = dialInstance(address); err != nil {
				return err
			}
			context.AfterFunc(s.ctx, func() { _ = connections[index].Close() })
		}
		s.pool <- connections
	}
	return nil
}

// Acquire implements workload.System.
func (s *System) Acquire(server int, volumes []int) {
	go func() {
		if err := s.holdVolumes(server, volumes); s.ctx.Err() == nil {
			s.Fail(err)
		}
	}()
}

// Close implements workload.System.
func (s *System) Close() {
	s.cancel()
	s.Kill()
}

// holdVolumes acquires volumes and renews them until an error or Close.
func (s *System) holdVolumes(server int, volumes []int) error {
	token, milliseconds := rand.Text()[:tokenLength], strconv.FormatInt(s.LeaseDuration.Milliseconds(), 10)
	acquisition := make([]byte, 0, 96*len(volumes))
	renewalArguments := []string{"EVAL", renewScript, strconv.Itoa(len(volumes))}
	for _, volume := range volumes {
		key := strconv.Itoa(volume)
		acquisition = appendCommand(acquisition, "SET", key, token, "NX", "PX", milliseconds)
		renewalArguments = append(renewalArguments, key)
	}
	renewal := appendCommand(nil, append(renewalArguments, token, milliseconds)...)

	var term ledger.RenewedTerm
	err := s.extendByQuorum(&term, len(volumes), acquisition, (*connection).countCreations)
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		s.Ledger.RecordGrant(volume, server, &term)
	}
	// The servers' renewals are spread evenly over the interval.
	offset := time.Duration(float64(s.RenewInterval) * float64(server) / float64(s.ServerCount))
	for err == nil {
		time.Sleep(s.RenewInterval - (ledger.Now()+offset)%s.RenewInterval)
		err = s.extendByQuorum(&term, len(volumes), renewal, (*connection).countRenewals)
	}
	return err
}

// extendByQuorum sends pipeline to all instances, and extends term if a quorum accepts each
// of keyCount keys.
func (s *System) extendByQuorum(term *ledger.RenewedTerm, keyCount int, pipeline []byte, countVotes func(*connection, []int) error) error {
	connections := <-s.pool
	defer func() { s.pool <- connections }()
	sentAt := ledger.Now()
	for _, instance := range connections {
		if _, err := instance.Write(pipeline); err != nil {
			return err
		}
	}
	votes := make([]int, keyCount)
	for _, instance := range connections {
		if err := countVotes(instance, votes); err != nil {
			return err
		}
	}
	if slices.Min(votes) < quorumSize {
		return errors.New("a Redlock key has no quorum: the instances cannot renew this many keys in time")
	}
	term.Extend(sentAt, s.LeaseDuration)
	return nil
}
