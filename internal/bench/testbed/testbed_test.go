package testbed

import (
	"context"
	"net"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCompareAlternatesAndPrintsMedians(t *testing.T) {
	values := []float64{4, 30, 1, 10, 2, 20}
	measure := func(context.Context) (Figures, error) {
		figures := Figures{"rate": values[0]}
		values = values[1:]
		return figures, nil
	}
	var output strings.Builder
	err := Compare(t.Context(), &output, 3, Contender{"peer", measure}, Contender{"ours", measure})
	if expected := `rate +peer +2 +1 +4 +1.00\nrate +ours +20 +10 +30 +10.00`; err != nil || !regexp.MustCompile(expected).MatchString(output.String()) {
		t.Errorf("error = %v, output:\n%s", err, &output)
	}
}

func TestPairConnectsItsNamespaces(t *testing.T) {
	pair, err := NewPair()
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	defer pair.Close()
	var listener net.Listener
	if err := pair.Server.Enter(func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(pair.Server.Address, 0).String())
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := pair.Client.Enter(func() error {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return err
		}
		return connection.Close()
	}); err != nil {
		t.Error(err)
	}
}
