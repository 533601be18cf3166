/** Delivers a server's audit records to Kafka, and to syslog over TLS, at least once each. */
@NullMarked
package latchkey.export;

import org.jspecify.annotations.NullMarked;
