package volease_test

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// faultFilter is a transport.Filter that drops the datagrams, in both directions, that its rule selects.
type faultFilter struct {
	link transport.Link
	rule atomic.Pointer[dropRule]
}

type dropRule func(class transport.Class, peer netip.AddrPort) bool

func (f *faultFilter) setRule(rule dropRule) { f.rule.Store(&rule) }

func (f *faultFilter) partition() {
	f.setRule(func(transport.Class, netip.AddrPort) bool { return true })
}

func (f *faultFilter) heal() { f.rule.Store(nil) }

func (f *faultFilter) isDropped(class transport.Class, peer netip.AddrPort) bool {
	rule := f.rule.Load()
	return rule != nil && (*rule)(class, peer)
}

func (f *faultFilter) Attach(link transport.Link) { f.link = link }

func (f *faultFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	if !f.isDropped(class, to) {
		f.link.Transmit(class, to, payload)
	}
}

func (f *faultFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	if !f.isDropped(class, from) {
		f.link.Deliver(class, from, payload)
	}
}

func (*faultFilter) ReleaseDue() (time.Duration, bool) { return 0, false }
