package replica

import (
	"context"
	"testing"
	"time"
)

// Bug 856. The calls are those of a primary of 4ef5e91.
func TestPrimaryWithoutReplicaSetsMarksOnlyStaleCopyAsRebuilding(t *testing.T) {
	t.Parallel()
	for primary, expected := range map[string]bool{"sole": true, "primary": false} {
		t.Run(primary, func(t *testing.T) {
			a, b := loadReleaseDirectories(t, modePair, primary, "secondary")
			session, err := b.openCopy().OpenSession(t.Context(), a.openCopy().fence.Token()+1)
			requireError(t, err, nil)
			requireError(t, b.getCopy().ApplyWrite(session, doNothing), nil)
			requireEqual(t, "IsRebuilding", b.getState().IsRebuilding, expected)
		})
	}
}

// Bug 730.
func TestAbandonedRequestForSessionDoesNotWaitForHungDisk(t *testing.T) {
	a, _ := createPair(t, modePair)
	c := a.getCopy()
	isHanging, isRepaired, result := make(chan struct{}), make(chan struct{}), make(chan error, 2)
	defer close(isRepaired)
	c.fence.storeToken = func(uint64) error {
		close(isHanging)
		<-isRepaired
		return nil
	}
	openSession := func(ctx context.Context) {
		_, err := c.OpenSession(ctx, 1)
		result <- err
	}
	go openSession(t.Context())
	<-isHanging
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	go openSession(ctx)
	a.waitUntil("the second request has returned", func() bool { return len(result) > 0 })
	requireError(t, <-result, context.DeadlineExceeded)
}
