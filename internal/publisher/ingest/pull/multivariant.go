package pull

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"net/url"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media/attribute"
)

const (
	// maxTrackCount bounds the media playlists that are followed. It exceeds what a channel carries.
	maxTrackCount = 48
	// maxDeclarationCount bounds the variants and renditions of a multivariant playlist, with all pathways and backups.
	maxDeclarationCount  = 1024
	variantTag, mediaTag = "#EXT-X-STREAM-INF:", "#EXT-X-MEDIA:"
)

// groupTypes are the attributes by which a variant names a group of renditions.
var groupTypes = []string{"AUDIO", "VIDEO", "SUBTITLES", "CLOSED-CAPTIONS"}

// declaration is a variant, a rendition or another line of a multivariant playlist.
type declaration struct {
	line       string
	attributes attribute.List
	// uris are those of the media playlist: the first server's, and then the backups'.
	uris      []string
	isOmitted bool
}

func (d *declaration) isVariant() bool { return strings.HasPrefix(d.line, variantTag) }

// getGroup returns the type and ID of a rendition's group, or "".
func (d *declaration) getGroup() string {
	if !strings.HasPrefix(d.line, mediaTag) {
		return ""
	}
	return d.attributes.GetValue("TYPE") + " " + d.attributes.GetValue("GROUP-ID")
}

// formatAttributes returns all but the named attributes, in an order that does not depend on the playlist's.
func (d *declaration) formatAttributes(names ...string) string {
	return attribute.List(slices.SortedFunc(slices.Values(d.attributes), slices.Compare)).FormatOthers(names...)
}

// declarations is a multivariant playlist.
type declarations []*declaration

func parseDeclarations(lines []string) (parsed declarations, err error) {
	var variant *declaration
	count := 0
	for _, line := range lines {
		if line[0] != '#' {
			if variant != nil {
				variant.uris, variant = []string{line}, nil
			}
			continue
		}
		added := &declaration{line: line, attributes: attribute.ParseList(line)}
		if parsed = append(parsed, added); added.isVariant() {
			variant, count = added, count+1
		} else if added.getGroup() != "" {
			if count++; uriAttribute.MatchString(line) {
				added.uris = []string{added.attributes.GetValue("URI")}
			}
		}
	}
	if count > maxDeclarationCount {
		return nil, fmt.Errorf("multivariant playlist must have at most %d variants and renditions, got %d", maxDeclarationCount, count)
	}
	return slices.DeleteFunc(parsed, func(d *declaration) bool { return d.isVariant() && d.uris == nil }), nil
}

// addBackup makes the media playlists of backup further ones of d.
func (d *declaration) addBackup(backup *declaration) {
	for _, uri := range backup.uris {
		if d.uris != nil && !slices.Contains(d.uris, uri) {
			d.uris = append(d.uris, uri)
		}
	}
}

// listGroups returns the renditions of each group. Of those with equal attributes, the later ones are backups.
func (all declarations) listGroups() map[string]declarations {
	groups, primaries := map[string]declarations{}, map[string]*declaration{}
	for _, rendition := range all {
		if group := rendition.getGroup(); group == "" {
			continue
		} else if key := rendition.formatAttributes("URI"); primaries[key] == nil {
			primaries[key], groups[group] = rendition, append(groups[group], rendition)
		} else {
			primaries[key].addBackup(rendition)
			rendition.isOmitted = true
		}
	}
	return groups
}

// selectTracks omits the variants of other pathways, the backups, and the groups that only those use.
// A backup has the attributes and the renditions of an earlier variant, and another URI (RFC 8216, section 6.2.3).
func (all declarations) selectTracks() declarations {
	var pathway *string
	groups, primaries, primaryRenditions, isUsed := all.listGroups(), map[string]*declaration{}, map[string]declarations{}, map[*declaration]bool{}
	for _, variant := range all {
		if !variant.isVariant() {
			continue
		}
		var renditions declarations
		for _, groupType := range groupTypes {
			renditions = append(renditions, groups[groupType+" "+variant.attributes.GetValue(groupType)]...)
		}
		parts := []string{variant.formatAttributes(groupTypes...)}
		for _, rendition := range renditions {
			parts = append(parts, rendition.formatAttributes("URI", "GROUP-ID"))
		}
		key := strings.Join(parts, "\n")
		pathway = cmp.Or(pathway, new(variant.attributes.GetValue("PATHWAY-ID")))
		switch primary := primaries[key]; {
		case variant.attributes.GetValue("PATHWAY-ID") != *pathway:
			variant.isOmitted = true
		case primary == nil:
			primaries[key], primaryRenditions[key] = variant, renditions
		case primary.uris[0] != variant.uris[0]:
			variant.isOmitted = true
			primary.addBackup(variant)
			for index, rendition := range renditions {
				primaryRenditions[key][index].addBackup(rendition)
			}
		}
		for _, rendition := range renditions {
			isUsed[rendition] = isUsed[rendition] || !variant.isOmitted
		}
	}
	return slices.DeleteFunc(all, func(d *declaration) bool {
		isGroupUsed, isNamed := isUsed[d]
		return d.isOmitted || isNamed && !isGroupUsed
	})
}

// trackName is the local directory of a media playlist, and its URI without the query. The URI can hold a credential, so only a checksum is kept.
type trackName struct {
	Directory   string `json:"directory"`
	URIChecksum uint32 `json:"uri_checksum"`
}

// trackNames is keyed by what the multivariant playlist declares of a track, and its index among equal declarations.
type trackNames map[string]trackName

func computeURIChecksum(uri string) uint32 {
	uri, _, _ = strings.Cut(uri, "?")
	return crc32.ChecksumIEEE([]byte(uri))
}

// multivariantPlaylist is an origin's playlist with local names.
type multivariantPlaylist struct {
	text []byte
	// tracks has the URLs of each media playlist by its directory.
	tracks map[string][]resource
	names  trackNames
	// isText has the directories of subtitles.
	isText map[string]bool
}

// parseMultivariant gives a track its directory in previous if only its URI has changed, because an origin can put a new session ID there with each reload.
func parseMultivariant(base resource, lines []string, previous trackNames) (*multivariantPlaylist, error) {
	all, err := parseDeclarations(lines)
	if err != nil {
		return nil, err
	}
	all = all.selectTracks()
	parsed := &multivariantPlaylist{tracks: map[string][]resource{}, names: trackNames{}, isText: map[string]bool{}}
	directories, counts, isListed := map[string]string{}, map[string]int{}, map[uint32]bool{}
	for _, declared := range all {
		if declared.uris != nil {
			isListed[computeURIChecksum(declared.uris[0])] = true
		}
	}
	for _, declared := range all {
		if declared.uris == nil {
			parsed.text = append(parsed.text, localizeTag(base.address, declared.line)+"\n"...)
			continue
		}
		addresses := make([]resource, len(declared.uris))
		for index, uri := range declared.uris {
			if addresses[index], err = parseResource(base, uri, "", resource{}); err != nil {
				return nil, err
			}
		}
		directory := directories[addresses[0].address.RequestURI()] // The same path on a later host is a backup too.
		if directory == "" {
			key := declared.attributes.GetValue("RESOLUTION") + declared.attributes.GetValue("GROUP-ID") + " " + declared.attributes.GetValue("NAME")
			counts[key]++
			key, directory = fmt.Sprint(key, " ", counts[key]), formatLocalName(addresses[0].address, "")
			checksum := computeURIChecksum(declared.uris[0])
			if old, isKnown := previous[key]; isKnown && (old.URIChecksum == checksum || !isListed[old.URIChecksum]) {
				directory = old.Directory
			}
			if parsed.tracks[directory] != nil {
				directory = formatLocalName(addresses[0].address, "?"+addresses[0].address.RawQuery)
			}
			parsed.names[key], directories[addresses[0].address.RequestURI()] = trackName{directory, checksum}, directory
		}
		parsed.addTrack(declared, directory, addresses)
	}
	if len(parsed.tracks) > maxTrackCount {
		return nil, fmt.Errorf("multivariant playlist must name at most %d media playlists, got %d", maxTrackCount, len(parsed.tracks))
	}
	return parsed, nil
}

func (p *multivariantPlaylist) addTrack(declared *declaration, directory string, addresses []resource) {
	p.isText[directory] = declared.attributes.GetValue("TYPE") == "SUBTITLES"
	for _, added := range addresses {
		if !slices.ContainsFunc(p.tracks[directory], func(known resource) bool { return known.address.String() == added.address.String() }) {
			p.tracks[directory] = append(p.tracks[directory], added)
		}
	}
	if uri := directory + "/" + playlistName; declared.isVariant() {
		p.text = append(p.text, declared.line+"\n"+uri+"\n"...)
	} else {
		p.text = append(p.text, replaceURI(declared.line, uri)+"\n"...)
	}
}

// localizeTag takes a line that names no track.
func localizeTag(base *url.URL, line string) string {
	switch name, _, _ := strings.Cut(line, ":"); name {
	case "#EXT-X-SESSION-KEY":
		return resolveExternalURI(base, line)
	case "#EXT-X-I-FRAME-STREAM-INF", "#EXT-X-IMAGE-STREAM-INF":
		return replaceURI(line, "omitted.m3u8") // Ingest then names the tag as not carried.
	default:
		return line
	}
}
