/** The audit log: JSON lines, synced in groups, rotated, and copied to syslog. */
@NullMarked
package latchkey.server.audit;

import org.jspecify.annotations.NullMarked;
