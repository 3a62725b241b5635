package testutil

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// dualStackSuffix ends the names of FormatDualStackName. The domain "test" is reserved.
const dualStackSuffix = ".dual.test"

// FormatDualStackName returns a name that has the two addresses after InstallTestResolver.
func FormatDualStackName(ipv4, ipv6 netip.Addr) string {
	return "a" + strings.ReplaceAll(ipv4.String(), ".", "-") + ".a" + strings.ReplaceAll(ipv6.String(), ":", "-") + dualStackSuffix
}

// SkipWithoutIPv6 skips the test if the loopback interface has no IPv6 address.
func SkipWithoutIPv6(t testing.TB) {
	connection, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
	if err != nil {
		SkipOutsideCI(t, fmt.Sprintf("IPv6 is not available: %v", err))
	}
	connection.Close()
}

// IsResolverFailing makes every lookup of InstallTestResolver fail.
var IsResolverFailing atomic.Bool

// InstallTestResolver makes the process resolve names in memory. Call it from TestMain.
func InstallTestResolver() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server)
		return client, nil
	}}
}

// answerQuery speaks DNS over a stream, in which each message follows its length.
func answerQuery(connection net.Conn) {
	defer connection.Close()
	var length uint16
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	data, _ := io.ReadAll(io.LimitReader(connection, int64(length)))
	var message dnsmessage.Message
	if message.Unpack(data) != nil {
		return
	}
	question := message.Questions[0]
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	if labels, isKnown := strings.CutSuffix(question.Name.String(), dualStackSuffix+"."); isKnown && !IsResolverFailing.Load() {
		ipv4, ipv6, _ := strings.Cut(labels[1:], ".a")
		var body dnsmessage.ResourceBody = &dnsmessage.AResource{A: netip.MustParseAddr(strings.ReplaceAll(ipv4, "-", ".")).As4()}
		if question.Type == dnsmessage.TypeAAAA {
			body = &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr(strings.ReplaceAll(ipv6, "-", ":")).As16()}
		}
		message.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: body}}
	}
	reply := RequireValue(message.Pack())
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}
