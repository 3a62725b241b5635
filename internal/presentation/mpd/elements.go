package mpd

import "encoding/xml"

// These types have the elements and attributes of ISO/IEC 23009-1 that an MPD uses, in the order of its schema.

type periodElement struct {
	XMLName        xml.Name        `xml:"Period"`
	ID             string          `xml:"id,attr"`
	Start          string          `xml:"start,attr"`
	Duration       string          `xml:"duration,attr,omitempty"`
	EventStreams   []*eventStream  `xml:"EventStream"`
	AdaptationSets []adaptationSet `xml:"AdaptationSet"`
}

type eventStream struct {
	descriptor
	TimeScale int64   `xml:"timescale,attr"`
	Events    []event `xml:"Event"`
	// indexes has the position in Events of each ID.
	indexes map[uint32]int
}

type event struct {
	ID       uint32        `xml:"id,attr"`
	Time     int64         `xml:"presentationTime,attr"`
	Duration int64         `xml:"duration,attr,omitempty"`
	Signal   *spliceSignal `xml:"http://www.scte.org/schemas/35/2016 Signal"`
	Text     string        `xml:",chardata"`
}

type spliceSignal struct {
	Binary string `xml:"Binary"`
}

type descriptor struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Value  string `xml:"value,attr,omitempty"`
}

type contentProtection struct {
	descriptor
	DefaultKeyID string `xml:"cenc:default_KID,attr,omitempty"`
	SystemHeader string `xml:"cenc:pssh,omitempty"`
}

type adaptationSet struct {
	ID                 uint32              `xml:"id,attr"`
	ContentType        string              `xml:"contentType,attr"`
	MIMEType           string              `xml:"mimeType,attr"`
	Language           string              `xml:"lang,attr,omitempty"`
	MaxWidth           int                 `xml:"maxWidth,attr,omitempty"`
	MaxHeight          int                 `xml:"maxHeight,attr,omitempty"`
	MaxFrameRate       string              `xml:"maxFrameRate,attr,omitempty"`
	SampleRate         int                 `xml:"audioSamplingRate,attr,omitempty"`
	IsAligned          bool                `xml:"segmentAlignment,attr"`
	AccessPointType    int                 `xml:"startWithSAP,attr"`
	Channels           []descriptor        `xml:"AudioChannelConfiguration"`
	Protections        []contentProtection `xml:"ContentProtection"`
	Properties         []descriptor        `xml:"SupplementalProperty"`
	InbandEventStreams []descriptor        `xml:"InbandEventStream"`
	Label              string              `xml:"Label,omitempty"`
	Accessibility      []descriptor        `xml:"Accessibility"`
	Roles              []descriptor        `xml:"Role"`
	Template           *segmentTemplate    `xml:"SegmentTemplate"`
	Representations    []representation    `xml:"Representation"`

	maxFrameRate float64
	channelCount int
	audioBitrate int64
	// videoFormat is equal for renditions that need the same decoder and display mode.
	videoFormat string
}

type representation struct {
	ID        string           `xml:"id,attr"`
	Bandwidth int64            `xml:"bandwidth,attr"`
	Codecs    string           `xml:"codecs,attr,omitempty"`
	Width     int              `xml:"width,attr,omitempty"`
	Height    int              `xml:"height,attr,omitempty"`
	FrameRate string           `xml:"frameRate,attr,omitempty"`
	Template  *segmentTemplate `xml:"SegmentTemplate"`
}

type segmentTemplate struct {
	TimeScale      uint32 `xml:"timescale,attr"`
	TimeOffset     int64  `xml:"presentationTimeOffset,attr"`
	Initialization string `xml:"initialization,attr"`
	Media          string `xml:"media,attr"`
	// Timeline is text, because encoding/xml would take ten times as long for thousands of S elements, and double their length.
	Timeline string `xml:",innerxml"`
}
