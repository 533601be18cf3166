package latchkey.drill.load.device;

import java.util.Optional;
import latchkey.drill.load.client.Accounts.Holder;

/**
 * Who is to log in where, and from which address.
 *
 * @param probing whether it is only to test a promise, outside the offered load
 * @param region the region whose servers are asked for the token
 * @param name a login name to use whatever the mint says
 */
record Visit(
    Traffic.Target target,
    boolean probing,
    Holder holder,
    int region,
    String remoteAddress,
    Optional<String> name) {}
