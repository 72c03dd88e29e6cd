// Package remote edits the keys and the configuration of other hosts, and controls their services, over ssh.
//
// The admin host sends a [Request] to a hidden volease command on each host, which calls [Apply]. Each file is
// replaced atomically, and every operation can be repeated after a failure.
package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// ApplyCommand is the subcommand of "volease hosts" that calls Apply.
	ApplyCommand = "apply-request"

	configDirectory    = "/etc/volease"
	maxConcurrentHosts = 64
	// commandTimeout exceeds the timeout of "volease drain".
	commandTimeout = 11 * time.Minute
	requestTimeout = time.Minute
)

// Run runs the shell command line on host.
func Run(ctx context.Context, host, commandLine string) error {
	_, err := runSSH(ctx, commandTimeout, host, commandLine, nil)
	return err
}

func runSSH(ctx context.Context, timeout time.Duration, host, commandLine string, input []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, "ssh", "-o", "BatchMode=yes", "--", host, commandLine)
	command.Stdin, command.Stderr, command.WaitDelay = bytes.NewReader(input), &errorOutput, time.Second
	output, err := command.Output()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) { // A ControlPersist process can keep the output open.
		return nil, fmt.Errorf("%s: %q: %w: %s", host, commandLine, errors.Join(err, ctx.Err()), strings.TrimSpace(errorOutput.String()))
	}
	return output, nil
}

func sendRequest(ctx context.Context, host string, request Request) (keyFiles []KeyFile, err error) {
	input, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	output, err := runSSH(ctx, requestTimeout, host, "volease hosts "+ApplyCommand+" "+configDirectory, input)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(output, &keyFiles); err != nil {
		return nil, fmt.Errorf("%s: decode the output of ssh: %w", host, err)
	}
	if slices.ContainsFunc(keyFiles, func(file KeyFile) bool { return file.Keys == nil }) {
		return nil, fmt.Errorf("%s: the output of ssh lists a key file without keys", host)
	}
	return keyFiles, nil
}

// ForEachHost calls function for all hosts concurrently, and joins the errors.
func ForEachHost(hosts []string, function func(index int, host string) error) error {
	hostErrors := make([]error, len(hosts))
	var group errgroup.Group
	group.SetLimit(maxConcurrentHosts)
	for index, host := range hosts {
		group.Go(func() error {
			hostErrors[index] = function(index, host)
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(hostErrors...))
}

// Fleet is the admin host's cluster directory, and other hosts.
type Fleet struct {
	Directory string
	Hosts     []string
}

// applyEverywhere returns the key files of each of f.Hosts, followed by those of f.Directory. It changes
// f.Directory first, so that no host has a key that the admin host lacks.
func (f Fleet) applyEverywhere(ctx context.Context, getRequest func(index int) Request) ([][]KeyFile, error) {
	keyFiles := make([][]KeyFile, len(f.Hosts)+1)
	var err error
	if keyFiles[len(f.Hosts)], err = Apply(ctx, f.Directory, getRequest(len(f.Hosts))); err != nil {
		return nil, err
	}
	return keyFiles, ForEachHost(f.Hosts, func(index int, host string) (err error) {
		keyFiles[index], err = sendRequest(ctx, host, getRequest(index))
		return err
	})
}

// SetPublicKey sets cluster_public_key in every configuration file.
func (f Fleet) SetPublicKey(ctx context.Context, publicKey string) error {
	_, err := f.applyEverywhere(ctx, func(int) Request { return Request{PublicKey: publicKey} })
	return err
}
