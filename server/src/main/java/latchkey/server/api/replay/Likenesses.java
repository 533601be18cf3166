package latchkey.server.api.replay;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.model.estate.Account;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Grant;

/**
 * Numbers users, or devices, so that those which no grant of two estates tells apart share a
 * number. Rights are then looked up for a few pairs, and not for each shell. For any thread.
 */
final class Likenesses {
  private final List<Estate> estates;
  private final Set<String> named;
  private final BiFunction<Estate, String, Optional<?>> aspect;
  private final Map<String, Integer> byName = new ConcurrentHashMap<>();
  private final Map<List<?>, Integer> byAspects = new ConcurrentHashMap<>();
  private final AtomicInteger count = new AtomicInteger();

  private Likenesses(
      List<Estate> estates,
      Function<Grant, List<String>> names,
      BiFunction<Estate, String, Optional<?>> aspect) {
    this.estates = estates;
    this.aspect = aspect;
    named =
        estates.stream()
            .flatMap(it -> it.policy().grants().values().stream())
            .flatMap(it -> names.apply(it).stream())
            .collect(toUnmodifiableSet());
  }

  static Likenesses ofUsers(Estate before, Estate after) {
    return new Likenesses(
        List.of(before, after),
        Grant::principals,
        (estate, name) ->
            Optional.ofNullable(estate.accounts().get(name))
                .map(Account::principal)
                .map(it -> List.of(it.kind(), it.groups(), it.takesGrants())));
  }

  static Likenesses ofDevices(Estate before, Estate after) {
    return new Likenesses(
        List.of(before, after),
        Grant::devices,
        (estate, name) ->
            Optional.ofNullable(estate.devices().get(name))
                .map(it -> List.of(it.platform(), it.groups())));
  }

  int[] of(List<String> names) {
    return names.stream().mapToInt(it -> byName.computeIfAbsent(it, this::numberFor)).toArray();
  }

  private int numberFor(String name) {
    List<?> aspects =
        Stream.concat(
                estates.stream().map(it -> aspect.apply(it, name)),
                Stream.of(Optional.of(name).filter(named::contains)))
            .toList();
    return byAspects.computeIfAbsent(aspects, _ -> count.getAndIncrement());
  }
}
