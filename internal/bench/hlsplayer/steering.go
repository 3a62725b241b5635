package hlsplayer

import (
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	defaultSteeringTTL = 300 * time.Second
	pathwayPenalty     = 300 * time.Second
)

// steeringState is the player's side of Content Steering.
type steeringState struct {
	// pathway serves the requests. selectedPathway is reported, and differs only before Media3's first change.
	pathway, selectedPathway string
	priority                 []string
	ttl                      time.Duration
	// penaltyTimes holds when each pathway failed.
	penaltyTimes map[string]time.Time
}

type steeringManifest struct {
	Version   int            `json:"VERSION"`
	TTL       float64        `json:"TTL"`
	ReloadURI string         `json:"RELOAD-URI"`
	Priority  []string       `json:"PATHWAY-PRIORITY"`
	Clones    []pathwayClone `json:"PATHWAY-CLONES"`
}

type pathwayClone struct {
	ID          string `json:"ID"`
	BaseID      string `json:"BASE-ID"`
	Replacement struct {
		Host        string            `json:"HOST"`
		Parameters  map[string]string `json:"PARAMS"`
		VariantURIs map[string]string `json:"PER-VARIANT-URIS"`
		TrackURIs   map[string]string `json:"PER-RENDITION-URIS"`
	} `json:"URI-REPLACEMENT"`
}

func (p *player) startSteering() {
	p.steering = steeringState{pathway: p.manifest.pathway, ttl: defaultSteeringTTL, penaltyTimes: make(map[string]time.Time)}
	for _, variant := range p.manifest.variants {
		if !slices.Contains(p.steering.priority, variant.pathway) {
			p.steering.priority = append(p.steering.priority, variant.pathway)
		}
	}
	if !slices.Contains(p.steering.priority, p.steering.pathway) {
		p.steering.pathway = p.steering.priority[0]
	}
	// Media3 reports PATHWAY-ID, but loads from the pathway of the first variant.
	if p.steering.selectedPathway = p.steering.pathway; p.isMedia3() {
		p.steering.pathway = p.steering.priority[0]
	}
	if p.PlatformKind == scenario.PlatformUnsteered {
		p.steering.selectedPathway = p.steering.pathway
	}
	p.levels.list = p.listLevels(p.steering.pathway)
}

func (p *player) listLevels(pathway string) []*level {
	levels := slices.DeleteFunc(slices.Clone(p.manifest.variants), func(variant *level) bool { return variant.pathway != pathway })
	slices.SortStableFunc(levels, func(a, b *level) int { return cmp.Compare(a.peakBitrate, b.peakBitrate) })
	return levels
}

func (p *player) loadSteeringManifest(address *url.URL) {
	requested := setQueryParameter(address, "_HLS_pathway", p.steering.selectedPathway)
	requested = setQueryParameter(requested, "_HLS_throughput", strconv.Itoa(int(p.selection.bandwidth.getEstimate())))
	p.fetchWithRetries(requested.String(), &steeringPolicy, 0, func(result *response) {
		if p.isMedia3() && result.status == http.StatusTooManyRequests {
			p.callAfter(cmp.Or(p.retryAfter, defaultSteeringTTL), func() { p.loadSteeringManifest(address) })
		}
		if result.status == http.StatusGone || result.status == http.StatusTooManyRequests {
			return
		}
		var manifest steeringManifest
		if result.err == nil && json.Unmarshal(result.body.Bytes(), &manifest) == nil {
			if manifest.Version != 1 {
				return
			}
			if reloadURL, err := requested.Parse(manifest.ReloadURI); err == nil && manifest.ReloadURI != "" {
				address = reloadURL
			}
			p.applySteeringManifest(&manifest)
		}
		p.callAfter(p.steering.ttl, func() { p.loadSteeringManifest(address) })
	})
}

func (p *player) applySteeringManifest(manifest *steeringManifest) {
	p.steering.ttl = toDuration(manifest.TTL)
	for index := range manifest.Clones {
		if clone := &manifest.Clones[index]; len(p.listLevels(clone.ID)) == 0 {
			for _, base := range p.listLevels(clone.BaseID) {
				p.manifest.variants = append(p.manifest.variants, clone.cloneLevel(base))
			}
		}
	}
	if manifest.Priority != nil {
		p.steering.priority = manifest.Priority
		p.choosePathway()
	}
}

func (c *pathwayClone) cloneLevel(base *level) *level {
	cloned := &level{pathway: c.ID, stableID: base.stableID, peakBitrate: base.peakBitrate, averageBitrate: base.averageBitrate}
	cloned.url = c.replaceURL(base.url, c.Replacement.VariantURIs[base.stableID])
	for _, track := range base.audioTracks {
		cloned.audioTracks = append(cloned.audioTracks, &audioTrack{track.language, track.stableID, c.replaceURL(track.url, c.Replacement.TrackURIs[track.stableID])})
	}
	return cloned
}

func (c *pathwayClone) replaceURL(base *url.URL, replacement string) *url.URL {
	if address, err := url.Parse(replacement); err == nil && address.IsAbs() {
		return address
	}
	cloned := new(*base)
	if c.Replacement.Host != "" {
		cloned.Host = net.JoinHostPort(c.Replacement.Host, cmp.Or(base.Port(), "443"))
	}
	for name, value := range c.Replacement.Parameters {
		cloned = setQueryParameter(cloned, name, value)
	}
	return cloned
}

// penalizePathway reports whether another pathway replaced the current one.
func (p *player) penalizePathway() bool {
	failed := p.steering.pathway
	if !p.isPenalized(failed) {
		p.steering.penaltyTimes[failed] = time.Now()
	}
	p.choosePathway()
	return p.steering.pathway != failed
}

func (p *player) isPenalized(pathway string) bool {
	penaltyTime, hasFailed := p.steering.penaltyTimes[pathway]
	return hasFailed && time.Since(penaltyTime) <= pathwayPenalty
}

// choosePathway keeps the level's index, and lets a segment request to the former pathway continue.
func (p *player) choosePathway() {
	for _, pathway := range p.steering.priority {
		levels := p.listLevels(pathway)
		if p.isPenalized(pathway) || len(levels) == 0 {
			continue
		}
		isChanged := pathway != p.steering.selectedPathway && pathway != p.steering.pathway
		if p.steering.selectedPathway = pathway; isChanged {
			index := min(p.chooseLevel(), len(levels)-1)
			p.steering.pathway, p.levels.list = pathway, levels
			p.forceLevel(index)
		}
		return
	}
}
