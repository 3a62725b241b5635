package remux

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Silent AC-3 and E-AC-3 (ATSC A/52). SNR offsets of 0 allocate no bits to any mantissa, and dither is off.
const (
	dolbySyncWord, dolbyBlockCount = 0x0b77, 6
	dolbyStereoMode                = 2
	// dolbyPolynomial is x^16 + x^15 + x^2 + 1.
	dolbyPolynomial = 0x18005
	// silentEAC3Length is that of a frame at 64 kbit/s and 48 kHz.
	silentEAC3Length = 256
)

// dolbyWriter writes one frame.
type dolbyWriter struct {
	*bits.Writer
	output bytes.Buffer
	// mode is acmod. channelCount excludes the low-frequency channel, of which there are lowFrequencyCount.
	mode, rateCode                  uint
	channelCount, lowFrequencyCount int
}

func newDolbyWriter(sampleRate int, mode uint8, hasLowFrequency bool) (*dolbyWriter, error) {
	rateCode := slices.Index([]int{48_000, 44_100, 32_000}, sampleRate)
	if rateCode < 0 || mode < 1 || mode > 7 {
		return nil, fmt.Errorf("silent AC-3 must have 32, 44.1 or 48 kHz and an acmod in [1, 7], got %d Hz and %d", sampleRate, mode)
	}
	w := &dolbyWriter{mode: uint(mode), rateCode: uint(rateCode), channelCount: [...]int{2, 1, 2, 3, 3, 4, 4, 5}[mode]}
	if w.Writer = bits.NewWriter(&w.output); hasLowFrequency {
		w.lowFrequencyCount = 1
	}
	w.Write(dolbySyncWord, 16)
	return w, nil
}

// writeExponents writes the bandwidth code and the exponents of each channel, for the strategy D45.
func (w *dolbyWriter) writeExponents() {
	// groupCount covers the lowest bandwidth. A group of unchangedGroup has three differences of 0.
	const firstExponent, groupCount, unchangedGroup = 15, 6, 62
	writeChannel := func(count int) {
		w.Write(firstExponent, 4)
		for range count {
			w.Write(unchangedGroup, 7)
		}
	}
	w.Write(0, 6*w.channelCount) // chbwcod
	for range w.channelCount {
		writeChannel(groupCount)
		w.Write(0, 2) // gainrng
	}
	for range w.lowFrequencyCount {
		writeChannel(2)
	}
}

func (w *dolbyWriter) padFrame(length int) ([]byte, error) {
	// The first two blocks of AC-3 must end within 5/8 of the frame, and 3 bytes follow the last.
	if w.Flush(); w.output.Len() > length*5/8 {
		return nil, fmt.Errorf("a frame of %d bytes cannot hold %d channels", length, w.channelCount)
	}
	return append(w.output.Bytes(), make([]byte, length-w.output.Len())...), nil
}

func buildSilentAC3(codec *codecs.AC3) ([]byte, error) {
	w, err := newDolbyWriter(codec.SampleRate, codec.Acmod, codec.LfeOn)
	if err != nil {
		return nil, err
	}
	const maxBitRateCode, version = 18, 8
	info := ac3.SyncInfo{Fscod: uint8(w.rateCode), Frmsizecod: min(codec.BitRateCode, maxBitRateCode) << 1}
	w.Write(w.rateCode<<6|uint(info.Frmsizecod), 16+8)    // crc1, fscod and frmsizecod
	w.Write(version<<6|uint(codec.Bsmod&7)<<3|w.mode, 11) // bsid, bsmod and acmod
	w.Write(0, [...]int{0, 0, 2, 2, 2, 4, 2, 4}[w.mode])  // cmixlev, surmixlev and dsurmod
	w.Write(uint(w.lowFrequencyCount)<<13|31<<8, 1+5+8)   // lfeon, dialnorm and the flags of optional fields
	strategyBits, rematrixBits := 2*w.channelCount+w.lowFrequencyCount, 0
	w.Write(0b010, 2*w.channelCount+3) // blksw, dithflag, dynrnge, cplstre and cplinu
	if w.mode == dolbyStereoMode {
		w.Write(0b10000, 5) // rematstr and rematflg
		rematrixBits = 1
	}
	w.Write(1<<strategyBits-1, strategyBits)
	w.writeExponents()
	w.Write(0b1_10_01_01_11_111, 12)                   // baie and its parameters
	w.Write(1<<6, 7)                                   // snroffste and csnroffst
	w.Write(0, 7*(w.channelCount+w.lowFrequencyCount)) // fsnroffst and fgaincod
	w.Write(0, 2)                                      // deltbaie and skiple
	for range dolbyBlockCount - 1 {
		w.Write(0, 2*w.channelCount+2+rematrixBits+strategyBits+4) // Each flag reuses the values of the first block.
	}
	frame, err := w.padFrame(info.FrameSize())
	if err != nil {
		return nil, err
	}
	// crc1 precedes the bytes that it covers, so their remainder is divided by x for each bit. crc2 covers only zeros.
	covered := frame[2 : (len(frame)>>2+len(frame)>>4)<<1]
	checksum := computeDolbyChecksum(covered)
	for range 8 * len(covered) {
		checksum = (checksum ^ checksum&1*dolbyPolynomial) >> 1
	}
	binary.BigEndian.PutUint16(covered, uint16(checksum))
	return frame, nil
}

func buildSilentEAC3(codec *codecs.EAC3) ([]byte, error) {
	w, err := newDolbyWriter(codec.SampleRate, codec.Acmod, codec.LfeOn)
	if err != nil {
		return nil, err
	}
	const sixBlocks, version = 3, 16
	w.Write(silentEAC3Length/2-1, 16)                                          // strmtyp, substreamid and frmsiz
	w.Write(w.rateCode<<6|sixBlocks<<4|w.mode<<1|uint(w.lowFrequencyCount), 8) // fscod, numblkscod, acmod and lfeon
	w.Write(version<<9|31<<4, 5+5+4)                                           // bsid, dialnorm and the flags of optional fields
	w.Write(1<<11|1<<5, 12)                                                    // expstre, dithflage and the flags of optional syntax
	blockFlagBits := w.channelCount + 3                                        // dithflag, dynrnge, spxinu or spxstre, and convsnroffste
	if w.mode > 1 {
		w.Write(0, dolbyBlockCount) // cplinu and cplstre
	}
	w.Write(1<<(2*w.channelCount)-1, 2*w.channelCount) // chexpstr
	for range dolbyBlockCount - 1 {
		w.Write(0, 2*w.channelCount)
	}
	for range w.lowFrequencyCount {
		w.Write(1<<(dolbyBlockCount-1), dolbyBlockCount) // lfeexpstr
	}
	w.Write(0, 5*w.channelCount)       // convexpstr
	w.Write(0, 6+4+1+w.channelCount+2) // frmcsnroffst, frmfsnroffst, blkstrtinfoe, dithflag, dynrnge and spxinu
	if w.mode == dolbyStereoMode {
		w.Write(0, 4) // rematflg
		blockFlagBits++
	}
	w.writeExponents()
	w.Write(0, 1+(dolbyBlockCount-1)*blockFlagBits)
	frame, err := w.padFrame(silentEAC3Length)
	if err == nil {
		binary.BigEndian.PutUint16(frame[len(frame)-2:], uint16(computeDolbyChecksum(frame[2:len(frame)-2])))
	}
	return frame, err
}

func computeDolbyChecksum(data []byte) (checksum uint32) {
	for _, value := range data {
		checksum ^= uint32(value) << 8
		for range 8 {
			checksum = checksum<<1 ^ checksum>>15*dolbyPolynomial
		}
	}
	return checksum
}
