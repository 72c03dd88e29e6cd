# Bug 96: following a command's advice froze every volume

- **Found by:** an independent tester (a model).
- **How it showed:** `map abort` succeeded after the last commit. A second host's older topology reverted a resumed change. `map push` enforced a joint
  version whose new members were down. "Safe to stop" named a member that had only changed its address.
- **Cause:** The store did not say how the last change had ended, a push checked nothing, and names were taken for identities.
- **Fix:** The map records the end of the last change, and `map abort` fails if that was a completion. A topology that reverts an unfinished or
  unconfirmed change is refused. No command gives a joint version to the first acceptor while a new set cannot vote. A retired acceptor whose
  name is still in use is listed by address. The runbook stops only what the command has listed.
- **Test:** `test/runbooks`: `TestCommandInterruptedAtEachStepAndResumedOnSecondHost`, `TestAcceptorWithNewAddressIsNotListedByName`.
  `internal/reconfig`: `TestPushWithholdsJointVersionWhileNewMembersAreDown`.
- **Cost:** `map abort` exits with 1 after a completed change, unless the topology has acceptors that the map never had. While a joint version is withheld,
  wiped acceptors get no push.

Once the acceptors hold a change's last version, an older topology looks like a deliberate rollback and is applied. The runbook's loop then stops nothing.
