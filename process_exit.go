package volease

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/ownerfile"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// ErrOwnerRunning means that the process that uses Config.SoleWriterFile, or a child that it has forked, has not exited.
var ErrOwnerRunning = ownerfile.ErrLocked

// claimSoleWriterFile must precede the start of the event loop.
func (c *Client) claimSoleWriterFile() error {
	path := c.config.SoleWriterFile
	if path == "" {
		return nil
	}
	if c.keys.Load().IsReadOnly() {
		return ErrReadOnly
	}
	exited, err := ownerfile.Claim(path, c.engine.Owner)
	if err != nil {
		return fmt.Errorf("SoleWriterFile %s: %w", path, err)
	}
	if len(exited) > 0 {
		c.engine.ReportExits(c.Now(), exited, nil)
	}
	return nil
}

// ReleaseExited releases the leases of the process that last used config.SoleWriterFile, with the same credential.
// It returns ErrOwnerRunning unless that process has exited, and ErrUnavailable if ctx ends before a majority of
// every cell has replied or the leases have expired. The cells that were reached have released their leases even then.
func ReleaseExited(ctx context.Context, config Config) error {
	exited, err := ownerfile.ListExited(config.SoleWriterFile)
	if err != nil {
		return fmt.Errorf("volease: %s: %w", config.SoleWriterFile, err)
	}
	if len(exited) == 0 {
		return nil
	}
	client, err := Open(config.copyForExitReport())
	if err != nil {
		return err
	}
	if err := checkExitCredential(client.keys.Load(), exited); err != nil {
		return errors.Join(err, client.Close())
	}
	acknowledged := make(chan struct{})
	err = client.submit(transport.ClassRenewal, func(now Instant) {
		client.engine.ReportExits(now, exited, func() { close(acknowledged) })
	})
	if err == nil {
		err = client.waitFor(ctx, acknowledged)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return errors.Join(err, client.Close())
}

// checkExitCredential returns an error if the acceptors would ignore the report of the last of exited.
func checkExitCredential(keys *keyring.Keyring, exited []paxoslease.Owner) error {
	if keys.IsReadOnly() {
		return ErrReadOnly
	}
	if last := exited[len(exited)-1]; wire.BindOwner(last, keys) != last {
		return fmt.Errorf("volease: the exited process did not use the credential of %q in keyring_file", keys.ServerName)
	}
	return nil
}

// copyForExitReport leaves the file and the ports free for a daemon that restarts meanwhile.
func (c *Config) copyForExitReport() Config {
	copied := *c
	copied.SoleWriterFile = ""
	copied.AdvertisedAddress = ""
	listen, err := netip.ParseAddrPort(c.Listen)
	if err == nil {
		copied.Listen = netip.AddrPortFrom(listen.Addr(), 0).String()
	}
	return copied
}
