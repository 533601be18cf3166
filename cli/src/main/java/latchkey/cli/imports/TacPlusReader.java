package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.cli.imports.TacPlusConfig.Command;
import latchkey.cli.imports.TacPlusConfig.Entry;
import latchkey.cli.imports.TacPlusConfig.Host;
import latchkey.cli.imports.TacPlusConfig.Match;
import latchkey.cli.imports.TacPlusConfig.Value;
import org.jspecify.annotations.Nullable;

/** Reads one file of a configuration. A word that it does not know may restrict, so is an error. */
final class TacPlusReader {
  private static final List<String> SERVER_SETTINGS =
      List.of(
          "logging", "maxprocs", "maxprocsperclt", "readtimeout", "writetimeout", "accepttimeout");
  private static final List<String> PASSWORDS =
      List.of("login", "pap", "arap", "chap", "ms-chap", "opap", "global");
  private static final String SERVER_SETTING = "This setting of the server is left out.";
  private static final String NO_ENABLE = "Latchkey has no enable. A role's privilege replaces it.";

  private final TacPlusWords words;
  private final TacPlusConfig config;
  private final Translation out;

  TacPlusReader(TacPlusWords words, TacPlusConfig config, Translation out) {
    this.words = words;
    this.config = config;
    this.out = out;
  }

  void read() {
    while (!words.hasEnded()) {
      Place place = words.place();
      if (words.takes("key")) {
        config.key = once(config.key, place);
      } else if (words.takes("host")) {
        host(place);
      } else if (words.takes("user")) {
        entry(place, "user", config.users);
      } else if (words.takes("group")) {
        entry(place, "group", config.groups);
      } else if (words.takes("acl")) {
        define(config.acls, words.value(), matches(true), place);
      } else if (words.takes("default")) {
        words.expect("authentication");
        password();
        out.gap(place, "The users of this password file are not imported.");
      } else if (takesASetting()) {
        out.gap(place, SERVER_SETTING);
      } else if (words.takes("id")) {
        throw place.fault("This is for tac_plus-ng or Marc Huber's tac_plus, which are not read.");
      } else {
        throw place.fault("Expected key, host, user, group, acl or a setting of the server.");
      }
    }
  }

  private boolean takesASetting() {
    if (words.takes("accounting")) {
      if (!words.takes("syslog")) {
        words.expect("file");
        words.value();
      }
      return true;
    }
    if (takesAnyOf(SERVER_SETTINGS)) {
      words.value();
      return true;
    }
    return words.takes("logauthor");
  }

  private void host(Place start) {
    String name = words.value();
    Value key = null;
    words.expect("{");
    while (!words.takes("}")) {
      Place place = words.place();
      if (words.takes("key")) {
        key = once(key, place);
      } else if (words.takes("prompt")) {
        words.value();
        out.gap(place, SERVER_SETTING);
      } else if (words.takes("enable")) {
        password();
        out.gap(place, NO_ENABLE);
      } else {
        throw words.fault("Expected key, prompt, enable or } in a host.");
      }
    }
    define(config.hosts, name, new Host(start, name, key == null ? null : key.text()), start);
  }

  private void entry(Place start, String kind, Map<String, Entry> all) {
    var entry = new Entry(start, kind, words.value());
    define(all, entry.name, entry, start);
    words.expect("{");
    while (!words.takes("}")) {
      Place place = words.place();
      if (!takesPolicy(entry, place) && !takesWhatIsLeftOut(place)) {
        throw words.fault("A " + kind + " has no such keyword, or a } is missing above.");
      }
    }
  }

  private boolean takesPolicy(Entry entry, Place place) {
    if (words.takes("default")) {
      words.expect("service");
      words.expect("=");
      if (entry.permitsByDefault != null) {
        throw place.fault("This is given twice.");
      }
      entry.permitsByDefault = permission();
    } else if (words.takes("cmd")) {
      if (entry.commands.putIfAbsent(words.value(), new Command(place, matches(false))) != null) {
        out.gap(place, "This block is left out, since tac_plus reads only a command's first.");
      }
    } else if (words.takes("service")) {
      service(entry, place);
    } else if (words.takes("member")) {
      entry.member = once(entry.member, place);
    } else if (words.takes("acl")) {
      entry.acl = once(entry.acl, place);
    } else if (words.takes("expires")) {
      entry.expires = once(entry.expires, place);
    } else if (words.takes("before") || words.takes("after")) {
      words.expect("authorization");
      words.next();
      entry.program = place;
    } else {
      return false;
    }
    return true;
  }

  private boolean takesWhatIsLeftOut(Place place) {
    if (takesAnyOf(PASSWORDS)) {
      password();
      out.gap(place, "Passwords are not imported. Invite each person, or make a job.");
    } else if (words.takes("enable") || words.takes("enableacl")) {
      password();
      out.gap(place, NO_ENABLE);
    } else if (words.takes("maxsess")) {
      words.value();
      out.gap(place, "Latchkey does not limit the number of a user's shells.");
    } else if (words.takes("name") || words.takes("message")) {
      words.value();
      out.gap(place, "Full names and messages are left out.");
    } else {
      return false;
    }
    return true;
  }

  private void service(Entry entry, Place start) {
    words.expect("=");
    boolean isExec = words.takes("exec");
    if (!isExec && words.next().equals("ppp") && words.takes("protocol")) {
      words.value();
    }
    var pairs = new ArrayList<Shell.Pair>();
    words.expect("{");
    if (words.takes("default")) {
      Stream.of("attribute", "=", "permit").forEach(words::expect);
    }
    while (!words.takes("}")) {
      Place place = words.place();
      boolean optional = words.takes("optional");
      pairs.add(new Shell.Pair(place, words.next(), words.value(), optional));
    }
    if (isExec && entry.exec == null) {
      entry.exec = pairs;
    } else {
      out.gap(start, "This service is left out. Only the first exec service is imported.");
    }
  }

  private List<Match> matches(boolean withEquals) {
    var matches = new ArrayList<Match>();
    words.expect("{");
    while (!words.takes("}")) {
      matches.add(
          new Match(words.place(), permission(), withEquals ? words.value() : words.next()));
    }
    return matches;
  }

  private boolean permission() {
    boolean permit = words.takes("permit");
    if (!permit && !words.takes("deny")) {
      throw words.fault("Expected permit or deny. Quote a pattern that has a space or an = in it.");
    }
    return permit;
  }

  private void password() {
    if (List.of("file", "cleartext", "des").contains(words.value())) {
      words.next();
    }
  }

  private boolean takesAnyOf(List<String> keywords) {
    return keywords.stream().anyMatch(words::takes);
  }

  private Value once(@Nullable Value earlier, Place place) {
    if (earlier != null) {
      throw place.fault("This is also given at " + earlier.place() + ".");
    }
    return new Value(place, words.value());
  }

  private static <T> void define(Map<String, T> all, String name, T value, Place place) {
    if (all.putIfAbsent(name, value) != null) {
      throw place.fault("This name is defined twice.");
    }
  }
}
