package tcptuning

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// DuplicatePriority is the SO_PRIORITY with which a socket asks for two copies of each packet. It is the highest that needs no capability.
const DuplicatePriority = 6

// HelloPriority is like DuplicatePriority, except that acknowledgements without data or a SACK option are dropped (journal/hls-join-losses.md).
const HelloPriority = 5

const (
	// maxDuplicateRate bounds the copies per second of each rule, so that a flood of forged SYNs is not amplified further.
	maxDuplicateRate = 100_000
	// The offsets are in the TCP header.
	sourcePortOffset, wordCountOffset, flagsOffset, optionsOffset = 0, 12, 13, 20
	synFlag, ackFlag                                              = 0x02, 0x10
	// These are the bytes at wordCountOffset of a header without options, and of one with 12 bytes of them.
	plainWordCount, timestampWordCount = 5 << 4, 8 << 4
	noOperationOption, timestampOption = 1, 8
)

func getTable(device netlink.Link) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "spillway-" + device.Attrs().Name}
}

// RemoveDuplication deletes the nftables table that TuneDevice has made for device, if there is one.
func RemoveDuplication(device netlink.Link) error {
	var batch nftables.Conn
	batch.DelTable(batch.AddTable(getTable(device)))
	return batch.Flush()
}

// installDuplication sends every SYN-ACK twice, and every packet with DuplicatePriority. It also implements HelloPriority.
func installDuplication(device netlink.Link, ports []uint16) error {
	var batch nftables.Conn
	batch.DelTable(batch.AddTable(getTable(device)))
	chain := batch.AddChain(&nftables.Chain{
		Name: "duplicate", Table: batch.AddTable(getTable(device)), Device: device.Attrs().Name,
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookEgress, Priority: nftables.ChainPriorityFilter,
	})
	isTCP := matchValue(&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, expr.CmpOpEq, unix.IPPROTO_TCP)
	selectors := [][]expr.Any{isTCP}
	if len(ports) > 0 {
		selectors = nil
	}
	for _, port := range ports {
		selectors = append(selectors, slices.Concat(isTCP, matchValue(loadHeader(sourcePortOffset, 2), expr.CmpOpEq, byte(port>>8), byte(port))))
	}
	// The copy passes the chain too. Both packets get the next priority, which has the same queue, and so it is not copied again.
	loadPriority, copiedPriority := &expr.Meta{Key: expr.MetaKeyPRIORITY, Register: 1}, encodeNumber(DuplicatePriority+1)
	isSYN := slices.Concat([]expr.Any{loadHeader(flagsOffset, 1)},
		matchValue(&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{synFlag}, Xor: []byte{0}}, expr.CmpOpEq, synFlag),
		matchValue(loadPriority, expr.CmpOpNeq, copiedPriority...))
	duplicate := []expr.Any{
		&expr.Limit{Type: expr.LimitTypePkts, Rate: maxDuplicateRate, Unit: expr.LimitTimeSecond, Burst: maxDuplicateRate},
		&expr.Immediate{Register: 1, Data: copiedPriority}, &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1},
		&expr.Immediate{Register: 1, Data: encodeNumber(device.Attrs().Index)}, &expr.Dup{RegDev: 1, IsRegDevSet: true},
	}
	hasHelloPriority, drop := matchValue(loadPriority, expr.CmpOpEq, encodeNumber(HelloPriority)...), []expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}}
	rules := [][]expr.Any{
		slices.Concat(hasHelloPriority, matchValue(loadHeader(wordCountOffset, 2), expr.CmpOpEq, plainWordCount, ackFlag), drop),
		slices.Concat(hasHelloPriority, matchValue(loadHeader(wordCountOffset, 2), expr.CmpOpEq, timestampWordCount, ackFlag),
			matchValue(loadHeader(optionsOffset, 3), expr.CmpOpEq, noOperationOption, noOperationOption, timestampOption), drop),
		slices.Concat(hasHelloPriority, duplicate),
		slices.Concat(matchValue(loadPriority, expr.CmpOpEq, encodeNumber(DuplicatePriority)...), duplicate),
		slices.Concat(isSYN, duplicate),
	}
	for _, selector := range selectors {
		for _, rule := range rules {
			batch.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: slices.Concat(selector, rule)})
		}
	}
	return batch.Flush()
}

func loadHeader(offset, length uint32) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: length}
}

// matchValue compares value with what load puts in register 1.
func matchValue(load expr.Any, operator expr.CmpOp, value ...byte) []expr.Any {
	return []expr.Any{load, &expr.Cmp{Op: operator, Register: 1, Data: value}}
}

func encodeNumber(number int) []byte { return binary.NativeEndian.AppendUint32(nil, uint32(number)) }
