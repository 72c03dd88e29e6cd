package control

import "sync"

// minNonceCount is the number of recent requests whose repetition a nonceSet always detects.
const minNonceCount = 1 << 15

// nonceSet remembers the nonces of authenticated requests. The zero value is empty.
type nonceSet struct {
	mutex             sync.Mutex
	current, previous map[[16]byte]bool
}

// addNonce reports whether nonce is new.
func (s *nonceSet) addNonce(nonce [16]byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current[nonce] || s.previous[nonce] {
		return false
	}
	if s.current == nil || len(s.current) == minNonceCount {
		s.previous = s.current
		s.current = map[[16]byte]bool{}
	}
	s.current[nonce] = true
	return true
}
