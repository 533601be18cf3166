# Certificate chains, and a warning before an expiry

`denial-certificates.py` showed two faults. A server sent only the first certificate of `api.pem`, so a client that trusted only its company's root could not connect.
And certificates expired in silence: open connections went on, and the region failed at its next restart with nothing in its own log.

The whole file is now served. Each process reports the first expiry among its link certificate, its authorities and its API chain. That rides on the reports that members and servers already make, so it adds no message.

| Choice | Why |
|---|---|
| The notice is 21 days | Certificates of 90 days are commonly renewed with 30 left, so a notice of 30 would fire at every renewal |
| The metric is a time, and not a time left | It stays right for a member that has stopped answering, and an operator can choose another notice |
| A process with an expired certificate says so, and starts | Its own clock may be what is wrong, and one wrong clock must stop nothing |
| The warning does not hold up `status --wait` | The cure is a restart in turn, which uses that command |
