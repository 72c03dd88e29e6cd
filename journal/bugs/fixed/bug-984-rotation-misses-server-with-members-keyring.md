# Bug 984: a refused `key rotate` made the lookups of an omitted server unknown

**Found by** an independent tester (a model).

**Symptom.** With the members' keyring on one listed server, the new key became the primary key although another server lacked it. The next step was refused.

**Cause.** That keyring allows any name, and a flag can set the name, so the check took every server as listed.

**Fix.** The census has each process's address. The rotation sends a confirmation request to each server that no listed credential covers, and refuses if
it answers only under the previous key. Matching host names or addresses would refuse correct rotations in containers.

**Test.** `TestKeyRotationFindsOmittedServerWithMembersKeyring`.

**Cost.** About 30 bytes per process in each census. A server that answers the admin host under neither key, or that only acceptors of `d0ca6e42` know, still counts as listed.
