package main

import (
	"encoding/gob"
	"net/http"
	"net/http/httptest"
	"testing"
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
