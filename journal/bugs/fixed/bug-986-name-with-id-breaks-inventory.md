# Bug 986: a name that began with an ID made the inventory unreadable

**Found by** an independent tester (a model).

**Symptom.** In an inventory without a header and with the IDs in the second column, every command failed after `volume create` had added such a name.

**Cause.** The row had two fields that began with an ID.

**Fix.** A field that is the name in another field's ID is no candidate. This also reads the files that already have such a row.

**Test.** `TestNameThatIsAnIDKeepsInventoryReadable`.
