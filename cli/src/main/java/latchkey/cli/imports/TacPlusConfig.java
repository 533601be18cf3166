package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a Shrubbery or Facebook {@code tac_plus.conf} says. */
final class TacPlusConfig {
  record Value(Place place, String text) {}

  /** A line of a {@code cmd} or {@code acl} block. */
  record Match(Place place, boolean permit, String pattern) {}

  record Command(Place place, List<Match> matches) {}

  record Host(Place place, String name, @Nullable String key) {}

  /** A user or a group. */
  static final class Entry {
    final Place place;
    final String kind;
    final String name;
    final Map<String, Command> commands = new LinkedHashMap<>();
    @Nullable Boolean permitsByDefault;
    @Nullable List<Shell.Pair> exec;
    @Nullable Value member;
    @Nullable Value acl;
    @Nullable Value expires;

    /** Where it hands authorization to a program. */
    @Nullable Place program;

    Entry(Place place, String kind, String name) {
      this.place = place;
      this.kind = kind;
      this.name = name;
    }

    /** Whether its rights can differ from those of its group. */
    boolean hasOwnPolicy() {
      return !commands.isEmpty()
          || Stream.of(permitsByDefault, exec, acl, expires, program).anyMatch(it -> it != null);
    }
  }

  final Map<String, Host> hosts = new LinkedHashMap<>();
  final Map<String, Entry> users = new LinkedHashMap<>();
  final Map<String, Entry> groups = new LinkedHashMap<>();
  final Map<String, List<Match>> acls = new LinkedHashMap<>();
  @Nullable Value key;

  /** The entry and then the groups that it inherits from, the nearest first. */
  List<Entry> lineOf(Entry entry) {
    var line = new ArrayList<>(List.of(entry));
    for (Value member = entry.member; member != null; member = line.getLast().member) {
      Entry group = groups.get(member.text());
      if (group == null) {
        throw member.place().fault("There is no such group.");
      }
      if (line.size() > groups.size()) {
        throw member.place().fault("This group is a member of itself.");
      }
      line.add(group);
    }
    return line;
  }

  <T> Optional<T> inherited(Entry entry, Function<Entry, @Nullable T> field) {
    return lineOf(entry).stream().flatMap(it -> Stream.ofNullable(field.apply(it))).findFirst();
  }
}
