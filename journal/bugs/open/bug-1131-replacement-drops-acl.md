# Bug 1131: a replaced file lost its ACL (open for a replica's files in user namespaces)

**Found by** an independent tester (a model).

**Symptom.** After `key rotate`, a daemon that read its credential through a POSIX ACL got "permission denied". The owning group got the ACL's mask.

**Cause.** `atomicfile` copied only the owner and the mode.

**Fix.** It copies the ACL or fails, and removes one that the new file has only inherited. It copies other extended attributes, such as the SELinux
label, where the process may, except capabilities and integrity hashes. This covers keys, configurations, map files, the inventory and a replica's
files. An acceptor's state files are private, and keep nothing. No host with SELinux was available.

**What failed.** Linux lets no process in a user namespace set an ACL that names an unmapped account. With the first fix, a second tester's store therefore did not start.
The second fix kept the inherited ACL, or else masked the owning group's bits. A third tester showed that a credential then gained readers: through the
directory's default ACL, and through a lost entry that denied an account. No comparison of ACLs helps, because all unmapped IDs read alike.

**The rule now.** No ACL is approximated. If it cannot be read or set, and the mode has group bits, without which Linux ignores it:

| File | Result |
| --- | --- |
| Keys, configurations, the inventory | The command fails before the rename, and names the remedy. All 8 of the third tester's cases keep their access. |
| A replica's state files | The file gets the mode 0600 of a new one. A failure would stop an upgrade, or the repair of a torn write. |
| `map_file`, which has no secret and which accounts share | The file gets the mode 0644 of a new one, as when its owner cannot be kept. |

**Still open.** Other accounts lose their access to such a replica's file without an error. Only a write in place could keep the ACL, and that is not atomic.

**Tests.** `TestReplacementHasExtendedAttributesOfReplacedFile`, `TestReplacementNeedsNoSupportForACLs`, and `TestReplacementWithUnmappedIDInACLNeverWidensAccess`, which marks the open case.

**Cost.** Four more system calls per replacement. In such a namespace, commands refuse files that `d0ca6e42` replaced. Without `/proc`, a replica's replaced file keeps no
attributes, and a mode with group bits becomes 0600.
