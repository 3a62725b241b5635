package timeline

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestRenamedAudioContinuesTheNumbersOfItsLanguage(t *testing.T) {
	newEntry := func(sequence uint64, spanishName, englishName string) upload.Entry {
		entry := newTimedEntry(1, sequence)
		spanish, english := entry.Tracks[0], entry.Tracks[0]
		spanish.Name, spanish.Language, english.Name, english.Language = spanishName, "es", englishName, "en"
		english.Files = []media.File{{Length: 2, Duration: entry.Duration / 2}, {Length: english.Length - 2, Duration: entry.Duration / 2}}
		entry.Tracks = []media.Track{spanish, english}
		return entry
	}
	for _, names := range [][2]string{{"audio_2", "audio_3"}, {"audio_1", "audio_2"}, {"audio_3", "audio_2"}, {"Spanish", "English"}} {
		state := newState(t, newEntry(1, "audio_2", "audio_3"))
		applyUpload(state, newEntry(2, names[0], names[1]), upload.ChannelStatus{})
		if tracks := state.Channels["match"].Entries[1].Tracks; tracks[0].SequenceOffset != 0 || tracks[1].SequenceOffset != 1 {
			t.Errorf("the tracks %q have the offsets %d and %d, expected 0 and 1", names, tracks[0].SequenceOffset, tracks[1].SequenceOffset)
		}
	}
}
