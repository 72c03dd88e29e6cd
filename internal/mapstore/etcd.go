package mapstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/jinhae-cloud/volease/internal/config"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	defaultEtcdPrefix = "/volease"
	etcdTimeout       = 10 * time.Second
	// maxEtcdMessageSize lifts the client's own limit. The server's --max-request-bytes,
	// 1.5 MiB by default, bounds the map.
	maxEtcdMessageSize = 2 * placement.MaxMapSize
)

// Etcd is a Store in two etcd keys that change in one transaction: PREFIX/map holds the
// document, and PREFIX/sha256 its digest, so that a comparison need not carry the document.
type Etcd struct {
	client            *clientv3.Client
	mapKey, digestKey string
}

// OpenEtcd returns the store that settings name. It connects at the first operation.
func OpenEtcd(settings config.Etcd) (*Etcd, error) {
	clientConfig := clientv3.Config{Endpoints: settings.Endpoints, MaxCallSendMsgSize: maxEtcdMessageSize, Logger: zap.NewNop()}
	if settings.HasTLSFiles() {
		var err error
		files := transport.TLSInfo{TrustedCAFile: settings.CAFile, CertFile: settings.CertFile, KeyFile: settings.KeyFile}
		if clientConfig.TLS, err = files.ClientConfig(); err != nil {
			return nil, fmt.Errorf("map_store.etcd: %w", err)
		}
	}
	client, err := clientv3.New(clientConfig)
	if err != nil {
		return nil, fmt.Errorf("map_store.etcd: %w", err)
	}
	prefix := strings.TrimSuffix(cmp.Or(settings.Prefix, defaultEtcdPrefix), "/")
	return &Etcd{client: client, mapKey: prefix + "/map", digestKey: prefix + "/sha256"}, nil
}

// Load implements Store. etcd reads are linearizable by default.
func (e *Etcd) Load(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := e.client.Get(ctx, e.mapKey)
	if err != nil {
		return nil, fmt.Errorf("read %s from etcd at %v: %w", e.mapKey, e.client.Endpoints(), err)
	}
	if len(response.Kvs) == 0 {
		return nil, fmt.Errorf("%w: etcd has no key %s", ErrEmpty, e.mapKey)
	}
	return response.Kvs[0].Value, nil
}

// Swap implements Store.
func (e *Etcd) Swap(ctx context.Context, previous, next []byte) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	condition := clientv3.Compare(clientv3.CreateRevision(e.mapKey), "=", 0)
	if previous != nil {
		condition = clientv3.Compare(clientv3.Value(e.digestKey), "=", formatDigest(previous))
	}
	response, err := e.client.Txn(ctx).If(condition).
		Then(clientv3.OpPut(e.mapKey, string(next)), clientv3.OpPut(e.digestKey, formatDigest(next))).Commit()
	if err != nil {
		return fmt.Errorf("write %d bytes to %s in etcd at %v: %w", len(next), e.mapKey, e.client.Endpoints(), err)
	}
	if !response.Succeeded {
		return ErrConflict
	}
	return nil
}

// Close implements Store.
func (e *Etcd) Close() error { return e.client.Close() }

func formatDigest(document []byte) string { return fmt.Sprintf("%x", sha256.Sum256(document)) }
