# A further RADIUS session gets no Disconnect-Request beside another login

**Found by** a model tester of disconnects, with `revocation-further-radius-session-beside-another-login.py`, which is expected to fail.

**How it showed.** A box repeats Class, and a user has two logins on one port. One login's session stops, and it then starts another. A mark on its token sends no request.

**Cause.** The stop drops that login from the line. A start on a line that still has logins is put down to them, though its Class names another token.

**Open.** No fix has been tried. Such a start could make the line one of any credential, so that its Class finds it. Marks from before that start would have to count too.
