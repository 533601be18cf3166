/** What a server tells Prometheus of its requests, its lease and its region's members. */
@NullMarked
package latchkey.server.metrics;

import org.jspecify.annotations.NullMarked;
