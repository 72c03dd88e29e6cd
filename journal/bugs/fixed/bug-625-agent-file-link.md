# Bug 625: the manual did not say how to link `agent.yaml`

- **Found by:** a trial of the manual as a new user. Its notes were lost, so this is what a second trial found.
- **How it showed:** The runbook said "link `/etc/volease/agent.yaml` to it", without a command. With a link to the `server.yaml` of a
  cluster directory, the agent exited because `keyring.yaml` did not exist in the link's directory.
- **Cause:** Relative paths start at the directory of the path that `--config` names. The reference said only "the file's directory".
- **Fix:** The runbook gives the command, and the reference states the rule for links.
- **Test:** `TestAgentFileLinkFollowsServerFile` covers the runbook's link, also through a change of the signing key.
- **Rejected:** Resolving the link would change the meaning of existing files. Kubernetes also mounts each file of a ConfigMap as a link
  into a directory that it deletes at the next update, so a running node could no longer reload a relative `keyring_file`.
