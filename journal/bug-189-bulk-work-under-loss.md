# Bug 189: bulk work is slow under loss and on long paths (open)

- **Found by:** an independent tester (a model).
- **How it showed:** With 10% loss and 5 ms each way, a standby had the last of 20,000 leases 21 s after the holder's crash, where `27295ca` needed 9.7 s.
  A drain of 5,000 leases had 3,682 late handovers, and a holder of 30,000 lost 17,842 in a change of five members. Without loss, 20,000 first acquisitions took 7.5 s at 50 ms.
- **Cause:** A lost datagram keeps its slot of the window (N4) for 200 ms, so lost ones hold most slots. A cell also has at most 512 attempts per round trip.
- **Tests:** `TestMassTakeoverUnderLossIsTimely`, `TestDrainUnderLossIsTimely` and `TestBulkAcquisitionOnLongPathIsTimely` mark it.
