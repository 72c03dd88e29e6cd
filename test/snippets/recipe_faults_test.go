package snippets

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The cell has forgotten the terms that raised the stored token to laterToken while a standby waited with earlierToken.
const earlierToken, laterToken = 5_000_000_000_000_000, 5_000_000_000_000_100

func TestHoldingSnippetSkipsTokenThatWasStoredDuringWait(t *testing.T) {
	ctx, cancel, cluster := startCluster(t)
	nextToken := uint64(earlierToken)
	getStoredToken := func() (token uint64) {
		token, nextToken = nextToken, laterToken
		return token
	}
	var servedToken uint64
	serveUntil := func(_ context.Context, _ <-chan struct{}, lease *volease.Lease) {
		servedToken = lease.Token()
		cancel()
	}
	err := runHoldingSnippet(ctx, cluster.NewClient("server"), cluster.GenerateVolumeID("volume").String(), getStoredToken, serveUntil)
	requireError(t, err, context.Canceled)
	if servedToken <= laterToken {
		t.Errorf("the daemon served with token %d, expected more than %d", servedToken, laterToken)
	}
}

func TestRunRecipeSkipsTokenThatWasStoredDuringWait(t *testing.T) {
	ctx, _, cluster := startCluster(t)
	document, err := os.ReadFile(filepath.Join(testenv.FindModuleRoot(t), "docs", "guides", "run.md"))
	requireError(t, err, nil)
	id, tokenFile := cluster.GenerateVolumeID("volume"), filepath.Join(t.TempDir(), "token")
	replacer := strings.NewReplacer("volease", testenv.BuildBinary(t, "cmd/volease"), `"$ID"`, id.String(), "/shared/token", tokenFile,
		"storage-daemon", "echo serving=$VOLEASE_TOKEN")
	line := replacer.Replace(string(regexp.MustCompile(`(?m)^volease run .*--min-token.*$`).Find(document)))
	newCommand := func() *exec.Cmd {
		command := exec.Command("sh", "-c", line)
		command.Env = append(os.Environ(), "VOLEASE_CONFIG="+cluster.ConfigFile())
		return command
	}
	storeToken := func(token uint64) {
		requireError(t, os.WriteFile(tokenFile, strconv.AppendUint(nil, token, 10), 0o600), nil)
	}

	lease, err := cluster.NewClient("holder").Acquire(ctx, id)
	requireError(t, err, nil)
	storeToken(earlierToken)
	standby := testenv.StartProcess(t, newCommand())
	standby.WaitForOutput("waiting for the lease", testTimeout)
	storeToken(laterToken)
	lease.StartRelease()
	if code := standby.WaitForExit(testTimeout); code == 0 || strings.Contains(standby.GetOutput(), "serving=") {
		t.Fatalf("the exit code is %d, expected a failure before the daemon starts", code)
	}
	if output := testenv.RunCommand(t, testTimeout, newCommand()); !strings.Contains(output, "serving=50000000000001") {
		t.Errorf("the output after the restart is %q, expected a token just above %d", output, laterToken)
	}
}

func TestRequestSnippetRepeatsAtHealthyPrimaryAndLeavesHungOne(t *testing.T) {
	ctx, _, cluster := startCluster(t)
	id, reader := cluster.GenerateVolumeID("volume"), cluster.NewReadOnlyClient()
	lease, err := cluster.NewClient("first").Acquire(ctx, id)
	requireError(t, err, nil)
	first, err := reader.WaitForHolder(ctx, id, 0)
	requireError(t, err, nil)

	failureCount := 0
	holder, err := runRequestSnippet(ctx, reader, id, first, func(context.Context, volease.Holder) error {
		if failureCount++; failureCount == 1 {
			return io.ErrUnexpectedEOF
		}
		return nil
	})
	if err != nil || holder != first {
		t.Fatalf("the request ended at %v with error %v, expected success at %v", holder, err, first)
	}

	second := cluster.NewClient("second")
	holder, err = runRequestSnippet(ctx, reader, id, first, func(requestCtx context.Context, holder volease.Holder) error {
		if holder.Server == "second" {
			return nil
		}
		lease.StartRelease()
		_, err := second.Acquire(ctx, id)
		<-requestCtx.Done()
		return errors.Join(err, requestCtx.Err())
	})
	if err != nil || holder.Server != "second" {
		t.Errorf("the request ended at %v with error %v, expected success at the second server", holder, err)
	}
}
