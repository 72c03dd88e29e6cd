package testenv

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/html"
)

const browserTimeout = 2 * time.Minute

// Page is a document as headless Chromium rendered it.
type Page struct {
	root       *html.Node
	screenshot image.Image
}

// RenderPage loads a file or loopback URL in headless Chromium. The screenshot is saved in the
// test's artifact directory, which `go test -artifacts` keeps.
func RenderPage(t testing.TB, url string) Page {
	t.Helper()
	screenshotPath := filepath.Join(t.ArtifactDir(), "screenshot.png")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server", "--disable-sync",
		"--disable-background-networking", "--disable-component-update",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--user-data-dir=" + t.TempDir(),
		"--window-size=1280,1600", "--hide-scrollbars", "--screenshot=" + screenshotPath, "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	var document bytes.Buffer
	command := exec.Command(RequireProgram(t, "chromium"), append(arguments, url)...)
	command.Stdout = &document
	RunCommand(t, browserTimeout, command)

	var page Page
	encoded, err := os.ReadFile(screenshotPath)
	if err != nil {
		t.Fatal(err)
	}
	if page.screenshot, err = png.Decode(bytes.NewReader(encoded)); err != nil {
		t.Fatal(err)
	}
	if page.root, err = html.Parse(&document); err != nil {
		t.Fatal(err)
	}
	return page
}

// FindTexts returns the text, with normalized whitespace, of each element that matches selector.
// A selector is a tag name, or one or more classes in the form ".first.second".
func (p Page) FindTexts(selector string) []string {
	var texts []string
	for element := range p.root.Descendants() {
		if element.Type != html.ElementNode || !matchesSelector(element, selector) {
			continue
		}
		var words []string
		for node := range element.Descendants() {
			if node.Type == html.TextNode {
				words = append(words, strings.Fields(node.Data)...)
			}
		}
		texts = append(texts, strings.Join(words, " "))
	}
	return texts
}

func matchesSelector(element *html.Node, selector string) bool {
	classes, isClassSelector := strings.CutPrefix(selector, ".")
	if !isClassSelector {
		return element.Data == selector
	}
	var classList string
	for _, attribute := range element.Attr {
		if attribute.Key == "class" {
			classList = " " + attribute.Val + " "
		}
	}
	for class := range strings.SplitSeq(classes, ".") {
		if !strings.Contains(classList, " "+class+" ") {
			return false
		}
	}
	return true
}

// CountPixels returns the number of pixels of the screenshot that have the color 0xRRGGBB.
func (p Page) CountPixels(rgb uint32) int {
	expected := color.RGBA{R: uint8(rgb >> 16), G: uint8(rgb >> 8), B: uint8(rgb), A: 0xff}
	count := 0
	bounds := p.screenshot.Bounds()
	for y := range bounds.Dy() {
		for x := range bounds.Dx() {
			if color.RGBAModel.Convert(p.screenshot.At(x, y)) == expected {
				count++
			}
		}
	}
	return count
}
