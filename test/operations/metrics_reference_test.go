package operations

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const metricsIntroduction = `<!-- Generated from the nodes' metrics by "go generate ./internal/...". Do not edit. -->
# Metrics

Nodes export these metrics at ` + "`/metrics`" + `, along with the standard Go and process metrics. No label names a volume.
[monitoring.md](monitoring.md) shows how to scrape them.

| Metric | Labels | Meaning |
| --- | --- | --- |
`

// clusterSpecificLabels have values that depend on the cluster, so the reference omits those.
var clusterSpecificLabels = []string{"cell", "member", "server", "set", "size", "version"}

// formatMetricsReference returns docs/reference/metrics.md for the concatenated scrapes of all kinds of node.
func formatMetricsReference(scrapes string) string {
	helpTexts := map[string]string{}
	for _, match := range regexp.MustCompile(`(?m)^# HELP (volease_\w+) (.*)$`).FindAllStringSubmatch(scrapes, -1) {
		helpTexts[match[1]] = match[2]
	}
	var page strings.Builder
	page.WriteString(metricsIntroduction)
	for _, name := range slices.Sorted(maps.Keys(helpTexts)) {
		samples := strings.Join(findMatches(`(?m)^`+name+`\{.*`, scrapes), "")
		labels := findMatches(`(\w+)="`, samples)
		isSparse := slices.Contains(labels, "server") // A sample with the value 0 is absent.
		for index, label := range labels {
			labels[index] = "`" + label + "`"
			if !isSparse && !slices.Contains(clusterSpecificLabels, label) {
				labels[index] += " (" + strings.Join(findMatches(`\b`+label+`="([^"]*)"`, samples), ", ") + ")"
			}
		}
		fmt.Fprintf(&page, "| `%s` | %s | %s |\n", name, strings.Join(labels, ", "), helpTexts[name])
	}
	return page.String()
}
