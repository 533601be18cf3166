package latchkey.drill.load.device;

import java.util.List;
import java.util.stream.Stream;
import latchkey.tacacs.Arguments;

/** The run's command lines as each platform sends them, worked out once. */
final class Phrasebook {
  private final List<List<Arguments>> asked;
  private final List<String> recorded;

  Phrasebook(List<String> lines) {
    asked =
        lines.stream()
            .map(line -> Stream.of(Profile.values()).map(it -> it.command(line)).toList())
            .toList();
    recorded = lines.stream().map(Profile::recorded).toList();
  }

  @SuppressWarnings("EnumOrdinal") // The lists are built in that order, just above.
  Arguments asked(Profile profile, int command) {
    return asked.get(command).get(profile.ordinal());
  }

  String recorded(int command) {
    return recorded.get(command);
  }
}
