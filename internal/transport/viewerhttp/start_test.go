package viewerhttp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestHandshakeDelay(t *testing.T) {
	const rtt = 50 * time.Millisecond
	acceptTime := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		info                                unix.TCPInfo
		tlsDuration, requestDelay, expected time.Duration
	}{
		"no loss":           {tlsDuration: rtt},
		"lost TLS flight":   {tlsDuration: 7 * rtt, expected: 6 * rtt},
		"lost SYN-ACK":      {info: unix.TCPInfo{Total_retrans: 2}, tlsDuration: rtt, expected: time.Second},
		"listen backlog":    {info: unix.TCPInfo{Last_data_recv: 200}, tlsDuration: rtt, expected: 200 * time.Millisecond},
		"reused connection": {tlsDuration: 7 * rtt, requestDelay: 3 * time.Second},
	} {
		timer := handshakeTimer{beginTime: acceptTime, endTime: acceptTime.Add(test.tlsDuration)}
		timer.recordHello(acceptTime, &test.info)
		if delay := timer.computeDelay(timer.endTime.Add(test.requestDelay), rtt); delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, delay, test.expected)
		}
	}
}
