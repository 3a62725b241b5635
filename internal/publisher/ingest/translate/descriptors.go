package translate

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/language"
)

const (
	captionGroup = "captions"
	// maxCaptionCount bounds the services of one descriptor.
	maxCaptionCount = 8
)

var (
	videoRanges = map[string]string{"16": "PQ", "18": "HLG"}
	// roleAttributes maps the values of the DASH role scheme.
	roleAttributes = map[string]string{
		"forced-subtitle": ",FORCED=YES", "description": `,CHARACTERISTICS="public.accessibility.describes-video"`,
		"caption":                        `,CHARACTERISTICS="public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound"`,
		"enhanced-audio-intelligibility": `,CHARACTERISTICS="public.accessibility.enhances-speech-intelligibility"`,
	}
	// captionPattern matches one service of SCTE 214-1, such as CC1=eng, 1=lang:eng,war:1 or eng.
	captionPattern = regexp.MustCompile(`^\s*(?:(?:CC)?(\d{1,2})\s*=)?\s*(?:lang:)?([A-Za-z-]*)`)
)

// setLanguage takes a tag, or a code of ISO 639-2. HLS and the viewers' requests have two letters where those exist (RFC 5646). The name keeps the encoder's text.
func (d *Declaration) setLanguage(text string) {
	if d.Language = strings.TrimPrefix(text, "und"); d.Kind != KindVideo {
		d.Name = cmp.Or(d.Name, d.Language)
	}
	d.Language = normalizeLanguage(d.Language)
}

func normalizeLanguage(text string) string {
	primary, rest, _ := strings.Cut(text, "-")
	if tag, err := language.Parse(primary); err == nil && len(primary) == 3 && len(tag.String()) == 2 {
		return strings.TrimSuffix(tag.String()+"-"+rest, "-")
	}
	return text
}

// addDescriptor takes a Role, an Accessibility, a property or a kind box, and reports whether viewers get its meaning.
func (d *Declaration) addDescriptor(scheme, value string) (isCarried bool) {
	role, added := "", ""
	switch value = strings.TrimSpace(value); {
	case d.Kind == KindVideo && strings.HasSuffix(scheme, "TransferCharacteristics") && videoRanges[value] != "":
		added = ",VIDEO-RANGE=" + videoRanges[value]
	case d.Kind == KindVideo && strings.Contains(scheme, ":cc:cea-608:"):
		return d.addCaptions(value, "CC", 4)
	case d.Kind == KindVideo && strings.Contains(scheme, ":cc:cea-708:"):
		return d.addCaptions(value, "SERVICE", 63)
	case d.Kind == KindVideo:
	case strings.HasSuffix(scheme, ":role:2011"):
		role = value
	case strings.HasSuffix(scheme, ":AudioPurposeCS:2007") && value == "1":
		role = "description"
	case strings.HasSuffix(scheme, ":AudioPurposeCS:2007") && value == "2":
		role = map[Kind]string{KindAudio: "enhanced-audio-intelligibility", KindText: "caption"}[d.Kind]
	}
	added = cmp.Or(added, roleAttributes[role])
	if attributeName, _, _ := strings.Cut(added, "="); !strings.Contains(d.Attributes, attributeName) {
		d.Attributes += added
	}
	d.IsDefault = (d.IsDefault || role == "main" && d.Kind == KindAudio) && !strings.Contains(d.Attributes, "describes-video")
	return added != ""
}

// addCaptions reports whether each service in value has a number from 1 to maxNumber. Without numbers, two channels of CEA-608 are CC1 and CC3.
func (d *Declaration) addCaptions(value, idPrefix string, maxNumber int) (isCarried bool) {
	services := strings.Split(strings.TrimSuffix(value, ";"), ";")
	isCarried = len(services) <= maxCaptionCount
	for index, service := range services[:min(len(services), maxCaptionCount)] {
		match := captionPattern.FindStringSubmatch(service) // Each part is optional.
		number, err := strconv.Atoi(match[1])
		if err != nil && idPrefix == "CC" && len(services) == 2 {
			number = 2*index + 1
		} else if err != nil {
			number = index + 1
		}
		id := fmt.Sprint(idPrefix, number)
		if number < 1 || number > maxNumber {
			isCarried = false
		} else if !strings.Contains(d.captionTags, quoteText(id)) {
			d.captionTags += fmt.Sprintf("#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=%q,NAME=%q,INSTREAM-ID=%q,AUTOSELECT=YES", captionGroup, strings.TrimSpace(match[2]+" "+id), id)
			if match[2] != "" {
				d.captionTags += ",LANGUAGE=" + quoteText(normalizeLanguage(match[2]))
			}
			d.captionTags += "\n"
		}
	}
	return isCarried
}

// describeTrack completes declared for the Representation e.
func (m *MPD) describeTrack(declared *Declaration, e *mpdElement) {
	declared.setLanguage(e.Language)
	for _, property := range slices.Concat(e.Roles, e.Essentials, e.Supplements) {
		declared.addDescriptor(property.Scheme, property.Value)
	}
	for _, property := range e.Accessibility {
		if !declared.addDescriptor(property.Scheme, property.Value) {
			m.addOmission(fmt.Sprintf("the Accessibility of the scheme %.64q with the value %.32q", property.Scheme, property.Value))
		}
	}
	if declared.Kind != KindVideo && declared.Name == "" {
		declared.Name = e.ID
	}
}
