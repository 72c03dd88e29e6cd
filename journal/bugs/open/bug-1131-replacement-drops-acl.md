# Bug 1131: a replaced file lost its ACL (open in user namespaces)

**Found by** an independent tester (a model).

**Symptom.** After `key rotate`, a daemon that read its credential through a POSIX ACL got "permission denied". The owning group got the ACL's mask.

**Cause.** `atomicfile` copied only the owner and the mode.

**Fix.** It copies the ACL or fails, and removes one that the new file has only inherited. It copies other extended attributes, such as the SELinux
label, where the process may, except capabilities and integrity hashes. This covers keys, configurations, map files, the inventory and a replica's
files. An acceptor's state files are private, and keep nothing. No host with SELinux was available.

**A regression of the first fix.** A second tester ran the store and `volume delete` in a user namespace, on files whose ACL named an unmapped account. Both failed, because
Linux lets no such process set that ACL. The file now keeps the ACL that it inherits from its directory, as before the fix. Without one, the owning group keeps only the access that the ACL gave it.

**Still open.** There the unmapped account loses its access without an error. Only a write in place could keep the ACL, and that is not atomic. The second test marks this.

**Tests.** `TestReplacementHasExtendedAttributesOfReplacedFile` and `TestUserNamespaceReplacesFileWithUnmappedIDInACL`.

**Cost.** Four more system calls per replacement. A replica's files keep their attributes only while `/proc` is mounted.
