# Bug 922: an import from a pipe wrote beside a symbolic link

**Found by** an independent tester, a model.

**Symptom.** `volume import -` failed if the inventory was a link in a read-only directory.

**Cause.** `bufferList`, added for bug 773, did not resolve the link, unlike the lock and the replacement.

**Fix.** It creates its file beside the target.

**Test.** `TestPipedImportWritesNothingBesideSymlink`.

**Cost.** None.
