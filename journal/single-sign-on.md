# Single sign-on

## The problem

No carrier keeps a second password for 7,000 people. But a provider's ID token is a bearer's proof that any region would accept, and P3 wants it to work once in all of them.

## Who talks to the provider

| Option | Outcome |
|---|---|
| The command gets the ID token, and sends it to a server | Rejected on paper. Every laptop needs the provider's settings, there can be no client secret, and a web page would need the same code again |
| A server exchanges the code and signs in, in one request | Rejected on paper. The provider takes a code once, so a reply that is lost after the directory's commit could not be repeated |
| A server exchanges the code for a signed proof, and the proof signs in | Chosen. The last step can be retried at any server, as a code's can |

The nonce, the state and the PKCE verifier travel in a sealed `attempt` that the caller keeps. So no server remembers anything, a stranger can fill no table, and a code that leaks from the browser is useless alone.

## Spending a proof

The directory's answers to retries looked like the place for spent nonces. They are dropped early when there are too many, which would let a proof work twice. Nonces have their own table, which refuses when it is full.

A restore may lose that table. The proof carries the index at which its attempt began, and is judged like a sign-in of that index. The new era's horizon then ends it, and so does any later revocation, with no rule of its own.
That index must be a majority's. A cut server's would be old, and an engineer who was revoked since could never sign on through it.

## Finding the engineer

It is a scan of the accounts, off the loop, and only after the provider has vouched. An index would have to be in every image, or be built at each start.

## Left out

- The device flow invites phishing. A jump host forwards a port.
- Groups in tokens. Entra ID drops them above 200, and a token says nothing of leavers, so groups come [from LDAP](syncing-from-ldap.md).
- Keys are fetched again at the library's own pace, twice in 30 s, and not once in five minutes. Tokens come only from the provider's own endpoint, so no stranger can cause a fetch.
