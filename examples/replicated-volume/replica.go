package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease"
)

const (
	maxBlockSize = 4096
	peerTimeout  = 2 * time.Second
)

var errNotPrimary = errors.New("this replica is not the primary")

type replica struct {
	name    string
	store   *store
	peerURL string
	// mutex serializes client requests, so that both replicas apply writes in one order.
	mutex sync.Mutex
	lease *volease.Lease // nil while this replica is the secondary
	// peerToken is the token with which the peer last refused a write.
	peerToken atomic.Uint64
}

// serveTerm waits for the lease, and serves clients until the lease or ctx ends.
func (r *replica) serveTerm(ctx context.Context, client *volease.Client, volume volease.VolumeID) error {
	// The stored token keeps tokens increasing even if every acceptor has restarted.
	minToken := max(r.store.getLatestToken(), r.peerToken.Load())
	lease, err := client.Acquire(ctx, volume, volease.WithMinToken(minToken))
	if err != nil {
		return err
	}
	if err = r.store.fence(term{lease.Token(), r.name}); err == nil {
		r.setLease(lease)
		log.Printf("primary with token %d", lease.Token())
		select {
		case <-lease.Done():
		case <-ctx.Done():
		}
		r.setLease(nil) // It waits for the running request: stop first, then release.
	}
	releaseContext, cancel := context.WithTimeout(context.Background(), peerTimeout)
	defer cancel()
	log.Printf("secondary; release error: %v", lease.Release(releaseContext))
	if errors.Is(err, errFenced) {
		return nil // The store saw a higher token during the wait. The next term starts above it.
	}
	return err
}

func (r *replica) setLease(lease *volease.Lease) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lease = lease
}

// runAsPrimary reports success only if the lease is valid before and after operation.
func (r *replica) runAsPrimary(operation func(term) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lease == nil || !r.lease.IsValid() {
		return errNotPrimary
	}
	err := operation(term{r.lease.Token(), r.name})
	if errors.Is(err, errFenced) {
		r.lease.StartRelease()
	}
	if !r.lease.IsValid() {
		return errNotPrimary
	}
	return err
}

func (r *replica) writeToPeer(writer term, index uint64, data []byte) error {
	query := url.Values{"token": {strconv.FormatUint(writer.Token, 10)}, "server": {writer.Server}}
	target := fmt.Sprintf("%s/replica/%d?%s", r.peerURL, index, query.Encode())
	response, err := (&http.Client{Timeout: peerTimeout}).Post(target, "application/octet-stream", bytes.NewReader(data))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusConflict:
		token, err := strconv.ParseUint(response.Header.Get("Latest-Token"), 10, 64)
		r.peerToken.Store(token)
		return errors.Join(errFenced, err)
	}
	return fmt.Errorf("peer returned %s", response.Status)
}

func (r *replica) buildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /blocks/{index}", r.adaptHandler(func(_ *http.Request, index uint64, data []byte) ([]byte, error) {
		return nil, r.runAsPrimary(func(current term) error {
			if err := r.writeToPeer(current, index, data); err != nil {
				return err
			}
			return r.store.writeBlock(current, index, data)
		})
	}))
	mux.Handle("GET /blocks/{index}", r.adaptHandler(func(_ *http.Request, index uint64, _ []byte) (data []byte, err error) {
		err = r.runAsPrimary(func(term) error {
			data, err = r.store.readBlock(index)
			return err
		})
		return data, err
	}))
	mux.Handle("POST /replica/{index}", r.adaptHandler(func(request *http.Request, index uint64, data []byte) ([]byte, error) {
		token, err := strconv.ParseUint(request.URL.Query().Get("token"), 10, 64)
		if err != nil {
			return nil, err
		}
		return nil, r.store.writeBlock(term{token, request.URL.Query().Get("server")}, index, data)
	}))
	return mux
}

// adaptHandler parses the block index and the body, and maps errors to status codes.
func (r *replica) adaptHandler(handle func(request *http.Request, index uint64, data []byte) ([]byte, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		index, indexError := strconv.ParseUint(request.PathValue("index"), 10, 64)
		data, bodyError := io.ReadAll(http.MaxBytesReader(response, request.Body, maxBlockSize))
		if err := errors.Join(indexError, bodyError); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		data, err := handle(request, index, data)
		switch {
		case err == nil:
			_, _ = response.Write(data) // The client may be gone.
		case errors.Is(err, errFenced):
			response.Header().Set("Latest-Token", strconv.FormatUint(r.store.getLatestToken(), 10))
			http.Error(response, err.Error(), http.StatusConflict)
		case errors.Is(err, fs.ErrNotExist):
			http.Error(response, "the block was never written", http.StatusNotFound)
		default:
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	}
}
