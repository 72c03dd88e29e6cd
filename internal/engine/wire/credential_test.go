package wire

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

type testNode struct {
	*Endpoint
	sent datagramList
}

func newTestNode(identity Identity, keys *keyring.Keyring) *testNode {
	node := &testNode{}
	node.Endpoint = NewEndpoint(identity, keys, &node.sent)
	return node
}

func newTestServer(name string) *testNode {
	keys, _ := testKeys.DeriveServer(name)
	return newTestNode(Identity{Sender: BindOwner(paxoslease.Owner{name[0]}, keys), Name: name}, keys)
}

func newTestReader(name string) *testNode {
	keys, _ := testKeys.DeriveReader(keyring.ComputeReaderID(name))
	return newTestNode(Identity{Sender: paxoslease.Owner{name[0], 1}, Name: name}, keys)
}

var lookupHeader = Header{Class: transport.ClassLookup, Layer: LayerLookup}

// sendTo returns the header that receiver has opened, or nil.
func (n *testNode) sendTo(receiver *testNode, header Header) *Header {
	n.sent = nil
	header.Packet = 1
	header.Receiver = GetNodeID(receiver.identity.Sender)
	header.ServerID = receiver.keys.ServerID
	n.BeginRequest(receiver.identity.AdvertisedAddress, header).Finish()
	var message Message
	if len(n.sent) == 0 || !receiver.Open(n.sent[0], &message) {
		return nil
	}
	return &message.Header
}

func (n *testNode) fetchTicket(server *testNode) []byte {
	acceptor := newTestNode(testReceiver, testKeys)
	return acceptor.BeginReply(transport.Datagram{}, n.sendTo(acceptor, lookupHeader)).IssueTicket(server.keys.ServerID)
}

func TestServerCredentialPermitsOnlyItsOwnIdentity(t *testing.T) {
	other := newTestServer("b").identity
	for name, edit := range map[string]func(*Identity){
		"own":         func(*Identity) {},
		"other name":  func(identity *Identity) { identity.Name = other.Name },
		"empty name":  func(identity *Identity) { identity.Name = "" },
		"other owner": func(identity *Identity) { identity.Sender = other.Sender },
		"acceptor":    func(identity *Identity) { identity.IsAcceptor = true },
	} {
		acceptor := newTestNode(testReceiver, testKeys)
		reader := newTestReader("r")
		reader.StoreTicket(reader.fetchTicket(newTestServer("a")))
		server := newTestServer("a")
		edit(&server.identity)
		for range 2 { // The second iteration finds the verified name cached.
			for _, opened := range []*Header{server.sendTo(acceptor, Header{}), server.sendTo(reader, Header{ReaderID: reader.keys.ReaderID})} {
				if (opened != nil) != (name == "own") {
					t.Errorf("%s: opened header = %+v", name, opened)
				}
			}
			newTestServer("a").sendTo(acceptor, Header{})
		}
	}
}

func TestSecretOfOneCredentialIsInvalidInAnother(t *testing.T) {
	for _, keys := range []keyring.Keyring{*testKeys, *newTestServer("b").keys, *newTestReader("a").keys} {
		keys.Keys = newTestServer("a").keys.Keys
		node := newTestNode(newTestServer("b").identity, &keys)
		if node.sendTo(newTestNode(testReceiver, testKeys), lookupHeader) != nil {
			t.Errorf("the secret of server a is accepted for credential %d", keys.GetCredentialID())
		}
	}
}

func TestTicketPermitsOnlyRequestsOfItsReceiver(t *testing.T) {
	server := newTestServer("s")
	for _, client := range []*testNode{newTestServer("a"), newTestReader("r")} {
		if client.sendTo(server, lookupHeader) != nil {
			t.Error("a request without a ticket is accepted")
		}
		ticket := client.fetchTicket(server)
		client.StoreTicket(ticket)
		if client.sendTo(server, lookupHeader) == nil {
			t.Error("a request with a ticket is dropped")
		}
		if client.sendTo(server, Header{IsReply: true}) != nil {
			t.Error("a reply with a ticket is accepted")
		}
		client.identity = testReceiver
		if client.sendTo(server, Header{}) != nil {
			t.Error("an acceptor's push with a ticket is accepted")
		}
		third := newTestServer("c")
		third.StoreTicket(ticket)
		if third.sendTo(server, lookupHeader) != nil {
			t.Error("a request with another client's ticket is accepted")
		}
	}
}

func TestReleaseProofCoversVolumeAndBallot(t *testing.T) {
	issuer := newTestNode(testReceiver, testKeys)
	header := newTestServer("a").sendTo(issuer, Header{})
	tombstone := Entry{Ballot: paxoslease.Ballot{Counter: 7, Owner: paxoslease.Owner{8}}}
	tombstone.Data = slices.Clone(issuer.BeginReply(transport.Datagram{}, header).IssueReleaseProof(&tombstone))
	for name, edit := range map[string]func(*Entry){
		"unchanged":   func(*Entry) {},
		"volume":      func(entry *Entry) { entry.Key[0]++ },
		"counter":     func(entry *Entry) { entry.Ballot.Counter++ },
		"owner":       func(entry *Entry) { entry.Ballot.Owner[15]++ },
		"no proof":    func(entry *Entry) { entry.Data = nil },
		"unknown key": func(entry *Entry) { entry.Data = []byte{9, 0, 0, 0} },
	} {
		forwarded := tombstone
		edit(&forwarded)
		isProven := newTestNode(NewAcceptorIdentity(6), testKeys).IsReleaseProven(header, &forwarded)
		if isProven != (name == "unchanged") {
			t.Errorf("%s: IsReleaseProven = %t", name, isProven)
		}
	}
}

func TestDenyListDropsOnlyTheNamedServer(t *testing.T) {
	for _, receiver := range []*testNode{newTestNode(testReceiver, testKeys), newTestServer("s")} {
		receiver.SetDeniedServers([]string{"a"})
		for index, sender := range []*testNode{newTestServer("a"), newTestNode(Identity{Name: "a"}, testKeys), newTestServer("b"), newTestReader("a")} {
			sender.StoreTicket(sender.fetchTicket(receiver))
			isDropped := sender.sendTo(receiver, lookupHeader) == nil
			if isDropped != (index < 2) {
				t.Errorf("receiver %q, sender %d: dropped = %t", receiver.identity.Name, index, isDropped)
			}
		}
	}
}

func BenchmarkOpen(b *testing.B) {
	for name, sender := range map[string]*testNode{"member": newTestNode(testSender, testKeys), "server": newTestServer(testSender.Name)} {
		for listName, denied := range map[string][]string{"empty": nil, "denying": {"other"}} {
			b.Run(name+"/"+listName, func(b *testing.B) {
				acceptor := newTestNode(testReceiver, testKeys)
				acceptor.SetDeniedServers(denied)
				sender.sendTo(acceptor, testHeader)
				var message Message
				for b.Loop() {
					if !acceptor.Open(sender.sent[0], &message) {
						b.Fatal("the datagram is dropped")
					}
				}
			})
		}
	}
}
