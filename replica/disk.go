package replica

import "time"

// ReadLocal runs read for Config.Resynchronize. A disk that fails or hangs has the same effect as in Term.Read.
func (c *Copy) ReadLocal(read func() error) error { return c.term.Load().readDisk(read) }

// accessDisk ends the term if access takes a lease duration, so that a hung disk does not keep the volume.
func (t *Term) accessDisk(access func() error) error {
	defer time.AfterFunc(t.owner.config.Client.LeaseDuration(), t.yield).Stop()
	return access()
}

// readDisk keeps the term if the other copy is stale, because this one can still serve its other blocks, and repair them.
func (t *Term) readDisk(read func() error) error {
	err := t.accessDisk(read)
	if err != nil {
		t.advanceMutex.Lock() // An advance must not make the other copy stale while this one yields to it.
		defer t.advanceMutex.Unlock()
		base := t.owner.divergence.getBase()
		if stored, _ := t.owner.state.get(); !stored.IsSoleCopy && stored.Generation == base { // A failure of the state has ended the term.
			t.fail(err)
		}
	}
	return err
}

// fail ends the term, and makes Copy.Run return err.
func (t *Term) fail(err error) {
	t.diskError.CompareAndSwap(nil, &err)
	t.yield()
}

// yield lets the other copy take over. Monitoring reports the volume until it has.
func (t *Term) yield() {
	t.lease.MarkFailed()
	t.lease.StartRelease()
}
