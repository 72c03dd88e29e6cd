package placement

import (
	"cmp"
	"time"

	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Defaults and limits of Timing.
const (
	DefaultLeaseDuration = 10 * time.Second
	DefaultRenewInterval = 3 * time.Second

	MinLeaseDuration      = 500 * time.Millisecond
	MinRenewInterval      = 50 * time.Millisecond
	MaxLeaseDurationLimit = 2 * time.Minute

	// R7: a record outlives its lease by at most renew_interval + renewalSlack plus the
	// drift margin, and P4 leaves maxRecordOverhang for that.
	renewalSlack      = 500 * time.Millisecond
	maxRecordOverhang = 3750 * time.Millisecond
)

// Timing holds a cluster's lease settings.
type Timing struct {
	LeaseDuration time.Duration `yaml:"lease_duration,omitempty"`
	RenewInterval time.Duration `yaml:"renew_interval,omitempty"`
	// MaxLeaseDuration determines the restart wait (R3) and is fixed when the cluster is created.
	MaxLeaseDuration time.Duration `yaml:"max_lease_duration,omitempty"`
}

// ApplyDefaults returns t with every zero field replaced by its default.
func (t Timing) ApplyDefaults() Timing {
	t.LeaseDuration = cmp.Or(t.LeaseDuration, DefaultLeaseDuration)
	longestInterval := (maxRecordOverhang - renewalSlack - t.computeDriftMargin()).Truncate(100 * time.Millisecond)
	t.RenewInterval = cmp.Or(t.RenewInterval, min(DefaultRenewInterval, t.LeaseDuration/10*3, longestInterval))
	t.MaxLeaseDuration = cmp.Or(t.MaxLeaseDuration, t.LeaseDuration)
	return t
}

// computeDriftMargin returns (k - 1) * lease_duration, with k = 1.01 / 0.99.
func (t Timing) computeDriftMargin() time.Duration { return t.LeaseDuration / 99 * 2 }

// Validate refuses settings under which a promise would not hold.
func (t Timing) Validate() error {
	switch {
	case t.LeaseDuration < MinLeaseDuration:
		return yamlfile.FieldErrorf("timing.lease_duration", "%v is below the minimum of %v", t.LeaseDuration, MinLeaseDuration)
	case t.LeaseDuration > t.MaxLeaseDuration:
		return yamlfile.FieldErrorf("timing.lease_duration", "%v exceeds max_lease_duration %v", t.LeaseDuration, t.MaxLeaseDuration)
	case t.MaxLeaseDuration > MaxLeaseDurationLimit:
		return yamlfile.FieldErrorf("timing.max_lease_duration", "%v exceeds the limit of %v", t.MaxLeaseDuration, MaxLeaseDurationLimit)
	case t.RenewInterval < MinRenewInterval:
		return yamlfile.FieldErrorf("timing.renew_interval", "%v is below the minimum of %v", t.RenewInterval, MinRenewInterval)
	case t.RenewInterval > t.LeaseDuration/3:
		return yamlfile.FieldErrorf("timing.renew_interval", "%v exceeds a third of lease_duration %v", t.RenewInterval, t.LeaseDuration)
	case t.computeDriftMargin() > t.RenewInterval+renewalSlack/2:
		// R7: each renewal must add more to a term than the drift margin and a round trip take away.
		return yamlfile.FieldErrorf("timing.lease_duration",
			"2.02%% of %v exceeds renew_interval %v by more than %v, so a term could not grow to its full duration; shorten the lease",
			t.LeaseDuration, t.RenewInterval, renewalSlack/2)
	case t.RenewInterval+renewalSlack+t.computeDriftMargin() > maxRecordOverhang:
		return yamlfile.FieldErrorf("timing.renew_interval",
			"%v plus 2.02%% of lease_duration %v exceeds %v, so a takeover could take more than 5s; lower either setting",
			t.RenewInterval, t.LeaseDuration, maxRecordOverhang-renewalSlack)
	}
	return nil
}
