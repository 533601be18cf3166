# Filtering the audit log, and CSV

Auditors ask who ran `reload`, and what was refused. That took `--json` and `jq`, with every record sent to the laptop.

## Where to filter

The options were weighed by reading, and only one was built. Its speed on a large log was not measured.

| Where | For | Against |
|---|---|---|
| In the command | No change to the API | The console would need it again, and every record still travels |
| In the members | Only matches leave the disk's machine | They hold old records with secrets that only a server masks. Whether a pattern matches would spell one out, letter by letter. The same goes for the outcome `locked`, which shows a right password. It also needs a feature level |
| In the server, after masking (chosen) | A filter sees only what its reader may see | Every record in the period travels to one server |

A filtered page reads up to 10,000 records, whatever its `limit`, and its cursor is the last match if it fills. Otherwise the console's pages of 200 would each cost a search of every region.

The search's own record withholds the pattern, since one reason to search is a leaked secret.

## CSV

Quoting stops no formula, so a cell that does not begin like a word gets an apostrophe. That also saves a port `1/2` from becoming a date. Where the list separator is a semicolon, `show;=1+1` may be split inside its quotes, so that is marked too. No spreadsheet was run.

The first version wrote CRLF and a byte order mark through standard output. `AuditIT` showed both as escapes, because `Terminal` guards that stream. Rows now end in a line feed and stay behind the guard, and only the constant mark is written directly.
