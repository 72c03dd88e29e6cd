package logging

import (
	"bytes"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRateIsLimitedPerMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		handler := NewHandler(slog.NewTextHandler(&output, nil))
		logger := slog.New(handler)
		for range burstSize + 100 {
			logger.With("peer", "a").Warn("frequent")
		}
		logger.Warn("rare")
		time.Sleep(refillInterval) // synctest's clock is simulated.
		logger.Warn("frequent")
		logger.Warn("frequent")
		handler.Close()

		for substring, expected := range map[string]int{
			"msg=frequent peer=a\n":         burstSize,
			"msg=rare\n":                    1,
			"msg=frequent suppressed=100\n": 1,
			"\n":                            burstSize + 2,
		} {
			if count := strings.Count(output.String(), substring); count != expected {
				t.Errorf("%q occurs %d times, expected %d", substring, count, expected)
			}
		}
		if count := handler.GetDroppedCount(); count != 101 {
			t.Errorf("dropped count = %d, expected 101", count)
		}
	})
}

// synctest fails the test with a deadlock if a logging call or Close blocks on the output.
func TestBlockedOutputDoesNotBlockCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		handler := NewHandler(slog.NewTextHandler(writer, nil))
		logger := slog.New(handler)
		logger.Info("blocks the output")
		synctest.Wait()

		start := time.Now()
		for index := range 2 * queueCapacity {
			logger.Info(strconv.Itoa(index % 256))
		}
		if elapsed := time.Since(start); elapsed != 0 {
			t.Errorf("logging waited for %v", elapsed)
		}
		if count := handler.GetDroppedCount(); count != queueCapacity {
			t.Errorf("dropped count = %d, expected %d", count, queueCapacity)
		}
		handler.Close()
		handler.Close()
		logger.Info("after Close")
	})
}

// The agent exits within 13 s of SIGTERM. Before Close, it waits up to 12 s for releases and 200 ms for requests.
func TestCloseWithBlockedOutputMeetsAgentExitDeadline(t *testing.T) {
	const timeLeft = 800 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		handler := NewHandler(slog.NewTextHandler(writer, nil))
		slog.New(handler).Info("blocks the output")
		start := time.Now()
		handler.Close()
		if elapsed := time.Since(start); elapsed >= timeLeft {
			t.Errorf("Close took %v, expected less than %v", elapsed, timeLeft)
		}
	})
}

func TestBucketTableIsBounded(t *testing.T) {
	var limiter rateLimiter
	admittedCount := 0
	for index := range 10 * maxMessageCount {
		if limiter.findBucket(strconv.Itoa(index)).takeToken(time.Unix(1, 0)) {
			admittedCount++
		}
	}
	if len(limiter.buckets) != maxMessageCount || admittedCount != maxMessageCount+burstSize {
		t.Errorf("%d buckets admitted %d records, expected %d and %d",
			len(limiter.buckets), admittedCount, maxMessageCount, maxMessageCount+burstSize)
	}
}
