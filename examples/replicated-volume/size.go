package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/replica"
)

// getSizePath names the file that has the size that the data file must have.
func (s *server) getSizePath() string { return s.data.Name() + ".size" }

func (s *server) setSize(size int64) error {
	if err := s.data.Truncate(size); err != nil {
		return err
	}
	s.size.Store(size)
	if err := s.data.Sync(); err != nil {
		return err
	}
	// The content has a fixed length, so one write replaces it. The copy syncs the directory when it stores a generation.
	file, err := os.OpenFile(s.getSizePath(), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%020d", size)
	return errors.Join(err, file.Close())
}

// checkMinSize fails if the data file has been truncated below minSize. It uses the kernel's cached size, so it does not block.
func (s *server) checkMinSize(minSize int64) error {
	var info unix.Statx_t
	if err := unix.Statx(int(s.data.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &info); err != nil {
		return fmt.Errorf("read the size of %s: %w", s.data.Name(), err)
	}
	if int64(info.Size) < minSize {
		return fmt.Errorf("%s ends before offset %d", s.data.Name(), minSize)
	}
	return nil
}

// checkDataFile refuses a copy that has lost data but kept its generation. As primary it would truncate the other
// copy, and as secondary it would be padded with zeros that pass for data.
func (s *server) checkDataFile(ctx context.Context) error {
	if _, err := s.local.GetGeneration(ctx); errors.Is(err, replica.ErrNoGeneration) {
		return nil
	}
	info, err := s.data.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		return fmt.Errorf("%s is empty, but the copy has a generation; empty its directory to resynchronize it", s.data.Name())
	}
	content, err := os.ReadFile(s.getSizePath())
	expectedSize, parseError := strconv.ParseInt(string(content), 10, 64)
	if err := cmp.Or(err, parseError); err != nil {
		return fmt.Errorf("read %s: %w", s.getSizePath(), err)
	}
	if info.Size() < expectedSize {
		return fmt.Errorf("%s has %d of the volume's %d bytes; if the other copy is current, empty this directory to resynchronize it",
			s.data.Name(), info.Size(), expectedSize)
	}
	return nil
}
