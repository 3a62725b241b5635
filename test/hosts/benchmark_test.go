//go:build linux

package hosts

import "testing"

// BenchmarkOperations measures the time from an operation to the next output, on loopback.
func BenchmarkOperations(b *testing.B) {
	c := startCluster(b)
	for hostName, openPlayer := range playerOpeners {
		p := openPlayer(b, c, &tokenBackend{key: c.tokenKey})
		for name, target := range map[string]position{"live": {}, "replay": {sequence: 2}} {
			b.Run(hostName+"/"+name, func(b *testing.B) {
				for b.Loop() {
					p.seekPosition(target)
					p.readOutput(b.Context())
				}
			})
		}
	}
}
