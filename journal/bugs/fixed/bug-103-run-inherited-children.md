# Bug 103: the wrapper treated inherited children as the command's

**Found by** an independent tester (a model).

**Symptom.** After `exec volease run` in a script, the death of the guard made the wrapper kill the script's other children, or renew for ever if it could not kill them.

**Cause.** The wrapper killed and awaited all its children.

**Fix.** While the guard lives, no child of the wrapper belongs to the command. The wrapper records the sessions of those children and its own, which no descendant of the command can join,
and spares them. An unrelated orphan with a session of its own is still killed if the wrapper adopted it after its last look, normally at most 0.5 s before.

**Test.** `TestFailureOfGuardSparesInheritedChildren`.

**Cost.** The wrapper lists its children with each update.
