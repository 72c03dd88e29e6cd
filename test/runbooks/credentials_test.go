package runbooks

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const exclusionSection = "Excluding a server"

func TestExcludeServer(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3}, "servers=s1 s2 s3 s4")
	l := f.startLoad("p0/r0")
	excluded := f.openClient("s3", "server.yaml", "p0/r0", nil)
	standby := f.openClient("s4", "server.yaml", "p0/r0", nil)
	id, err := excluded.GenerateVolumeID("excluded", nil)
	requireNoError(t, err)
	lease, err := excluded.Acquire(t.Context(), id)
	requireNoError(t, err)
	requireHolder(t, l.reader, id, "s3")
	time.Sleep(testTiming.LeaseDuration)

	f.runBlock(exclusionSection, 0, "excluded=s3")
	deniedAt := time.Now()
	successor, err := standby.Acquire(t.Context(), id)
	requireNoError(t, err)
	t.Logf("the standby won %v after the command", time.Since(deniedAt))
	if lease.IsValid() {
		t.Fatal("the excluded server's lease is valid after the standby's grant")
	}
	<-lease.Done()
	if !errors.Is(lease.Err(), volease.ErrExpired) {
		t.Errorf("the excluded server's lease ended with %v, expected ErrExpired", lease.Err())
	}
	requireHolder(t, l.reader, id, "s4")
	requireNoError(t, successor.Release(t.Context()))
	f.runVolease(0, `"version":3,"changed":false`, "key", "deny", "s3", "--json")

	f.prepareChange("p0r0.new", "p0r0")
	f.finishChange("p0r0")
	f.runVolease(0, "ready", "status", "--wait", "1m")
	f.controlService("restart", "p0r1")
	f.runVolease(0, "ready", "status", "--wait", "1m")
	f.runVolease(0, `"denied_servers":["s3"]`, "key", "denied", "--json")
	for _, client := range []*volease.Client{excluded, f.openClient("s3", "server.yaml", "p0/r0", nil)} {
		_, err = client.TryAcquire(t.Context(), id)
		if !errors.Is(err, volease.ErrDenied) {
			t.Errorf("TryAcquire of the excluded server returned %v, expected ErrDenied", err)
		}
	}

	f.runVolease(0, "in effect", "key", "allow", "s3")
	testenv.WaitUntil(t, commandTimeout, "s3 acquires again", func() bool {
		_, err := excluded.TryAcquire(t.Context(), id)
		return err == nil
	})
	testenv.WaitUntil(t, commandTimeout, "s3 reports no key error", func() bool { return excluded.KeyError() == nil })
	testenv.WaitUntil(t, commandTimeout, "lookups name s3 again", func() bool {
		holder, _ := l.reader.Lookup(t.Context(), id)
		return holder.Server == "s3"
	})
	l.requireNoLeaseLost()
}

func requireHolder(t *testing.T, client *volease.Client, id volease.VolumeID, expected string) {
	t.Helper()
	holder, err := client.Lookup(t.Context(), id)
	if holder.Server != expected {
		t.Fatalf("lookup returned %q and error %v, expected %q", holder.Server, err, expected)
	}
}

func TestReplaceMemberKeyringByServerCredential(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3}, "servers=s1 s2 s3")
	f.copyMemberFiles("s1", "s3")
	l := f.startLoad("p0/r0")
	f.startService("s3")
	f.runBlock(exclusionSection, 1, "servers=s3")
	f.runBlock("Key rotation", 0, "servers=s1 s2 s3")
	l.requireNoLeaseLost()
	for host, expectedName := range map[string]string{"s1": "", "s2": "s2", "s3": "s3"} {
		settings, err := config.Load(f.getPath("hosts", host, "server.yaml"))
		requireNoError(t, err)
		keys, err := keyring.Load(settings.KeyringFile)
		requireNoError(t, err)
		if keys.ServerName != expectedName || keys.PrimaryID != 2 {
			t.Errorf("%s has server name %q and primary key %d, expected %q and 2", host, keys.ServerName, keys.PrimaryID, expectedName)
		}
	}

	const configFlag, credential = "--config=hosts/s3/server.yaml", "--keyring-file=hosts/s3/credential.yaml"
	id := l.volumes[len(l.volumes)-1].String()
	f.runVolease(0, "ready", "status", configFlag)
	f.runVolease(0, `"holder": "s`, "lookup", id, "--json", configFlag)
	f.runVolease(1, `is the credential of "s3"`, "run", id, configFlag, "--name", "s1", "--", "true")
	f.runVolease(2, "server credential", "key", "server", "s1", "--out", "other.yaml", credential)
	f.runVolease(2, "server credential", "key", "deny", "s1", credential)
	f.runVolease(2, "exists and is not", "key", "server", "s1", "--out", "cluster/keyring.yaml")
}

// copyMemberFiles deploys servers with the members' keyring.
func (f *fleet) copyMemberFiles(hosts ...string) {
	for _, host := range hosts {
		requireNoError(f.t, os.MkdirAll(f.getPath("hosts", host), 0o700))
		requireNoError(f.t, os.RemoveAll(f.getPath("hosts", host, "credential.yaml")))
		testenv.RunCommand(f.t, commandTimeout, f.newCommand("cp", "cluster/server.yaml", "cluster/keyring.yaml", "cluster/cluster.map", "hosts/"+host))
	}
}
