# A job's runs share a sign-in

## Problem

The Ansible example takes its user name from one run of `latchkey token` and its password from another. Given a key, each run signed in
afresh. A login name now belongs to a sign-in, so on NX-OS, EOS and IOS XR every task would have been refused. Each run would also have made NX-OS one more account.

## Options

| Option | Why or why not |
|---|---|
| Rewrite the example to mint once | Playbooks that were copied from it would still break |
| Always give the standing name with a key | A mark on one token would end the job's shells on every device |
| Have the server give one key the same sign-in for a while | One run's logout would end all the others, through the API too |
| Keep the sign-in in a file (chosen) | It needs care in four cases |

| Case | What the command does |
|---|---|
| Ansible's forks start together | They take turns under a lock on the file, so all get the first one's sign-in |
| A key in the environment used to leave no secret on disk | The file is sealed with the key |
| The job has no home to write to | It gives the standing name, which fits any sign-in's token |
| The sign-in expires between the two runs | In the sign-in's last minute it gives the standing name too |

The last two need the standing name, so a mint's reply now has `standing_user`. The drill also uses that field to tell the cluster's level.

## What is left

If the sign-in is revoked between the two runs, that one login is refused, and the next task works.
