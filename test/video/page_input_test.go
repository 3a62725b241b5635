package video_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

func TestPageButtonsStayInPlaceAndKeysWorkAfterAClick(t *testing.T) {
	reserveCores(t)
	page := startDeployment(t, media.ContainerFMP4, 1, units.Gbps, 100).openPage("")
	page.waitUntilPlaying(0, 0.1)
	for width := 320; width <= 480; width += 8 {
		page.SetViewport(width, 800)
		positions := browsertest.Evaluate[[][2]float64](page.Page, `[["Pause", "Live", ""], ["Play", "Go live", "−10:35"]].map((texts) => {
			[playButton.textContent, liveButton.textContent, position.textContent] = texts;
			const { x, y } = rewindButton.getBoundingClientRect();
			return [x, y];
		})`)
		if positions[0] != positions[1] {
			t.Errorf("at a width of %d, a replay moves the rewind button from %v to %v", width, positions[0], positions[1])
		}
	}

	page.clickControl("#muteButton")
	page.PressKeys(" ")
	page.expectTrue("video.paused && !video.muted")
	page.RunScript("audioMenu.hidden = false; audioMenu.dispatchEvent(new PointerEvent('pointerdown', { bubbles: true })); audioMenu.focus()")
	page.PressKeys("m")
	page.expectTrue("video.muted && document.activeElement === audioMenu")

	// hls.js gives each subtitle track this source, which the Content Security Policy must allow.
	page.RunScript("window.track = video.appendChild(Object.assign(document.createElement('track'), { src: 'data:,WEBVTT' })); track.track.mode = 'hidden'")
	page.WaitUntil("track.readyState >= track.LOADED")
	page.expectTrue("track.readyState === track.LOADED")
}
