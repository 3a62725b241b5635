package feedtest

import (
	"errors"
	"net"
	"testing"
)

func TestDialThatOutlastsItsTestFails(t *testing.T) {
	var network *Network
	t.Run("owner", func(t *testing.T) {
		network = NewNetwork(t)
		network.listeners["server"] = &listener{connections: make(chan net.Conn, 1)}
	})
	if _, err := network.connectHosts(t.Context(), "client", "server"); !errors.Is(err, net.ErrClosed) {
		t.Errorf("connectHosts returned the error %v, expected %v", err, net.ErrClosed)
	}
}
