package scenario

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

// SharedLink limits the packets per second of all viewers of Region, or of Any, to RateFactor times their rate just before At.
type SharedLink struct {
	At, Duration time.Duration
	Region       int
	RateFactor   float64
}

type sharedLinkEntry struct {
	At         timeValue `yaml:"at" required:"true"`
	Duration   timeValue `yaml:"duration" required:"true"`
	Region     *string   `yaml:"region"`
	PacketRate factor    `yaml:"packet_rate" required:"true"`
}

// factor is a percentage that may exceed 100%.
type factor float64

func (f *factor) UnmarshalText(text []byte) (err error) {
	*(*float64)(f), err = parseFactor(string(text))
	return err
}

func (b *builder) addSharedLinks() error {
	return visitEntries("shared_links", b.SharedLinks, func(_ int, entry *sharedLinkEntry) error {
		region, err := b.regionNames.findIndex("region", entry.Region)
		link := SharedLink{At: time.Duration(entry.At), Duration: time.Duration(entry.Duration), Region: region, RateFactor: float64(entry.PacketRate)}
		b.result.SharedLinks = append(b.result.SharedLinks, link)
		return cmp.Or(err, strictyaml.Require(link.At <= b.result.Duration, "at", "within the duration of "+b.Duration.String(), entry.At))
	})
}
