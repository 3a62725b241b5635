package pull

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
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
	// copyKey is equal for the copies of a rendition on several servers.
	copyKey string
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
			added.copyKey = added.formatAttributes("URI", "GROUP-ID")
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

// groupAliases has, by the type and ID of a backup's group, the ID of the group that stands for it. It has no cycle.
type groupAliases map[string]string

func (a groupAliases) resolveID(groupType, id string) string {
	for a[groupType+" "+id] != "" {
		id = a[groupType+" "+id]
	}
	return id
}

func (a groupAliases) addBackup(primary, backup *declaration) {
	for _, groupType := range groupTypes {
		primaryID, backupID := a.resolveID(groupType, primary.attributes.GetValue(groupType)), backup.attributes.GetValue(groupType)
		if backupID != "" && backupID != primaryID && a[groupType+" "+backupID] == "" {
			a[groupType+" "+backupID] = primaryID
		}
	}
}

// replaceGroups returns the renditions of variant if that is offered. One that only a backup has must not bring the backup's copy of a group.
func (a groupAliases) replaceGroups(variant *declaration, groups map[string]declarations) (renditions declarations) {
	if !variant.isVariant() || variant.isOmitted {
		return nil
	}
	for _, groupType := range groupTypes {
		id := variant.attributes.GetValue(groupType)
		primaryID := a.resolveID(groupType, id)
		variant.line = strings.Replace(variant.line, groupType+`="`+id+`"`, groupType+`="`+primaryID+`"`, 1)
		renditions = append(renditions, groups[groupType+" "+primaryID]...)
	}
	return renditions
}

// findCopy returns the rendition that differs from d only in its URI and its group, or nil.
func (all declarations) findCopy(d *declaration) *declaration {
	if index := slices.IndexFunc(all, func(other *declaration) bool { return other.copyKey == d.copyKey }); index >= 0 {
		return all[index]
	}
	return nil
}

// canShareVariant reports whether the renditions of one server include those of the other. Both or neither must have separate audio.
func (all declarations) canShareVariant(other declarations) bool {
	if len(all) < len(other) {
		all, other = other, all
	}
	isAudio := func(d *declaration) bool { return d.attributes.GetValue("TYPE") == "AUDIO" }
	return slices.ContainsFunc(all, isAudio) == slices.ContainsFunc(other, isAudio) && !slices.ContainsFunc(other, func(d *declaration) bool { return all.findCopy(d) == nil })
}

// selectTracks omits the variants of other pathways, the backups, and the groups that only those use.
// A backup has the attributes of an earlier variant, another URI (RFC 8216, section 6.2.3), and renditions that canShareVariant accepts.
func (all declarations) selectTracks() declarations {
	var pathway *string
	aliases := groupAliases{}
	groups, primaries, primaryRenditions, isUsed := all.listGroups(), map[string]declarations{}, map[*declaration]declarations{}, map[*declaration]bool{}
	for _, variant := range all {
		if !variant.isVariant() {
			continue
		}
		var renditions declarations
		for _, groupType := range groupTypes {
			renditions = append(renditions, groups[groupType+" "+variant.attributes.GetValue(groupType)]...)
		}
		key := variant.formatAttributes(groupTypes...)
		pathway = cmp.Or(pathway, new(variant.attributes.GetValue("PATHWAY-ID")))
		switch index := slices.IndexFunc(primaries[key], func(other *declaration) bool { return primaryRenditions[other].canShareVariant(renditions) }); {
		case variant.attributes.GetValue("PATHWAY-ID") != *pathway:
			variant.isOmitted = true
		case index < 0:
			primaries[key], primaryRenditions[variant] = append(primaries[key], variant), renditions
		case primaries[key][index].uris[0] != variant.uris[0]:
			primary := primaries[key][index]
			variant.isOmitted = true
			primary.addBackup(variant)
			aliases.addBackup(primary, variant)
			for _, rendition := range renditions {
				if own := primaryRenditions[primary].findCopy(rendition); own != nil {
					own.addBackup(rendition)
				}
			}
		}
		for _, rendition := range renditions {
			isUsed[rendition] = false
		}
	}
	for _, variant := range all {
		for _, rendition := range aliases.replaceGroups(variant, groups) {
			isUsed[rendition] = true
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
	// BackupChecksums are those of its URIs on the other servers.
	BackupChecksums []uint32 `json:"backup_checksums,omitempty"`
}

// sharesURI reports whether n and other are the same track of a redundant stream, whose servers can change their order.
func (n trackName) sharesURI(other trackName) bool {
	return len(n.BackupChecksums)+len(other.BackupChecksums) > 0 && slices.ContainsFunc(append([]uint32{n.URIChecksum}, n.BackupChecksums...), func(checksum uint32) bool {
		return checksum == other.URIChecksum || slices.Contains(other.BackupChecksums, checksum)
	})
}

// trackNames is keyed by what the multivariant playlist declares of a track, and its index among equal declarations.
type trackNames map[string]trackName

func newTrackName(uris []string) trackName {
	name := trackName{URIChecksum: computeURIChecksum(uris[0])}
	for _, uri := range uris[1:] {
		name.BackupChecksums = append(name.BackupChecksums, computeURIChecksum(uri))
	}
	return name
}

// findDirectory returns "", or the directory of the track that shares a URI with name, or else of the one with key unless another track
// has its URI, which isListed shows. The one with key is compared first, because tracks can differ only in their queries.
func (all trackNames) findDirectory(key string, name trackName, isListed map[uint32]bool) string {
	for _, candidate := range append([]string{key}, slices.Sorted(maps.Keys(all))...) {
		if old, isKnown := all[candidate]; isKnown && old.sharesURI(name) {
			return old.Directory
		}
	}
	if old := all[key]; old.URIChecksum == name.URIChecksum || !isListed[old.URIChecksum] {
		return old.Directory
	}
	return ""
}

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
	// types has the TYPE of each rendition by its directory.
	types map[string]string
}

// parseMultivariant gives a track its directory in previous if only its URI has changed, because an origin can put a new session ID there with each reload.
func parseMultivariant(base resource, lines []string, previous trackNames) (*multivariantPlaylist, error) {
	all, err := parseDeclarations(lines)
	if err != nil {
		return nil, err
	}
	all = all.selectTracks()
	parsed := &multivariantPlaylist{tracks: map[string][]resource{}, names: trackNames{}, types: map[string]string{}}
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
			name := newTrackName(declared.uris)
			directory = cmp.Or(previous.findDirectory(key, name, isListed), directory)
			if parsed.tracks[directory] != nil {
				directory = formatLocalName(addresses[0].address, "?"+addresses[0].address.RawQuery)
			}
			name.Directory = directory
			parsed.names[key], directories[addresses[0].address.RequestURI()] = name, directory
		}
		parsed.addTrack(declared, directory, addresses)
	}
	if len(parsed.tracks) > maxTrackCount {
		return nil, fmt.Errorf("multivariant playlist must name at most %d media playlists, got %d", maxTrackCount, len(parsed.tracks))
	}
	return parsed, nil
}

func (p *multivariantPlaylist) addTrack(declared *declaration, directory string, addresses []resource) {
	p.types[directory] = declared.attributes.GetValue("TYPE")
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
