/** The one type of Kafka's client that Latchkey replaces. */
@NullMarked
package org.apache.kafka.common.memory;

import org.jspecify.annotations.NullMarked;
