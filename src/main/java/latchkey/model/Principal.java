package latchkey.model;

import java.util.List;

/** An engineer or an automation job. An admin may write marks and apply changes. */
public record Principal(String name, Kind kind, List<String> groups, boolean admin) {
  /** Engineers sign in with a password and a code, jobs with a key. */
  public enum Kind {
    ENGINEER,
    JOB
  }

  public Principal {
    name = Names.principal(name);
    groups = Names.groups(groups, false);
  }
}
