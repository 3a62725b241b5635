package remux

import "github.com/abema/go-mp4"

// The flags of a trun box, in the order of their fields.
const (
	runDataOffsetFlag, runFirstFlagsFlag                                = 0x1, 0x4
	runDurationFlag, runSizeFlag, runSampleFlagsFlag, runTimeOffsetFlag = 0x100, 0x200, 0x400, 0x800
	// nonSyncFlag is one of a sample's flags.
	nonSyncFlag = 1 << 16
)

// trackRun is a trun box. Reading it allocates nothing for the samples that it declares.
type trackRun []byte

func (r trackRun) countFields(flags ...uint32) (count int) {
	for _, flag := range flags {
		count += int(min(1, readWord(r, -1)&flag))
	}
	return count
}

// findSample returns the index, for readWord, of the first field of a sample.
func (r trackRun) findSample(index int) int {
	return 1 + r.countFields(runDataOffsetFlag, runFirstFlagsFlag) + index*r.countFields(runDurationFlag, runSizeFlag, runSampleFlagsFlag, runTimeOffsetFlag)
}

// getSampleFlags falls back on header, and then on defaultFlags, which are those of the trex box.
func (r trackRun) getSampleFlags(index int, header *mp4.Tfhd, defaultFlags uint32) uint32 {
	switch {
	case index == 0 && r.countFields(runFirstFlagsFlag) > 0:
		return readWord(r, r.findSample(0)-1)
	case r.countFields(runSampleFlagsFlag) > 0:
		return readWord(r, r.findSample(index)+r.countFields(runDurationFlag, runSizeFlag))
	case header.CheckFlag(mp4.TfhdDefaultSampleFlagsPresent):
		return header.DefaultSampleFlags
	default:
		return defaultFlags
	}
}
