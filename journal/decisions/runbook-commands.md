# Commands instead of shell in the runbooks

## The problem

The runbooks had 182 lines of shell. Key rotation alone had four functions, and paced itself with `sleep 7`: nothing verified that a
node had the new key before the old one was removed. After the loss of an admin host, the operator had to select "the newest keyring",
which caused bugs 359, 405 and 423.

## Options

| Option | Result |
| --- | --- |
| Send new keys through the control API | Rejected without a trial. A key that is encrypted under the old one revokes nothing, and the API is not encrypted. |
| Only verify, and leave the copying to the operator | The loops and the rules on which file gets which key would have stayed in shell. |
| Copy the admin host's keyring over ssh after each of `key add`, `use` and `remove` | The shell's design. It needs all hosts to agree at the start, and thus the selection of a keyring. |
| Edit each file relative to its own content, over ssh | Chosen. |

`volease key rotate` reads every key file, and generates one key with an ID above all that it saw. It adds that key to each file, makes
it the primary key, and removes the others. Adding a key is safe in any state, so the files need not agree, and a repetition after a
failure is an ordinary rotation. It stores no progress. Each credential is derived for the identity in the file, so no list of names exists.

A file must share one key with the admin host's keyring. Otherwise a server could get the members' key by claiming to have it.

## What is verified

Acceptors report their key IDs, and count the accepted datagrams that have another key than their primary key. That covers every
client, also those of earlier releases, without a change of the wire format. Servers do not report which keys they accept. Before the new key is
used, the command therefore compares the names of the connected servers with the credentials that it has written, and waits for the
reload interval. That comparison is impossible if a listed server has the members' keyring, which allows any name.

The old keys go after a lease duration and 1 s without their use. Two renewal intervals would cover servers, but a lookup client that
knows the holders contacts an acceptor only once per lease duration. An omitted lookup client that is idle for longer is not noticed,
and is cut off at the end. It holds no lease.

## Restarts

`volease hosts restart` is the former loop over `ok-to-stop` or `drain`. A first version drained lookup-only agents too, which they
refuse; the runbooks restart those with `--force`. With the tests' timing, the pause before
each agent's restart is 1.5 s instead of 5 s.
