package sample

import "testing"

func TestUpperBound(t *testing.T) {
	if IsInRange(10) {
		t.Fatal("10 is in range")
	}
}

func TestAlwaysFails(t *testing.T) { t.Fatal("fails with and without a mutant") }
