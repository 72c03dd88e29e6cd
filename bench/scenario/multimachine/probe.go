package multimachine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/phases"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

const (
	// probeInterval is also the timeout of a probe.
	probeInterval = 200 * time.Millisecond
	// recentProbeCount is the number of replies from which time 0 is estimated.
	recentProbeCount = 25
	probeMagic       = 0x31_43_4c_56 // "VLC1"; the last byte is the format version
	// keepAlivePeriod is how often a machine sends to each other one, if it keeps paths open.
	keepAlivePeriod = 20 * time.Second
)

// probePacket is a request or a reply, in little-endian order. They have the same size.
type probePacket struct {
	Magic uint64
	RunID uint64
	// Sent is the requester's clock. Reference is machine 0's, from its time 0.
	Sent, Reference history.Time
}

// clockProber reads machine 0's clock at regular intervals and records the results. On
// machine 0 it answers the others.
type clockProber struct {
	socket   *net.UDPConn
	machines []Machine
	share    history.MachineShare
	recorder *history.Recorder
	// wallTimeZero is the start time on the local clock, according to the wall clock.
	wallTimeZero   history.Time
	keepsPathsOpen bool

	mutex  sync.Mutex
	recent []history.ClockProbe
}

func (p *clockProber) send(packet probePacket, to netip.AddrPort) {
	data, _ := binary.Append(nil, binary.LittleEndian, packet) // The size of the type is fixed.
	_, _ = p.socket.WriteToUDPAddrPort(data, to)               // A failed send is a lost probe.
}

// receive returns the next packet of this run.
func (p *clockProber) receive() (probePacket, netip.AddrPort, error) {
	var buffer [64]byte
	for {
		size, from, err := p.socket.ReadFromUDPAddrPort(buffer[:])
		if err != nil {
			return probePacket{}, from, err
		}
		var packet probePacket
		if _, err := binary.Decode(buffer[:size], binary.LittleEndian, &packet); err == nil && packet.Magic == probeMagic && packet.RunID == p.share.RunID {
			return packet, from, nil
		}
	}
}

// answerProbes replies to the machines of the host list until the socket is closed.
func (p *clockProber) answerProbes() {
	isListed := map[netip.AddrPort]bool{}
	for _, machine := range p.machines[1:] {
		isListed[machine.Address] = true
	}
	for {
		packet, from, err := p.receive()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && isListed[from] {
			packet.Reference = sharedstate.ReadReferenceClock() - p.wallTimeZero
			p.send(packet, from)
		}
	}
}

// recordProbes probes until ctx ends, and once more afterwards.
func (p *clockProber) recordProbes(ctx context.Context) {
	// A random phase spreads the load on machine 0.
	timer := time.NewTimer(rand.N(probeInterval))
	defer timer.Stop()
	for tick, isLast := 0, false; !isLast; tick++ {
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
		// A machine whose last probe precedes the end of the run counts as stopped.
		isLast = ctx.Err() != nil
		timer.Reset(probeInterval)
		probe := p.probeOnce()
		p.recorder.RecordProbe(probe)
		if p.keepsPathsOpen {
			for _, peer := range listKeepAlivePeers(p.machines, p.share.Index, tick) {
				_, _ = p.socket.WriteToUDPAddrPort(nil, peer.Address) // The next period repeats a failed send.
			}
		}
		if probe.Reference != history.Never {
			p.mutex.Lock()
			p.recent = append(p.recent[max(len(p.recent)+1-recentProbeCount, 0):], probe)
			p.mutex.Unlock()
		}
	}
}

// listKeepAlivePeers returns the machines that the machine at index sends to in one probe
// interval. Each machine starts at its successor, so the datagrams also arrive evenly.
func listKeepAlivePeers(machines []Machine, index, tick int) []Machine {
	const ticksPerPeriod = int(keepAlivePeriod / probeInterval)
	var peers []Machine
	peerCount := len(machines) - 1
	for turn := peerCount * tick / ticksPerPeriod; turn < peerCount*(tick+1)/ticksPerPeriod; turn++ {
		peers = append(peers, machines[(index+1+turn%peerCount)%len(machines)])
	}
	return peers
}

func (p *clockProber) probeOnce() history.ClockProbe {
	probe := history.ClockProbe{MachineCPU: phases.ReadCPUTimes().GetBusyTime(), Reference: history.Never}
	if p.share.Index == 0 {
		probe.Sent = sharedstate.ReadReferenceClock()
		probe.Reference = probe.Sent - p.wallTimeZero
		return probe
	}
	err := p.socket.SetReadDeadline(time.Now().Add(probeInterval))
	probe.Sent = sharedstate.ReadReferenceClock()
	p.send(probePacket{Magic: probeMagic, RunID: p.share.RunID, Sent: probe.Sent}, p.machines[0].Address)
	for err == nil {
		var reply probePacket
		var from netip.AddrPort
		if reply, from, err = p.receive(); err == nil && from == p.machines[0].Address && reply.Sent == probe.Sent {
			probe.RoundTrip, probe.Reference = sharedstate.ReadReferenceClock().Sub(probe.Sent), reply.Reference
			break
		}
	}
	return probe
}

// estimateTimeZero returns machine 0's time 0 on the local clock.
func (p *clockProber) estimateTimeZero() (history.Time, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.recent) == 0 {
		return 0, fmt.Errorf("machine 0 (%s) has answered no clock probe; it must run with the same scenario, options, host list and start time", p.machines[0].Address)
	}
	best := slices.MinFunc(p.recent, func(a, b history.ClockProbe) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	return best.Sent.Add(best.RoundTrip/2) - best.Reference, nil
}
