package latchkey.server.api;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import latchkey.model.Refused;
import latchkey.server.api.http.Call;

/** The parameters of a request's query. Each problem with them throws {@link Refused}. */
record Parameters(Map<String, List<String>> given) {
  static Parameters of(Call call, String... allowed) {
    Map<String, List<String>> given = call.query();
    if (!List.of(allowed).containsAll(given.keySet())
        || given.values().stream().anyMatch(values -> values.size() > 1)) {
      throw Refused.invalid("The parameters are " + String.join(", ", allowed) + ", once each.");
    }
    return new Parameters(given);
  }

  Optional<String> find(String name) {
    return Optional.ofNullable(given.get(name)).map(List::getFirst);
  }

  long number(String name, long otherwise, long least, long most) {
    long number =
        find(name).map(it -> it.matches("[0-9]{1,18}") ? Long.parseLong(it) : -1).orElse(otherwise);
    if (number < least || number > most) {
      throw Refused.invalid("'%s' is a number from %d to %d.".formatted(name, least, most));
    }
    return number;
  }

  Optional<Long> timeMs(String name) {
    try {
      return find(name).map(text -> OffsetDateTime.parse(text).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException e) {
      throw Refused.invalid("'" + name + "' is a time such as 2027-01-05T22:00:00Z.");
    }
  }
}
