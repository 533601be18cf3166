package latchkey.store.logins;

import latchkey.model.Line;

/** A Linux host whose last login came over RADIUS, so that it may have only its own accounts. */
record RadiusHost(Line line) implements Entry {
  static RadiusHost named(String device) {
    return new RadiusHost(Note.lineOf(device, "", true));
  }
}
