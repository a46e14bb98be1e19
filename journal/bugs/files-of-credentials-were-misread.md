# Files of credentials were misread

**Who found it.** An independent test of 0.6.0 against other programs.

**How it showed.** A secret with `#` or `;` was cut there, keys in capitals were not found, and a backup failed if the file was renewed line by line.

**Cause.** The parser's defaults allow comments at the end of a line, and one setting governs the case of both profiles and keys. The store's refusal of a signature was taken as final.

**Fix.** No comments within a line, and keys match in any case. With a file of credentials, a refusal that names the key, the signature or the token is tried again for three seconds, as other passing troubles are.

**Test.** `archive::a_file_of_credentials_is_read_as_written_and_may_be_renewed_line_by_line`.
