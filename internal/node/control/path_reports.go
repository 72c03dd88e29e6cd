package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	pathReportsPath = "/v1/paths"
	// An acceptor keeps up to maxPathReportCount reports, each with up to maxPathFailureCount members.
	maxPathReportCount  = 8192
	maxPathFailureCount = 64
)

// PathReport has the members that one process of a server or lookup client cannot reach.
type PathReport struct {
	Client   string             `json:"client"`
	Process  wire.NodeID        `json:"process,string"`
	Failures []wire.PathFailure `json:"failures"`
	// Age is set by the acceptor that passes the report on.
	Age time.Duration `json:"age_ns,omitempty"`
}

// ClientFailure is the part of a PathReport about one member.
type ClientFailure struct {
	Client string        `json:"client"`
	Ports  []uint16      `json:"udp_ports"`
	Age    time.Duration `json:"age_ns"`
	// process is that of the client's newest report.
	process wire.NodeID
}

// ComputePathReportLifetime returns for how long an acceptor with m keeps a report that is not repeated.
func ComputePathReportLifetime(m *placement.Map) time.Duration {
	return 3 * ComputePathDetectionDelay(m)
}

// SendPathReport replaces the process's report at the acceptor with address.
func (c Client) SendPathReport(ctx context.Context, address string, report PathReport) error {
	report.Failures = report.Failures[:min(len(report.Failures), maxPathFailureCount)]
	body, err := json.Marshal(report)
	if err != nil {
		return fmt.Errorf("encode the path report: %w", err)
	}
	_, err = c.send(ctx, call{method: http.MethodPost, address: address, path: pathReportsPath, body: body, timeout: messageTimeout, maxResponseSize: maxMessageSize})
	return err
}

// addPathReports sets Status.UnreachableFor from the reports at all acceptors.
func (c Client) addPathReports(ctx context.Context, survey *Survey) {
	results := CallEach(survey.Statuses, func(status Result[Status]) (reports []PathReport, err error) {
		if status.Value.PathReportCount > 0 {
			request := call{method: http.MethodGet, address: status.Value.Address.String(), path: pathReportsPath, timeout: documentTimeout, maxResponseSize: maxCensusSize}
			err = c.requestJSON(ctx, request, &reports)
		}
		return reports, err
	})
	failures := map[placement.MemberID][]ClientFailure{}
	for index, result := range results {
		if result.Err != nil {
			survey.Statuses[index] = Result[Status]{Err: result.Err}
		}
		for _, report := range result.Value {
			if survey.Map.IsServerDenied(report.Client) {
				continue // The acceptor's map may be older.
			}
			for _, failure := range report.Failures {
				failures[failure.Member] = append(failures[failure.Member], ClientFailure{report.Client, failure.Ports, report.Age, report.Process})
			}
		}
	}
	for index := range survey.Statuses {
		status := &survey.Statuses[index].Value
		// The probes of such a report may precede the member's start.
		isOutdated := func(failure ClientFailure) bool {
			return failure.Age+ComputePathDetectionDelay(survey.Map) > status.Uptime
		}
		status.UnreachableFor = slices.DeleteFunc(failures[status.ID], isOutdated)
		slices.SortFunc(status.UnreachableFor, func(a, b ClientFailure) int {
			return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.Age, b.Age))
		})
		status.UnreachableFor = slices.CompactFunc(status.UnreachableFor, func(a, b ClientFailure) bool { return a.Client == b.Client })
	}
}

// pathReportTable holds the reports that an acceptor has received.
type pathReportTable struct {
	mutex   sync.Mutex
	reports map[reportSource]receivedPathReport
}

// reportSource includes the credential, so that no sender can replace the report of another.
type reportSource struct {
	sender  credential
	process wire.NodeID
}

type receivedPathReport struct {
	PathReport
	receivedAt, expiry time.Time
}

func (t *pathReportTable) removeExpired(now time.Time) {
	maps.DeleteFunc(t.reports, func(_ reportSource, report receivedPathReport) bool { return now.After(report.expiry) })
}

// evictFor makes room for a report of sender at the expense of the credential with the most reports, unless that is sender.
func (t *pathReportTable) evictFor(sender credential) {
	counts, largest := map[credential]int{}, reportSource{sender: sender}
	for source := range t.reports {
		if counts[source.sender]++; counts[source.sender] > counts[largest.sender] {
			largest = source
		}
	}
	if counts[largest.sender] > counts[sender] {
		delete(t.reports, largest)
	}
}

// ListPathReports returns the unexpired reports that clients have sent to this acceptor. It omits those of denied servers,
// whose datagrams the members drop on purpose.
func (h *Handler) ListPathReports() (reports []PathReport) {
	t, now, m := &h.pathReports, time.Now(), h.backend.GetSignedMap().Map
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired(now)
	for _, report := range t.reports {
		if report.Age = now.Sub(report.receivedAt); m != nil && !m.IsServerDenied(report.Client) {
			reports = append(reports, report.PathReport)
		}
	}
	return reports
}

func (h *Handler) servePathReport(body []byte, sender credential) error {
	report, err := decodePathReport(body, sender)
	if err != nil {
		return err
	}
	m := h.backend.GetSignedMap().Map
	if m == nil {
		return errors.New("the acceptor has no map")
	}
	t, now, source := &h.pathReports, time.Now(), reportSource{sender, report.Process}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.reports, source); len(report.Failures) == 0 {
		return nil
	}
	if len(t.reports) == maxPathReportCount {
		t.removeExpired(now)
	}
	if len(t.reports) == maxPathReportCount {
		if t.evictFor(sender); len(t.reports) == maxPathReportCount {
			return fmt.Errorf("the acceptor already has %d path reports", maxPathReportCount)
		}
	}
	if t.reports == nil {
		t.reports = map[reportSource]receivedPathReport{}
	}
	t.reports[source] = receivedPathReport{report, now, now.Add(ComputePathReportLifetime(m))}
	return nil
}

func decodePathReport(body []byte, sender credential) (PathReport, error) {
	var report PathReport
	if err := json.Unmarshal(body, &report); err != nil {
		return report, fmt.Errorf("decode the path report: %w", err)
	}
	hasTooManyPorts := func(failure wire.PathFailure) bool { return len(failure.Ports) > transport.ClassCount }
	if len(report.Client) > wire.MaxNameLength || len(report.Failures) > maxPathFailureCount || slices.ContainsFunc(report.Failures, hasTooManyPorts) {
		return report, fmt.Errorf("the path report exceeds %d bytes of name, %d members or %d ports each", wire.MaxNameLength, maxPathFailureCount, transport.ClassCount)
	}
	switch {
	case sender.isServer && keyring.ComputeServerID(report.Client) != sender.id:
		return report, fmt.Errorf("the path report names %q, but the credential belongs to another server", report.Client)
	case !sender.isServer && sender.id != 0 && keyring.ComputeReaderID(report.Client) != sender.id:
		report.Client = "reader " + report.Client // Hosts may share a read-only credential. No server's name has a space.
	}
	report.Client = SanitizeName(report.Client)
	return report, nil
}

// SanitizeName keeps a name from the network usable in a terminal and as a metric label.
func SanitizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, name)
}
