package volease

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestAdvertisedAddressDefaultsToFixedListenPort(t *testing.T) {
	for _, test := range []struct{ listen, advertised, expected string }{
		{"", "", "invalid AddrPort"},
		{"10.0.0.1:0", "", "invalid AddrPort"},
		{"10.0.0.1:7420", "", "0.0.0.0:7420"},
		{"10.0.0.1:7420", "[::ffff:10.0.0.2]:17420", "10.0.0.2:17420"},
	} {
		config := Config{Listen: test.listen, AdvertisedAddress: test.advertised}
		if actual := config.chooseAdvertisedAddress().String(); actual != test.expected {
			t.Errorf("%+v: the advertised address is %s", test, actual)
		}
	}
}

func TestCheckAddressesNamesTheSetting(t *testing.T) {
	clusterMap := &placement.Map{Acceptors: []placement.Acceptor{{Address: netip.MustParseAddrPort("10.0.0.9:7400")}}}
	for _, test := range []struct{ listen, advertised, expectedError string }{
		{"[::]:0", "", ""},
		{"0.0.0.0:7420", "[::]:17420", ""},
		{"[fd00::1]:0", "", "listen: fd00::1 is an IPv6 address"},
		{"[::]:7420", "[fd00::1]:7420", "advertised_address: fd00::1 is an IPv6 address"},
		{"0.0.0.0:0", "10.0.0.1:7420", "advertised_address requires listen"},
	} {
		config := Config{Listen: test.listen, AdvertisedAddress: test.advertised}
		err := config.checkAddresses(netip.MustParseAddrPort(test.listen), clusterMap)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.HasPrefix(err.Error(), test.expectedError) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
