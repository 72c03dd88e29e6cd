package keyring_test

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// signingFilter signs a server's outgoing datagrams again with other keys. The server thereby
// acts as a client that has only those keys and skips its own permission check, so the tests
// below exercise the checks of the receivers.
type signingFilter struct {
	keys *keyring.Keyring
	// useLookupClass moves every datagram to the one class that is open to readers.
	useLookupClass bool
	isActive       atomic.Bool
	voteCount      atomic.Int64
	link           transport.Link
}

func (f *signingFilter) Attach(link transport.Link)        { f.link = link }
func (f *signingFilter) ReleaseDue() (time.Duration, bool) { return 0, false }

func (f *signingFilter) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	f.link.Transmit(class, to, payload)
}

func (f *signingFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	if wire.ContainsVote(payload) {
		f.voteCount.Add(1)
	}
	f.link.Deliver(class, from, payload)
}

func (f *signingFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	var message wire.Message
	if !f.isActive.Load() || !message.Parse(payload) {
		f.Send(class, to, payload)
		return
	}
	if f.useLookupClass {
		message.Class = transport.ClassLookup
	}
	endpoint := wire.NewEndpoint(wire.Identity{Sender: message.Sender, Name: string(message.Name)}, f.keys, f)
	batch := endpoint.BeginRequest(to, message.Header)
	for message.Next() {
		batch.Append(&message.Entry)
	}
	batch.Finish()
}

func openClient(t *testing.T, config volease.Config) *volease.Client {
	t.Helper()
	client, err := volease.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, client.Close()) })
	return client
}

// acquireFullLease returns a lease whose short first grant has been extended.
func acquireFullLease(t *testing.T, cluster *voleasetest.Cluster, client *volease.Client, id volease.VolumeID) *volease.Lease {
	t.Helper()
	lease, err := client.Acquire(t.Context(), id)
	requireNoError(t, err)
	testenv.WaitUntil(t, time.Minute, "the lease is extended", func() bool { return lease.TimeLeft() > cluster.LeaseDuration()*8/10 })
	return lease
}

// The operations report whether they took effect once filter was active.
var restrictedOperations = map[string]func(*testing.T, *voleasetest.Cluster, *volease.Client, *signingFilter) bool{
	"acquire": func(t *testing.T, cluster *voleasetest.Cluster, client *volease.Client, filter *signingFilter) bool {
		t.Helper()
		filter.isActive.Store(true)
		_, err := client.TryAcquire(t.Context(), cluster.GenerateVolumeID("volume"))
		return err == nil || filter.voteCount.Load() > 0
	},
	"release": func(t *testing.T, cluster *voleasetest.Cluster, client *volease.Client, filter *signingFilter) bool {
		t.Helper()
		id := cluster.GenerateVolumeID("volume")
		lease := acquireFullLease(t, cluster, client, id)
		filter.isActive.Store(true)
		lease.StartRelease()
		deadline := lease.Deadline()
		_, err := cluster.NewClient("standby").Acquire(t.Context(), id)
		requireNoError(t, err)
		return client.Now() < deadline
	},
	"answer a member": func(t *testing.T, cluster *voleasetest.Cluster, client *volease.Client, filter *signingFilter) bool {
		t.Helper()
		return isConfirmedTo(t, cluster.NewClient("observer"), cluster, client, filter)
	},
}

func isConfirmedTo(t *testing.T, observer *volease.Client, cluster *voleasetest.Cluster, client *volease.Client, filter *signingFilter) bool {
	t.Helper()
	id := cluster.GenerateVolumeID("volume")
	acquireFullLease(t, cluster, client, id)
	filter.isActive.Store(true)
	_, err := observer.Lookup(t.Context(), id)
	if !errors.Is(err, volease.ErrUnknown) {
		requireNoError(t, err)
	}
	return err == nil
}

func TestReceiversRestrictReadOnlyCredentials(t *testing.T) {
	t.Parallel()
	for name, run := range restrictedOperations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(3*time.Second))
			member := must(keyring.Load(cluster.NewConfig("server").KeyringFile))
			reader := must(member.DeriveReader(7))
			// A reader's secrets, presented as a member's.
			disguised := &keyring.Keyring{ClusterID: reader.ClusterID, Keys: reader.Keys, PrimaryID: reader.PrimaryID}
			// The member's filter shows that signing again does not by itself prevent the operation.
			for i, filter := range []*signingFilter{{keys: member}, {keys: reader}, {keys: reader, useLookupClass: true}, {keys: disguised}} {
				config := cluster.NewConfig(fmt.Sprint("server-", i))
				config.Harness = &volease.Harness{Platform: platform.Platform{Filter: filter}}
				if actual, expected := run(t, cluster, openClient(t, config), filter), filter.keys == member; actual != expected {
					t.Errorf("filter %d: took effect is %t, expected %t", i, actual, expected)
				}
			}
		})
	}
}

func TestReaderCannotAnswerAnotherReader(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(3*time.Second))
	member := must(keyring.Load(cluster.NewConfig("server").KeyringFile))
	observerConfig := cluster.NewConfig("observer")
	observerConfig.KeyringFile = filepath.Join(t.TempDir(), "reader.yaml")
	requireNoError(t, must(member.DeriveReader(1)).Save(observerConfig.KeyringFile))
	observer := openClient(t, observerConfig)

	otherReader := must(member.DeriveReader(2))
	disguised := *otherReader
	disguised.ReaderID = 1
	for i, filter := range []*signingFilter{{keys: member}, {keys: otherReader}, {keys: &disguised}} {
		config := cluster.NewConfig(fmt.Sprint("server-", i))
		config.Harness = &volease.Harness{Platform: platform.Platform{Filter: filter}}
		if actual, expected := isConfirmedTo(t, observer, cluster, openClient(t, config), filter), filter.keys == member; actual != expected {
			t.Errorf("filter %d: confirmed is %t, expected %t", i, actual, expected)
		}
	}
}
