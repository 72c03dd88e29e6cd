package main

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
)

var errFenced = errors.New("a later primary has used this replica")

// term identifies a primary's tenure. The server name distinguishes two terms that got the
// same token, which is possible after all acceptors of a cell have restarted.
type term struct {
	Token  uint64
	Server string
}

// store keeps blocks and the latest term durably, and refuses writes of earlier terms. That
// stops a write that passed the lease check and was then delayed.
type store struct {
	directory string
	mutex     sync.Mutex
	latest    term
}

func openStore(directory string) (*store, error) {
	s := &store{directory: directory}
	data, err := os.ReadFile(filepath.Join(directory, "term"))
	if errors.Is(err, fs.ErrNotExist) {
		return s, os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	return s, json.Unmarshal(data, &s.latest)
}

func (s *store) getLatestToken() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest.Token
}

// fence makes the store refuse all terms before current.
func (s *store) fence(current term) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admitTerm(current)
}

// writeBlock checks the term and writes under one lock, so that no fence comes in between.
func (s *store) writeBlock(writer term, index uint64, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.admitTerm(writer); err != nil {
		return err
	}
	return s.replaceFile(strconv.FormatUint(index, 10), data)
}

func (s *store) readBlock(index uint64) ([]byte, error) {
	return os.ReadFile(filepath.Join(s.directory, strconv.FormatUint(index, 10)))
}

func (s *store) admitTerm(candidate term) error {
	if candidate == s.latest {
		return nil
	}
	if candidate.Token <= s.latest.Token {
		return errFenced
	}
	data, err := json.Marshal(candidate)
	if err == nil {
		err = s.replaceFile("term", data)
	}
	if err == nil {
		s.latest = candidate
	}
	return err
}

// replaceFile is atomic and durable.
func (s *store) replaceFile(name string, data []byte) error {
	file, err := os.Create(filepath.Join(s.directory, "temporary"))
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(s.directory, name)); err != nil {
		return err
	}
	directory, err := os.Open(s.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
