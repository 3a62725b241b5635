package remux

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

// packageSubtitles returns WebVTT, and WebVTT and TTML in fMP4, with a cue from 0.5 to 1.5 s.
func packageSubtitles(t testing.TB) []mediatest.Track {
	return mediatest.PackageTracks(t, toneInput+"-t 0.1", "WEBVTT\n\n00:00:00.500 --> 00:00:01.500\nGoal\n\n", "",
		"vtt:in=cues.vtt,stream=text", "m4s:in=cues.vtt,stream=text", "m4s:in=cues.vtt,stream=text,format=ttml+mp4")
}

func expectShiftedFrames(t *testing.T, source mediatest.Track, stream, inputArguments string, offset time.Duration) {
	t.Helper()
	shifted := testutil.RequireValue(Shift{Offset: offset}.ShiftSegment(source.Container, source.InitSection, source.Bodies[1]))
	expected := mediatest.DecodeFrames(t, stream, inputArguments, source.InitSection, source.Bodies[1])
	actual := mediatest.DecodeFrames(t, stream, inputArguments, source.InitSection, shifted)
	if !slices.EqualFunc(actual, expected, func(a, b mediatest.Frame) bool {
		return a.Checksum == b.Checksum && (a.Start-b.Start-offset).Abs() < 50*time.Microsecond
	}) || len(actual) == 0 {
		t.Errorf("got the frames %v, expected %v later by %v", actual, expected, offset)
	}
	readTime := func(body []byte) time.Duration {
		return ReadFirstTimestamp(source.Container, source.InitSection, body).GetTime(source.Container, offset/2)
	}
	if difference := readTime(shifted) - readTime(source.Bodies[1]); difference != offset {
		t.Errorf("the first timestamp has moved by %v, expected %v", difference, offset)
	}
}

func TestShiftKeepsEveryFrame(t *testing.T) {
	for _, container := range segmentContainers {
		source := mediatest.EncodeTrack(t, container, pictureInput+toneInput+x264Output)
		for _, offset := range []time.Duration{20 * time.Hour, -time.Second} {
			expectShiftedFrames(t, source, "v", "", offset)
			expectShiftedFrames(t, source, "a", "", offset)
		}
	}
}

func TestShiftWidensTheTimesOfEncryptedFragments(t *testing.T) {
	for _, scheme := range []string{"cenc", "cbcs"} {
		source := mediatest.PackageTracks(t, pictureInput+x264Output, "", "--clear_lead 0 --protection_scheme "+scheme, "m4s:in=media.mp4,stream=video")[0]
		const offset = 200 * time.Hour
		expectShiftedFrames(t, source, "v", "-decryption_key "+mediatest.Key, time.Hour)
		expectShiftedFrames(t, source, "v", "-decryption_key "+mediatest.Key, offset)
		// ffmpeg reads the senc box, and Chromium follows the offset in saio.
		moof := findBoxes(testutil.RequireValue(Shift{Offset: offset}.ShiftSegment(source.Container, source.InitSection, source.Bodies[1])), "moof")[0]
		if entryOffset := readWord(findBoxes(moof, "moof/traf/saio")[0], 1); !bytes.HasPrefix(moof[entryOffset:], findBoxes(moof, "moof/traf/senc")[0][16:]) {
			t.Errorf("%s: the offset %d in saio is not that of the senc entries", scheme, entryOffset)
		}
	}
}

func TestShiftWrapsMPEGTSAndRefusesNegativeFMP4(t *testing.T) {
	_, body := encodeSample(t, media.ContainerMPEGTS, timestampModulus-mpegTSTimeScale)
	shifted := testutil.RequireValue(Shift{Offset: 3 * time.Second}.ShiftSegment(media.ContainerMPEGTS, nil, body))
	if first := ReadFirstTimestamp(media.ContainerMPEGTS, nil, shifted); first != (Timestamp{2 * mpegTSTimeScale, mpegTSTimeScale}) {
		t.Errorf("got %v, expected 2 s", first)
	}
	if _, expected := encodeSample(t, media.ContainerMPEGTS, 2*mpegTSTimeScale); !bytes.Equal(shifted, expected) {
		t.Error("the shifted segment differs from one that was written with those timestamps and program clock")
	}
	initSection, body := encodeSample(t, media.ContainerFMP4, 0)
	if _, err := (Shift{Offset: -time.Second}).ShiftSegment(media.ContainerFMP4, initSection, body); err == nil {
		t.Error("a negative decode time is no error")
	}
}

func TestShiftMovesPackedAudio(t *testing.T) {
	source := mediatest.PackageTracks(t, toneInput, "", "", "aac:in=media.mp4,stream=audio")[0]
	expected := parseStoredTemplate(t, source, 1).Start + time.Hour + time.Millisecond
	source.Bodies[1] = testutil.RequireValue(Shift{Offset: time.Hour, Corrections: map[int]time.Duration{0: time.Millisecond}}.ShiftSegment(source.Container, nil, source.Bodies[1]))
	if actual := parseStoredTemplate(t, source, 1).Start; actual != expected {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func TestShiftMovesCues(t *testing.T) {
	for index, source := range packageSubtitles(t) {
		shifted := testutil.RequireValue(Shift{Offset: time.Hour}.ShiftSegment(source.Container, source.InitSection, source.Bodies[0]))
		if expected := []string{"01:00:00.500 --> 01:00:01.500", "Goal", `begin="01:00:00.500" end="01:00:01.500"`}[index]; !bytes.Contains(shifted, []byte(expected)) {
			t.Errorf("got %q, expected %q in it", shifted, expected)
		}
		if text, _ := ParseFMP4Text(source.InitSection, shifted); index > 0 && text.Cues[0].Start != time.Hour {
			t.Errorf("the fragment begins at %v, expected 1h", text.Cues[0].Start)
		}
	}
	const document = "\uFEFFWEBVTT\r\n\r\n00:10.000 --> 00:12.000\r\nGo<00:11.000>al\r\n"
	for offset, expected := range map[time.Duration]string{time.Minute: "<00:01:11.000>", -time.Minute: "<00:00:11.000>"} {
		cue := ParseWebVTT(testutil.RequireValue(shiftWebVTT([]byte(document), offset)), 0).Cues[0]
		if cue.Start != 10*time.Second+offset || !strings.Contains(cue.Payload, expected) {
			t.Errorf("offset %v: got %+v", offset, cue)
		}
	}
}

// newSplice returns an SCTE-35 section that needs two packets.
func newSplice(adjustment int64) []byte {
	section := append(append([]byte{spliceTableID, 0x31, 0x29, 0, byte(adjustment >> 32)}, encodeWords(uint32(adjustment))...), make([]byte, 291)...)
	updateChecksum(section)
	return section
}

func TestShiftMovesSplicesAndEvents(t *testing.T) {
	before, after, shift := newSplice(1<<32-1), newSplice(1<<32-1+mpegTSTimeScale), Shift{Offset: time.Second}
	formatTags := func(section []byte) string {
		return fmt.Sprintf("#EXT-X-DATERANGE:ID=\"/Day\",X-A=0xFC01,SCTE35-OUT=0x%X\n#EXT-OATCLS-SCTE35:%s\n", section, base64.StdEncoding.EncodeToString(section))
	}
	if actual := ShiftSpliceTags(formatTags(before), shift.Offset); actual != formatTags(after) {
		t.Errorf("got %q, expected %q", actual, formatTags(after))
	}
	encodePackets := func(section []byte) (body []byte) {
		for _, packet := range appendSection(nil, section, 0) {
			body = append(body, packet.payload...)
		}
		return body
	}
	if actual := testutil.RequireValue(shift.ShiftSegment(media.ContainerMPEGTS, nil, encodePackets(before))); !bytes.Equal(actual, encodePackets(after)) {
		t.Errorf("got the packets %x", actual)
	}
	encodeEvent := func(section []byte, millis uint32) []byte {
		return encodeBox("emsg", encodeWords(1<<24, 1000, 0, millis, 0, 7), []byte(spliceScheme+"\x00\x00"), section)
	}
	if actual := testutil.RequireValue(shift.ShiftSegment(media.ContainerFMP4, nil, encodeEvent(before, 500))); !bytes.Equal(actual, encodeEvent(after, 1500)) {
		t.Errorf("got the box %x", actual)
	}
}

func TestRecordedTTMLIsDelayed(t *testing.T) {
	const expected = `begin="00:01:00.500" end="00:01:01.500"`
	source := packageSubtitles(t)[2]
	if delayed := testutil.RequireValue(DelayFMP4Cues(source.InitSection, source.Bodies[0], time.Minute)); !bytes.Contains(delayed, []byte(expected)) {
		t.Errorf("got %q, expected %q in it", delayed, expected)
	}
	inFrames := bytes.Replace(source.Bodies[0], []byte("00:00:00.500"), []byte("00000000015f"), 1)
	if delayed := testutil.RequireValue(DelayFMP4Cues(source.InitSection, inFrames, time.Minute)); !bytes.Contains(delayed, []byte(expected)) {
		t.Errorf("got %q, expected %q in it", delayed, expected)
	}
}

func TestShiftMovesEachSpliceOfAPacket(t *testing.T) {
	// The sections follow each other without stuffing, so each packet has several, and ends within one.
	encodePackets := func(section []byte) (body []byte) {
		const payloadLength, sectionLength = 183, 40
		section = section[:sectionLength]
		section[1], section[2] = section[1]&0xf0, sectionLength-sectionHeaderLength
		updateChecksum(section)
		sections := bytes.Repeat(section, 40)
		for offset := 0; offset < len(sections); offset += payloadLength {
			packet := bytes.Repeat([]byte{0xff}, 5+payloadLength)
			copy(packet, []byte{SyncByte, unitStartFlag, 50, payloadFlag, byte((len(section) - offset%len(section)) % len(section))})
			copy(packet[5:], sections[offset:])
			body = append(body, packet...)
		}
		return body
	}
	actual := testutil.RequireValue(Shift{Offset: time.Second}.ShiftSegment(media.ContainerMPEGTS, nil, encodePackets(newSplice(0))))
	if expected := encodePackets(newSplice(mpegTSTimeScale)); !bytes.Equal(actual, expected) {
		t.Errorf("got the packets %x, expected %x", actual, expected)
	}
}
