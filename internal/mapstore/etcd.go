package mapstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jinhae-cloud/volease/internal/config"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	defaultEtcdPrefix = "/volease"
	// etcdTimeout limits a request with all its attempts.
	etcdTimeout        = 15 * time.Second
	etcdAttemptTimeout = 3 * time.Second
	etcdRetryInterval  = 50 * time.Millisecond
	// maxEtcdMessageSize lifts the client's own limit. The server's --max-request-bytes,
	// 1.5 MiB by default, bounds the map.
	maxEtcdMessageSize = 2 * placement.MaxMapSize
)

// Etcd is a Store in the etcd key PREFIX/map.
type Etcd struct {
	client *clientv3.Client
	mapKey string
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
	return &Etcd{client: client, mapKey: prefix + "/map"}, nil
}

// Load implements Store.
func (e *Etcd) Load(ctx context.Context) ([]byte, error) {
	document, _, err := e.readDocument(ctx)
	return document, err
}

// readDocument also returns the key's modification revision. etcd reads are linearizable by default.
func (e *Etcd) readDocument(ctx context.Context) ([]byte, int64, error) {
	response, err := retryRequest(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) { return e.client.Get(ctx, e.mapKey) })
	if err != nil {
		return nil, 0, fmt.Errorf("read %s from etcd at %v: %w", e.mapKey, e.client.Endpoints(), err)
	}
	if len(response.Kvs) == 0 {
		return nil, 0, fmt.Errorf("%w: etcd has no key %s", ErrEmpty, e.mapKey)
	}
	return response.Kvs[0].Value, response.Kvs[0].ModRevision, nil
}

// Swap implements Store. It compares revisions, so that the request need not carry previous.
func (e *Etcd) Swap(ctx context.Context, previous, next []byte) error {
	current, revision, err := e.readDocument(ctx)
	if err != nil && !errors.Is(err, ErrEmpty) {
		return err
	}
	if !bytes.Equal(current, previous) {
		return ErrConflict
	}
	attemptCount := 0
	response, err := retryRequest(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		attemptCount++
		return e.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(e.mapKey), "=", revision)).
			Then(clientv3.OpPut(e.mapKey, string(next))).Commit()
	})
	if err != nil {
		return fmt.Errorf("write %d bytes to %s in etcd at %v: %w", len(next), e.mapKey, e.client.Endpoints(), err)
	}
	if response.Succeeded {
		return nil
	}
	if attemptCount > 1 {
		// An attempt without an answer may have been applied.
		if current, err = e.Load(ctx); err != nil || bytes.Equal(current, next) {
			return err
		}
	}
	return ErrConflict
}

// retryRequest repeats send while it reaches a member that is silent or has no quorum. The client
// sends each request to the next endpoint.
func retryRequest[Response any](ctx context.Context, send func(context.Context) (Response, error)) (Response, error) {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), etcdTimeout)
	defer cancel()
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, etcdAttemptTimeout)
		response, err := send(attemptContext)
		cancelAttempt()
		if !isTransient(err) {
			return response, err
		}
		select {
		case <-ctx.Done():
			return response, err
		case <-time.After(etcdRetryInterval):
		}
	}
}

func isTransient(err error) bool {
	code := status.Code(err)
	if etcdError, found := errors.AsType[rpctypes.EtcdError](err); found {
		code = etcdError.Code()
	}
	// An expired context has the code Unknown, whether the client or the member notices it first.
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Unknown
}

// Close implements Store.
func (e *Etcd) Close() error { return e.client.Close() }
