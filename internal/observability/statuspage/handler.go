// Package statuspage serves a read-only HTML view of a cluster: its servers, racks and cells, and
// the records of one volume.
//
// The page has no scripts and no external assets, and all names are escaped. However often it
// is requested, one survey or search runs at a time, and a survey is reused for at least two seconds.
package statuspage

import (
	"bytes"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
	"github.com/jinhae-cloud/volease/internal/observability/webstyle"
)

const (
	cacheDuration = 2 * time.Second
	// cacheDurationPerServer keeps the surveys of a large fleet at about a tenth of a core.
	cacheDurationPerServer = 2 * time.Millisecond
	surveyTimeout          = 30 * time.Second
)

//go:embed page.html
var templateSource string

// getTemplate parses on first use, so that other commands of the binary start faster.
var getTemplate = sync.OnceValue(func() *template.Template { return webstyle.MustParse(templateSource) })

// Source is the acceptor that serves the page.
type Source interface {
	Survey(context.Context) (control.Survey, error)
	diagnosis.RecordSource
}

// Handler serves the page.
type Handler struct {
	acceptorName string
	source       Source

	snapshotMutex sync.Mutex
	snapshot      *snapshot
	searchMutex   sync.Mutex
}

// snapshot is the outcome of one survey.
type snapshot struct {
	survey     control.Survey
	err        error
	surveyedAt time.Time
	// getOverview renders the cluster's view once.
	getOverview func() (response, error)
}

func (s *snapshot) isFresh() bool {
	return time.Since(s.surveyedAt) < cacheDuration+time.Duration(len(s.survey.Fleet.Servers))*cacheDurationPerServer
}

type response struct {
	statusCode int
	body       []byte
}

// NewHandler returns the page of the acceptor acceptorName.
func NewHandler(acceptorName string, source Source) *Handler {
	return &Handler{acceptorName: acceptorName, source: source}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	current, err := h.getResponse(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(current.statusCode)
	_, _ = writer.Write(current.body) // An error means that the client has disconnected.
}

func (h *Handler) getResponse(request *http.Request) (response, error) {
	current := h.getSnapshot(request.Context())
	query := request.URL.Query()
	if current.err != nil || !query.Has("volume") {
		return current.getOverview()
	}
	search := &searchView{Query: strings.TrimSpace(query.Get("volume"))}
	data := page{AcceptorName: h.acceptorName, SurveyedAt: time.Now().UTC(), Search: search}
	if search.Query == "" {
		return renderPage(http.StatusOK, data)
	}
	var err error
	search.Volume, err = h.buildVolumeView(request.Context(), current.survey, search.Query)
	if err != nil {
		data.Error = err.Error()
		return renderPage(http.StatusBadRequest, data)
	}
	return renderPage(http.StatusOK, data)
}

func (h *Handler) getSnapshot(ctx context.Context) *snapshot {
	h.snapshotMutex.Lock()
	defer h.snapshotMutex.Unlock()
	if h.snapshot != nil && h.snapshot.isFresh() {
		return h.snapshot
	}
	// Other requests share the result, so one client's disconnection does not cancel the survey.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyTimeout)
	defer cancel()
	survey, err := h.source.Survey(ctx)
	next := &snapshot{survey: survey, err: err, surveyedAt: time.Now()}
	next.getOverview = sync.OnceValues(func() (response, error) { return h.renderOverview(next) })
	h.snapshot = next
	return next
}

func (h *Handler) renderOverview(current *snapshot) (response, error) {
	data := page{AcceptorName: h.acceptorName, SurveyedAt: current.surveyedAt.UTC()}
	if current.err != nil {
		data.Error = current.err.Error()
		return renderPage(http.StatusServiceUnavailable, data)
	}
	data.Cluster = buildClusterView(current.survey)
	return renderPage(http.StatusOK, data)
}

func renderPage(statusCode int, data page) (response, error) {
	var body bytes.Buffer
	err := getTemplate().Execute(&body, data)
	return response{statusCode, body.Bytes()}, err
}
