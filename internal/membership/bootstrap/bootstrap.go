// Package bootstrap creates a cluster directory: the keys, version 1 of the map, the marker for
// the first start, and a configuration file for each kind of node.
//
// Creation never replaces a file. Paths inside the configuration files are relative, so a node
// needs only copies of its configuration file and of its keyring, in one directory.
//
// No acceptor votes before it is enrolled, with [operator.Operator.Start] or [Cluster.Activate].
package bootstrap

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// File names in a cluster directory.
const (
	AdminFile  = "admin.yaml"
	ServerFile = "server.yaml"
	LookupFile = "lookup.yaml"

	KeyringFile    = "keyring.yaml"
	ReaderFile     = "reader.yaml"
	SigningKeyFile = "signing.key"
	MapFile        = "cluster.map"
	MarkerFile     = "first-start"
	TopologyFile   = "topology.yaml"
)

// ReaderName is the identity of the credential in ReaderFile.
const ReaderName = "lookup"

// maxSeedCount bounds the acceptor addresses in a generated configuration file.
const maxSeedCount = 16

// ErrExists means that the directory already holds a cluster.
var ErrExists = errors.New("a cluster already exists")

// FormatAcceptorFile returns the name of an acceptor's configuration file.
func FormatAcceptorFile(acceptorName string) string { return acceptorName + ".acceptor.yaml" }

// Options are the parameters of CreateCluster.
type Options struct {
	Directory string
	Topology  placement.Topology
	// TopologyFile is the absolute path of the operator's topology file. If it is empty,
	// Topology is written to the directory.
	TopologyFile string
	// IsEphemeral sets ephemeral_state for the acceptors and the operator.
	IsEphemeral bool
	// ServerLocation and ServerListen are optional defaults for servers and lookup clients.
	ServerLocation, ServerListen string
}

// fileWriter creates the file at path.
type fileWriter func(path string) error

// CreateCluster writes a new cluster to options.Directory.
func CreateCluster(ctx context.Context, options Options) (*Cluster, error) {
	var clusterID placement.ClusterID
	rand.Read(clusterID[:])
	_, signingKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	m, _, err := placement.BuildFirstMap(options.Topology, clusterID, placement.DeriveSigner(signingKey))
	if err != nil {
		return nil, err
	}
	writers, err := listFiles(options, m, signingKey)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	if createdPaths, err := writeFiles(ctx, options.Directory, writers); err != nil {
		for _, path := range createdPaths {
			err = errors.Join(err, os.Remove(path))
		}
		return nil, err
	}
	return OpenCluster(ctx, options.Directory)
}

func listFiles(options Options, m *placement.Map, signingKey ed25519.PrivateKey) (map[string]fileWriter, error) {
	keys := keyring.Generate(m.ClusterID)
	reader, err := keys.DeriveReader(keyring.ComputeReaderID(ReaderName))
	if err != nil {
		return nil, err
	}
	common := config.Node{
		ClusterPublicKey: placement.DerivePublicKey(signingKey).String(),
		KeyringFile:      KeyringFile,
		Acceptors:        selectSeeds(m.Acceptors),
	}
	server := common
	server.MapFile, server.Location, server.Listen = MapFile, options.ServerLocation, options.ServerListen
	lookup, admin := server, server
	lookup.KeyringFile = ReaderFile
	admin.SigningKeyFile, admin.TopologyFile, admin.EphemeralState = SigningKeyFile, options.TopologyFile, options.IsEphemeral
	common.EphemeralState = options.IsEphemeral

	writers := map[string]fileWriter{
		KeyringFile:    keys.Save,
		ReaderFile:     reader.Save,
		SigningKeyFile: func(path string) error { return keyring.SaveSigningKey(path, signingKey) },
		MarkerFile:     func(path string) error { return operator.WriteMarker(path, m.ClusterID) },
		MapFile:        func(path string) error { return atomicfile.Write(path, placement.SignMap(m, signingKey), 0o644) },
	}
	if options.TopologyFile == "" {
		topology, err := options.Topology.Encode()
		if err != nil {
			return nil, err
		}
		admin.TopologyFile = TopologyFile
		writers[TopologyFile] = func(path string) error { return atomicfile.Write(path, topology, 0o644) }
	}
	writers[ServerFile], writers[LookupFile], writers[AdminFile] = server.Save, lookup.Save, admin.Save
	for _, acceptor := range m.Acceptors {
		writers[FormatAcceptorFile(acceptor.Name)] = newAcceptorSettings(common, acceptor).Save
	}
	return writers, nil
}

func newAcceptorSettings(common config.Node, acceptor placement.Acceptor) config.Node {
	common.Name, common.Listen = acceptor.Name, acceptor.Address.String()
	common.StateDirectory = filepath.Join("state", acceptor.Name)
	return common
}

// AddAcceptorFiles writes a configuration file for each acceptor of topology that has none in
// directory, and returns their paths.
func AddAcceptorFiles(ctx context.Context, directory, clusterPublicKey string, topology placement.Topology) ([]string, error) {
	common := config.Node{ClusterPublicKey: clusterPublicKey, KeyringFile: KeyringFile, Acceptors: selectSeeds(topology.Acceptors)}
	if admin, err := config.Load(filepath.Join(directory, AdminFile)); err == nil {
		common.EphemeralState = admin.EphemeralState
	}
	writers := map[string]fileWriter{}
	for _, acceptor := range topology.Acceptors {
		name, settings := FormatAcceptorFile(acceptor.Name), newAcceptorSettings(common, acceptor)
		switch existing, err := config.Load(filepath.Join(directory, name)); {
		case errors.Is(err, fs.ErrNotExist):
			writers[name] = settings.Save
		case err != nil:
			return nil, err
		case existing.Listen != settings.Listen:
			return nil, fmt.Errorf("%s has the listen address %s, but the topology has %s; correct or remove the file", name, existing.Listen, settings.Listen)
		}
	}
	return writeFiles(ctx, directory, writers)
}

// selectSeeds returns addresses at even intervals through the acceptors in location order,
// so that they are in different racks and pods.
func selectSeeds(acceptors []placement.Acceptor) []string {
	byLocation := map[string]string{}
	for _, acceptor := range acceptors {
		byLocation[acceptor.Location+"\x00"+acceptor.Name] = acceptor.Address.String()
	}
	sortedKeys := slices.Sorted(maps.Keys(byLocation))
	seeds := make([]string, min(maxSeedCount, len(sortedKeys)))
	for i := range seeds {
		seeds[i] = byLocation[sortedKeys[i*len(sortedKeys)/len(seeds)]]
	}
	return seeds
}

// writeFiles returns the paths of the files that it created, also after an error.
func writeFiles(ctx context.Context, directory string, writers map[string]fileWriter) (createdPaths []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(writers)) {
		if err := ctx.Err(); err != nil {
			return createdPaths, err
		}
		path := filepath.Join(directory, name)
		err := atomicfile.Create(path, writers[name])
		if errors.Is(err, fs.ErrExist) {
			err = fmt.Errorf("%w: %s would be replaced", ErrExists, path)
		}
		if err != nil {
			return createdPaths, err
		}
		createdPaths = append(createdPaths, path)
	}
	return createdPaths, atomicfile.SyncDirectory(directory)
}
