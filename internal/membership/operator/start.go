package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
)

// fullStartTimeout is how long Start waits for all acceptors before it begins with a majority.
const fullStartTimeout = 5 * time.Second

var (
	// ErrNoMarker means that this host cannot rule out that the cluster has been started before (M9).
	ErrNoMarker = errors.New("the first start needs the original marker of this cluster")
	// ErrLegacyServers means that the migration would leave servers unable to read the map.
	ErrLegacyServers = errors.New("servers of an earlier release cannot read map format 4")
)

// marker is the payload of Operator.MarkerFile.
type marker struct {
	ClusterID placement.ClusterID `json:"cluster_id"`
	// Directories is empty until a first start has chosen them.
	Directories consensus.Directories `json:"directories,omitempty"`
}

// WriteMarker creates the Operator.MarkerFile of a new cluster.
func WriteMarker(path string, clusterID placement.ClusterID) error {
	file, _, _, err := statefile.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return marker{ClusterID: clusterID}.write(file)
}

func (m marker) write(file *statefile.File) error {
	payload, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return file.Write(payload)
}

// Initialize writes MapFile and MarkerFile for first, a result of placement.BuildFirstMap.
func (o Operator) Initialize(_ context.Context, first *placement.Map) error {
	return errors.Join(atomicfile.Write(o.MapFile, placement.SignMap(first, o.SigningKey), 0o644), WriteMarker(o.MarkerFile, first.ClusterID))
}

// Start enrols all acceptors of a new cluster (M9), or of one that had a map store.
func (o Operator) Start(ctx context.Context) (Result, error) {
	return o.runCommand(ctx, func(s *session) error {
		startedAt := time.Now()
		err := s.retry(func() error {
			if err := s.checkLegacyServers(); err != nil {
				return err
			}
			return s.controller.Start(func(directories consensus.Directories) (consensus.Directories, error) {
				if missingCount := len(s.getMap().Acceptors) - len(directories); missingCount > 0 && time.Since(startedAt) < fullStartTimeout {
					return nil, fmt.Errorf("%w for %d more acceptors", errWaiting, missingCount)
				}
				return s.recordFirstDirectories(directories)
			})
		})
		if err != nil {
			return err
		}
		return s.stepUntil(func(status controller.Status) bool {
			return status.Action == "" && !slices.ContainsFunc(status.Map.Acceptors, func(acceptor placement.Acceptor) bool {
				state := status.Map.GetState(acceptor.ID)
				return state.IsEligible() && !state.IsEnrolled()
			})
		})
	})
}

// recordFirstDirectories stores directories in the marker unless that has some, and returns what it has.
func (s *session) recordFirstDirectories(directories consensus.Directories) (consensus.Directories, error) {
	if err := statefile.CheckDurable(filepath.Dir(s.MarkerFile)); err != nil && !s.IsEphemeral {
		return nil, fmt.Errorf("%w, but %w; set ephemeral_state for a development cluster", ErrNoMarker, err)
	}
	lock, err := atomicfile.LockDirectory(s.ctx, s.MarkerFile)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	file, payload, origin, err := statefile.Open(s.MarkerFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var stored marker
	switch {
	case origin != statefile.Original:
		return nil, fmt.Errorf("%w, but %s is %s", ErrNoMarker, s.MarkerFile, origin)
	case json.Unmarshal(payload, &stored) != nil || stored.ClusterID != s.Keyring.ClusterID:
		return nil, fmt.Errorf("%w, but %s belongs to another", ErrNoMarker, s.MarkerFile)
	case len(stored.Directories) > 0:
		return stored.Directories, nil
	}
	return directories, marker{stored.ClusterID, directories}.write(file)
}

// checkLegacyServers refuses to leave a legacy map while a server that reads no other is alive.
func (s *session) checkLegacyServers() error {
	if !s.getMap().IsLegacy() {
		return nil
	}
	observed, err := s.observeNewest()
	if err != nil || !observed.m.IsLegacy() {
		return err
	}
	if names := observed.listLegacyServers(); len(names) > 0 {
		return fmt.Errorf("%w; upgrade or stop %s first", ErrLegacyServers, control.JoinLimited(names))
	}
	return nil
}
