# An override can leave no admin

**Found by** a model tester of the operator's tools, with `denial-override-shuts-out-the-last-admin.py`.

**How it showed.** The only admin's key was replaced while a region was cut off, and the other two directory disks were lost. After the override the witnesses handed over the old key's revocation, and the new key was gone.

**Not fixed.** Dropping that revocation would revive a key that may have leaked, as 0.3.0 did. Letting a witness add the new key would let one region's store make an admin.
A restore has the witnesses' whole state and adds an admin, so [the manual](../docs/members.md#the-override) now names it as the way out, as do the leader's log and the refusal of `restore`. The script is a known issue, and also checks that way.
