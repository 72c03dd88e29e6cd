# Bug 96: following a command's advice froze every volume

- **Found by:** an independent tester (a model).
- **How it showed:** `map abort` succeeded after the last commit. A second host's older topology reverted a resumed change. `map push` enforced a joint
  version whose new members were down. "Safe to stop" named a member that had only changed its address.
- **Cause:** The store did not say how the last change had ended, a push checked nothing, and names were taken for identities.
- **Fix:** The map records the end of the last change, and `map abort` fails if that was a completion. A topology that reverts an unfinished or
  unconfirmed change is refused. No command gives a joint version to the first acceptor while a new set cannot vote. A retired acceptor whose
  name is still in use is listed by address. The runbook stops only what the command has listed.
- **Test:** `test/runbooks`: `TestCommandInterruptedAtEachStepAndResumedOnSecondHost`, `TestAcceptorWithNewAddressIsNotListedByName`.
  `internal/membership/reconfig`: `TestPushWithholdsJointVersionWhileNewMembersAreDown`.
- **Cost:** `map abort` exits with 1 after a completed change, unless the topology has acceptors that the map never had. While a joint version is withheld,
  wiped acceptors get no push.

## An older topology after the change

Once the acceptors held a change's last version, a second host's older topology was applied as a rollback, with exit code 0. A script that
then stopped the acceptors that it had meant to retire ended 50 of 50 leases on real processes.

The file cannot tell an outdated topology from a deliberate rollback, but the host can: the runbook ends each change with an export to `map_file`.
With etcd, `map apply` now refuses a topology that lists an acceptor which was retired after that version. A file store has one admin host and one
topology, and is not checked. Nor is a command with `--off`, because the export may then be impossible. The cost is one `map export` before a
rollback from another host. `TestOutdatedTopologyRevertsNoCompletedChange` in `test/runbooks` shows it.
