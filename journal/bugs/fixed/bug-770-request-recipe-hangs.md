# Bug 770: the VM host's recipe hung after one failed request

- **Found by:** an independent tester (a model).
- **How it showed:** A healthy primary closed one connection, and the program was still blocked 20 s later.
- **Cause:** The recipe waited for a higher token after every failure.
- **Fix:** It is now a Go block. After a failure it asks for any holder, and only a slow request waits for a higher token.
- **Test:** `TestRequestSnippetRepeatsAtHealthyPrimaryAndLeavesHungOne`.
