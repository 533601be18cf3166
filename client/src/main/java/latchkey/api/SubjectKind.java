package latchkey.api;

import java.util.Locale;

/** What a mark can be about. */
public enum SubjectKind {
  PRINCIPAL,
  DEVICE,
  SIGN_IN,
  KEY,
  TOKEN;

  /** The field, or query parameter, that names a subject of this kind. */
  public String field() {
    return name().toLowerCase(Locale.ROOT);
  }
}
