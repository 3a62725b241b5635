package revocation

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const deadline = 5 * time.Second

// fleet has three replicas, and followers on simulated time.
type fleet struct {
	t *testing.T
	testutil.HandlerTransport
	Client
	handlers map[string]http.Handler
	tasks    sync.WaitGroup
	// viewerSubjects play on the node called edge.
	viewerSubjects []string
}

func runWithFleet(t *testing.T, run func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, handlers: map[string]http.Handler{}}
		f.Delay, f.HTTPClient = 50*time.Millisecond, &http.Client{Transport: &f.HandlerTransport}
		for index := range config.OriginReplicaCount {
			name := fmt.Sprint("origin-", index)
			f.Replicas = append(f.Replicas, config.OriginNode{})
			f.Replicas[index].Name, f.Replicas[index].Address = name, name
			follower := f.startNode(name, fmt.Sprint("origin-", (index+1)%3), fmt.Sprint("origin-", (index+2)%3))
			directory := testutil.RequireValue(disk.OpenDirectory(t.TempDir()))
			t.Cleanup(func() { directory.Close() })
			f.handlers[name].(*http.ServeMux).Handle("POST "+RecordsPath, testutil.RequireValue(OpenFile(directory, &follower.List, follower.logger)))
		}
		t.Cleanup(func() {
			f.tasks.Wait()
			time.Sleep(time.Second) // The cancelled requests of Client end.
		})
		run(t, f)
	})
}

func (f *fleet) startNode(name string, upstreamNames ...string) *Follower {
	follower := &Follower{client: f.HTTPClient, logger: slog.New(slog.DiscardHandler), listURLs: func() (urls []string) {
		for _, upstreamName := range upstreamNames {
			urls = append(urls, "https://"+upstreamName)
		}
		return urls
	}}
	if follower.hasFingerprints = name == "edge"; follower.hasFingerprints {
		follower.ListSubjects = func() []string { return f.viewerSubjects }
	}
	if f.handlers[name] = NewHandler(&follower.List); strings.HasPrefix(name, "shield") {
		mux := http.NewServeMux()
		mux.Handle("/", f.handlers[name])
		mux.Handle("POST "+LookupPath, follower.ForwardLookups(f.handlers[name]))
		f.handlers[name] = mux
	}
	f.SetHandler(name, f.handlers[name])
	f.tasks.Go(func() { follower.Run(f.t.Context()) })
	return follower
}

func (f *fleet) setRevoked(duration time.Duration, subjects ...string) {
	f.t.Helper()
	testutil.RequireSuccess(f.t, f.SetRevoked(f.t.Context(), subjects, time.Now(), duration))
}

func (f *fleet) expectAfter(delay time.Duration, follower *Follower, subject string, expected bool) {
	f.t.Helper()
	if time.Sleep(delay); follower.IsRevoked(subject, time.Now()) != expected {
		f.t.Fatalf("after %v, expected IsRevoked(%q) = %t", delay, subject, expected)
	}
}

func TestRevocationPassesAHungReplicaAndAHungShield(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, f *fleet) {
		f.startNode("shield-0", "origin-0", "origin-1", "origin-2")
		f.startNode("shield-1", "origin-0", "origin-1", "origin-2")
		edge := f.startNode("edge", "shield-0", "shield-1")
		time.Sleep(deadline)
		f.SetHandler("origin-0", testutil.HangingHandler)
		f.SetHandler("shield-0", testutil.HangingHandler)
		f.setRevoked(time.Minute, "thief")
		f.expectAfter(time.Second, edge, "thief", true)
		f.expectAfter(time.Minute, edge, "thief", false)
	})
}

func TestNodeCatchesUpAfterAPartitionOrARestart(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		f.startNode("shield", "origin-2")
		edge, subjects := f.startNode("edge", "shield"), listSubjects(12_000)
		f.setRevoked(time.Hour, "honest")
		f.expectAfter(deadline, edge, "honest", true)
		f.SetHandler("shield", testutil.HangingHandler)
		f.setRevoked(time.Hour, subjects...)
		f.setRevoked(0, append(subjects[:200:200], "honest")...)
		f.expectAfter(time.Minute, edge, "honest", true)
		f.SetHandler("shield", f.handlers["shield"])
		restarted := f.startNode("restarted", "shield")
		for range 600 {
			f.expectAfter(10*time.Millisecond, restarted, "honest", false)
		}
		for _, follower := range []*Follower{edge, restarted} {
			if count := len(follower.ListRevoked(time.Now())); count != len(subjects)-200 || follower.GetState().Digest != edge.GetState().Digest {
				t.Errorf("expected equal digests and %d revoked subjects, got %d", len(subjects)-200, count)
			}
		}
	})
}

func TestSingleRevocationOvertakesABacklog(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, f *fleet) {
		f.startNode("shield", "origin-0", "origin-1", "origin-2")
		edge, subjects := f.startNode("edge", "shield"), listSubjects(100_000)
		f.setRevoked(time.Hour, subjects...)
		f.setRevoked(time.Hour, "thief")
		f.expectAfter(time.Second, edge, "thief", true)
		f.expectAfter(0, edge, subjects[len(subjects)-1], false)
		f.expectAfter(time.Minute, edge, subjects[len(subjects)-1], true)
	})
}

func TestRestartedRegionLearnsOfItsRevokedViewersBeforeTheBacklog(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, f *fleet) {
		subjects := listSubjects(400_000)
		f.setRevoked(time.Hour, subjects...)
		time.Sleep(time.Minute)
		// They need two requests.
		f.viewerSubjects = append([]string{"honest"}, subjects[len(subjects)-7000:]...)
		f.startNode("shield", "origin-0", "origin-1", "origin-2")
		edge := f.startNode("edge", "shield")
		time.Sleep(deadline - time.Second)
		for _, subject := range f.viewerSubjects {
			f.expectAfter(0, edge, subject, subject != "honest")
		}
		f.expectAfter(0, edge, subjects[len(subjects)-7001], false)
		f.expectAfter(time.Minute, edge, subjects[len(subjects)-7001], true)
	})
}

func TestUndoWinsOverARevocationFromAClockThatWasAhead(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		testutil.RequireSuccess(t, f.SetRevoked(t.Context(), []string{"honest", "thief"}, time.Now().Add(time.Minute), time.Hour))
		f.SetHandler("origin-1", nil)
		f.setRevoked(0, "honest")
		if records := testutil.RequireValue(f.FetchList(t.Context())).ListRevoked(time.Now()); len(records) != 1 || records[0].Subject != "thief" {
			t.Errorf("expected only thief, got %v", records)
		}
	})
}

func TestCommandFailsUnlessTwoReplicasSave(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		f.SetHandler("origin-0", http.NotFoundHandler())
		f.SetHandler("origin-1", NewHandler(&List{})) // It answers reads, and refuses the upload.
		err := f.SetRevoked(t.Context(), []string{"thief"}, time.Now(), time.Hour)
		if err == nil || !strings.Contains(err.Error(), "0 of 1 subjects are saved") || !strings.Contains(err.Error(), "origin-0: its version has no revocations") {
			t.Errorf("expected an error that names the causes, got %v", err)
		}
	})
}

func TestExtensionKeepsALongerRevocation(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		edge := f.startNode("edge", "origin-1")
		f.setRevoked(720*time.Hour, "long", "undone")
		f.setRevoked(time.Second, "short")
		f.setRevoked(0, "undone")
		f.SetHandler("origin-0", nil)
		subjects := append(listSubjects(50_000), "long", "new", "short", "undone")
		if longerCount := testutil.RequireValue(f.ExtendRevoked(t.Context(), subjects, time.Now(), 2*time.Minute)); longerCount != 1 {
			t.Errorf("expected 1 longer revocation, got %d", longerCount)
		}
		time.Sleep(time.Minute)
		for _, subject := range subjects {
			if !edge.IsRevoked(subject, time.Now()) || edge.IsRevoked(subject, time.Now().Add(719*time.Hour)) != (subject == "long") {
				t.Fatalf("%s must be revoked now, and after 719 hours only if it is long", subject)
			}
		}
	})
}
