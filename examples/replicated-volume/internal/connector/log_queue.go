package connector

import (
	"os"
	"sync"
)

const maxQueuedLogCount = 256

// logQueue is a writer that drops a message if the queue is full.
type logQueue chan string

func (q logQueue) Write(message []byte) (int, error) {
	select {
	case q <- string(message):
	default:
	}
	return len(message), nil
}

// getNbdkitLog returns a queue to standard error, which may block. nbdkit logs a failure before it replies.
var getNbdkitLog = sync.OnceValue(func() logQueue {
	queue := make(logQueue, maxQueuedLogCount)
	go func() {
		for message := range queue {
			_, _ = os.Stderr.WriteString(message) // There is no other log.
		}
	}()
	return queue
})
