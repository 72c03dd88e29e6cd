package operator

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

// silenceDialInterval is the time between the starts of two connection attempts to a silent address.
const silenceDialInterval = 250 * time.Millisecond

// ErrSilentAddress is the error of a call that was skipped, because its acceptor is declared off and its address is silent.
var ErrSilentAddress = errors.New("the address has answered no connection attempt of this command")

// silenceMonitor dials the addresses of acceptors that are declared off without a pause, so that calls need not wait for
// their own timeout. An address is silent once an attempt has timed out, and until any attempt ends in another way.
type silenceMonitor struct {
	dial     control.DialFunc
	attempts sync.WaitGroup
	mutex    sync.Mutex
	// isSilent has no entry before the first result. An entry that is false stays false.
	isSilent map[string]bool
}

// monitorOffAddresses makes e.client dial through a silenceMonitor for e.off, until stopMonitor is called.
func (e *environment) monitorOffAddresses() (stopMonitor func()) {
	if len(e.off) == 0 {
		return func() {}
	}
	// The procedure reports an error of the store.
	stored, err := e.readStore()
	if err != nil {
		return func() {}
	}
	var addresses []string
	for _, member := range e.off {
		if acceptor, found := stored.Map.FindAcceptor(member); found {
			addresses = append(addresses, acceptor.Address.String())
		}
	}
	e.client.DialContext, stopMonitor = startSilenceMonitor(e.ctx, e.client.GetDialFunc(), addresses)
	return stopMonitor
}

// startSilenceMonitor returns a replacement for dial, which must have a timeout of its own.
func startSilenceMonitor(ctx context.Context, dial control.DialFunc, addresses []string) (monitoredDial control.DialFunc, stopMonitor func()) {
	ctx, cancel := context.WithCancel(ctx)
	m := &silenceMonitor{dial: dial, isSilent: map[string]bool{}}
	for _, address := range addresses {
		m.attempts.Go(func() { m.monitorAddress(ctx, address) })
	}
	return m.dialUnlessSilent, func() { cancel(); m.attempts.Wait() }
}

func (m *silenceMonitor) monitorAddress(ctx context.Context, address string) {
	for ctx.Err() == nil {
		if isSilent, found := m.getState(address); found && !isSilent {
			return
		}
		m.attempts.Go(func() { m.probeAddress(ctx, address) })
		select {
		case <-time.After(silenceDialInterval):
		case <-ctx.Done():
		}
	}
}

func (m *silenceMonitor) probeAddress(ctx context.Context, address string) {
	connection, err := m.dial(ctx, "tcp", address)
	if err == nil {
		_ = connection.Close()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasSilent, found := m.isSilent[address]
	m.isSilent[address] = isUnanswered(err) && (wasSilent || !found)
}

// isUnanswered reports whether err means that the remote host sent no answer.
func isUnanswered(err error) bool {
	networkErr, isNetworkErr := errors.AsType[net.Error](err)
	// A router or the local kernel reports a host that does not answer ARP or neighbor discovery.
	return isNetworkErr && networkErr.Timeout() || errors.Is(err, syscall.EHOSTUNREACH)
}

func (m *silenceMonitor) getState(address string) (isSilent, found bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isSilent, found = m.isSilent[address]
	return isSilent, found
}

func (m *silenceMonitor) dialUnlessSilent(ctx context.Context, network, address string) (net.Conn, error) {
	if isSilent, _ := m.getState(address); isSilent {
		return nil, ErrSilentAddress
	}
	return m.dial(ctx, network, address)
}
