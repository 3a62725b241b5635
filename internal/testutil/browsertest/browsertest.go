// Package browsertest drives headless Chromium in tests.
package browsertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// pollInterval leaves the browser most of a small machine.
const pollInterval = 50 * time.Millisecond

// Page is a tab in a browser of its own, which accepts any certificate.
type Page struct {
	ctx context.Context
	t   testing.TB
}

// FindChromium returns the path of Chromium. It skips the test under -short, and outside CI if there is none.
func FindChromium(t testing.TB) string {
	t.Helper()
	testutil.SkipIfShort(t)
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	testutil.SkipOutsideCI(t, "chromium is not on PATH")
	return ""
}

// OpenPage starts a browser, which ends with the test, and loads url.
func OpenPage(t testing.TB, url string, extraOptions ...chromedp.ExecAllocatorOption) *Page {
	t.Helper()
	options := append([]chromedp.ExecAllocatorOption{
		chromedp.ExecPath(FindChromium(t)),
		chromedp.DisableGPU,
		chromedp.IgnoreCertErrors,
		chromedp.WindowSize(1200, 900),
		chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium does not start as root with its sandbox
	}, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], extraOptions)...)
	allocatorContext, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocatorContext)
	t.Cleanup(cancel)
	page := &Page{ctx: ctx, t: t}
	runAction(page, chromedp.Navigate(url))
	return page
}

// OpenWindow loads url in another window of the same browser, which shares no connection or cache with p.
func (p *Page) OpenWindow(url string) *Page {
	p.t.Helper()
	ctx, cancel := chromedp.NewContext(p.ctx, chromedp.WithNewBrowserContext())
	p.t.Cleanup(cancel)
	page := &Page{ctx: ctx, t: p.t}
	runAction(page, chromedp.Navigate(url))
	return page
}

// Evaluate runs a JavaScript expression in page and decodes its JSON value.
func Evaluate[Result any](page *Page, expression string) Result {
	page.t.Helper()
	return runAction(page, chromedp.Evaluate[Result](expression))
}

// RunScript runs JavaScript statements and ignores their value.
func (p *Page) RunScript(script string) {
	p.t.Helper()
	Evaluate[chromedp.Void](p, script)
}

// WaitUntil polls a JavaScript expression until it is truthy.
func (p *Page) WaitUntil(expression string) {
	p.t.Helper()
	testutil.WaitUntil(p.t, expression, func() bool {
		time.Sleep(pollInterval)
		return Evaluate[bool](p, "Boolean("+expression+")")
	})
}

// GetText returns the visible text of the first element that matches a CSS selector, or "" without one.
func (p *Page) GetText(selector string) string {
	p.t.Helper()
	time.Sleep(pollInterval)
	return Evaluate[string](p, fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector))
}

// SetViewport emulates a touch screen with a size in CSS pixels.
func (p *Page) SetViewport(width, height int) {
	p.t.Helper()
	runAction(p, chromedp.EmulateViewport(int64(width), int64(height), chromedp.EmulateTouch))
}

// PressKeys presses one key for each character of keys.
func (p *Page) PressKeys(keys string) {
	p.t.Helper()
	runAction(p, chromedp.KeyEvent(keys))
}

// Tap touches the first element that matches a CSS selector.
func (p *Page) Tap(selector string) {
	p.t.Helper()
	runAction(p, chromedp.Tap(chromedp.CSS(selector)))
}

// CaptureScreenshot returns the visible part of the page in PNG format.
func (p *Page) CaptureScreenshot() []byte {
	p.t.Helper()
	return runAction(p, chromedp.CaptureScreenshot())
}

func runAction[Result any](page *Page, action chromedp.Action[Result]) Result {
	page.t.Helper()
	result, err := chromedp.Run(page.ctx, action)
	if err != nil {
		page.t.Fatalf("browser: %v", err)
	}
	return result
}
