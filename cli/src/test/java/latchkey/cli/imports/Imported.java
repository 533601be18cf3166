package latchkey.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import latchkey.api.Json;
import latchkey.api.RecordKind;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.model.credentials.Keyring;
import latchkey.model.estate.Estate;
import latchkey.model.layout.Layout;
import latchkey.server.api.RecordedEdits;
import latchkey.server.api.RecordedEdits.Recorded;
import latchkey.wire.Level;

/** What the tests of imports share. */
final class Imported {
  private static final Layout LAYOUT =
      new Layout(Stream.of("west", "central", "east").map(it -> new Layout.Region(it, 1)).toList());
  private static final RecordedEdits SERVER =
      new RecordedEdits(Keyring.generate(new SplittableRandom(1)), LAYOUT, "unused");

  private Imported() {}

  static Choices on(String platform) {
    return new Choices(Map.of("*", "west"), Map.of("*", platform), List.of(), "old");
  }

  static Source resource(String name) {
    try (InputStream in = requireNonNull(Imported.class.getResourceAsStream("/imports/" + name))) {
      return Source.of(name, in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Through the checks of a server's {@code apply}. */
  static Estate applied(Translation result) {
    var records = new ArrayList<Recorded>();
    Map.of(
            RecordKind.PRINCIPAL, result.principals(),
            RecordKind.DEVICE, result.devices(),
            RecordKind.ROLE, result.roles(),
            RecordKind.GRANT, result.grants())
        .forEach(
            (kind, list) ->
                list.forEach(
                    it -> records.add(new Recorded(kind, "", new String(Json.write(it), UTF_8)))));
    var mirror = new Mirror();
    mirror.step(new Delta.Raised(Level.NEWEST));
    mirror.step(new Delta.Edited(SERVER.plan(records, mirror.view())));
    return mirror.view().estate();
  }

  static List<String> gapsOf(Translation result) {
    return result.gaps().stream().map(it -> it.place().line() + " " + it.what()).toList();
  }
}
