package routing_test

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/clientmap/clientmaptest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	siteEdgeID    = wire.ComputeEdgeID("edge-2")
	ticketPattern = regexp.MustCompile(`/hls/([^/]+)/0/live\.m3u8`)
	// addressPairs holds an address that a rule accepts, and one that it does not.
	addressPairs = [][2]string{{"127.0.0.2", "127.0.0.3"}, {"127.0.0.2", "::1"}, {"::1", "127.0.0.3"}}
)

func formatHostPrefix(address string) string {
	if strings.Contains(address, ":") {
		return address + "/128"
	}
	return address + "/32"
}

// startFleetWithSite restricts region-2 to subscriber. It returns once each steering node knows the other region.
func startFleetWithSite(t *testing.T, subscriber string) *fleet {
	f := newFleet(t, 2)
	f.writeFile("site.txt", []byte(formatHostPrefix(subscriber)))
	f.Config.Regions[1].IsRestricted, f.Config.Regions[1].ClientPrefixFile = true, "site.txt"
	f.startNodes()
	v := f.newVisitor(subscriber)
	testutil.WaitUntil(t, "the subscriber gets its site from the public node, and a public reserve from its site", func() bool {
		return v.requestTicket("udp", "steering-1", "").Candidates[0].ID == siteEdgeID && strings.Contains(v.joinOverHLS("steering-2", ""), f.getHost("edge-1"))
	})
	return f
}

func TestRestrictedRegionServesNoOutsider(t *testing.T) {
	t.Parallel()
	for _, pair := range addressPairs {
		t.Run(pair[0]+" and "+pair[1], func(t *testing.T) {
			f := startFleetWithSite(t, pair[0])
			subscriber, outsider := f.newVisitor(pair[0]), f.newVisitor(pair[1])
			for _, transport := range datagramTransports {
				testutil.WaitUntil(t, "the site's steering node sends the subscriber a first part", func() bool {
					return transport == "tunnel" || len(subscriber.requestTicket(transport, "steering-2", "").FirstPart) > 0
				})
				for _, steeringName := range []string{"steering-1", "steering-2"} {
					result := outsider.requestTicket(transport, steeringName, "region-2")
					if len(result.Candidates) != 1 || result.Candidates[0].ID == siteEdgeID || steeringName == "steering-2" && len(result.FirstPart) > 0 {
						t.Errorf("%s over %s: got %+v, expected only the public edge, and no media from the site", steeringName, transport, result.JoinReply)
					}
				}
				for holder, expected := range map[*visitor]wire.RefusalReason{outsider: wire.RefusalOutsider, subscriber: 0} {
					if reason := holder.attachToEdge(holder.openLink(t.Context(), transport, "edge-2"), subscriber.requestTicket("udp", "steering-2", "")); reason != expected {
						t.Errorf("the subscriber's ticket from %v over %s: got %v, expected %v", holder.address, transport, reason, expected)
					}
				}
			}
			expectNoHLSForOutsider(t, subscriber, outsider)

			f.nodes["edge-1"].Stop()
			testutil.WaitUntil(t, "the outsider is refused while only the site has room", func() bool {
				status, playlist := outsider.fetchURL(outsider.formatJoinURL("steering-2", ""))
				if strings.Contains(playlist, f.getHost("edge-2")) {
					t.Fatalf("the outsider has spilled into the site: %s", playlist)
				}
				return status == http.StatusServiceUnavailable
			})
		})
	}
}

func expectNoHLSForOutsider(t *testing.T, subscriber, outsider *visitor) {
	ticket, sitePathway := ticketPattern.FindStringSubmatch(subscriber.joinOverHLS("steering-2", ""))[1], hlsformat.FormatPathwayID(siteEdgeID)
	for _, steeringName := range []string{"steering-1", "steering-2"} {
		for _, query := range []string{"", "region=region-2", "start=files", "edge=" + sitePathway + "&ticket=" + ticket} {
			playlist := outsider.joinOverHLS(steeringName, query)
			hasMedia := strings.Contains(playlist, `"`+hlsformat.StartPathwayID+`"`) || strings.Contains(playlist, "#EXTINF")
			if strings.Contains(playlist, outsider.getHost("edge-2")) || steeringName == "steering-2" && hasMedia {
				t.Errorf("%s with %.20q offers the site to the outsider: %.2000s", steeringName, query, playlist)
			}
		}
	}
	for _, test := range []struct {
		nodeName, file string
		outsiderStatus int
	}{
		{"steering-2", "0/live.m3u8", http.StatusFound},
		{"edge-2", "0/live.m3u8", http.StatusForbidden},
		{"edge-2", "0/6.ts", http.StatusForbidden},
		{"edge-2", hlsformat.SteeringFileName, http.StatusForbidden},
		{"edge-1", hlsformat.SteeringFileName, http.StatusOK},
	} {
		url := "https://" + subscriber.getHost(test.nodeName) + hlsformat.PathPrefix + ticket + "/" + test.file
		if status, body := subscriber.fetchURL(url); status != http.StatusOK || test.file == hlsformat.SteeringFileName && !strings.Contains(body, `["`+sitePathway) {
			t.Errorf("%+v: the subscriber got status %d and %.300q", test, status, body)
		}
		if status, body := outsider.fetchURL(url); status != test.outsiderStatus || status == http.StatusOK && (strings.Contains(body, sitePathway) || strings.Contains(body, outsider.getHost("edge-2"))) {
			t.Errorf("%+v: the outsider got status %d and %.900q", test, status, body)
		}
	}
}

func (v *visitor) openStream(ctx context.Context, steeringName string) *client.Stream {
	stream := testutil.RequireValue(client.OpenStream(ctx, client.Options{
		Token: v.mintToken(auth.AudienceUDP), Channel: channel, Regions: []client.Region{{Steering: []string{v.getHost(steeringName)}}},
		Transport: client.TransportUDP, LocalAddress: v.address,
	}))
	v.t.Cleanup(func() { stream.Close() })
	return stream
}

func readSegments(ctx context.Context, stream *client.Stream, count int) error {
	for count > 0 {
		event, err := stream.ReadEvent(ctx)
		if err != nil {
			return err
		}
		if _, isSegment := event.(client.Segment); isSegment {
			count--
		}
	}
	return nil
}

func (f *fleet) waitForStatus(nodeName, pattern string) {
	monitor, url := f.NewClient(pki.RoleMonitor), "https://"+f.nodes[nodeName].GetNode().Address+node.StatusPath
	testutil.WaitUntil(f.t, "the status of "+nodeName+" matches "+pattern, func() bool {
		_, body := testutil.SendRequest(monitor, testutil.RequireValue(http.NewRequestWithContext(f.t.Context(), http.MethodGet, url, nil)))
		return regexp.MustCompile(pattern).MatchString(body)
	})
}

func TestReloadMovesAFormerSubscriberAndRejectsABadList(t *testing.T) {
	f := startFleetWithSite(t, "127.0.0.2")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	subscriber := f.newVisitor("127.0.0.2")
	stream := subscriber.openStream(ctx, "steering-2")
	testutil.RequireSuccess(t, readSegments(ctx, stream, 1))
	f.waitForStatus("edge-2", `"viewer_count": ?1\b`)

	f.writeFile("site.txt", []byte("127.0.0.3/32\n127.0.0.4/33\n"))
	for _, name := range []string{"steering-1", "steering-2", "edge-2"} {
		if err := f.nodes[name].Reload(); err == nil || !strings.Contains(err.Error(), "site.txt: line 2") || !f.nodes[name].GetClientMap().MayUseRegion("region-2", subscriber.address) {
			t.Errorf("%s: got the error %v, expected one for line 2 and the previous list", name, err)
		}
	}

	f.writeFile("site.txt", []byte("127.0.0.3/32\n"))
	f.reloadNodes()
	f.waitForStatus("edge-2", `"viewer_count": ?0\b`)
	f.waitForStatus("edge-1", `"viewer_count": ?1\b`)
	testutil.RequireSuccess(t, readSegments(ctx, stream, 3))
}

func encodeCountries(allowed, denied string) []byte {
	return testutil.RequireValue(clientmaptest.EncodeDatabase(
		clientmaptest.Network{Prefix: formatHostPrefix(allowed), Country: "GB"}, clientmaptest.Network{Prefix: formatHostPrefix(denied), Country: "FR"}))
}

func TestChannelIsLimitedToItsCountries(t *testing.T) {
	f := newFleet(t, 1)
	f.writeFile("countries.mmdb", encodeCountries("127.0.0.2", "127.0.0.3"))
	f.Config.GeoIP = config.GeoIPSettings{Databases: []string{"countries.mmdb"}, ChannelCountries: map[string][]config.Country{channel: {"GB"}}}
	f.startNodes()
	resident, foreigner := f.newVisitor("127.0.0.2"), f.newVisitor("127.0.0.3")
	for _, denied := range []*visitor{foreigner, f.newVisitor("::1")} {
		for _, transport := range datagramTransports {
			if result := denied.requestTicket(transport, "steering-1", ""); result.Status.GetDenial() != wire.DenialCountry {
				t.Errorf("join from %v over %s: got %v", denied.address, transport, result.Status)
			}
			if reason := denied.attachToEdge(denied.openLink(t.Context(), transport, "edge-1"), resident.requestTicket(transport, "steering-1", "")); reason.GetDenial() != wire.DenialCountry {
				t.Errorf("a resident's ticket from %v over %s: got %v", denied.address, transport, reason)
			}
		}
		path := ticketPattern.FindString(resident.joinOverHLS("steering-1", ""))
		for _, url := range []string{denied.formatJoinURL("steering-1", ""), "https://" + f.getHost("edge-1") + path} {
			if status, body := denied.fetchURL(url); status != http.StatusForbidden || !strings.Contains(body, wire.DenialCountry.Error()) {
				t.Errorf("%s from %v: got status %d and %.100q", url, denied.address, status, body)
			}
		}
		if status, _ := denied.fetchURL("https://" + f.getHost("steering-1") + path); status != http.StatusFound {
			t.Errorf("the start pathway answers %v with status %d, expected a redirect to the edge", denied.address, status)
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, swapped := resident.openStream(ctx, "steering-1"), encodeCountries("127.0.0.3", "127.0.0.2")
	f.writeFile("countries.mmdb", swapped[:len(swapped)/2])
	for _, name := range []string{"steering-1", "edge-1"} {
		f.waitForStatus(name, "countries.mmdb must be a complete.*the previous one stays in effect")
	}
	testutil.RequireSuccess(t, readSegments(ctx, stream, 2))
	statuses := []wire.JoinStatus{resident.requestTicket("udp", "steering-1", "").Status, foreigner.requestTicket("udp", "steering-1", "").Status}
	if expected := []wire.JoinStatus{wire.JoinAccepted, wire.DenialCountry.GetJoinStatus()}; !slices.Equal(statuses, expected) {
		t.Errorf("with a truncated database: got %v, expected %v", statuses, expected)
	}

	f.writeFile("countries.mmdb", swapped)
	if err := readSegments(ctx, stream, 100); !errors.Is(err, wire.DenialCountry) {
		t.Errorf("the former resident's stream has ended with %v, expected %v", err, wire.DenialCountry)
	}
	foreigner.joinOverHLS("steering-1", "")
}
