package main

import (
	"encoding/gob"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

func TestAdoptGenerationIsNotLimitedToPeerTimeout(t *testing.T) {
	peerServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = gob.NewEncoder(writer).Encode(message{}) // The client reports a failure.
	}))
	defer peerServer.Close()
	client := peerClient{
		address: peerServer.Listener.Addr().String(), timeout: time.Nanosecond, transport: &http.Transport{},
		checkIntegrity: func() error { return nil },
	}
	if err := client.AdoptGeneration(t.Context(), replica.Session{}, volease.Generation{}); err != nil {
		t.Fatalf("AdoptGeneration returned %v, expected nil", err)
	}
}

func TestSetSizeGetsPeerTimeoutForEachSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeout time.Duration
		recordTimeout := func(request *http.Request) (*url.URL, error) {
			if deadline, hasDeadline := request.Context().Deadline(); hasDeadline && request.URL.Path == "/set-size" {
				timeout = time.Until(deadline)
			}
			return nil, errors.ErrUnsupported // The transport opens no connection.
		}
		s := server{peer: peerClient{
			address: "peer.invalid", timeout: time.Second, transport: &http.Transport{Proxy: recordTimeout},
			checkIntegrity: func() error { return nil },
		}}
		if err := s.resynchronizePeer(t.Context(), replica.Session{}); !errors.Is(err, errors.ErrUnsupported) || timeout != 4*time.Second {
			t.Fatalf("set-size had a timeout of %v and returned %v, expected 4s and the transport's error", timeout, err)
		}
	})
}
