package transport

import (
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestSmallReceiveBufferIsReported(t *testing.T) {
	const size = 8192
	loop, err := Listen(Config{Address: netip.MustParseAddrPort("127.0.0.1:0"), Clock: clock.NewAcceptorClock()})
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	if err := unix.SetsockoptInt(int(loop.sockets[ClassLookup]), unix.SOL_SOCKET, unix.SO_RCVBUF, size); err != nil {
		t.Fatal(err)
	}
	if err := loop.CheckReceiveBuffers(size); err != nil {
		t.Errorf("the check for %d bytes returned %v, expected nil", size, err)
	}
	if err := loop.CheckReceiveBuffers(size + 1); err == nil || !strings.Contains(err.Error(), "net.core.rmem_max") {
		t.Errorf("the check for %d bytes returned %v, expected an error that names net.core.rmem_max", size+1, err)
	}
}
