# Bug 1304: a primary that renews its lease, but cannot exchange data, keeps its volumes

- **Found by:** an independent tester (a model), on real processes. `d0ca6e42` has it too.
- **How it shows:** Volumes of the example store stay frozen until the network is repaired. No acknowledged write is lost.
  (a) The primary's outgoing packets above 1,500 bytes are dropped, and the VM reads and writes. (b) All its TCP fails, and UDP passes.
- **Cause:** The mirrored write times out, and the cell still replies, so the primary makes its secondary stale. Later reports find no standby.
  In (b), a volume without a write freezes too, because reports reach the primary only over TCP. A request for a handover over UDP needs the members' keyring.
- **Attempt:** A server that had received no call for 12 s handed all its volumes over. The table has the frozen volumes of 4 after 30 s, in three runs.

  | Fault and load | Without it | With it |
  | --- | --- | --- |
  | (b), reads | 4, 4, 4 | 0, 0, 0, after about 13 s |
  | (b), writes | 4, 4, 4 | 2, 1, 3 |
  | (a) | 3, 4 (the tester's runs) | 4, 1, 3 |

  It was not kept. It is a timer for one case, leaves writing volumes frozen, and cannot tell which server has failed if a volume's VM host is silent too.
- **Why it stays:** When the mirrored write times out, the primary has seen the same events as if the fault were at the secondary, and must then continue alone.
  To tell the cases apart, it needs an exchange of large TCP segments with a third server before the advance. That is a new protocol, and was not built.
  The check of [1300](../fixed/bug-1300-primary-that-only-transmits.md) uses small datagrams, which pass.
- **Test:** `TestPrimaryWithoutTCPHandsOver` in the example, which is expected to fail. It shows (b) without a write.
