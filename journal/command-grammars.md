# A grammar for each platform

## The problem

One splitter served every platform, with a list of twenty words that needed no rule after a pipe. Commands rebuilt from
public reports showed it wrong both ways. It denied `show log | in BGP`, `| include up|down` and a description with a bar.
It permitted `| grep x FILE` on EOS, and `sudo /sbin/reboot` past a deny of `sudo reboot`. None of this was tried on hardware.

## Options

| Option | Why not |
|---|---|
| More words in the list | The list says nothing of arguments, and the file is in the arguments |
| Follow each manual to the letter | On IOS a pattern runs to the end of the line, so `include a \| redirect flash:x` would pass. We cannot confirm that for every release, and a wrong guess is a write |
| Honour quotes everywhere | We do not know whether a device sends them, or whether EOS honours them in `include` |
| **A table for each platform, and a pattern that ends wherever the rest reads like a write** | Chosen |

The price is a few wrong denials, such as `include icmp|redirect sent`. A filter is harmless only if its arguments fit a shape
that has no room for a file. The shape is checked before case is folded, since `grep -F` is harmless and `grep -f` is not.

A line with no sign is read once and makes two or three strings. Only the others reach the splitter.

## Linux

What `sudo` runs was first going to be a second part that needs its own permit. That breaks a role of `sudo decode-syseeprom`
alone. The second idea was a part that only must not be denied, which breaks a role that ends in a deny of `.*`. So a part
has aliases, and the earliest rule that matches any of them decides, where a permit counts only for the command as a whole.

## Wrong guesses

- A shortened filter seemed always harmless, because an ambiguous one is an error on the device. But Junos has no `section`, so
  `| s x` saves a file there. A platform's writers now come before the filters that all platforms share.
- Not splitting a Linux program's arguments seemed to need no exception. SONiC's `show` hands its arguments to a shell in some releases.
