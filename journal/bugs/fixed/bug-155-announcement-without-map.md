# Bug 155: an acceptor without a map ignored announcements

- **Found by:** an independent tester (a model), while trying to break the fix of bug 65.
- **How it showed:** Retired and wiped acceptors were told of version 3, accepted a push of version 1 from a backup, and granted every volume a second time for 3 s.
- **Cause:** Until it had a map, an acceptor asked only its seeds.
- **Fix:** It fetches an announced map at once. Because that can fail or be late, a provisional acceptor also refuses a push below the announced version.
- **Test:** `internal/node/acceptornode`: `TestNodeWithoutMapOrSeedsFollowsAnnouncement`, `TestNodeWithoutMapRefusesPushBelowAnnouncedVersion`.
- **Cost:** If the announced version is lost for good, that acceptor needs a restart.
