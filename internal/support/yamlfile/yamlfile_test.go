package yamlfile_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.yaml.in/yaml/v3"

	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

type item struct {
	Name  string `yaml:"name"`
	Count uint8  `yaml:"count"`
}

// wrappedItem decodes itself, like the scalar-or-mapping values of scenario files.
type wrappedItem struct{ Item item }

func (w *wrappedItem) UnmarshalYAML(node *yaml.Node) error { return yamlfile.DecodeNode(node, &w.Item) }

type sample struct {
	Timeout time.Duration   `yaml:"timeout"`
	Items   []item          `yaml:"items"`
	ByName  map[string]item `yaml:"by_name"`
	Wrapped wrappedItem     `yaml:"wrapped"`
	Other   any             `yaml:"other"`
}

const sampleText = `timeout: 3s
items:
  - &first {name: no, count: 1}
  - <<: *first
    count: 2
by_name:
  x: {name: 007}
wrapped: {count: 1e2}
`

func encodeUTF16(asciiText string) string {
	return "\xff\xfe" + strings.Join(strings.Split(asciiText, ""), "\x00") + "\x00"
}

func TestEquivalentFilesDecodeAlike(t *testing.T) {
	expected := sample{
		Timeout: 3 * time.Second, Items: []item{{"no", 1}, {"no", 2}},
		ByName: map[string]item{"x": {Name: "007"}}, Wrapped: wrappedItem{item{Count: 100}},
	}
	for name, text := range map[string]string{
		"clean":            sampleText,
		"BOM":              "\ufeff" + sampleText,
		"BOM and comment":  "\ufeff# title\r\n" + sampleText,
		"CRLF":             strings.ReplaceAll(sampleText, "\n", "\r\n"),
		"UTF-16":           encodeUTF16(sampleText),
		"trailing blanks":  strings.ReplaceAll(sampleText, "\n", " \t\n"),
		"blank lines":      strings.ReplaceAll(sampleText, "\n", "\n  \n\n"),
		"no final newline": strings.TrimSpace(sampleText),
		"document markers": "---\n" + sampleText + "---\n",
	} {
		var actual sample
		_, err := yamlfile.Unmarshal("sample.yaml", []byte(text), &actual)
		if diff := cmp.Diff(expected, actual); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference:\n%s", name, err, diff)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	var manyKeys, aliasBomb strings.Builder
	for i := range yamlfile.MaxKeyCount + 1 {
		fmt.Fprintf(&manyKeys, "k%d: 1\n", i)
	}
	aliasBomb.WriteString("other: [&a0 [x]")
	for i := range 8 {
		fmt.Fprintf(&aliasBomb, ", &a%d [%s]", i+1, strings.Repeat(fmt.Sprintf("*a%d,", i), 10))
	}
	for text, expected := range map[string]string{
		"# nothing\n":                          `: file is empty`,
		"\ntimeuot: 3s":                        `:2: unknown key "timeuot"; the valid keys are by_name, items, other, timeout, wrapped`,
		"items:\r\n- name: a\r\n  size: 1":     `:3: items[0]: unknown key "size"`,
		"by_name:\n  x: {size: 1}":             `:2: by_name.x: unknown key "size"`,
		"wrapped:\n  name: a\n  size: 1":       `:3: wrapped: unknown key "size"`,
		"other: &a {size: 1}\nitems: [<<: *a]": `:1: items[0]: unknown key "size"`,
		"timeout: 1s\ntimeout: 2s":             `:2: mapping key "timeout" already defined at line 1`,
		`by_name: {"a\nb": 1}`:                 `:1: by_name.a\nb: expected a mapping`,
		"timeout: 3":                           `:1: timeout: expected a duration with a unit`,
		"items: [{count: 1.5}]":                `:1: items[0].count: expected an unsigned 8-bit integer, found "1.5"`,
		"items: [{count: 256}]":                `:1: items[0].count: expected an unsigned 8-bit integer, found "256"`,
		"items: [{count: 010}]":                `:1: items[0].count: "010" is ambiguous`,
		"items: [{name: [a]}]":                 `:1: items[0].name: expected a string, found a list`,
		"items: a":                             `:1: items: expected a list, found "a"`,
		"items:\n- name: a\n-\n":               `:3: items: list item 1 is empty`,
		"items:\n\t- name: a":                  `:2: found character that cannot start any token; this line is indented with a tab`,
		"timeout:\u00a01s\nitems: []":          `:1: mapping values are not allowed in this context; this line contains a no-break space`,
		"```yaml\ntimeout: 1s":                 `:1: found character that cannot start any token`,
		`items: [{count: "1"}]`:                `:1: items[0].count: expected an unsigned 8-bit integer, found the quoted string "1"`,
		"timeout: 1s\n---\ntimeout: 2s":        `:3: unexpected second YAML document`,
		"other: &a [*a]":                       `:1: nesting exceeds the limit of 32 levels`,
		aliasBomb.String() + "]":               `:1: document exceeds the limit of 1048576 values`,
		manyKeys.String():                      `:1: mapping exceeds the limit of 1024 keys`,
	} {
		_, err := yamlfile.Unmarshal("sample.yaml", []byte(text), &sample{})
		if _, ok := errors.AsType[*yamlfile.Error](err); !ok || !strings.HasPrefix(err.Error(), "sample.yaml"+expected) {
			t.Errorf("input %.60q: error is %v\nexpected sample.yaml%s", text, err, expected)
		}
	}
}

func TestLocateErrorFindsTheLine(t *testing.T) {
	document, err := yamlfile.Parse("sample.yaml", []byte(sampleText))
	if err != nil {
		t.Fatal(err)
	}
	for keyPath, line := range map[string]int{"items[1].count": 5, "items[1].absent": 4, "items[9]": 2, "by_name.x.name": 7, "absent": 1} {
		expected := fmt.Sprintf("sample.yaml:%d: %s: too large", line, keyPath)
		if actual := document.LocateError(yamlfile.FieldErrorf(keyPath, "too large")).Error(); actual != expected {
			t.Errorf("error is %q, expected %q", actual, expected)
		}
	}
}

func TestLoadRefusesAnOversizedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large.yaml")
	if err := os.WriteFile(path, make([]byte, yamlfile.MaxFileSize+1), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := yamlfile.Load(path, &sample{}); err == nil || !strings.Contains(err.Error(), "large.yaml: file exceeds the limit") {
		t.Errorf("error is %v, expected one about the size limit", err)
	}
}
