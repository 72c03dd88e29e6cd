# Bug 1181: the example store could not repeat the rebuild of a volume above 1 TiB

- **Found by:** an independent tester (a model), from reading.
- **How it showed:** Only in the code; it was not reproduced on real processes, which would first have to compare more than 1 TiB. A new copy must stop between the
  checkpoint that ends its rebuild and its first generation, and then fail to load its data file. Each resynchronization then fails with
  `the volume's size is 0 bytes`. The copy never gets a generation, so it serves no wrong data. An earlier interruption leaves no checkpoint, and is harmless.
- **Cause:** The copy does not know the volume's size then, and marked 1 TiB, the limit of `MarkDamaged`. The primary sends the size only if it
  will compare the whole volume.
- **Fix:** `MarkDamaged` accepts any size, and the store marks the whole volume.
- **Test:** `TestMarkDamagedCoversWholeVolume`.
- **Cost:** None.
