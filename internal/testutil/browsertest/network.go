package browsertest

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// FetchKeyDigest returns the digest of the key of the TLS server at hostPort, for TrustKey.
func FetchKeyDigest(hostPort string) (string, error) {
	connection, err := tls.Dial("tcp", hostPort, &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		return "", err
	}
	defer connection.Close()
	digest := sha256.Sum256(connection.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	return base64.StdEncoding.EncodeToString(digest[:]), nil
}

// TrustKey returns the options with which Chromium treats a test certificate as valid. With
// one whose errors it merely ignores, it caches nothing and opens no WebTransport session.
func TrustKey(keyDigest string) []chromedp.ExecAllocatorOption {
	return []chromedp.ExecAllocatorOption{
		chromedp.Flag("ignore-certificate-errors-spki-list", keyDigest),
		chromedp.Flag("webtransport-developer-mode", true),
		chromedp.Flag("disable-quic", false),
	}
}

// Link is the browser's own emulation of its network, which applies to HTTP requests. The zero value has no limit.
type Link struct {
	IsOffline bool
	// Bitrate is in bit/s.
	Bitrate float64
	// Latency is added to each request.
	Latency time.Duration
}

// SetLink applies link to the page's later requests.
func (p *Page) SetLink(link Link) {
	p.t.Helper()
	testutil.RequireValue(chromedp.Call(p.ctx, network.Enable, network.EnableParams{}))
	testutil.RequireValue(chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{
			Offline: link.IsOffline, DownloadThroughput: link.Bitrate / 8, Latency: float64(link.Latency.Milliseconds()),
		}},
	}))
}

// Navigate loads url. setupScript runs before the scripts of that document and of every later one.
func (p *Page) Navigate(url, setupScript string) {
	p.t.Helper()
	testutil.RequireValue(chromedp.Call(p.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: setupScript}))
	runAction(p, chromedp.Navigate("about:blank"))
	runAction(p, chromedp.Navigate(url))
}

// Click clicks the first element that matches a CSS selector.
func (p *Page) Click(selector string) {
	p.t.Helper()
	runAction(p, chromedp.Click(chromedp.CSS(selector)))
}
