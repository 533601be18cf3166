/** What a server decides, apart from the protocols that it is asked in. */
@NullMarked
package latchkey.server;

import org.jspecify.annotations.NullMarked;
