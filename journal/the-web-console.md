# The web console

Most of a carrier's engineers use Windows or macOS, and the command needs Linux. The options below were weighed by reading. Only the chosen ones were built.

| Question | Chosen | Left, and why |
|---|---|---|
| Where the credential lives | An HttpOnly cookie with the ordinary credential, so no server keeps a session | Web storage can be read by a script. A session table would have to survive a cut |
| Other sites | `Sec-Fetch-Site`, then `Origin`; and the cookie counts only beside a custom header | SameSite alone lets in another port or a sibling host. A CSRF token adds state and nothing else |
| Finding a device | Read `/v1/access` once, and scan the names in the page | A search endpoint costs a round trip and an audit record for each key. The price of the choice is a list that ages, and one `read_estate` record a page: 6,000 devices took three |
| Text from devices | Only text nodes, and Trusted Types with no policy, so that a slip throws | Escaping by hand fails at the first forgotten call |
| The countdown | By the server's `Date` header | A laptop's clock can be wrong by more than a token's 60 s. The header has whole seconds, so a second is added, and the count can be that much too short |
| One's own logins | `/v1/own-logins`, behind the regional throttle | Opening `/v1/logins` to everyone would let 7,000 people scan the shards unthrottled, use the audit log's reserve, and see rows that may be anybody's |
| Stand-ins | A button | The page cannot ask the device's own region first, as the command does. An automatic stand-in would give a useless token when that region is only cut off |

Each API request now pays three more header look-ups. That was not measured.

## The first run

`ConsoleIT` ran once, on 4 CPUs with 6,000 devices. Signing in, the search, a token that worked once, copying, the phone's width, the cookie, both other origins, Trusted Types and a revocation passed.

It then waited in vain for a command with markup in the audit log. The wrong guess was that a permitted command leaves a record. The lab's terminal sends no accounting, and only its denied command was recorded. The test now sends the markup after the revocation.

## With the full estate

On 4 CPUs that the lab shared, 45,000 devices took 4,963,480 bytes and 1,015 ms to load. Over 53 keys, the time from the input event to the next paint had a median of 17 ms and a maximum of 22 ms. Later runs had maxima of up to 31 ms, and loads of up to 1,553 ms. The median is one frame, so an index would gain nothing. The load is the real cost: 4 s at 10 Mbit/s, by arithmetic. Compression was not tried.

At 375 pixels every page passed the check that nothing overflows, and the pictures still showed tables with their state and their buttons scrolled out of sight. Rows now become lists there.

Single sign-on failed in the test alone. The script took the provider to be on 127.0.0.1, and each lane has a loopback address of its own. The provider now shows a form, so the script intercepts no request.
