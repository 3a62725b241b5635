package relay

import "time"

// followedTimeout outlasts a change of the origin's leader and a short partition.
const followedTimeout = 10 * time.Second

// ListFollowedURLs returns the upstreams whose timeline streams were alive within followedTimeout of the latest update from any.
// Revocations take the same paths.
func (r *Relay) ListFollowedURLs() (urls []string) {
	upstreams := r.getUpstreams()
	var latestTime time.Time
	for _, candidate := range upstreams {
		if updateTime := candidate.updateTime.Load(); updateTime != nil && updateTime.After(latestTime) {
			latestTime = *updateTime
		}
	}
	for _, candidate := range upstreams {
		if updateTime := candidate.updateTime.Load(); updateTime != nil && latestTime.Sub(*updateTime) < followedTimeout {
			urls = append(urls, candidate.URL)
		}
	}
	return urls
}
