# Bug 209: `volume import` rejected a space after a quoted field

- **Found by:** an independent tester (a model).
- **How it showed:** A line such as `"a" ,b` was rejected, although the manual says that spaces around fields are ignored.
- **Cause:** `encoding/csv` requires a comma directly after a closing quote.
- **Fix:** The reader of the list and of the ID file moves that whitespace into the field, which it trims anyway.
- **Test:** `internal/frontend/volumeimport`: `TestWhitespaceAfterQuotedFieldIsIgnored`.
- **Cost:** One more pass over each line; not measured.
