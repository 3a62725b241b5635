package tlsserver

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestChainHoldsOnlyTheIssuersThatClientsNeed(t *testing.T) {
	root := testutil.IssueCertificate("root", nil, nil, 9*time.Hour)
	intermediate := testutil.IssueCertificate("intermediate", root, nil, time.Hour)
	leaf := testutil.IssueCertificate("leaf", intermediate, nil, 2*time.Hour)
	expired := testutil.IssueCertificate("intermediate", root, intermediate.Key, -time.Hour)
	unrelated := testutil.IssueCertificate("former root", nil, nil, -time.Hour)
	crossSignature := testutil.IssueCertificate("root", unrelated, root.Key, -time.Hour)
	authorities := x509.NewCertPool()
	authorities.AddCert(root.Certificate)
	for name, test := range map[string]struct {
		file               []*testutil.Certificate
		firstToExpire      *testutil.Certificate
		isValid, hasIssuer bool
	}{
		"complete":                {[]*testutil.Certificate{leaf, intermediate}, intermediate, true, true},
		"expired intermediate":    {[]*testutil.Certificate{leaf, expired, root}, expired, false, true},
		"renewed intermediate":    {[]*testutil.Certificate{leaf, expired, intermediate}, intermediate, true, true},
		"expired cross-signature": {[]*testutil.Certificate{leaf, intermediate, crossSignature}, intermediate, true, true},
		"no intermediate":         {[]*testutil.Certificate{leaf}, leaf, true, false},
		"wrong intermediate":      {[]*testutil.Certificate{leaf, unrelated}, leaf, true, false},
		"issued by the root":      {[]*testutil.Certificate{intermediate}, intermediate, true, true},
		"self-signed":             {[]*testutil.Certificate{unrelated}, unrelated, false, true},
	} {
		certificate := &tls.Certificate{Leaf: test.file[0].Certificate}
		for _, listed := range test.file {
			certificate.Certificate = append(certificate.Certificate, listed.Raw)
		}
		chain := testutil.RequireValue(NewChain(certificate, authorities))
		validityErr, issuerErr := chain.CheckValidity(time.Now()), chain.CheckIssuer()
		if !chain.GetExpiryTime().Equal(test.firstToExpire.NotAfter) || (validityErr == nil) != test.isValid || (issuerErr == nil) != test.hasIssuer {
			t.Errorf("%s: the chain expires at %v, with the errors %v and %v", name, chain.GetExpiryTime(), validityErr, issuerErr)
		}
	}
}

func TestRenewedFilesAreFollowedOnlyIfValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "server")
		first, renewed := testutil.IssueCertificate("first", nil, nil, time.Hour), testutil.IssueCertificate("renewed", nil, nil, time.Hour)
		testutil.WriteChain(t, path, first)
		getCertificate := testutil.RequireValue(FollowFiles(path+".crt", path+".key", slog.New(slog.DiscardHandler)))
		for index, step := range []struct{ written, expected *testutil.Certificate }{
			{&testutil.Certificate{Certificate: renewed.Certificate, Key: first.Key}, first},
			{renewed, renewed},
			{testutil.IssueCertificate("expired", nil, nil, -time.Hour), renewed},
		} {
			testutil.WriteChain(t, path, step.written)
			time.Sleep(refreshInterval)
			if actual := testutil.RequireValue(getCertificate(nil)).Leaf; !actual.Equal(step.expected.Certificate) {
				t.Errorf("step %d: got certificate %s, expected %s", index, actual.Subject, step.expected.Subject)
			}
		}
	})
}
