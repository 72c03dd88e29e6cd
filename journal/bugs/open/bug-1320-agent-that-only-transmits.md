# Bug 1320: with the agent, a primary that stops receiving makes its secondary stale

- **Found by:** the developer (a model) of [bug 1300](../fixed/bug-1300-primary-that-only-transmits.md), as the case that it left.
- **How it shows:** A store follows the steps of the agent's guide, and its primary loses all incoming packets. It removes the secondary, which seems to have failed.
  The secondary has every acknowledged write, and gets `REASON_STALE`. The volume is frozen until the primary's server recovers. No write is lost.
- **Cause:** The acceptors learn the new generation, and their replies are lost. The agent has no call like `Lease.RepublishGeneration`.
- **Why it stays:** A fix needs a new call or field in `agent.proto`, and was not built. The existing calls were read for an equivalent, and only the last was run:

  | Call before the publication | Why it is none |
  | --- | --- |
  | `PublishGeneration` of the present generation | It counts earlier acceptances, and refuses a generation of an earlier term. |
  | `KeepAlive`, until a renewal moves the deadline | The write waits for up to a renewal interval. |
  | `Acquire` and `Release` of a spare volume | It keeps the secondary current, and is the workaround. But it needs a second ID, whose cell can fail separately, and a draining agent refuses it. |

- **Test:** `TestAgentThatOnlyTransmitsLeavesSecondaryCurrent`, on real processes. Its case with the guide's steps is expected to fail, and that with the workaround passes.
