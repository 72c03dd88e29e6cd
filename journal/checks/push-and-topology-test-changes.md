# Check of the tests that pushes to watches and the topology record changed

A reviewer (a model) that wrote neither change compared these tests with their predecessors, under the rule of [the first check](test-changes-check.md).
It wrote the corrections itself, so nobody else has checked them. Verdicts come from reading, except where a run is stated.

| Test | Verdict | Correction |
| --- | --- | --- |
| `TestDrainReachesWatchersRightAfterItsHandovers` | **Less strict.** Its limits for handovers and answers are tighter, but it no longer required that lookups yield to the handovers. In a run, all of `test/lookup` passed with pushes that ignore a backlog. | It allows no query or push before the last handover. `TestWatchersDoNotDelayDrainToServerBehindBottleneck` takes 0.3 s for its drain, and 1.2 s with that mutant. |
| `TestNotifierKeepsBoundedNumberOfWatchersAndTerms`, deleted | **Less strict.** It rightly went with the notifier. But the holder now keeps denied questions instead, and neither their limits nor that of all waits had a test. | `TestConfirmerKeepsBoundedNumberOfDeniedQuestions`, `TestFullWaitTableRefusesKnownClient` |
| `TestFormerWatchersDoNotDelayMassHandover` | **Less strict.** The limit for the handovers is the same. That for datagrams rose from 32 to 720, and a run sends 314. | The limit is 320, and the holder may send none. The remaining rise is by design: two members each repeat a push for 3.8 s. |
| The relay traces that drop pushes, and `TestLaterCallDoesNotShareEarlierConfirmation` | **As strict.** They dropped the holder's notifications so that only the rule under test kept the answers true, and pushes have taken that role. | None |
| `TestRelayedWatchFindsSuccessorOfDeadHolder` | **Less strict.** It admitted pushes again, so a standing wait could pass it without the relay's report. | The watch's registrations are dropped, and the wait of its first query expires. The limit is the same. |
| `TestTwoOperators` with `--revert` | **As strict.** Both commands with the flag undo another host's change on purpose, and no assertion changed. `TestOutdatedTopologyRevertsNoChangeOfAnotherHost` covers the refusal without it. | None |
| `TestPodThatIsAddedTwiceGetsOneMemberSet` with `--revert` | **As strict.** Without the flag, the command would be refused before it proposes anything. In a run, it declared the topology and waited for the first members. | It accepted exit code 1 for any reason, as before. It now requires that wait. |
| The replacements of `TestEphemeralClusterSurvivesRestartOfAllNodes` | **Less strict.** They showed each node's state after its restart, but not that the cluster commits afterwards. The refusal after a wipe of all nodes is deliberate ([bug 502](../bugs/fixed/bug-502-ephemeral-controller-forks.md)). | `TestEphemeralNodesKeepTheirVotesOverRestart` stops all nodes at once, and requires a commit on each. |

## Watches through a key rotation

`RenewTickets` gave a watcher the ticket for its holder's notifications. Those no longer exist, and each push and each reply to a locate has a ticket.
`TestWatchIsNotifiedAfterAKeyRotation` did not show that, because its standby has the members' keyring and needs no ticket.

In `test/protocol/rotation_watch_test.go`, the holder, the standby and a watcher have server credentials, and another watcher has a read-only one. The product passed unchanged:

- No watch reports "unknown" during a rotation, or when the relay fails after it.
- After a rotation, all watches name the next holder within 20 ms of a handover or a takeover. A push without a ticket fails that.
