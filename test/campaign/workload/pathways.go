package workload

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var quotedAttribute = regexp.MustCompile(`([A-Z-]+)="([^"]*)"`)

// pathway holds the playlists of one Content Steering pathway.
type pathway struct {
	variants []*url.URL
	// audioURL is nil if the playlist declares no track in the selected language.
	audioURL *url.URL
}

// pathwayTable is what a player knows from its multivariant playlist and its steering manifests.
type pathwayTable struct {
	pathways    map[string]pathway
	priority    []string
	manifestURL string
	// audioID is the STABLE-RENDITION-ID of the selected track.
	audioID string
}

// steeringManifest is a Content Steering manifest.
type steeringManifest struct {
	TTL       int
	ReloadURI string   `json:"RELOAD-URI"`
	Priority  []string `json:"PATHWAY-PRIORITY"`
	Clones    []struct {
		BaseID      string `json:"BASE-ID"`
		ID          string
		Replacement struct {
			VariantURIs map[string]string `json:"PER-VARIANT-URIS"`
			TrackURIs   map[string]string `json:"PER-RENDITION-URIS"`
		} `json:"URI-REPLACEMENT"`
	} `json:"PATHWAY-CLONES"`
}

func parsePathways(playlist []byte, joinURL, language string) (*pathwayTable, error) {
	base, err := url.Parse(joinURL)
	if err != nil {
		return nil, err
	}
	table := &pathwayTable{pathways: map[string]pathway{}}
	for item := range strings.SplitSeq(string(playlist), "\n#") {
		tag, uri, _ := strings.Cut(strings.TrimSpace(item), "\n")
		attributes := map[string]string{}
		for _, match := range quotedAttribute.FindAllStringSubmatch(tag, -1) {
			attributes[match[1]] = match[2]
		}
		location, err := base.Parse(uri + attributes["URI"])
		if err != nil {
			return nil, err
		}
		id := attributes["PATHWAY-ID"]
		listed := table.pathways[id]
		switch {
		case strings.HasPrefix(tag, "EXT-X-CONTENT-STEERING:"):
			table.manifestURL, table.priority = attributes["SERVER-URI"], []string{id}
		case strings.HasPrefix(tag, "EXT-X-MEDIA:TYPE=AUDIO") && attributes["URI"] != "" && attributes["LANGUAGE"] == language:
			listed.audioURL, table.audioID = location, attributes["STABLE-RENDITION-ID"]
		case strings.HasPrefix(tag, "EXT-X-STREAM-INF:"):
			listed.variants = append(listed.variants, location)
			if !slices.Contains(table.priority, id) {
				table.priority = append(table.priority, id)
			}
		}
		table.pathways[id] = listed
	}
	return table, table.validatePriority()
}

func (t *pathwayTable) validatePriority() error {
	if t.manifestURL == "" || len(t.priority) == 0 || len(t.pathways[t.priority[0]].variants) == 0 {
		return fmt.Errorf("%w: the manifest's URL is %q, and the first of the pathways %q needs variants", errProtocol, t.manifestURL, t.priority)
	}
	return nil
}

func (t *pathwayTable) applyManifest(manifest *steeringManifest) error {
	for _, clone := range manifest.Clones {
		var added pathway
		for index := range t.pathways[clone.BaseID].variants {
			// A restarted encoder can have fewer renditions or tracks than the join listed.
			if location, err := url.ParseRequestURI(clone.Replacement.VariantURIs[strconv.Itoa(index)]); err == nil {
				added.variants = append(added.variants, location)
			}
		}
		if location, err := url.ParseRequestURI(clone.Replacement.TrackURIs[t.audioID]); err == nil {
			added.audioURL = location
		}
		t.pathways[clone.ID] = added
	}
	t.manifestURL, t.priority = manifest.ReloadURI, manifest.Priority
	return t.validatePriority()
}
