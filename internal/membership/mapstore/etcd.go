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

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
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
	endpoints []string
	// clients has one client per endpoint. A shared client would send requests to a hung member in turn.
	clients []*clientv3.Client
	mapKey  string
}

// OpenEtcd returns the store that settings name. It connects at the first operation.
func OpenEtcd(settings config.Etcd) (*Etcd, error) {
	clientConfig := clientv3.Config{MaxCallSendMsgSize: maxEtcdMessageSize, Logger: zap.NewNop()}
	if settings.HasTLSFiles() {
		var err error
		files := transport.TLSInfo{TrustedCAFile: settings.CAFile, CertFile: settings.CertFile, KeyFile: settings.KeyFile}
		if clientConfig.TLS, err = files.ClientConfig(); err != nil {
			return nil, fmt.Errorf("map_store.etcd: %w", err)
		}
	}
	prefix := strings.TrimSuffix(cmp.Or(settings.Prefix, defaultEtcdPrefix), "/")
	store := &Etcd{endpoints: settings.Endpoints, mapKey: prefix + "/map"}
	for _, endpoint := range settings.Endpoints {
		clientConfig.Endpoints = []string{endpoint}
		client, err := clientv3.New(clientConfig)
		if err != nil {
			_ = store.Close()
			return nil, fmt.Errorf("map_store.etcd: %w", err)
		}
		store.clients = append(store.clients, client)
	}
	return store, nil
}

// Load implements Store.
func (e *Etcd) Load(ctx context.Context) ([]byte, error) {
	read, err := e.readDocument(ctx)
	if err == nil && read.revision == 0 {
		return nil, fmt.Errorf("%w: etcd has no key %s", ErrEmpty, e.mapKey)
	}
	return read.document, err
}

type etcdRead struct {
	document []byte
	revision int64 // The key's modification revision, or 0 if the key does not exist.
}

// readDocument needs no further option: etcd reads are linearizable by default.
func (e *Etcd) readDocument(ctx context.Context) (etcdRead, error) {
	response, err := sendToFirstMember(ctx, e, func(ctx context.Context, client *clientv3.Client) (*clientv3.GetResponse, error) {
		return client.Get(ctx, e.mapKey)
	})
	switch {
	case err != nil:
		return etcdRead{}, fmt.Errorf("read %s from etcd at %v: %w", e.mapKey, e.endpoints, err)
	case len(response.Kvs) == 0:
		return etcdRead{}, nil
	default:
		return etcdRead{document: response.Kvs[0].Value, revision: response.Kvs[0].ModRevision}, nil
	}
}

// sendToFirstMember makes each attempt of send at the member that has first answered a read without the map.
// So a hung member delays nothing, and the map crosses the link once.
func sendToFirstMember[Response any](
	ctx context.Context, e *Etcd, send func(context.Context, *clientv3.Client) (Response, error),
) (Response, error) {
	return retryRequest(ctx, func(ctx context.Context) (Response, error) {
		client, err := e.findFirstMember(ctx)
		if err != nil {
			return *new(Response), err
		}
		return send(ctx, client)
	})
}

// findFirstMember fails only if every member does. The last error is transient if any is, because those are retried.
func (e *Etcd) findFirstMember(ctx context.Context) (*clientv3.Client, error) {
	if len(e.clients) == 1 {
		return e.clients[0], nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered, failures := make(chan *clientv3.Client, len(e.clients)), make(chan error, len(e.clients))
	for _, client := range e.clients {
		go func() {
			if _, err := retryRequest(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
				return client.Get(ctx, e.mapKey, clientv3.WithCountOnly())
			}); err != nil {
				failures <- err
			} else {
				answered <- client
			}
		}()
	}
	var lastError error
	for range e.clients {
		select {
		case client := <-answered:
			return client, nil
		case lastError = <-failures:
		}
	}
	return nil, lastError
}

// Swap implements Store. It compares revisions, so that the request need not carry previous.
func (e *Etcd) Swap(ctx context.Context, previous, next []byte) error {
	read, err := e.readDocument(ctx)
	if err != nil {
		return err
	}
	if !bytes.Equal(read.document, previous) {
		return ErrConflict
	}
	attemptCount := 0
	response, err := sendToFirstMember(ctx, e, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		attemptCount++
		return client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(e.mapKey), "=", read.revision)).
			Then(clientv3.OpPut(e.mapKey, string(next))).Commit()
	})
	if err != nil {
		return fmt.Errorf("write %d bytes to %s in etcd at %v: %w", len(next), e.mapKey, e.endpoints, err)
	}
	if response.Succeeded {
		return nil
	}
	if attemptCount > 1 {
		// An attempt without an answer may have been applied.
		if current, err := e.Load(ctx); err != nil || bytes.Equal(current, next) {
			return err
		}
	}
	return ErrConflict
}

// retryRequest repeats send while it reaches a member that is silent or has no quorum.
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
func (e *Etcd) Close() error {
	var err error
	for _, client := range e.clients {
		err = errors.Join(err, client.Close())
	}
	return err
}
