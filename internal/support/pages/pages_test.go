package pages

import (
	"bytes"
	"os"
	"testing"
)

func TestDiscardFreesOnlyWholePagesOfTheSlice(t *testing.T) {
	const margin = 100
	memory := bytes.Repeat([]byte{1}, 1<<20)
	inner := memory[margin : len(memory)-margin : len(memory)-margin]
	Discard(inner)
	if kept := bytes.Count(inner, []byte{1}); kept >= 2*os.Getpagesize() {
		t.Errorf("%d bytes are still resident", kept)
	}
	if bytes.Contains(memory[:margin], []byte{0}) || bytes.Contains(memory[len(memory)-margin:], []byte{0}) {
		t.Error("memory outside the slice was discarded")
	}
}
