# Bug 158: other commands put a joint version in force without its checks

- **Found by:** an independent tester (a model), while trying to break the fix of bug 96.
- **How it showed:** `signing-key use` pushed a joint version whose new members were down, and every volume froze. By reading, `map push`, its service and `key deny`
  probed no UDP port and watched no holder.
- **Cause:** The checks belonged to `map apply`, not to the push.
- **Fix:** All procedures push through one function, which makes the checks when it gives a joint version to the first acceptor. The service, `map abort` and
  `signing-key use` never do that.
- **Test:** `internal/membership/reconfig`: `TestEveryCommandThatStartsChangeChecksHolders`, `TestUnattendedPushAndAbortStartNoChange`. `internal/node/acceptornode`:
  `TestPushWithholdsJointVersionFromMembersWithoutUDP`, `TestSigningKeyIsNotReplacedDuringChange`, `TestSigningKeyIsReplacedDuringStartedChange`.
- **Cost:** Such a `map push` or `key deny` takes up to half a lease longer, and may commit an abort.

The probe version of [bug 95](bug-95-unusable-new-members.md) has since replaced the check after the joint push. In `internal/membership/reconfig`, this case is now in `TestEveryCommandThatStartsChangeChecksHolders`, `TestPushWithholdsJointVersionUntilServersAreConfirmed` and `TestAbortStartsNoChange`.
