package control

import (
	"errors"
	"net/http"
	"slices"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// credential identifies the sender of a request. The zero value is the members' keyring.
type credential struct {
	// id is a server ID if isServer is set, and otherwise a reader ID.
	id       uint64
	isServer bool
}

var (
	// statusEndpoints are open to a denied server too. It needs the map to learn of its readmission.
	statusEndpoints = []string{"GET " + mapPath, "GET " + statusPath, "GET " + censusPath, "GET " + pathReportsPath}
	// credentialEndpoints are open to every other server and reader. All remaining ones need the members' keyring.
	credentialEndpoints = []string{"GET " + recordPath, "GET " + liveKeysPath, "GET " + candidatesPath, "POST " + pathReportsPath, "POST " + versionReportPath}
)

// checkPermission returns an error unless sender may call the endpoint of request.
func (h *Handler) checkPermission(request *http.Request, sender credential) error {
	switch endpoint := request.Method + " " + request.URL.Path; {
	case sender.id == 0 || slices.Contains(statusEndpoints, endpoint):
		return nil
	case !slices.Contains(credentialEndpoints, endpoint):
		return errors.New("the credential is read-only; this request needs the members' keyring")
	case h.isDenied(sender):
		return errors.New("the server is on the deny list")
	}
	return nil
}

func (h *Handler) isDenied(sender credential) bool {
	m := h.backend.GetSignedMap().Map
	return m != nil && slices.ContainsFunc(m.DeniedServers, func(name string) bool { return keyring.ComputeServerID(name) == sender.id })
}
