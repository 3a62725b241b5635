package resumption

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// See journal/bug-responses-without-checkpoints.md.
func TestTakeoverFinishesEveryResponse(t *testing.T) {
	for name, test := range map[string]struct {
		textLength                       int
		lacksSACK, areCopiesLost, isOpen bool
	}{
		"a playlist of 3 kB":      {textLength: 3000},
		"a playlist of 5 kB":      {textLength: 5000, isOpen: true},
		"a client without SACK":   {textLength: 3000, lacksSACK: true, isOpen: true},
		"the loss of both copies": {textLength: 3000, areCopiesLost: true, isOpen: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, owner := startRegion(t)
				v := newViewer(owner, 1, 0)
				if test.lacksSACK {
					v.log.parameters.Options = 0
				}
				v.sendTextAndFile(t, test.textLength, 0)
				time.Sleep(2 * maxFrameDelay)
				if owner.kill(); test.areCopiesLost {
					r.startMachine("first")
					r.startMachine("second")
				}
				_, err := v.takeOver(r.getMachine("third"), 1400, 0, "first", "second")
				if test.isOpen {
					testutil.ExpectFailure(t, "takeover-cuts-some-responses", "is reset", func() error { return err })
				} else {
					testutil.RequireSuccess(t, err)
				}
			})
		})
	}
}
