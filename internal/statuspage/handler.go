// Package statuspage serves a read-only HTML view of a cluster: its racks, its cells, restart
// waits and renewal margins.
//
// The page has no scripts and no external assets, and all names are escaped. However often it
// is requested, one survey runs at a time and its result is reused for two seconds.
package statuspage

import (
	"bytes"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/webstyle"
)

const (
	cacheDuration = 2 * time.Second
	surveyTimeout = 30 * time.Second
)

//go:embed page.html
var templateSource string

// getTemplate parses on first use, so that other commands of the binary start faster.
var getTemplate = sync.OnceValue(func() *template.Template { return webstyle.MustParse(templateSource) })

// Handler serves the page.
type Handler struct {
	acceptorName  string
	surveyCluster func(context.Context) (control.Survey, error)

	mutex      sync.Mutex
	response   response
	validUntil time.Time
}

type response struct {
	statusCode int
	body       []byte
}

// NewHandler returns the page of the acceptor acceptorName, which calls surveyCluster for data.
func NewHandler(acceptorName string, surveyCluster func(context.Context) (control.Survey, error)) *Handler {
	return &Handler{acceptorName: acceptorName, surveyCluster: surveyCluster}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	current, err := h.getResponse(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(current.statusCode)
	_, _ = writer.Write(current.body) // An error means that the client has disconnected.
}

func (h *Handler) getResponse(ctx context.Context) (response, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Now().Before(h.validUntil) {
		return h.response, nil
	}
	// Other requests share the result, so one client's disconnection does not cancel the survey.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyTimeout)
	defer cancel()
	data := page{AcceptorName: h.acceptorName}
	statusCode := http.StatusOK
	if survey, err := h.surveyCluster(ctx); err != nil {
		data.Error, statusCode = err.Error(), http.StatusServiceUnavailable
	} else {
		data.Cluster = buildClusterView(survey)
	}
	data.SurveyedAt = time.Now().UTC()
	var body bytes.Buffer
	if err := getTemplate().Execute(&body, data); err != nil {
		return response{}, err
	}
	h.response, h.validUntil = response{statusCode, body.Bytes()}, time.Now().Add(cacheDuration)
	return h.response, nil
}
