package latchkey.link;

import java.io.IOException;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import latchkey.wire.Level;

/**
 * What a handshake agrees on by ALPN: a lane, and the newest feature level that both ends support.
 * That is how each process tells its peers which level it supports.
 */
record Protocol(int level, Lane lane) {
  /** The newest come first, since a listener takes the first of its own that the dialler offers. */
  static Stream<Protocol> offers(Lane... lanes) {
    return IntStream.iterate(Level.NEWEST, level -> level >= Level.FIRST, level -> level - 1)
        .boxed()
        .flatMap(level -> Stream.of(lanes).map(lane -> new Protocol(level, lane)));
  }

  static Protocol agreedBy(SSLEngine engine) throws IOException {
    return offers(Lane.values())
        .filter(protocol -> protocol.name().equals(engine.getApplicationProtocol()))
        .findFirst()
        .orElseThrow(() -> new IOException("the peer speaks no link protocol of this release"));
  }

  String name() {
    return "latchkey/" + level + "/" + lane.name().toLowerCase(Locale.ROOT);
  }
}
