# Bug 443: a restarted copy confirms a token that it never synced

- **How it showed:** A copy was killed between the rename of `fence.json` and the sync of its directory. The next process confirmed that token, which a power loss could still undo.
- **Cause:** Loading took whatever the page cache had for durable.
- **Fix:** A `Copy` and a `Fence` sync their directory before they load it. A host's state file commits once when it is opened.
- **Tests in `replica`:** `TestLoadSyncsDirectory`.
