package launch

import (
	"net"
	"testing"
)

// Nothing listens on a dead node's port, so only the claim keeps other clusters from it.
func TestClaimedAddressesAreKeptFromOtherClusters(t *testing.T) {
	addrs, release, err := ReserveAddresses(3)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	other := portReservations{}
	defer other.release()
	for _, addr := range addrs {
		tcp, err := net.ResolveTCPAddr("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		if other.reserve(tcp.Port) == nil {
			t.Errorf("another cluster could take %s", addr)
		}
	}
}
