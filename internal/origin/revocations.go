package origin

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

// startRevocations loads, serves and replicates the revocation list. It shares no lock or file with the log.
func (s *server) startRevocations(ctx context.Context) error {
	// After a restore of all replicas, any one shield can be the last that has the later revocations.
	var follower *revocation.Follower
	copiedURLs := map[string]bool{}
	follower = revocation.NewFollower(s.env, func() []string {
		urls := append(s.listPeerURLs(), s.listWitnessURLs()...)
		for _, url := range s.listShieldURLs() {
			if copiedURLs[url] = copiedURLs[url] || follower.HasCaughtUp([]string{url}); !copiedURLs[url] {
				urls = append(urls, url)
			}
		}
		return urls
	})
	file, err := revocation.OpenFile(s.storage.Directory, &follower.List, s.env.Logger)
	if err != nil {
		return fmt.Errorf("open data_directory: %w", err)
	}
	handler := revocation.NewHandler(&follower.List)
	var hasCaughtUp atomic.Bool
	s.env.Handle("POST "+revocation.RecordsPath, file, pki.RoleAdmin)
	serveList := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !hasCaughtUp.Load() && follower.HasCaughtUp(s.listPeerURLs()) {
			hasCaughtUp.Store(true)
		}
		// An old disk may hold a revocation that has been undone. Peers get an answer, because they start at the same time.
		if !hasCaughtUp.Load() && node.GetPeerRole(request) != pki.RoleOrigin {
			http.Error(writer, "the replica has not yet copied the revocations of another", http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(writer, request)
	})
	s.env.Handle("GET "+revocation.PathPrefix, serveList, pki.RoleOrigin, pki.RoleShield, pki.RoleAdmin)
	s.env.Handle("POST "+revocation.LookupPath, serveList, pki.RoleShield, pki.RoleAdmin)
	s.tasks.Go(func() { follower.Run(ctx) })
	s.tasks.Go(func() { file.Run(ctx) })
	return nil
}

func (s *server) listPeerURLs() (urls []string) {
	for _, peer := range s.env.GetConfig().Origins {
		if peer.Name != s.env.Name {
			urls = append(urls, "https://"+peer.Address)
		}
	}
	return urls
}

func (s *server) listShieldURLs() (urls []string) {
	for _, region := range s.env.GetConfig().Regions {
		for _, shield := range region.Shields {
			urls = append(urls, "https://"+shield.Address)
		}
	}
	return urls
}

// listWitnessURLs returns at most one shield, from which the revocations return after all replicas were restored from backups.
// It is in the replica's own region if that has one. The replicas choose different ones if they can.
func (s *server) listWitnessURLs() []string {
	var allURLs, localURLs []string
	for _, region := range s.env.GetConfig().Regions {
		for _, shield := range region.Shields {
			if region.Name == s.env.Region {
				localURLs = append(localURLs, "https://"+shield.Address)
			} else if len(allURLs) <= s.env.GetNode().Index {
				allURLs = append(allURLs, "https://"+shield.Address)
			}
		}
	}
	for _, urls := range [][]string{localURLs, allURLs} {
		if len(urls) > 0 {
			return urls[s.env.GetNode().Index%len(urls):][:1]
		}
	}
	return nil
}
