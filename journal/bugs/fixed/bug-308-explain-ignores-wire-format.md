# Bug 308: `explain` misdiagnosed a majority with the old wire format

- **Found by:** an independent tester (a model).
- **How it showed:** With three of five acceptors not upgraded, `explain` said that a majority would grant a lease that no new agent could win. With an old holder, it blamed a firewall.
- **Cause:** `DiagnoseVolume` counted the other format's majority, and then chose among verdicts that assume the format of its own build.
- **Fix:** Without a known holder, such a cell has the diagnosis `other_wire_format`, which names the acceptors.
  Bug 328 is the same fault in `status`.
- **Test:** `internal/observability/diagnosis`: `TestDiagnosisNamesMajorityWithOtherWireFormat`. One case of `TestDiagnosisNeedsMajorityWithOneWireFormat` expected the wrong verdict, `free`.
- **Cost:** `diagnosis` in `explain --json` has one more value.
