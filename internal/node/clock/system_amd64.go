package clock

import (
	"bytes"
	"debug/elf"
	"unsafe"

	"golang.org/x/sys/unix"
)

// vdsoClockGettime is the address of clock_gettime in the vDSO, or 0 if there is none. Go's
// runtime calls the vDSO only for its own two clocks, and a system call takes ten times as long.
var vdsoClockGettime = findVDSOFunction("__vdso_clock_gettime")

// readSystemClock returns the kernel clock clockID in nanoseconds.
func readSystemClock(clockID int32) int64 {
	if vdsoClockGettime != 0 {
		if reading := callClockGettime(vdsoClockGettime, clockID); reading >= 0 {
			return reading
		}
	}
	return readBySystemCall(clockID)
}

// callClockGettime calls the C function at address, and returns its reading in nanoseconds,
// or -1 if it failed.
func callClockGettime(address uintptr, clockID int32) int64

// findVDSOFunction returns the address of the vDSO's function name, or 0. See vdso(7).
func findVDSOFunction(name string) uintptr {
	base := findVDSOImage()
	if base == nil {
		return 0
	}
	// The section headers are the last part of the image.
	header := (*elf.Header64)(base)
	size := header.Shoff + uint64(header.Shnum)*uint64(header.Shentsize)
	image, err := elf.NewFile(bytes.NewReader(unsafe.Slice((*byte)(base), size)))
	if err != nil {
		return 0
	}
	symbols, err := image.DynamicSymbols()
	if err != nil {
		return 0
	}
	for _, symbol := range symbols {
		for _, segment := range image.Progs {
			if symbol.Name == name && segment.Type == elf.PT_LOAD && symbol.Value-segment.Vaddr < segment.Filesz {
				return uintptr(base) + uintptr(symbol.Value-segment.Vaddr+segment.Off)
			}
		}
	}
	return 0
}

func findVDSOImage() unsafe.Pointer {
	const atSysinfoEhdr = 33 // AT_SYSINFO_EHDR in getauxval(3)
	entries, err := unix.Auxv()
	if err != nil {
		return nil
	}
	for _, entry := range entries {
		if entry[0] == atSysinfoEhdr {
			return unsafe.Add(nil, entry[1])
		}
	}
	return nil
}
