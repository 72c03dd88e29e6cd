package monitoring

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestIdleAndWaitingConnectionsDoNotDelayLivez(t *testing.T) {
	for name, request := range map[string]string{"idle": "", "status page": "GET / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			var runningCount atomic.Int32
			config := newConfig()
			config.Listen = testenv.FindFreeAddress(t).String()
			config.StatusPage = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				runningCount.Add(1)
				<-t.Context().Done()
			})
			startServer(t, config)
			for range 2 * computeConnectionLimit() {
				stream, err := net.Dial("tcp", config.Listen)
				if err != nil {
					t.Fatal(err)
				}
				defer stream.Close()
				if _, err := io.WriteString(stream, request); err != nil {
					t.Fatal(err)
				}
			}
			client := http.Client{Timeout: readTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
			response, err := client.Get("http://" + config.Listen + "/livez")
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if count := runningCount.Load(); response.StatusCode != http.StatusOK || count > maxRunningRequestCount {
				t.Errorf("/livez has status %d beside %d requests for the page, expected 200 and at most %d", response.StatusCode, count, maxRunningRequestCount)
			}
		})
	}
}
