package dualstack

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

var firstAddress, secondAddress = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")

func TestHostCacheOutlastsAFailedOrSlowResolver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type step struct {
			name                string
			answer, expected    netip.Addr
			delay, expectedWait time.Duration
		}
		steps := make(chan step, 1)
		cache := HostCache{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			current := <-steps
			if time.Sleep(current.delay); !current.answer.IsValid() {
				return nil, errors.New("no answer")
			}
			return []netip.Addr{current.answer}, nil
		}}
		var none netip.Addr
		for _, current := range []step{
			{"unknown name", none, none, time.Second, time.Second},
			{"first answer", firstAddress, firstAddress, time.Second, time.Second},
			{"changed address", secondAddress, secondAddress, time.Millisecond, time.Millisecond},
			{"silent resolver", none, secondAddress, 10 * time.Second, lookupTimeout},
			{"still silent", none, secondAddress, 10 * time.Second, 0},
			{"slow change", firstAddress, secondAddress, time.Second, 0},
			{"after the slow change", firstAddress, firstAddress, time.Second, lookupTimeout},
		} {
			steps <- current
			startTime := time.Now()
			addresses, err := cache.ResolveHost(t.Context(), "shield.test")
			if actual := append(addresses, none)[0]; actual != current.expected || (err == nil) != actual.IsValid() || time.Since(startTime) != current.expectedWait {
				t.Errorf("%s: got %v and error %v after %v, expected %v after %v", current.name, addresses, err, time.Since(startTime), current.expected, current.expectedWait)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestDialPassesASilentOrRefusingAddress(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			expected, _ := net.Pipe()
			startTime := time.Now()
			actual, err := dialFirst(t.Context(), []netip.Addr{firstAddress, secondAddress}, func(ctx context.Context, address netip.Addr) (net.Conn, error) {
				if address == secondAddress {
					return expected, nil
				}
				return nil, errors.Join(wait.Sleep(ctx, failureDelay), syscall.ECONNREFUSED)
			})
			if actual != expected || time.Since(startTime) != min(failureDelay, attemptDelay) {
				t.Errorf("with a failure after %v, the dial took %v and returned error %v", failureDelay, time.Since(startTime), err)
			}
		})
	}
}
