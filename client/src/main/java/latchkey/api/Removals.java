package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The names of records to remove. A name that is not there is no error. */
public record Removals(
    @Nullable List<String> principals,
    @Nullable List<String> devices,
    @Nullable List<String> roles,
    @Nullable List<String> grants,
    @Nullable List<String> platforms,
    @Nullable List<String> upstreams) {
  /** With no platforms or upstreams. */
  public Removals(
      @Nullable List<String> principals,
      @Nullable List<String> devices,
      @Nullable List<String> roles,
      @Nullable List<String> grants) {
    this(principals, devices, roles, grants, null, null);
  }
}
