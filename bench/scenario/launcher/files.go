package launcher

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	// ClusterDirectoryName is the subdirectory of the output with keys, maps and state directories.
	ClusterDirectoryName = "cluster"
	// InitialMapName is the first file in that directory, and marks it as a run's.
	InitialMapName = "initial.map"
	// NodeLogName is the file in the output directory with the standard error of all nodes.
	NodeLogName = "nodes.log"
	// maxNodeLogBytes bounds that file; later output is discarded.
	maxNodeLogBytes = 64 << 20
	// maxExcerptLineCount bounds the lines of that file in an error message.
	maxExcerptLineCount = 20
)

// clusterFiles is the path of the cluster directory.
type clusterFiles string

func (f clusterFiles) getPath(format string, arguments ...any) string {
	return filepath.Join(string(f), fmt.Sprintf(format, arguments...))
}

func (f clusterFiles) getMemberKeyringPath() string { return f.getPath("keyring.yaml") }
func (f clusterFiles) getInitialMapPath() string    { return f.getPath(InitialMapName) }

func (f clusterFiles) getClientMapPath(host int32) string { return f.getPath("client-%d.map", host) }

func (f clusterFiles) getReaderKeyringPath(host int32) string {
	return f.getPath("reader-%d.yaml", host)
}

func (f clusterFiles) getOwnerPath(host int32) string { return f.getPath("server-%d.owner", host) }

func (l *launcher) getStateDirectory(host int32) string {
	return filepath.Join(l.config.StateDirectory, fmt.Sprint("acceptor-", host))
}

// writeClusterFiles writes the keyrings and the first map.
func (l *launcher) writeClusterFiles() error {
	if err := os.MkdirAll(string(l.files), 0o750); err != nil {
		return err
	}
	if err := os.WriteFile(l.files.getInitialMapPath(), placement.SignMap(l.cluster.InitialMap, l.cluster.SigningKey), 0o600); err != nil {
		return err
	}
	for index, host := range l.layout.Hosts {
		if host.Role != scenario.RoleVM || l.hosts[index] == nil {
			continue
		}
		reader, err := l.cluster.Keyring.DeriveReader(keyring.ComputeReaderID(host.Name))
		if err != nil {
			return err
		}
		if err := reader.Save(l.files.getReaderKeyringPath(int32(index))); err != nil {
			return err
		}
	}
	return l.cluster.Keyring.Save(l.files.getMemberKeyringPath())
}

// writeClientMaps gives each host its own map_file, so that no later version crosses a partition through that file.
func (l *launcher) writeClientMaps() (err error) {
	document := placement.SignMap(l.operator.getMap(), l.cluster.SigningKey)
	for _, h := range l.hosts {
		if h != nil && err == nil {
			err = os.WriteFile(l.files.getClientMapPath(h.index), document, 0o600)
		}
	}
	return err
}

// nodeLog copies the output of the nodes from a pipe to a file, so that they write no file themselves.
type nodeLog struct {
	path string
	// input is the end of the pipe that the nodes inherit.
	input  *os.File
	copied chan error
}

func openNodeLog(path string) (*nodeLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	log := &nodeLog{path: path, input: writer, copied: make(chan error, 1)}
	go func() {
		_, copyErr := io.Copy(file, io.LimitReader(reader, maxNodeLogBytes))
		_, discardErr := io.Copy(io.Discard, reader)
		log.copied <- errors.Join(copyErr, discardErr, reader.Close(), file.Close())
	}()
	return log, nil
}

// close waits until the file is complete. All nodes must have exited.
func (n *nodeLog) close() error { return errors.Join(n.input.Close(), <-n.copied) }

// readFailure returns the first lines that are not log records: an error message or a panic.
func (n *nodeLog) readFailure() string {
	content, err := os.ReadFile(n.path)
	if err != nil {
		return err.Error()
	}
	var lines []string
	for line := range strings.Lines(string(content)) {
		if !strings.HasPrefix(line, "time=") && len(lines) < maxExcerptLineCount {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "")
}
