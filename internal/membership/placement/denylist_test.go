package placement

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

func TestDenyListNeedsMapFormatVersion2(t *testing.T) {
	m, err := LoadMap(goldenMapFile, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	first := m
	for _, denied := range [][]string{{"s1", "s2"}, nil} {
		next, err := m.DeriveNext(func(next *Map) { next.DeniedServers = denied })
		if err != nil {
			t.Fatal(err)
		}
		document := SignMap(next, testSigningKey)
		m, err = VerifyMap(document, testPublicKey)
		if err != nil {
			t.Fatal(err)
		}
		formatVersion := int(document[len(mapMagic)])
		if !slices.Equal(m.DeniedServers, denied) || formatVersion != 2 {
			t.Errorf("deny list %q was decoded as %q from format %d", denied, m.DeniedServers, formatVersion)
		}
	}
	body := append(first.encode(), 0, 0, 0, 0, 0)
	body[len(mapMagic)] = 2
	_, err = VerifyMap(append(body, ed25519.Sign(testSigningKey, body)...), testPublicKey)
	if err == nil {
		t.Error("format 2 with an empty deny list and history is accepted, so one map has two hashes")
	}
	for _, denied := range [][]string{{"s2", "s1"}, {"s1", "s1"}, {""}} {
		_, err := m.DeriveNext(func(next *Map) { next.DeniedServers = denied })
		if err == nil {
			t.Errorf("deny list %q is accepted", denied)
		}
	}
}
