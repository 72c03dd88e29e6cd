package acceptornode

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestLockedStateDirectoryIsThatOfTheMap(t *testing.T) {
	parent := t.TempDir()
	if err := errors.Join(os.MkdirAll(parent+"/releases/1", 0o700), os.Symlink("releases/1", parent+"/current")); err != nil {
		t.Fatal(err)
	}
	directory, err := lockStateDirectory(Config{IsEphemeral: true, StateDirectory: parent + "/current/../state"})
	if err != nil {
		t.Fatal(err)
	}
	defer directory.lock.Close()
	_, err = lockStateDirectory(Config{IsEphemeral: true, StateDirectory: strings.TrimSuffix(directory.getPath(MapFileName), MapFileName)})
	if err == nil || !strings.Contains(err.Error(), "another acceptor process") {
		t.Errorf("the second lock on the directory of %s returned %v, expected a conflict", directory.getPath(MapFileName), err)
	}
}
