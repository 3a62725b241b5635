// Package media3test checks playlists against the rules by which Media3 1.11, Android's player, rejects them.
// They were read in its HlsPlaylistParser, HlsRedundantGroup and HlsContentSteeringTracker. It shares no code with the renderers.
package media3test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// defaultPathwayID is that of a variant without PATHWAY-ID.
const defaultPathwayID = "."

var (
	attributePattern = regexp.MustCompile(`([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))`)
	baseURL          = &url.URL{Scheme: "https", Host: "join.test", Path: "/hls/token/channel/index.m3u8"}

	requiredAttributes = map[string][]string{
		"#EXT-X-STREAM-INF": {"BANDWIDTH"}, "#EXT-X-MEDIA": {"TYPE", "GROUP-ID", "NAME"}, "#EXT-X-CONTENT-STEERING": {"SERVER-URI"},
	}
	valuePatterns = map[string]*regexp.Regexp{
		"BANDWIDTH": regexp.MustCompile(`^1?\d{1,9}$`), "RESOLUTION": regexp.MustCompile(`^\d+x\d+$`), "INSTREAM-ID": regexp.MustCompile(`^(CC|SERVICE)\d+$`),
	}
	// identityAttributes are equal in the variants or renditions that Media3 takes for copies of one stream.
	identityAttributes = []string{
		"BANDWIDTH", "AVERAGE-BANDWIDTH", "CODECS", "RESOLUTION", "FRAME-RATE", "SCORE", "STABLE-VARIANT-ID",
		"TYPE", "NAME", "LANGUAGE", "DEFAULT", "FORCED", "AUTOSELECT", "CHARACTERISTICS", "CHANNELS", "SAMPLE-RATE", "STABLE-RENDITION-ID",
	}
)

// attributes holds those of one tag. URI is resolved, and is also set for a variant.
type attributes map[string]string

// CheckMultivariant returns an error if Media3 would reject the multivariant playlist text, or drop one of its variants.
func CheckMultivariant(text string) error {
	tags, err := parseTags(text)
	if err != nil {
		return err
	}
	variants, steering, isListed := tags["#EXT-X-STREAM-INF"], tags["#EXT-X-CONTENT-STEERING"], map[string]bool{}
	if len(variants) == 0 || len(steering) > 1 {
		return fmt.Errorf("expected a variant and at most one EXT-X-CONTENT-STEERING, got %d and %d", len(variants), len(steering))
	}
	for _, variant := range variants {
		if isListed[variant["URI"]] {
			return fmt.Errorf("two variants have the URL %s", variant["URI"])
		}
		isListed[variant["URI"]] = true
	}
	if len(steering) == 0 {
		return nil
	}
	return checkPathways(variants, tags["#EXT-X-MEDIA"], steering[0]["PATHWAY-ID"])
}

func parseTags(text string) (map[string][]attributes, error) {
	lines, tags := strings.Split(text+"\n", "\n"), map[string][]attributes{}
	if lines[0] != "#EXTM3U" {
		return nil, errors.New("the first line is not #EXTM3U")
	}
	for index, line := range lines {
		name, list, _ := strings.Cut(line, ":")
		isIFrames := name == "#EXT-X-I-FRAME-STREAM-INF"
		if isIFrames {
			name = "#EXT-X-STREAM-INF"
		}
		if requiredAttributes[name] == nil {
			continue
		}
		if name == "#EXT-X-STREAM-INF" && !isIFrames {
			if lines[index+1] == "" || strings.HasPrefix(lines[index+1], "#") {
				return nil, fmt.Errorf("no URI follows %s", line)
			}
			list += `,URI="` + lines[index+1] + `"`
		}
		values, err := parseAttributes(list, requiredAttributes[name])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", line, err)
		}
		tags[name] = append(tags[name], values)
	}
	return tags, nil
}

func parseAttributes(list string, requiredNames []string) (attributes, error) {
	values := attributes{}
	// Media3 reads the first of two attributes with one name.
	for _, match := range slices.Backward(attributePattern.FindAllStringSubmatch(list, -1)) {
		values[match[1]] = match[2] + match[3]
	}
	if values["TYPE"] == "CLOSED-CAPTIONS" {
		requiredNames = append(slices.Clone(requiredNames), "INSTREAM-ID")
	}
	for _, name := range requiredNames {
		if values[name] == "" {
			return nil, fmt.Errorf("%s is missing or empty", name)
		}
	}
	for name, pattern := range valuePatterns {
		if value, isSet := values[name]; isSet && !pattern.MatchString(value) {
			return nil, fmt.Errorf("%s must match %s", name, pattern)
		}
	}
	if values["URI"] != "" {
		resolved, err := baseURL.Parse(values["URI"])
		if err != nil {
			return nil, err
		}
		values["URI"] = resolved.String()
	}
	return values, nil
}

// redundantGroups holds the URL of each stream on each pathway.
type redundantGroups map[string]map[string]string

func (g redundantGroups) addStream(values attributes, pathwayID string) error {
	var identity []string
	for _, name := range identityAttributes {
		if values[name] != "" {
			identity = append(identity, name+"="+values[name])
		}
	}
	key := strings.Join(identity, ",")
	if g[key] == nil {
		g[key] = map[string]string{}
	}
	if g[key][pathwayID] = cmp.Or(g[key][pathwayID], values["URI"]); g[key][pathwayID] != values["URI"] {
		return fmt.Errorf("%s has two URLs on pathway %s", key, pathwayID)
	}
	return nil
}

// checkPathways requires each stream once on every pathway. A rendition has the pathway of the variants that name its group.
func checkPathways(variants, renditions []attributes, initialPathwayID string) (err error) {
	groups, pathwayIDs, pathwayIDsByGroup := redundantGroups{}, map[string]bool{}, map[string]string{}
	for _, variant := range variants {
		pathwayID := cmp.Or(variant["PATHWAY-ID"], defaultPathwayID)
		pathwayIDs[pathwayID], err = true, errors.Join(err, groups.addStream(variant, pathwayID))
		for _, mediaType := range []string{"VIDEO", "AUDIO", "SUBTITLES"} {
			group := mediaType + "=" + variant[mediaType]
			if pathwayIDsByGroup[group] = cmp.Or(pathwayIDsByGroup[group], pathwayID); variant[mediaType] != "" && pathwayIDsByGroup[group] != pathwayID {
				return fmt.Errorf("the group %s belongs to two pathways", group)
			}
		}
	}
	for _, rendition := range renditions {
		if pathwayID := pathwayIDsByGroup[rendition["TYPE"]+"="+rendition["GROUP-ID"]]; pathwayID != "" && rendition["URI"] != "" {
			err = errors.Join(err, groups.addStream(rendition, pathwayID))
		}
	}
	for key, urls := range groups {
		if len(urls) != len(pathwayIDs) {
			return fmt.Errorf("%s has the pathways %v, expected %v", key, slices.Sorted(maps.Keys(urls)), slices.Sorted(maps.Keys(pathwayIDs)))
		}
	}
	if initialPathwayID != "" && !pathwayIDs[initialPathwayID] {
		return fmt.Errorf("no variant has the initial pathway %s", initialPathwayID)
	}
	return err
}
