package latchkey.audit;

import java.io.IOException;

/** A file's content is not what was written. Reading it again would not help. */
public final class DamagedException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedException(String why) {
    super(why);
  }
}
