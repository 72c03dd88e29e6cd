package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestChartPlotsSelectedPartOfRun(t *testing.T) {
	directory := t.TempDir()
	const content = `{"duration_s": 6, "volumes_without_primary": {"step_ms": 1000, "counts": [900, 0, 0, 50, 0, 0]}}`
	if err := os.WriteFile(filepath.Join(directory, "report.json"), []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ argument, duration, expected string }{
		{"a<b=" + directory, "4s", `d="M0 220H250V0H500V220H1000V220"`},
		{"a<b=" + directory, "4s", ">a&lt;b</text>"},
		{"a=" + directory, "4s", ">0 s</text>"},
		{"a=" + directory, "5s", "the run ends at 6 s"},
		{"a=" + directory, "0s", "--duration must be at least 1ms"},
		{directory, "4s", "expected TITLE=DIR"},
	} {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs([]string{"chart", test.argument, "--start", "2s", "--duration", test.duration})
		if err := command.Execute(); err != nil {
			output.WriteString(err.Error())
		}
		if !strings.Contains(output.String(), test.expected) {
			t.Errorf("chart %s --duration %s lacks %q:\n%s", test.argument, test.duration, test.expected, &output)
		}
	}
}
