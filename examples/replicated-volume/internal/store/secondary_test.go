package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// interimRecorder counts the interim responses of a handler.
type interimRecorder struct {
	http.ResponseWriter
	interimCount *atomic.Int32
}

func (r interimRecorder) WriteHeader(statusCode int) {
	if statusCode == http.StatusProcessing {
		r.interimCount.Add(1)
	}
	r.ResponseWriter.WriteHeader(statusCode)
}

// Bug 1028. The first write in a session of Copy.OpenSession calls the primary, which makes that write slow.
func TestSlowMirrorWriteReportsProgress(t *testing.T) {
	t.Parallel()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	client, err := volease.Open(cluster.NewConfig("secondary"))
	requireNoError(err)
	defer client.Close()
	host, err := replica.OpenHost(replica.HostConfig{Client: client, Call: func(context.Context, string, []byte) ([]byte, error) {
		time.Sleep(100 * time.Millisecond)
		return nil, io.EOF
	}})
	requireNoError(err)
	defer host.Close()
	c := (&server{}).newCopy(t.Context(), cluster.GenerateVolumeID("volume"), t.TempDir())
	c.local, err = host.OpenCopy(replica.CopyConfig{Volume: c.volume, Directory: c.directory, Resynchronize: c.resynchronizePeer})
	requireNoError(err)
	c.data, err = datafile.Open(c.local.OpenFile, c.fail)
	requireNoError(err)
	defer c.data.Close()
	session, err := c.local.OpenSession(t.Context(), 1)
	requireNoError(errors.Join(err, c.data.Create(datafile.SectorSize)))

	var interimCount atomic.Int32
	secondary := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		rpc.Method(c.serveMirrorWrite).ServeHTTP(interimRecorder{writer, &interimCount}, request)
	}))
	defer secondary.Close()
	argument := rpc.Message{Session: session, Data: []byte("a")}
	_, err = rpc.NewClient(netip.Addr{}).Call(t.Context(), strings.TrimPrefix(secondary.URL, "http://"), "mirror-write", argument)
	if err != nil || interimCount.Load() != 1 {
		t.Fatalf("the call returned %v after %d interim responses, expected nil after 1", err, interimCount.Load())
	}
}
