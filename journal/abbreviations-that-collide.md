# Abbreviations that collide

## The problem

On a platform that takes 16 characters, an abbreviation has one character of the principal and five or six letters of its hash. Five letters give 12 million values, so 8,200 principals with the same first character would have about three colliding pairs.
Both of a pair were refused under every tagged name. `CollidingNamesTest` finds such a pair by counting upward.

## Options

| Option | Outcome |
|---|---|
| Have `apply` refuse the second principal | It denies a good change, and one name could stop a whole sync |
| Put bits of the principal into the tag | It weakens the tag, which safety rests on |
| Ask the shard about each candidate | Every path from a device would need several lines for one request |
| Give each principal four hashes, and offer the first that reads back as its own | Chosen |

With that alone, a new principal could take an abbreviation that open shells were using. So an account has a rank, which grows with each change that adds principals, and the lowest wins.
Ranks are given only while some device has such a platform, so other estates store zeros. An abbreviation that passes on after a removal revives nothing, since lines are kept by principal.
