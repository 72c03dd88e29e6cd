// Package probe counts datagrams and events of all processes of an experiment in the shared file $PROBE_FILE.
package probe

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Offsets in the file, in 32-bit words. starve.py has the same.
const (
	RelayOffset    = 0
	phaseOffset    = 16
	StartedOffset  = 32
	pidOffset      = 1024
	maskOffset     = 8192
	eventOffset    = 16384
	datagramOffset = 32768
	wordCount      = 1 << 17
)

// The events.
const (
	Absent = iota
	Overdue
	Invalidated
	RelayChange
	Pushed
	TermEnded
	ScheduledQuery
	Pass
	Hedge
)

var words = mapFile()

// Host is that of this process.
var Host int

// HasVariant reports whether $VARIANT has the letter.
func HasVariant(letter string) bool { return strings.Contains(variant, letter) }

var variant = os.Getenv("VARIANT")

func mapFile() []atomic.Uint32 {
	file, err := os.OpenFile(os.Getenv("PROBE_FILE"), os.O_RDWR, 0)
	if err != nil {
		return make([]atomic.Uint32, wordCount)
	}
	data, err := syscall.Mmap(int(file.Fd()), 0, 4*wordCount, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return unsafe.Slice((*atomic.Uint32)(unsafe.Pointer(&data[0])), wordCount)
}

// Set stores value at offset.
func Set(offset, value int) {
	if words[offset].Load() != uint32(value) {
		words[offset].Store(uint32(value))
	}
}

// Register records this process.
func Register(host, role int) {
	Host = host
	Set(pidOffset+3*host+role, os.Getpid())
}

func getMask(host int) int { return int(words[maskOffset+host].Load()) }

// CountEvent counts event for the group of this process.
func CountEvent(event int) {
	words[eventOffset+(int(words[phaseOffset].Load())*2+getMask(Host))*32+event].Add(1)
}

// CountDatagram counts a sent datagram whose first entry has kind.
func CountDatagram(role, peerHost, peerRole, kind int) {
	from, to := getMask(Host)*3+role, getMask(peerHost)*3+peerRole
	words[datagramOffset+((int(words[phaseOffset].Load())*6+from)*6+to)*128+kind].Add(1)
}
