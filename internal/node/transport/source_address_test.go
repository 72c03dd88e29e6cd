package transport

import (
	"math"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// A connected socket drops datagrams from any other address, as a stateful firewall does. The replies
// are numerous and large enough for segmentation and for the background senders.
func TestWildcardLoopRepliesFromTheRequestsDestination(t *testing.T) {
	const replyCount = messageBatchSize + 2
	for _, wildcard := range []string{"0.0.0.0", "::"} {
		t.Run(wildcard, func(t *testing.T) {
			loop := listenOn(t, wildcard, Config{})
			startLoop(t, loop, &funcHandler{receive: func(_ clock.Instant, request Datagram) {
				for range replyCount {
					loop.Send(request.Class, request.From, request.Payload)
				}
			}})
			for class := range ClassCount {
				for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
					requireReplies(t, &net.UDPAddr{IP: net.ParseIP(host), Port: int(loop.Address().Port()) + class}, replyCount)
				}
			}
		})
	}
}

func requireReplies(t *testing.T, destination *net.UDPAddr, replyCount int) {
	t.Helper()
	connection, err := net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP("127.0.0.1")}, destination)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	payload := make([]byte, MaxDatagramSize)
	if _, err := connection.Write(payload); err != nil {
		t.Fatal(err)
	}
	for index := range replyCount {
		size, err := connection.Read(payload)
		if err != nil || size != len(payload) {
			t.Fatalf("reply %d from %v: %d bytes, %v; expected %d bytes", index, destination, size, err, len(payload))
		}
	}
}

func TestRemovedSourceAddressDropsNoDatagram(t *testing.T) {
	sender := listenOn(t, "0.0.0.0", Config{})
	receiver := listenOn(t, "127.0.0.1", Config{})
	startRecorder(t, sender)
	runOnLoop(t, sender, func() {
		sender.sources.storeSource(ClassRenewal, receiver.Address(), netip.MustParseAddr("192.0.2.1"))
		sender.Send(ClassRenewal, receiver.Address(), []byte("x"))
	})
	receiveValue(t, startRecorder(t, receiver))
}

// NAT can assign any source port, including those that cannot be a base port.
func TestHighestPortReceivesReplies(t *testing.T) {
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.3"), math.MaxUint16)
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		testenv.SkipUnlessCI(t, "cannot bind %v: %v", address, err)
	}
	defer connection.Close()
	loop := listenOn(t, "127.0.0.1", Config{})
	startRecorder(t, loop)
	runOnLoop(t, loop, func() { loop.Send(ClassRenewal, address, []byte("x")) })
	if err := connection.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	if _, err := connection.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}

func TestSourceTableEvictsByAgeAndSize(t *testing.T) {
	var table sourceTable
	local := netip.IPv6Loopback()
	peer := netip.AddrPortFrom(local, 1)
	table.storeSource(ClassLookup, peer, local)
	for generation, expected := range []netip.Addr{local, local, {}} {
		table.evictEntries(clock.Instant(generation) * clock.Instant(sourceGenerationDuration))
		if actual := table.findSource(ClassLookup, peer); actual != expected {
			t.Errorf("source in generation %d = %v, expected %v", generation, actual, expected)
		}
	}
	for port := range uint16(math.MaxUint16) {
		table.evictEntries(table.rotatedAt)
		table.storeSource(ClassLookup, netip.AddrPortFrom(local, port), local)
	}
	if size := len(table.current) + len(table.previous); size > 2*maxSourceGenerationSize {
		t.Errorf("the table has %d entries, expected at most %d", size, 2*maxSourceGenerationSize)
	}
}
