package console

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/kestrel-odds/homeward/test/harness"
)

var screenshots = flag.String("screenshots", "", "save pictures of each stage in this `folder`")

// browser is a Chromium with one tab. A script's error, or a breach of the page's
// security policy, fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context

	mu        sync.Mutex
	requested []string // Every URL that the tab has asked for.
}

func newBrowser(t *testing.T) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(harness.Need(t, "chromium", "chromium")), chromedp.DisableGPU,
		chromedp.IgnoreCertErrors, // It does not know the cluster's authority.
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium has no sandbox for root.
	}
	b := &browser{t: t}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	b.ctx, stop = chromedp.NewContext(ctx, chromedp.WithListener(b.notice))
	t.Cleanup(stop)
	b.do(chromedp.EmulateViewport(1280, 800))
	return b
}

func (b *browser) notice(event any) {
	switch e := event.(type) {
	case *network.EventRequestWillBeSent:
		b.mu.Lock()
		defer b.mu.Unlock()
		b.requested = append(b.requested, e.Request.URL)
	case *runtime.EventExceptionThrown:
		b.t.Errorf("a script failed: %s", e.ExceptionDetails.Exception.Description)
	case *log.EventEntryAdded:
		if e.Entry.Source == "security" {
			b.t.Errorf("the page broke its policy: %s", e.Entry.Text)
		}
	}
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	harness.Must(b.t, chromedp.Do(b.ctx, steps...))
}

func run[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, action)
	harness.Must(b.t, err)
	return result
}

// text returns what a person would read in an element, on one line. It is empty
// while the browser is between pages.
func (b *browser) text(selector string) string {
	text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(
		`(e => e?.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, selector)))
	return strings.Join(strings.Fields(text), " ")
}

// says maps selectors to what their elements must mention.
type says map[string][]string

// await returns once the page says it all at the same time.
func (b *browser) await(stage string, want says) {
	b.t.Helper()
	harness.Await(b.t, stage, func() error {
		for selector, phrases := range want {
			if err := harness.Mentions(b.text(selector), phrases...); err != nil {
				return fmt.Errorf("%s: %w", selector, err)
			}
		}
		return nil
	})
}

// submit types into a form's fields, given as selector and text in turn, and presses Enter.
func (b *browser) submit(fields ...string) {
	b.t.Helper()
	for i := 0; i < len(fields); i += 2 {
		run(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q).value = ""`, fields[i])))
		b.do(chromedp.SendKeys(chromedp.CSS(fields[i]), fields[i+1]))
	}
	b.do(chromedp.KeyEvent("\r"))
}

// wantRequestsOnlyTo checks the requests since its last call.
func (b *browser) wantRequestsOnlyTo(node, token string) {
	b.t.Helper()
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.requested) == 0 {
		b.t.Error("saw no request at all")
	}
	for _, url := range b.requested {
		if !strings.HasPrefix(url, node+"/") || strings.Contains(url, token) {
			b.t.Errorf("the page asked for %s", url)
		}
	}
	b.requested = nil
}

// look checks that the page fits a phone and a laptop, and takes the pictures if they are wanted.
func (b *browser) look(stage string) {
	b.t.Helper()
	for _, screen := range []struct {
		width  int64
		scheme string
	}{{390, "dark"}, {1280, "dark"}, {1280, "light"}} {
		b.do(chromedp.EmulateViewport(screen.width, 800))
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}},
		})
		harness.Must(b.t, err)
		if width := run(b, chromedp.Evaluate[int64]("document.documentElement.scrollWidth")); width > screen.width {
			b.t.Errorf("%s: the page is %d wide on a screen of %d", stage, width, screen.width)
		}
		if *screenshots != "" {
			name := fmt.Sprintf("%s-%d-%s.png", stage, screen.width, screen.scheme)
			harness.Must(b.t, os.WriteFile(filepath.Join(*screenshots, name), run(b, chromedp.FullScreenshot(100)), 0o644))
		}
	}
}
